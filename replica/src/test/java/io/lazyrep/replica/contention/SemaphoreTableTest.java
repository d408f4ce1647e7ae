package io.lazyrep.replica.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SemaphoreTableTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SemaphoreTable semaphores = new SemaphoreTable(network.startNode("replica-1"));
  private final List<String> grants = new ArrayList<>();

  @Test
  void grantsOnePermitPerKeyInArrivalOrder() {
    SemaphoreTable.Request first = acquire("a", 1);
    SemaphoreTable.Request withdrawn = acquire("c", 1);
    acquire("d", 1);
    acquire("e", 1);
    acquire("other", 2);
    assertThat(grants).containsExactly("a", "other");

    withdrawn.release(0);
    first.release(0);
    first.release(0);
    assertThat(grants).containsExactly("a", "other", "d");
  }

  @Test
  void revokesAPermitAfterItsLease() {
    SemaphoreTable.Request expired = acquire("a", 1);
    acquire("b", 1);
    acquire("c", 1);
    network.runFor(SemaphoreTable.LEASE.plusMillis(1));
    expired.release(0);
    assertThat(grants).containsExactly("a", "b");
  }

  @Test
  void passesTheHighestVersionOn() {
    List<Long> versions = new ArrayList<>();
    SemaphoreTable.Request first = semaphores.acquire(1, versions::add);
    SemaphoreTable.Request second = semaphores.acquire(1, versions::add);
    semaphores.acquire(1, versions::add);
    first.release(7);
    second.release(0);
    assertThat(versions).containsExactly(0L, 7L, 7L);
  }

  private SemaphoreTable.Request acquire(String name, long key) {
    return semaphores.acquire(key, version -> grants.add(name));
  }
}
