package io.lazyrep.replica.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeAdmissionTest {
  private static final int CLIENT_COUNT = 300;

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final List<HomeAdmission.Ticket> tickets = new ArrayList<>();
  private final Deque<Integer> openIndexes = new ArrayDeque<>();
  private boolean isEngineFull;
  private final HomeAdmission admission =
      new HomeAdmission(network.startNode("replica-1"), () -> isEngineFull);

  @Test
  void keepsLockQueuesShortAndAdmitsInOrder() {
    requestTickets(true);
    for (int index = 0; index < 200; index++) {
      assertThat(openIndexes).hasSize(HomeAdmission.MIN_LIMIT).startsWith(index);
      endOldest();
    }
  }

  @Test
  void admitsMoreWhileTransactionsWaitForTheirClients() {
    requestTickets(false);
    for (int index = 0; index < 50; index++) {
      endOldest();
    }
    assertThat(openIndexes).hasSizeGreaterThan(2 * HomeAdmission.MIN_LIMIT);
  }

  @Test
  void admitsEveryoneWhileOneHolderBlocksAll() {
    requestTickets(true);
    tickets.get(CLIENT_COUNT - 1).cancel();
    network.runFor(Duration.ofSeconds(1));
    assertThat(openIndexes).hasSize(CLIENT_COUNT - 1);
  }

  @Test
  void passesWaitersToAFullEngineOnlyAfterALongStall() {
    isEngineFull = true;
    requestTickets(true);
    network.runFor(Duration.ofMillis(500));
    assertThat(openIndexes).hasSize(HomeAdmission.MIN_LIMIT);
    network.runFor(Duration.ofSeconds(2));
    assertThat(openIndexes).hasSize(CLIENT_COUNT);
  }

  private void requestTickets(boolean isRunning) {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientIndex = index;
      tickets.add(admission.createTicket(() -> isRunning, () -> openIndexes.add(clientIndex)));
      tickets.get(index).request();
    }
  }

  private void endOldest() {
    tickets.get(openIndexes.remove()).cancel();
    network.runFor(HomeAdmission.TICK.dividedBy(2));
  }
}
