package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.pgwire.FrontendMessages;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The routing of lock holders to one replica, and READ COMMITTED. */
class HomeReplicaTest {
  private static final String BEGIN_READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED";

  private final SimulatedCluster cluster =
      new SimulatedCluster(Map.of(), false, 3, EngineKind.POSTGRES);
  private final TestClient client = cluster.connect();
  private final TestClient other = cluster.connect();

  @Test
  void plainWritesClaimNoHome() {
    assertThat(client.query("BEGIN; UPDATE seats; COMMIT")).endsWith("C:COMMIT Z:I");
    assertThat(cluster.certifier.homing).isEqualTo(Homing.NONE);
    assertThat(listStarts()).noneMatch(TransactionStart::isAtHome);
  }

  @Test
  void writersOfALockedTableFollowTheLockHolderAndCommitInPlace() {
    cluster.certifier.homing = new Homing("replica-3", List.of());
    client.query("BEGIN; SELECT seats FOR UPDATE");
    assertThat(cluster.certifier.homing.tables()).containsExactly("public.seats");
    other.query("UPDATE seats");
    assertThat(cluster.getLastReplica(other))
        .isSameAs(cluster.replicas.get(2))
        .isSameAs(cluster.getLastReplica(client));
    other.query("UPDATE fans");
    assertThat(cluster.getLastReplica(other)).isNotSameAs(cluster.replicas.get(2));
    assertThat(cluster.countRequests(ReplicaRequest.Settle.class)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN|SET LOCAL search_path = tenant|SELECT seats FOR UPDATE, true",
    "BEGIN; SET LOCAL ROLE tenant; SELECT seats FOR UPDATE, true",
    "BEGIN|SELECT function|SELECT seats FOR UPDATE, true",
    BEGIN_READ_COMMITTED + "|SET search_path = tenant|UPDATE seats, true",
    "BEGIN|SET LOCAL work_mem = 100|UPDATE fans|SELECT seats FOR UPDATE, false",
    "BEGIN|SET LOCAL search_path = tenant|SELECT seats|UPDATE seats, false"
  })
  void aLockClaimsAllTablesAfterAPossibleChangeOfNameResolution(String script, boolean expected) {
    for (String message : script.split("\\|", -1)) {
      assertThat(client.query(message)).endsWith("Z:T");
    }
    assertThat(cluster.certifier.homing.includesAny(List.of("tenant.seats"))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"locker, true", "reader, false"})
  void anExecuteClaimsTablesOnlyIfItsPreparedStatementLocksRows(String name, boolean expected) {
    client.query(
        "BEGIN; PREPARE locker AS SELECT seats FOR UPDATE; PREPARE reader AS SELECT seats; EXECUTE "
            + name);
    assertThat(cluster.certifier.homing.includesAny(List.of("public.seats"))).isEqualTo(expected);
  }

