package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas that would get traffic next are warmed with mirrors of the real attempts. */
class ColdReplicaTest {
  /** More than the attempts after which a replica is warm. */
  private static final int WARM_UP_COUNT = 3200;

  private final SimulatedCluster cluster = new SimulatedCluster(Map.of(), false, 4);
  private final List<FakeReplica> replicas = cluster.replicas;
  private TestClient client;

  @BeforeEach
  void warmFirstReplica() {
    cluster.network.setMaxDelay(Duration.ofNanos(200_000));
    client = cluster.connect();
    runQueries("UPDATE seats", WARM_UP_COUNT);
  }

  @Test
  void warmsTheStandbysOnceAndCommitsNoMirror() {
    long initialVersion = cluster.certifier.committedVersion;
    runQueries("UPDATE seats", 4 * WARM_UP_COUNT);

    assertThat(cluster.certifier.committedVersion).isEqualTo(initialVersion + 4 * WARM_UP_COUNT);
    assertThat(replicas.get(1).executedStatements).hasSizeBetween(3000, WARM_UP_COUNT);
    assertThat(replicas.get(2).executedStatements).hasSizeBetween(3000, WARM_UP_COUNT);
    assertThat(replicas.get(3).executedStatements).isEmpty();
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void abortsTheMirrorOfAnInteractiveTransaction() {
    client.query("BEGIN");
    replicas.get(1).executedStatements.clear();
    client.query("UPDATE seats");

    assertThat(cluster.countOpenAttempts()).isEqualTo(1);
    assertThat(replicas.get(1).executedStatements).contains("UPDATE seats");
  }

  @Test
  void mirrorsNoStatementThatCanLeaveAnEffect() {
    runQueries("SELECT function", 100);
    runQueries("SELECT seats FOR UPDATE", 100);
    assertThat(replicas.get(1).executedStatements).containsOnly("UPDATE seats");
  }

  @Test
  void abortsMirrorsThatGetNoReply() {
    replicas.get(1).isEngineStalled = true;
    runQueries("UPDATE seats", 100);
    assertThat(cluster.countOpenAttempts()).isBetween(1, 8);
    cluster.runForMillis(1000);
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void givesARestartedReplicaOnlyMirrorsUntilItIsWarm() {
    FakeReplica restarted = restartFirstReplica();
    runQueries("UPDATE seats", 1000);
    assertThat(listProcessIds(restarted)).isNotEmpty().containsOnly(0);

    runQueries("UPDATE seats", 2 * WARM_UP_COUNT);
    assertThat(cluster.getLastReplica(client)).isSameAs(replicas.get(0));
    assertThat(listProcessIds(restarted)).anyMatch(processId -> processId != 0);
  }

  @Test
  void usesARestartedReplicaAfterATimeoutWithoutTraffic() {
    restartFirstReplica();
    cluster.runForMillis(31_000);
    runQueries("UPDATE seats", 1);
    assertThat(cluster.getLastReplica(client)).isSameAs(replicas.get(0));
  }

  private FakeReplica restartFirstReplica() {
    replicas.get(0).reactor.crash();
    runQueries("UPDATE seats", WARM_UP_COUNT);
    replicas.set(0, new FakeReplica(cluster.network.startNode("replica-1"), cluster.certifier));
    cluster.runForMillis(2000);
    return replicas.get(0);
  }

  private static List<Integer> listProcessIds(FakeReplica replica) {
    return replica.requests.stream()
        .filter(ReplicaRequest.Run.class::isInstance)
        .map(request -> ((ReplicaRequest.Run) request).start().session().getProcessId())
        .toList();
  }

  private void runQueries(String text, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(client.query(text)).endsWith("Z:I").doesNotContain("E:");
    }
  }
}
