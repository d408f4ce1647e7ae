package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interactive transactions that start before the version of their barrier. */
class EarlySnapshotTest {
  private static final String BEGIN_UPDATE = "BEGIN; UPDATE events";

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient client = cluster.connect();

  @Test
  void waitsOnlyForTheTablesThatItsShapeHasNeeded() {
    warmUp(BEGIN_UPDATE, "SELECT venues");
    holdReplicasBeforeWrite("seats");
    assertThat(client.query(BEGIN_UPDATE)).endsWith("C:UPDATE Z:T");
    assertThat(client.query("SELECT venues")).doesNotContain("E:");
    client.query("ROLLBACK");

    cluster.certifier.commitForeignWrite("venues");
    assertThat(client.query(BEGIN_UPDATE)).endsWith("E:57P03 Z:E");
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void movesBeforeItReadsAStaleTableAndThenWaitsForIt() {
    warmUp(BEGIN_UPDATE, "SELECT venues");
    holdReplicasBeforeWrite("seats");
    client.query(BEGIN_UPDATE);
    assertThat(queryAfterMove("SELECT seats"))
        .isEqualTo("D:" + cluster.certifier.committedVersion + " Z:T");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();

    holdReplicasBeforeWrite("seats");
    assertThat(client.query(BEGIN_UPDATE)).endsWith("E:57P03 Z:E");
  }

  @Test
  void ignoresChangesAfterItsBarrier() {
    warmUp(BEGIN_UPDATE, "SELECT venues");
    holdReplicasBeforeWrite("seats");
    client.query(BEGIN_UPDATE);
    cluster.certifier.commitForeignWrite("venues");
    cluster.connect().query("SELECT fans");
    assertThat(client.query("SELECT venues")).doesNotContain("E:");
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void remembersAChangeBeforeItsBarrierAfterManyLaterBarriers() {
    warmUp(BEGIN_UPDATE, "SELECT venues");
    holdReplicasBeforeWrite("seats");
    client.query(BEGIN_UPDATE);
    TestClient other = cluster.connect();
    for (int index = 0; index < 300; index++) {
      cluster.certifier.commitForeignWrite("venues");
      other.query("SELECT fans");
    }
    assertThat(client.query("UPDATE venues")).doesNotContain("E:");
    assertThat(queryAfterMove("SELECT seats")).doesNotContain("E:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT function", "SELECT clock", "SAVEPOINT first", "SELECT large"})
  void movesBeforeWhatAMoveCannotRepeatAndThenWaitsForAllTables(String statement) {
    warmUp(BEGIN_UPDATE, "SELECT venues");
    holdReplicasBeforeWrite("seats");
    client.query(BEGIN_UPDATE);
    assertThat(queryAfterMove(statement)).endsWith("Z:T");
    client.query("ROLLBACK");

    holdReplicasBeforeWrite("seats");
    assertThat(client.query(BEGIN_UPDATE)).endsWith("E:57P03 Z:E");
  }

  @Test
  void movesBeforeItCommitsUnderARevealedId() {
    warmUp(BEGIN_UPDATE, "SELECT venues");
    holdReplicasBeforeWrite("seats");
    client.query(BEGIN_UPDATE);
    client.query("SELECT lazyrep.transaction_id()");
    assertThat(queryAfterMove("COMMIT")).isEqualTo("C:COMMIT Z:I");
  }

  @Test
  void movesAfterASchemaChangeThatOnlyItsReplicaKnows() {
    warmUp(BEGIN_UPDATE, "SELECT venues");
    holdReplicasBeforeWrite("seats");
    client.query(BEGIN_UPDATE);
    cluster.certifier.commitForeignSchemaChange();
    cluster.replicas.forEach(FakeReplica::resumeApply);
    assertThat(client.query("SELECT venues"))
        .isEqualTo("D:" + cluster.certifier.committedVersion + " Z:T");
  }

  @Test
  void aFailedMoveAbortsAndMakesItsShapeWaitForAllTables() {
    warmUp("BEGIN; SELECT events", "SELECT venues");
    holdReplicasBeforeWrite("seats");
    client.query("BEGIN; SELECT events");
    assertThat(queryAfterMove("SELECT seats")).isEqualTo("E:40001 Z:E");
    client.query("ROLLBACK");
    assertThat(cluster.countOpenAttempts()).isZero();

    holdReplicasBeforeWrite("fans");
    assertThat(client.query("BEGIN; SELECT events")).endsWith("E:57P03 Z:E");
  }

  @Test
  void aDeclaredTransactionMovesToReadAnUndeclaredTable() {
    holdReplicasBeforeWrite("seats");
    client.query("BEGIN; SET LOCAL lazyrep.tables = events; UPDATE events");
    assertThat(queryAfterMove("SELECT seats")).isEqualTo("D:1 Z:T");
  }

  private void warmUp(String first, String second) {
    for (int index = 0; index < 12; index++) {
      client.query(first);
      client.query(second);
      client.query("ROLLBACK");
    }
  }

  private void holdReplicasBeforeWrite(String table) {
    cluster.replicas.forEach(FakeReplica::holdApply);
    cluster.certifier.commitForeignWrite(table);
  }

  private String queryAfterMove(String statement) {
    client.startQuery(statement);
    assertThat(client.receiveForMillis(200)).isEmpty();
    assertThat(cluster.getCount("moves")).isEqualTo(1);
    cluster.replicas.forEach(FakeReplica::resumeApply);
    return client.awaitReady();
  }
}
