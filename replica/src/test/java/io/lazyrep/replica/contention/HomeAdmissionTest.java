package io.lazyrep.replica.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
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

  @Test
  void admitsOutOfOrderOnceAndOnlyWithAConnection() {
    requestTickets(true);
    HomeAdmission.Ticket last = tickets.get(CLIENT_COUNT - 1);
    isEngineFull = true;
    last.admitOutOfOrder();
    assertThat(last.isWaiting()).isTrue();
    isEngineFull = false;
    last.admitOutOfOrder();
    last.admitOutOfOrder();
    assertThat(openIndexes).hasSize(HomeAdmission.MIN_LIMIT + 1).endsWith(CLIENT_COUNT - 1);
  }

  @Test
  void aHandoverPausesAdmissionOnlyBrieflyUntilNoTransactionIsOpen() {
    HomeHandover handover = new HomeHandover(admission);
    handover.update(Set.of("holder"));
    requestTickets(true);
    assertThat(openIndexes).isEmpty();
    for (int count = 0; count < 3 * HomeHandover.MAX_PAUSED_UPDATE_COUNT; count++) {
      handover.update(Set.of("holder"));
    }
    assertThat(openIndexes).hasSize(HomeAdmission.MIN_LIMIT);
    assertThat(admission.isPaused()).isFalse();
    handover.update(Set.of("successor"));
    assertThat(admission.isPaused()).isTrue();
    assertThat(handover.isComplete()).isFalse();
    handover.update(Set.of());
    assertThat(handover.isComplete()).isTrue();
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
