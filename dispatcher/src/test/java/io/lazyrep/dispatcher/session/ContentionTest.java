package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.TransactionStart;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Groups and permits, on a table whose concurrent writers all conflict. */
class ContentionTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final List<TestClient> clients = Stream.generate(cluster::connect).limit(20).toList();

  @Test
  void uncontendedUpdatesTakeNoPermit() {
    for (TestClient client : clients) {
      assertThat(client.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");
    }
    assertThat(cluster.countRequests(ReplicaRequest.AcquirePermit.class)).isZero();
  }

  @Test
  void contendedUpdatesCommitAsOneVersion() {
    causeContention();
    long version = cluster.certifier.committedVersion;
    startUpdates();
    assertAllCommit(clients);
    assertThat(cluster.certifier.committedVersion).isEqualTo(version + 1);
    assertThat(cluster.countOpenAttempts()).isZero();
    assertThat(cluster.countRequests(ReplicaRequest.ReleasePermit.class))
        .isEqualTo(cluster.countRequests(ReplicaRequest.AcquirePermit.class));
  }

  @Test
  void contentionExpires() {
    causeContention();
    cluster.runForMillis(2000);
    long permitCount = cluster.countRequests(ReplicaRequest.AcquirePermit.class);
    assertThat(clients.get(0).query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");
    assertThat(cluster.countRequests(ReplicaRequest.AcquirePermit.class)).isEqualTo(permitCount);
  }

  @Test
  void everyMemberOfAGroupWithoutAVerdictCanResolveIt() {
    causeContention();
    cluster.certifier.losesVerdicts = true;
    int submissionCount = cluster.certifier.submittedIds.size();
    startUpdates();
    for (TestClient client : clients) {
      assertThat(client.awaitReady()).isEqualTo("E:08007 Z:I");
      String id = client.lastError.detail().replace("Transaction id: ", "");
      assertThat(client.queryValue("SELECT lazyrep.transaction_status('" + id + "')"))
          .isEqualTo("committed");
    }
    assertThat(cluster.certifier.submittedIds).hasSize(submissionCount + 1);
  }

  @Test
  void cancellingARunningMemberSparesTheOthers() {
    causeContention();
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    startUpdates();
    cluster.runForMillis(100);
    clients.get(0).requestCancel(0);
    assertThat(clients.get(0).awaitReady()).isEqualTo("E:57014 Z:I");
    cluster.replicas.forEach(replica -> replica.isEngineStalled = false);
    double groupedCount = cluster.getCount("grouped_statements");
    assertAllCommit(clients.subList(1, clients.size()));
    assertThat(cluster.getCount("grouped_statements")).isEqualTo(groupedCount + clients.size() - 1);
  }

  @Test
  void aSubmittedMemberCommitsDespiteCancellationAndDisconnections() {
    causeContention();
    cluster.certifier.beforeCertification =
        () -> {
          clients.get(0).connection.onDisconnect();
          clients.get(1).requestCancel(0);
        };
    startUpdates();
    assertAllCommit(clients.subList(1, clients.size()));
  }

  @Test
  void theSemaphoreLeavesAPausedReplica() {
    causeContention();
    cluster.replicas.stream()
        .filter(
            replica ->
                replica.requests.stream().anyMatch(ReplicaRequest.AcquirePermit.class::isInstance))
        .findFirst()
        .orElseThrow()
        .reactor
        .setPaused(true);
    startUpdates();
    assertThat(clients.get(0).receiveForMillis(200)).isEqualTo("C:UPDATE Z:I");
  }

  @Test
  void skipLockedTransactionsMeetOnOneReplicaAndKeepTheirLocks() {
    clients.forEach(client -> client.query("BEGIN; SELECT seats SKIP LOCKED; UPDATE seats"));
    clients.forEach(client -> client.query("COMMIT"));
    cluster.runForMillis(10);
    clients.forEach(client -> client.query("BEGIN; SELECT seats SKIP LOCKED"));
    cluster.runForMillis(10);
    clients.forEach(client -> client.query("ROLLBACK; BEGIN; SELECT seats SKIP LOCKED"));
    assertThat(cluster.replicas)
        .map(replica -> replica.attempts.size())
        .containsExactlyInAnyOrder(0, 0, clients.size());
    assertThat(cluster.getLastReplica(clients.get(0)).requests)
        .anyMatch(
            request ->
                request instanceof ReplicaRequest.Run run
                    && run.start() != null
                    && run.start().mode() == TransactionStart.Mode.RETAIN_LOCKS);
  }

  @Test
  void theHolderOfARowPermitPassesItsVersionOn() {
    causeRowContention("SELECT seats");
    cluster.replicas.forEach(replica -> replica.requests.clear());
    clients.get(0).query("BEGIN; SELECT seats");
    assertThat(clients.get(0).query("UPDATE seats; COMMIT")).isEqualTo("C:UPDATE C:COMMIT Z:I");
    cluster.runForMillis(10);
    assertThat(cluster.replicas.stream().flatMap(replica -> replica.requests.stream()))
        .anyMatch(
            request ->
                request instanceof ReplicaRequest.AcquirePermit acquire && acquire.capacity() == 1)
        .anyMatch(
            request ->
                request instanceof ReplicaRequest.ReleasePermit release
                    && release.version() == cluster.certifier.committedVersion);
  }

  @Test
  void aFullRowQueueFailsWritersButNoReader() {
    causeRowContention("SELECT seats");
    cluster.replicas.forEach(replica -> replica.hasFullQueues = true);
    TestClient client = clients.get(0);
    client.query("BEGIN; SELECT seats");
    assertThat(client.query("SELECT fans; COMMIT")).endsWith("C:COMMIT Z:I");
    client.query("BEGIN; SELECT seats");
    assertThat(client.query("UPDATE seats")).isEqualTo("E:40001 Z:E");
    cluster.runForMillis(10);
    assertThat(cluster.getCount("shed_transactions")).isEqualTo(1);
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void onlyAPromptRetryOfAShedWriteFailsBeforeItReads() {
    causeRowContention("SELECT seats");
    cluster.replicas.forEach(replica -> replica.hasFullQueues = true);
    TestClient client = clients.get(0);
    client.query("BEGIN; SELECT seats");
    client.query("UPDATE seats");
    client.query("ROLLBACK");
    assertThat(client.query("BEGIN; SELECT seats")).isEqualTo("C:BEGIN E:40001 Z:E");
    client.query("ROLLBACK");
    assertThat(client.query("BEGIN READ ONLY; SELECT seats")).endsWith("Z:T");
    client.query("ROLLBACK");
    assertThat(clients.get(1).query("BEGIN; SELECT seats")).endsWith("Z:T");
    cluster.runForMillis(100);
    assertThat(client.query("BEGIN; SELECT seats")).endsWith("Z:T");
  }

  @Test
  void aFirstStatementThatLocksItsRowIsNeverShed() {
    causeRowContention("SELECT seats FOR UPDATE");
    cluster.replicas.forEach(replica -> replica.hasFullQueues = true);
    clients.get(0).query("BEGIN; SELECT seats FOR UPDATE");
    assertThat(clients.get(0).query("UPDATE seats; COMMIT")).isEqualTo("C:UPDATE C:COMMIT Z:I");
  }

  private void causeRowContention(String firstStatement) {
    clients.forEach(client -> client.query("BEGIN; " + firstStatement + "; UPDATE seats"));
    clients.forEach(client -> client.query("COMMIT"));
    // The predictor samples only transactions that start after their shape's first conflict.
    for (TestClient client : clients) {
      client.query("BEGIN; " + firstStatement);
      client.query("UPDATE seats; COMMIT");
    }
  }

  private void causeContention() {
    startUpdates();
    assertAllCommit(clients);
    assertThat(cluster.getCount("groups")).isPositive();
  }

  private void startUpdates() {
    clients.forEach(client -> client.startQuery("UPDATE seats"));
  }

  private static void assertAllCommit(List<TestClient> members) {
    members.forEach(client -> assertThat(client.awaitReady()).isEqualTo("C:UPDATE Z:I"));
  }
}
