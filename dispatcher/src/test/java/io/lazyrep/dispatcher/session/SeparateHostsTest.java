package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeparateHostsTest {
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
    cluster.certifier.latency = Duration.ofMillis(20);
    for (int count = 0; count < 600; count++) {
      clients.get(0).query("SELECT seats");
    }
    assertThat(countUpdatesDelayedByLag()).isZero();
  }

  @Test
  void delaysUpdatesAtTheSameLagWithAShortRoundTrip() {
    shortenRoundTrip();
    assertThat(countUpdatesDelayedByLag()).isPositive();
  }

  @Test
  void admitsUpdatesWhileAnUnusedReplicaIsWithinItsDeliberateDelay() {
    shortenRoundTrip();
    cluster.replicas.get(2).idleDelayNanos = Duration.ofMillis(150).toNanos();
    assertThat(countUpdatesDelayedByLag()).isZero();
  }

  /** Twenty such round trips are less than the configured target. */
  private void shortenRoundTrip() {
    cluster.certifier.latency = Duration.ofNanos(200_000);
    for (int count = 0; count < 600; count++) {
      clients.get(0).query("SELECT seats");
    }
  }

  /** Lets every replica fall behind for 100 ms, during which an update starts each millisecond. */
  private double countUpdatesDelayedByLag() {
    List<TestClient> writers = Stream.generate(cluster::connect).limit(400).toList();
    for (int index = 0; index < writers.size(); index++) {
      if (index == 280) {
        cluster.replicas.forEach(FakeReplica::holdApply);
      } else if (index == 380) {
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
