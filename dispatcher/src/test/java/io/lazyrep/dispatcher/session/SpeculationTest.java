package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A barrier takes 40 ms here, so that a replica replies long before it. */
class SpeculationTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient client = cluster.connect();

  @BeforeEach
  void slowDownCertifiers() {
    cluster.certifier.latency = Duration.ofMillis(20);
  }

  @Test
  void aReadRunsDuringItsBarrierAndIsAnsweredAfterIt() {
    warmUp("SELECT seats");
    client.startQuery("SELECT seats");
    assertThat(client.receiveForMillis(15)).isEmpty();
    assertThat(countExecutions("SELECT seats")).isEqualTo(1);
    cluster.certifier.commitForeignWrite("events");
    assertThat(client.awaitReady()).isEqualTo("D:0 Z:I");
    assertThat(countExecutions("SELECT seats")).isEqualTo(1);
  }

  @Test
  void aReadRunsAgainIfItsReplicaLackedAnEarlierCommit() {
    startOnStaleSnapshot("SELECT seats", () -> cluster.certifier.commitForeignWrite("seats"));
    assertThat(client.awaitReady()).isEqualTo("D:1 Z:I");
    assertThat(cluster.getCount("failed_speculations")).isEqualTo(1);
  }

  @Test
  void aReadRunsOnceIfItsReplicaWasAheadOfThePreviousBarrier() {
    warmUp("SELECT seats");
    cluster.certifier.commitForeignWrite("seats");
    assertThat(client.query("SELECT seats")).isEqualTo("D:1 Z:I");
    assertThat(countExecutions("SELECT seats")).isEqualTo(1);
  }

  @Test
  void aReadRunsAgainAfterASchemaChange() {
    startOnStaleSnapshot("SELECT seats", cluster.certifier::commitForeignSchemaChange);
    assertThat(client.awaitReady()).isEqualTo("D:1 Z:I");
  }

  @Test
  void aStaleErrorIsNotReported() {
    startOnStaleSnapshot("SELECT error", () -> cluster.certifier.commitForeignWrite("error"));
    assertThat(client.awaitReady()).isEqualTo("E:22012 Z:I");
    assertThat(countExecutions("SELECT error")).isEqualTo(2);
  }

  @Test
  void aStaleWritesetIsNotSubmitted() {
    startOnStaleSnapshot("UPDATE seats", () -> cluster.certifier.commitForeignWrite("seats"));
    assertThat(client.awaitReady()).isEqualTo("C:UPDATE Z:I");
    assertThat(countExecutions("UPDATE seats")).isEqualTo(2);
    assertThat(cluster.certifier.submittedIds).hasSize(1);
  }

  @Test
  void nothingIsReportedOrSubmittedWithoutAQuorum() {
    warmUp("UPDATE seats");
    cluster.certifier.hasQuorum = false;
    assertThat(client.query("UPDATE seats")).isEqualTo("E:57P03 Z:I");
    assertThat(countExecutions("UPDATE seats")).isEqualTo(1);
    assertThat(cluster.certifier.submittedIds).isEmpty();
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void streamedRowsDoNotPrecedeTheBarrier() {
    warmUp("SELECT large");
    client.rowCount = 0;
    client.startQuery("SELECT large");
    client.receiveForMillis(30);
    assertThat(countExecutions("SELECT large")).isEqualTo(1);
    assertThat(client.rowCount).isZero();
    client.awaitReady();
    assertThat(client.rowCount).isEqualTo(FakeAttempt.LARGE_ROW_COUNT);
  }

  /** The fake analysis misses the lock call, as one that a schema change has outdated would. */
  @Test
  void aLockCallDoesNotPrecedeTheBarrier() {
    warmUp("SELECT transaction_lock 1");
    client.startQuery("SELECT transaction_lock 1");
    client.receiveForMillis(35);
    assertThat(countExecutions("SELECT transaction_lock 1")).isEqualTo(1);
    assertThat(cluster.certifier.getLockCount()).isZero();
    assertThat(client.awaitReady()).isEqualTo("D:t Z:I");
  }

  @Test
  void aStatementWithUnknownTablesWaitsForItsBarrier() {
    warmUp("SELECT function");
    client.startQuery("SELECT function");
    client.receiveForMillis(30);
    assertThat(countExecutions("SELECT function")).isZero();
  }

  @Test
  void aLongStatementThatMayBeStaleRestartsBeforeItsEnd() {
    client.startQuery("SELECT sleep");
    cluster.runForMillis(100);
    TestClient other = cluster.connect();
    cluster.replicas.forEach(FakeReplica::holdApply);
    cluster.certifier.commitForeignWrite("sleep");
    other.startQuery("SELECT sleep");
    cluster.runForMillis(100);
    assertThat(cluster.getCount("failed_speculations")).isEqualTo(1);
  }

  @Test
  void aClientThatLeavesEndsItsSpeculation() {
    client.startQuery("SELECT sleep");
    cluster.runForMillis(100);
    TestClient other = cluster.connect();
    other.startQuery("SELECT sleep");
    assertThat(cluster.countOpenAttempts()).isEqualTo(2);
    other.connection.close(null);
    assertThat(cluster.countOpenAttempts()).isEqualTo(1);
  }

  @Test
  void aShapeStopsSpeculatingWhileItMostlyFailsAndThenResumes() {
    warmUp("SELECT seats");
    for (int index = 0; index < 100; index++) {
      client.startQuery("SELECT seats");
      cluster.runForMillis(15);
      cluster.certifier.commitForeignWrite("seats");
      assertThat(client.awaitReady()).isEqualTo("D:" + (index + 1) + " Z:I");
    }
    assertThat(cluster.getCount("failed_speculations")).isBetween(8.0, 13.0);

    double earlierCount = cluster.getCount("speculations");
    for (int index = 0; index < 50; index++) {
      client.query("SELECT seats");
    }
    assertThat(cluster.getCount("speculations") - earlierCount).isGreaterThan(24);
  }

  @Test
  void anInteractiveTransactionContinuesOnTheAttemptThatRanDuringItsBarrier() {
    warmUp("UPDATE seats");
    client.query("BEGIN");
    client.startQuery("UPDATE seats");
    assertThat(client.receiveForMillis(15)).isEmpty();
    assertThat(countExecutions("UPDATE seats")).isEqualTo(1);
    assertThat(client.awaitReady()).isEqualTo("C:UPDATE Z:T");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(countExecutions("UPDATE seats")).isEqualTo(1);
    assertThat(cluster.certifier.submittedIds).hasSize(1);
  }

  @Test
  void anInteractiveTransactionStartsAgainIfItsFirstResultIsStale() {
    startOnStaleSnapshot(
        "SELECT seats",
        () -> {
          cluster.certifier.commitForeignWrite("seats");
          client.query("BEGIN");
        });
    assertThat(client.awaitReady()).isEqualTo("D:1 Z:T");
    assertThat(cluster.countOpenAttempts()).isEqualTo(1);
  }

  @Test
  void aLaterStatementSeesACommitThatTheSpeculativeSnapshotLacks() {
    warmUp("SELECT events");
    startOnStaleSnapshot(
        "SELECT seats",
        () -> {
          cluster.certifier.commitForeignWrite("events");
          client.query("BEGIN");
        });
    client.awaitReady();
    assertThat(client.query("SELECT events")).isEqualTo("D:1 Z:T");
  }

  @Test
  void aLinkThatBreaksDuringTheBarrierDoesNotAbortAnInteractiveTransaction() {
    warmUp("SELECT seats");
    client.query("BEGIN");
    client.startQuery("SELECT seats");
    cluster.runForMillis(15);
    cluster.replicas.forEach(replica -> replica.reactor.breakLinks());
    assertThat(client.awaitReady()).isEqualTo("D:0 Z:T");
    assertThat(client.query("SELECT seats")).isEqualTo("D:0 Z:T");
  }

  /**
   * Has {@code statement} run on replicas that lack the earlier commit of {@code foreignCommit}.
   */
  private void startOnStaleSnapshot(String statement, Runnable foreignCommit) {
    warmUp(statement);
    cluster.replicas.forEach(FakeReplica::holdApply);
    foreignCommit.run();
    client.startQuery(statement);
    assertThat(client.receiveForMillis(15)).isEmpty();
    assertThat(countExecutions(statement)).isEqualTo(1);
    cluster.replicas.forEach(FakeReplica::resumeApply);
  }

  /** Has {@code statement} analyzed, and clears the record of what ran. */
  private void warmUp(String statement) {
    client.query(statement);
    cluster.runForMillis(100);
    cluster.replicas.forEach(replica -> replica.executedStatements.clear());
    cluster.certifier.submittedIds.clear();
  }

  private long countExecutions(String statement) {
    return cluster.replicas.stream()
        .flatMap(replica -> replica.executedStatements.stream())
        .filter(statement::equals)
        .count();
  }
}
