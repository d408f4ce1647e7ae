package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Groups and permits, on a table whose concurrent writers all conflict. */
class ContentionTest {
  final SimulatedCluster cluster = new SimulatedCluster();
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
  void aSubmittedMemberWhoseSessionEndsGetsTheIdOfItsGroup() {
    causeContention();
    TestClient ended = clients.get(0);
    cluster.certifier.beforeCertification = () -> ended.connection.close(SqlServer.SHUTDOWN);
    startUpdates();
    assertThat(ended.awaitReady()).isEqualTo("E:08007");
    assertAllCommit(clients.subList(1, clients.size()));
    String id = ended.lastError.detail().replace("Transaction id: ", "");
    assertThat(clients.get(1).queryValue("SELECT lazyrep.transaction_status('" + id + "')"))
        .isEqualTo("committed");
  }

  @Test
  void aRunningMemberWhoseSessionEndsDoesNotCommit() {
    causeContention();
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    startUpdates();
    cluster.runForMillis(100);
    clients.get(0).connection.close(SqlServer.SHUTDOWN);
    assertThat(clients.get(0).awaitReady()).isEqualTo("E:57P01");
    cluster.replicas.forEach(replica -> replica.isEngineStalled = false);
    double groupedCount = cluster.getCount("grouped_statements");
    assertAllCommit(clients.subList(1, clients.size()));
    assertThat(cluster.getCount("grouped_statements")).isEqualTo(groupedCount + clients.size() - 1);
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
  void aTransactionThatLosesCertificationMovesIfItsResultsStayTheSame() {
    TestClient client = clients.get(0);
    client.query("BEGIN; UPDATE seats");
    clients.get(1).query("UPDATE seats");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(cluster.getCount("moves")).isEqualTo(1);
    cluster.runForMillis(10);
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void aTransactionWhoseResultsDifferFailsWithTheTableInItsMessage() {
    TestClient client = clients.get(0);
    client.query("BEGIN; SELECT fans; UPDATE seats");
    clients.get(1).query("UPDATE seats");
    assertThat(client.query("COMMIT")).isEqualTo("E:40001 Z:I");
    assertThat(client.lastError.message()).contains("public.seats");
    assertThat(cluster.getCount("failed_moves")).isEqualTo(1);
  }

  @Test
  void theRetryOfAClientWaitsForThePermitOfItsRowAndPassesItsVersionOn() {
    TestClient client = clients.get(0);
    client.query("BEGIN; SELECT seats; UPDATE seats");
    clients.get(1).query("UPDATE seats");
    client.query("COMMIT");
    long permitCount = cluster.countRequests(ReplicaRequest.AcquirePermit.class);
    client.query("BEGIN; SELECT seats; UPDATE seats");
    assertThat(cluster.countRequests(ReplicaRequest.AcquirePermit.class))
        .isEqualTo(permitCount + 1);
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    cluster.runForMillis(10);
    assertThat(cluster.replicas.stream().flatMap(replica -> replica.requests.stream()))
        .anyMatch(
            request ->
                request instanceof ReplicaRequest.ReleasePermit release
                    && release.version() == cluster.certifier.committedVersion);
  }

  @Test
  void aTransactionThatHasScannedTheTableOrWasIdleAfterItsWriteDoesNotMove() {
    clients.get(0).query("BEGIN; SELECT seats; UPDATE seats");
    clients.get(1).query("UPDATE seats");
    assertThat(clients.get(0).query("COMMIT")).isEqualTo("E:40001 Z:I");
    clients.get(2).query("BEGIN; UPDATE seats");
    clients.get(1).query("UPDATE seats");
    cluster.runForMillis(200);
    assertThat(clients.get(2).query("COMMIT")).isEqualTo("E:40001 Z:I");
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void aLockedRowDoesNotBlockTheOtherMembersOfItsGroup() {
    clients.forEach(client -> client.startQuery("UPDATE seats WHERE id = 1"));
    assertAllCommit(clients);
    assertThat(cluster.getCount("groups")).isPositive();
    clients.get(0).startQuery("UPDATE seats" + FakeAttempt.LOCKED_ROW_CONDITION);
    clients.get(1).startQuery("UPDATE seats WHERE id = 1");
    assertThat(clients.get(1).receiveForMillis(1000)).isEqualTo("C:UPDATE Z:I");
    assertThat(clients.get(0).receiveForMillis(1000)).isEmpty();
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
