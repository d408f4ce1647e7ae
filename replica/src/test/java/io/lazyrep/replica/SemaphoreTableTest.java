package io.lazyrep.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SemaphoreTableTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SemaphoreTable semaphores = new SemaphoreTable(network.startNode("replica-1"));
  private final List<String> grants = new ArrayList<>();

  @Test
  void grantsUpToTheCapacityInArrivalOrder() {
    Cancellable first = acquire("a", 1, 2);
    acquire("b", 1, 2);
    Cancellable withdrawn = acquire("c", 1, 2);
    acquire("d", 1, 2);
    acquire("e", 1, 2);
    acquire("other", 2, 1);
    assertThat(grants).containsExactly("a", "b", "other");

    withdrawn.cancel();
    first.cancel();
    first.cancel();
    assertThat(grants).containsExactly("a", "b", "other", "d");
  }

  @Test
  void revokesAPermitAfterItsLease() {
    Cancellable expired = acquire("a", 1, 1);
    acquire("b", 1, 1);
    acquire("c", 1, 1);
    network.runFor(SemaphoreTable.LEASE.plusMillis(1));
    expired.cancel();
    assertThat(grants).containsExactly("a", "b");
  }

  private Cancellable acquire(String name, long key, int capacity) {
    return semaphores.acquire(key, capacity, () -> grants.add(name));
  }
}
