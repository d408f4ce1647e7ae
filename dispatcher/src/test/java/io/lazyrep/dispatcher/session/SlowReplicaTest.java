package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The preferred replica is slow but alive. All times are virtual. */
class SlowReplicaTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final FakeReplica preferred = cluster.replicas.get(0);
  private TestClient client;

  @BeforeEach
  void learnLatencies() {
    cluster.network.setMaxDelay(Duration.ofNanos(200_000));
    client = cluster.connect();
    runTransactions(1000);
  }

  @Test
  void sendsNoPingToAFastReplica() {
    preferred.requests.clear();
    runTransactions(1000);
    assertThat(preferred.requests).isNotEmpty().noneMatch(ReplicaRequest.Ping.class::isInstance);
  }

  @Test
  void avoidsAReplicaWithADelayedLinkUntilItRecovers() {
    preferred.requestDelay = Duration.ofMillis(20);
    runTransactions(300);
    assertThat(countRunsOnPreferred(5000)).isZero();

    preferred.requestDelay = Duration.ZERO;
    runTransactions(2500);
    preferred.requests.clear();
    assertThat(countRunsOnPreferred(100)).isPositive();
    assertThat(preferred.requests).noneMatch(ReplicaRequest.Ping.class::isInstance);
  }

  @Test
  void avoidsAReplicaThatIsPausedHalfOfTheTime() {
    boolean[] isPaused = {false};
    cluster
        .network
        .startNode("throttle")
        .scheduleRepeating(
            Duration.ofMillis(50),
            () -> {
              isPaused[0] = !isPaused[0];
              preferred.reactor.setPaused(isPaused[0]);
            });
    runTransactions(300);
    assertThat(countRunsOnPreferred(5000)).isZero();
  }

  @Test
  void returnsToAReplicaSoonAfterASinglePause() {
    preferred.reactor.setPaused(true);
    runTransactions(30);
    preferred.reactor.setPaused(false);
    runTransactions(200);
    assertThat(countRunsOnPreferred(20)).isPositive();
  }

  @Test
  void returnsToAReplicaWhosePausesHaveBecomeRare() {
    preferred.requestDelay = Duration.ofMillis(20);
    runTransactions(500);
    preferred.requestDelay = Duration.ZERO;
    for (int count = 0; count < 5; count++) {
      preferred.reactor.setPaused(true);
      runTransactions(25);
      preferred.reactor.setPaused(false);
      runTransactions(700);
    }
    assertThat(countRunsOnPreferred(20)).isPositive();
  }

  @Test
  void resendsToAnIdleReplicaThatAppliesOnDemand() {
    for (FakeReplica standby : cluster.replicas.subList(1, 3)) {
      standby.holdApply();
      standby.idleDelayNanos = Duration.ofMillis(150).toNanos();
    }
    client.query("UPDATE seats");
    preferred.isEngineStalled = true;
    client.startQuery("SELECT seats");
    cluster.runForMillis(20);
    assertThat(cluster.getCount("resends")).isPositive();
  }

  private long countRunsOnPreferred(long millis) {
    preferred.requests.clear();
    runTransactions(millis);
    return preferred.requests.stream().filter(ReplicaRequest.Run.class::isInstance).count();
  }

  private void runTransactions(long millis) {
    long endNanos = cluster.network.getNanoTime() + Duration.ofMillis(millis).toNanos();
    while (cluster.network.getNanoTime() < endNanos) {
      client.query("BEGIN");
      client.query("SELECT seats");
      assertThat(client.query("COMMIT")).endsWith("Z:I").doesNotContain("E:");
    }
  }
}
