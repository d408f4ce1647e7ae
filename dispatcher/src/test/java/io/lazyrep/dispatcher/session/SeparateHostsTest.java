package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeparateHostsTest {
  /** Twenty such round trips are less than the configured target. */
  private static final Duration SHORT_LATENCY = Duration.ofNanos(200_000);

  private final SimulatedCluster cluster = new SimulatedCluster(Map.of(), true);
  private final List<TestClient> clients = Stream.generate(cluster::connect).limit(6).toList();

  @Test
  void spreadsUnknownStatementsAndSendsShortOnesTogether() {
    assertThat(countReplicasOfOneRound()).isEqualTo(3);
    for (int round = 0; round < 10; round++) {
      countReplicasOfOneRound();
    }
    assertThat(countReplicasOfOneRound()).isEqualTo(1);
  }

  @Test
  void spreadsStatementsThatAreUsuallyLong() {
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    clients.get(0).startQuery("SELECT seats");
    cluster.runForMillis(500);
    cluster.replicas.forEach(replica -> replica.isEngineStalled = false);
    clients.get(0).awaitReady();

    assertThat(countReplicasOfOneRound()).isEqualTo(3);
  }

  @Test
  void admitsUpdatesAtALagThatTheRoundTripExplains() {
    setLatency(Duration.ofMillis(20));
    assertThat(countUpdatesDelayedByLag(100)).isZero();
  }

  @Test
  void delaysUpdatesAtTheSameLagWithAShortRoundTrip() {
    setLatency(SHORT_LATENCY);
    assertThat(countUpdatesDelayedByLag(100)).isPositive();
  }

  @Test
  void admitsUpdatesWhileAnUnusedReplicaIsWithinItsDeliberateDelay() {
    setLatency(SHORT_LATENCY);
    cluster.replicas.get(2).idleDelayNanos = Duration.ofMillis(150).toNanos();
    assertThat(countUpdatesDelayedByLag(100)).isZero();
  }

  /** The target is 40 ms at a latency of 1 ms. At 4 ms it is capped at 60 ms, instead of 160 ms. */
  @ParameterizedTest
  @CsvSource({"1, 90, false", "1, 120, true", "4, 130, false", "4, 170, true"})
  void allowsALagOfTwentyRoundTripsUpToACap(int latencyMillis, int lagMillis, boolean isDelayed) {
    setLatency(Duration.ofMillis(latencyMillis));
    assertThat(countUpdatesDelayedByLag(lagMillis) > 0).isEqualTo(isDelayed);
  }

  /** Sets the one-way latency to the certifier, and lets the dispatcher measure it. */
  private void setLatency(Duration latency) {
    cluster.certifier.latency = latency;
    for (int count = 0; count < 600; count++) {
      clients.get(0).query("SELECT seats");
    }
  }

  /**
   * Lets every replica fall behind for {@code lagMillis}, while an update starts each millisecond.
   */
  private double countUpdatesDelayedByLag(int lagMillis) {
    List<TestClient> writers = Stream.generate(cluster::connect).limit(300 + lagMillis).toList();
    for (int index = 0; index < writers.size(); index++) {
      if (index == 280) {
        cluster.replicas.forEach(FakeReplica::holdApply);
      } else if (index == 280 + lagMillis) {
        cluster.replicas.forEach(FakeReplica::resumeApply);
      }
      writers.get(index).startQuery("UPDATE table_" + index);
      cluster.runForMillis(1);
    }
    return cluster.getCount("delayed_updates");
  }

  private long countReplicasOfOneRound() {
    cluster.runForMillis(50);
    clients.forEach(client -> client.startQuery("SELECT seats"));
    clients.forEach(client -> assertThat(client.awaitReady()).endsWith("Z:I").doesNotContain("E:"));
    return clients.stream().map(cluster::getLastReplica).distinct().count();
  }
}
