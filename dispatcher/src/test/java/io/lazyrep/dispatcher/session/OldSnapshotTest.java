package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OldSnapshotTest {
  private static final int OLD_AGE_VERSIONS = 100;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          Map.of("dispatcher.old_snapshot_versions", Integer.toString(OLD_AGE_VERSIONS)), true);

  @Test
  void avoidsAReplicaWhileItHasAnOldSnapshot() {
    TestClient forgotten = beginOn("replica-1");
    cluster.runForMillis(2000);
    assertThat(findUsedReplicas()).as("without commits").hasSize(3);

    commitForMillis(1000);
    assertThat(findUsedReplicas()).containsOnly(getReplica(1), getReplica(2));

    forgotten.query("ROLLBACK");
    cluster.runForMillis(200);
    assertThat(findUsedReplicas()).hasSize(3);
  }

  @Test
  void reservesOnlyTheReplicaWithTheOldestSnapshot() {
    for (String replicaId : List.of("replica-2", "replica-1", "replica-3")) {
      beginOn(replicaId);
      commitForMillis(1000);
    }
    assertThat(findUsedReplicas()).containsOnly(getReplica(0), getReplica(2));
  }

  @Test
  void usesTheReplicaWithAnOldSnapshotIfNoOtherServes() {
    beginOn("replica-1");
    commitForMillis(1000);
    getReplica(1).reactor.crash();
    getReplica(2).reactor.crash();
    assertThat(findUsedReplicas()).containsOnly(getReplica(0));
  }

  @Test
  void keepsAvoidingTheReplicaUntilItHasAppliedItsBacklog() {
    TestClient forgotten = beginOn("replica-1");
    commitForMillis(1000);
    getReplica(0).holdApply();
    commitForMillis(100);
    findUsedReplicas();
    cluster.runForMillis(500);
    forgotten.query("ROLLBACK");
    cluster.runForMillis(200);
    assertThat(findUsedReplicas()).doesNotContain(getReplica(0));

    getReplica(0).resumeApply();
    cluster.runForMillis(300);
    assertThat(findUsedReplicas()).hasSize(3);
  }

  @Test
  void keepsOneAttemptOfAUsuallyShortStatementThatRunsLong() {
    TestClient client = cluster.connect();
    client.query("SELECT seats");
    long runCount = cluster.countRequests(ReplicaRequest.Run.class);
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    client.startQuery("SELECT seats");
    cluster.runForMillis(100);
    assertThat(cluster.countOpenAttempts()).isEqualTo(2);
    cluster.runForMillis(3000);
    assertThat(cluster.countOpenAttempts()).isEqualTo(1);
    assertThat(cluster.countRequests(ReplicaRequest.Run.class)).isEqualTo(runCount + 2);

    cluster.replicas.forEach(replica -> replica.isEngineStalled = false);
    assertThat(client.awaitReady()).isEqualTo("D:0 Z:I");
  }

  private FakeReplica getReplica(int index) {
    return cluster.replicas.get(index);
  }

  private TestClient beginOn(String replicaId) {
    TestClient client = cluster.connect();
    client.query("SET lazyrep.replica = '" + replicaId + "'");
    assertThat(client.query("BEGIN; SELECT forgotten")).endsWith("Z:T");
    return client;
  }

  /** Commits {@link #OLD_AGE_VERSIONS} in each 500 ms. */
  private void commitForMillis(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 5) {
      cluster.certifier.commitForeignWrite("other");
      cluster.runForMillis(5);
    }
  }

  private Set<FakeReplica> findUsedReplicas() {
    TestClient client = cluster.connect();
    Set<FakeReplica> used = new HashSet<>();
    for (int count = 0; count < 30; count++) {
      assertThat(client.query("SELECT seats")).endsWith("Z:I").doesNotContain("E:");
      used.add(cluster.getLastReplica(client));
    }
    return used;
  }
}
