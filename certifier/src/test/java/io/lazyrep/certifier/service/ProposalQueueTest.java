package io.lazyrep.certifier.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The pacing of log entries, in virtual time. */
class ProposalQueueTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final List<List<Long>> entries = new ArrayList<>();
  private final ProposalQueue queue =
      new ProposalQueue(
          network.startNode("leader"),
          data ->
              entries.add(
                  LogEntry.CODEC.decode(data).requests().stream()
                      .map(LogEntry.Request::requestId)
                      .toList()),
          new CertifierMetrics(new SimpleMeterRegistry()),
          3,
          Duration.ofMillis(25));

  @Test
  void entriesFollowAtTheIntervalUntilTheLimitIsInFlight() {
    addRequests(1, 8);
    assertThat(entries).containsExactly(List.of(1L), List.of(2L, 3L), List.of(4L, 5L));

    queue.onEntriesCommitted(1);
    assertThat(entries).hasSize(4).endsWith(List.of(6L, 7L, 8L));
  }

  @Test
  void commitOfTheLastEntryInFlightEndsTheInterval() {
    addRequests(1, 2);
    queue.onEntriesCommitted(1);
    assertThat(entries).containsExactly(List.of(1L), List.of(2L));
  }

  @Test
  void clearedQueueProposesNothingAtItsTimer() {
    addRequests(1, 2);
    queue.clear();
    network.runFor(Duration.ofSeconds(1));
    assertThat(entries).containsExactly(List.of(1L));
  }

  @Test
  void pacedRequestsShareAnEntryAfterTheirInterval() {
    addPacedRequest(1, 100);
    addPacedRequest(2, 100);
    assertThat(entries).isEmpty();

    network.runFor(Duration.ofMillis(100));
    assertThat(entries).containsExactly(List.of(1L, 2L));
  }

  @Test
  void shortestIntervalOfTheWaitingRequestsApplies() {
    addPacedRequest(1, 500);
    addPacedRequest(2, 40);
    addPacedRequest(3, 500);
    network.runFor(Duration.ofMillis(10));
    assertThat(entries).containsExactly(List.of(1L, 2L, 3L));

    queue.onEntriesCommitted(1);
    addPacedRequest(4, 500);
    assertThat(entries).hasSize(1);
    addPacedRequest(5, 0);
    assertThat(entries).endsWith(List.of(4L, 5L));
  }

  @Test
  void pacedRequestAfterAnIdleIntervalIsProposedAtOnce() {
    network.runFor(Duration.ofMillis(100));
    addPacedRequest(1, 100);
    assertThat(entries).containsExactly(List.of(1L));
  }

  /** Adds one request every 11 ms. */
  private void addRequests(long firstId, long lastId) {
    for (long requestId = firstId; requestId <= lastId; requestId++) {
      addPacedRequest(requestId, 0);
    }
  }

  /** Takes 11 ms. */
  private void addPacedRequest(long requestId, long intervalMillis) {
    queue.addRequest(
        new LogEntry.Request(1, requestId, new Command.ReadCounters()),
        Duration.ofMillis(intervalMillis).toNanos());
    network.runFor(Duration.ofMillis(11));
  }
}
