package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query of the fake replicas returns the version of its snapshot. */
class TransactionReplayTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient client = cluster.connect();
  private final TestClient other = cluster.connect();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET work_mem = 1",
        "SHOW work_mem",
        "SAVEPOINT s",
        "SAVEPOINT s; ROLLBACK TO s; RELEASE s",
        "LOCK events",
        "NOTIFY news 1"
      })
  void theFirstQueryTakesTheSnapshot(String opening) {
    client.query("BEGIN; " + opening);
    other.query("UPDATE seats");
    assertThat(client.queryValue("SELECT seats")).isEqualTo("1");
    other.query("UPDATE seats");
    assertThat(client.queryValue("SELECT seats")).isEqualTo("1");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void theFirstQueryWaitsForAFreshReplica() {
    client.query("BEGIN; SAVEPOINT s");
    cluster.replicas.forEach(FakeReplica::holdApply);
    other.query("UPDATE seats");
    client.startQuery("SELECT seats");
    assertThat(client.receiveForMillis(500)).isEmpty();
    cluster.replicas.forEach(FakeReplica::resumeApply);
    assertThat(client.awaitReady()).isEqualTo("D:1 Z:T");
  }

  @Test
  void aTableLockRenewsTheSnapshotIfTheEarlierResultsAreEqual() {
    client.query("BEGIN; UPDATE events");
    other.query("UPDATE seats");
    client.query("LOCK seats");
    assertThat(client.queryValue("SELECT seats")).isEqualTo("1");
    assertThat(client.query("UPDATE seats; COMMIT")).isEqualTo("C:UPDATE C:COMMIT Z:I");
  }

  @Test
  void aReplayWithOtherResultsAbortsAWriter() {
    client.query("BEGIN; UPDATE events; SELECT seats");
    other.query("UPDATE seats");
    assertThat(client.query("LOCK seats")).isEqualTo("E:40001 Z:E");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void aReplayWithOtherResultsLeavesAReaderItsSnapshot() {
    client.query("BEGIN; SELECT seats");
    other.query("UPDATE seats");
    client.query("LOCK seats");
    assertThat(client.queryValue("SELECT seats")).isEqualTo("0");
    assertThat(cluster.countOpenAttempts()).isOne();
  }

  @Test
  void aLockHolderSeesThePreviousHolderOrAborts() {
    client.query("BEGIN; UPDATE events");
    other.query("SELECT lock 1");
    other.query("UPDATE seats");
    other.query("SELECT unlock 1");
    assertThat(client.query("SELECT lock 1; SELECT seats")).isEqualTo("D:t D:1 Z:T");
    other.query("UPDATE seats");
    assertThat(client.query("SELECT lock 2")).isEqualTo("E:40001 Z:E");
    assertThat(client.query("ROLLBACK; SELECT unlock 1")).isEqualTo("C:ROLLBACK D:t Z:I");
    assertThat(cluster.certifier.getLockCount()).isZero();
  }
}