  @Test
  void onlyALockHolderWaitsForTheConfirmationOfItsRollback() {
    client.query("BEGIN; UPDATE fans");
    assertThat(client.query("ROLLBACK")).isEqualTo("C:ROLLBACK Z:I");
    assertThat(cluster.countRequests(ReplicaRequest.RollBack.class)).isZero();

    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    assertThat(client.query("ROLLBACK")).isEqualTo("C:ROLLBACK Z:I");
    assertThat(cluster.countRequests(ReplicaRequest.RollBack.class)).isEqualTo(1);
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void aRollbackSucceedsWithoutAQuorum() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    cluster.certifier.hasQuorum = false;
    client.startQuery("ROLLBACK");
    assertThat(client.receiveForMillis(100)).isEmpty();
    assertThat(client.receiveForMillis(10_000)).isEqualTo("C:ROLLBACK Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"READ COMMITTED", "REPEATABLE READ"})
  void aHoldersRollbackToASavepointWaitsForAllCommits(String level) {
    client.query(
        "BEGIN ISOLATION LEVEL " + level + "; SAVEPOINT s; SELECT seats FOR UPDATE; UPDATE seats");
    FakeReplica home = cluster.getLastReplica(client);
    home.holdApply();
    cluster.certifier.commitForeignWrite("fans");
    client.startQuery("ROLLBACK TO s");
    assertThat(client.receiveForMillis(100)).isEmpty();
    home.resumeApply();
    assertThat(client.awaitReady()).isEqualTo("C:ROLLBACK Z:T");
  }

  @Test
  void aRollbackSucceedsWhileTheHomeIsSilent() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    cluster.getLastReplica(client).reactor.setPaused(true);
    client.startQuery("ROLLBACK");
    assertThat(client.receiveForMillis(100)).isEmpty();
    assertThat(client.awaitReady()).isEqualTo("C:ROLLBACK Z:I");
  }

  @Test
  void aHomeThatStopsApplyingDelaysAWriterForLessThanTwoSeconds() {
    client.query("SELECT seats FOR UPDATE");
    FakeReplica home = cluster.getLastReplica(client);
    home.holdApply();
    cluster.certifier.commitForeignWrite("seats");
    client.startQuery("SELECT seats FOR UPDATE");
    assertThat(client.receiveForMillis(1200)).isEmpty();
    assertThat(client.receiveForMillis(700)).doesNotContain("E:").endsWith("Z:I");
    assertThat(cluster.getLastReplica(client)).isNotSameAs(home);
  }

  @Test
  void aWaiterAtHomeIsNotSentToASecondReplica() {
    client.query("SELECT seats FOR UPDATE");
    cluster.getLastReplica(client).isEngineStalled = true;
    client.startQuery("SELECT seats FOR UPDATE");
    assertThat(client.receiveForMillis(8000)).isEmpty();
    assertThat(cluster.countOpenAttempts()).isEqualTo(1);
  }

  @Test
  void aWritesetThatRanElsewhereRunsAgainAtHome() {
    client.query("BEGIN; UPDATE seats");
    cluster.certifier.homing = new Homing("replica-3", List.of("public.seats"));
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(cluster.getLastReplica(client)).isSameAs(cluster.replicas.get(2));
    assertThat(cluster.certifier.committedVersion).isEqualTo(1);
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void aWritesetThatCannotRunAgainIsCertifiedWhereItRan() {
    client.query("BEGIN; SELECT clock now(); UPDATE seats");
    cluster.certifier.homing = new Homing(findOtherReplicaId(), List.of("public.seats"));
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(cluster.certifier.submittedIds).hasSize(2).doesNotHaveDuplicates();
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void aLaterLockMakesTheCurrentReplicaTheHome() {
    client.query("BEGIN; SELECT fans");
    cluster.certifier.commitForeignWrite("fans");
    assertThat(client.query("SELECT seats FOR UPDATE")).endsWith("Z:T");
    assertThat(cluster.getCount("moves")).isZero();
    assertThat(cluster.countRequests(ReplicaRequest.KeepLocks.class)).isEqualTo(1);
  }

  @Test
  void aLockIsNeverTakenAwayFromHome() {
    client.query("BEGIN; SELECT fans");
    cluster.certifier.commitForeignWrite("fans");
    String homeId = findOtherReplicaId();
    cluster.certifier.homing = new Homing(homeId, List.of("public.seats"));
    assertThat(client.query("SELECT seats FOR UPDATE")).isEqualTo("E:40001 Z:E");
    assertThat(client.lastError.message()).contains("public.seats");
    client.query("ROLLBACK; BEGIN; SELECT fans");
    assertThat(client.queryValue("SHOW lazyrep.last_replica")).isEqualTo(homeId);
  }

  @Test
  void aSavepointDoesNotReviveATransactionWhoseMoveHasFailed() {
    client.query("BEGIN; SELECT fans; SAVEPOINT before_lock");
    cluster.certifier.commitForeignWrite("fans");
    cluster.certifier.homing = new Homing(findOtherReplicaId(), List.of("public.seats"));
    assertThat(client.query("SELECT seats FOR UPDATE")).isEqualTo("E:40001 Z:E");
    assertThat(client.query("ROLLBACK TO before_lock")).isEqualTo("E:40001 Z:E");
    assertThat(cluster.getCount("moves")).isEqualTo(1);
  }

  @Test
  void aLoneSessionStartsAtHomeAndSoNeverMoves() {
    for (int round = 0; round < 20; round++) {
      client.query("BEGIN; SELECT clock now(); COMMIT");
    }
    for (int round = 0; round < 6; round++) {
      client.query("BEGIN; TRUNCATE fans");
      assertThat(client.query("SELECT seats FOR UPDATE; COMMIT")).endsWith("C:COMMIT Z:I");
      client.query("BEGIN; SELECT clock now()");
      assertThat(client.query("SELECT seats FOR UPDATE; COMMIT")).endsWith("C:COMMIT Z:I");
    }
    assertThat(cluster.getCount("moves")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"SELECT function, 0", "SELECT clock now(), 0", "UPDATE fans, 1"})
  void aPredictionMovesAnOpenTransactionOnlyForAWrite(String statement, int expectedMoveCount) {
    other.query("BEGIN; SELECT seats FOR UPDATE");
    FakeReplica home = cluster.getLastReplica(other);
    home.reactor.setPaused(true);
    client.query("BEGIN; SELECT fans");
    assertThat(cluster.getLastReplica(client)).isNotSameAs(home);
    home.reactor.setPaused(false);
    assertThat(client.receiveForMillis(500)).isEmpty();
    assertThat(client.query(statement)).endsWith("Z:T");
    assertThat(cluster.getCount("moves")).isEqualTo(expectedMoveCount);
  }

  @Test
  void aReaderThatStartedAtHomeDoesNotFollowTheHome() {
    cluster.certifier.homing = new Homing("replica-1", List.of("public.seats"));
    client.query("BEGIN; SELECT fans");
    assertThat(listStarts()).anyMatch(TransactionStart::isAtHome);
    cluster.certifier.commitForeignWrite("fans");
    announceOtherHome();
    assertThat(client.query("SELECT fans")).endsWith("Z:T");
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void aParseStartsNoReplay() {
    client.query("BEGIN; SELECT seats FOR UPDATE");
    announceOtherHome();
    assertThat(
            client.exchange(
                buffer -> FrontendMessages.writeParse(buffer, "", "UPDATE seats", List.of())))
        .isEqualTo("1 Z:T");
    assertThat(cluster.getCount("moves")).isZero();
    client.query("UPDATE seats");
    assertThat(cluster.getCount("moves")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "10000, false"})
  void conflictsHomeATableOnlyAtARateThatOneReplicaCanRun(int commitCount, boolean isHomed) {
    client.query("UPDATE seats");
    client.query("SELECT fans");
    for (int index = 0; index < commitCount; index++) {
      cluster.certifier.commitForeignWrite("fans");
    }
    cluster.runForMillis(1000);
    for (int round = 0; round < 12; round++) {
      client.query("BEGIN; UPDATE seats");
      cluster.certifier.commitForeignWrite("seats");
      assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
      other.query("BEGIN; SELECT seats; UPDATE seats");
      cluster.certifier.commitForeignWrite("seats");
      assertThat(other.query("COMMIT")).isEqualTo("E:40001 Z:I");
    }
    assertThat(cluster.certifier.homing.includes("public.seats")).isEqualTo(isHomed);
  }

  @Test
  void aPausedHomeIsReplaced() {
    client.query("SELECT seats FOR UPDATE");
    FakeReplica home = cluster.getLastReplica(client);
    home.reactor.setPaused(true);
    assertThat(client.query("BEGIN; SELECT seats FOR UPDATE; UPDATE seats; COMMIT"))
        .endsWith("C:COMMIT Z:I");
    assertThat(cluster.certifier.homing.replicaId()).isNotEqualTo(home.reactor.getNodeId());
  }

  @Test
  void anOpenLockHolderRestoresItsClaimAtANewLeader() {
    client.query("BEGIN; SELECT seats FOR UPDATE");
    Homing homing = cluster.certifier.homing;
    cluster.runForMillis(5000);
    cluster.certifier.homing = Homing.NONE;
    cluster.runForMillis(1100);
    assertThat(cluster.certifier.homing).isEqualTo(homing);
    client.query("ROLLBACK");
    cluster.runForMillis(2100);
    cluster.certifier.homing = Homing.NONE;
    cluster.runForMillis(5000);
    assertThat(cluster.certifier.homing).isEqualTo(Homing.NONE);
  }

  @Test
  void aSubmittedWritesetKeepsItsLocksAfterItsClientHasGone() {
    client.query("BEGIN; SELECT seats FOR UPDATE; UPDATE seats");
    cluster.certifier.beforeCertification = client.connection::onDisconnect;
    client.startQuery("COMMIT");
    assertThat(cluster.countOpenAttempts()).isZero();
    assertThat(cluster.countRequests(ReplicaRequest.Settle.class)).isEqualTo(1);
    assertThat(cluster.countRequests(ReplicaRequest.Abort.class)).isZero();
  }

  @Test
  void eachStatementAtReadCommittedWaitsForItsOwnBarrier() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    cluster.replicas.forEach(FakeReplica::holdApply);
    cluster.certifier.commitForeignWrite("fans");
    client.startQuery("SELECT fans");
    assertThat(client.receiveForMillis(100)).isEmpty();
    cluster.replicas.forEach(FakeReplica::resumeApply);
    assertThat(client.awaitReady()).endsWith("Z:T");
    assertThat(cluster.getCount("moves")).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT venues FOR UPDATE, Z:T",
    "SELECT fans, Z:T",
    "SET CONSTRAINTS ALL IMMEDIATE, Z:T",
    "COMMIT, C:COMMIT Z:I"
  })
  void aLaterBatchAtReadCommittedWaitsForAllTables(String statement, String expectedEnd) {
    client.query("SELECT fans");
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    FakeReplica home = cluster.getLastReplica(client);
    home.executedStatements.clear();
    home.holdApply();
    cluster.certifier.commitForeignWrite("venues");

    client.startQuery(statement);

    assertThat(client.receiveForMillis(100)).isEmpty();
    assertThat(home.executedStatements).isEmpty();
    home.resumeApply();
    String expectedRow = statement.startsWith("SELECT") ? "D:1 " : "";
    assertThat(client.awaitReady()).doesNotContain("E:").endsWith(expectedRow + expectedEnd);
  }

  @Test
  void aLevelThatIsSetAfterASettingRestartsTheAttempt() {
    client.query("BEGIN; SET work_mem = 1");
    client.query("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    assertThat(client.query("UPDATE seats")).isEqualTo("C:UPDATE Z:T");
    assertThat(listStarts()).last().matches(TransactionStart::isReadCommitted);
    assertThat(client.query("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"))
        .isEqualTo("E:25001 Z:E");
  }

  private void announceOtherHome() {
    cluster.certifier.homing = new Homing(findOtherReplicaId(), List.of("public.seats"));
    other.query("SELECT fans");
  }

  private String findOtherReplicaId() {
    return cluster.getLastReplica(client) == cluster.replicas.get(2) ? "replica-2" : "replica-3";
  }

  private List<TransactionStart> listStarts() {
    return cluster.replicas.stream()
        .flatMap(replica -> replica.requests.stream())
        .filter(request -> request instanceof ReplicaRequest.Run run && run.start() != null)
        .map(request -> ((ReplicaRequest.Run) request).start())
        .toList();
  }
}
