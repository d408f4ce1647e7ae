package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.pgwire.FrontendMessages;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How transactions get to the home replica. {@link LeaseTest} has the rules of the lease. */
class HomeReplicaTest {
  private static final String BEGIN_READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED";

  private final SimulatedCluster cluster =
      new SimulatedCluster(Map.of(), true, 3, EngineKind.POSTGRES);
  private final TestClient client = cluster.connect();
  private final TestClient other = cluster.connect();

  @BeforeEach
  void analyzePlainReads() {
    cluster.replicas.forEach(replica -> replica.reportsPlainReads = true);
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
  void aLockLeasesAllTablesAfterAPossibleChangeOfNameResolution(String script, boolean expected) {
    for (String message : script.split("\\|", -1)) {
      assertThat(client.query(message)).endsWith("Z:T");
    }
    assertThat(cluster.certifier.lease.tables().contains("tenant.seats")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"locker, true", "reader, false"})
  void anExecuteLeasesTablesOnlyIfItsPreparedStatementLocksRows(String name, boolean expected) {
    client.query(
        "BEGIN; PREPARE locker AS SELECT seats FOR UPDATE; PREPARE reader AS SELECT seats; EXECUTE "
            + name);
    assertThat(cluster.certifier.lease.tables().contains("public.seats")).isEqualTo(expected);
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
  void aRollbackWithoutAQuorumReportsThatItsLocksAreUnconfirmed() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    cluster.certifier.hasQuorum = false;
    client.startQuery("ROLLBACK");
    assertThat(client.receiveForMillis(100)).isEmpty();
    assertThat(client.receiveForMillis(10_000)).isEqualTo("E:40001 Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void aRollbackReportsThatTheHomeIsSilent() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    cluster.getLastReplica(client).reactor.setPaused(true);
    client.startQuery("ROLLBACK");
    assertThat(client.receiveForMillis(100)).isEmpty();
    assertThat(client.awaitReady()).isEqualTo("E:40001 Z:I");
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
  void aLaterLockMakesTheCurrentReplicaTheHome() {
    client.query("BEGIN; SELECT fans");
    cluster.certifier.commitForeignWrite("fans");
    assertThat(client.query("SELECT seats FOR UPDATE")).endsWith("Z:T");
    assertThat(cluster.getCount("moves")).isZero();
    assertThat(cluster.certifier.lease.homeId())
        .isEqualTo(cluster.getLastReplica(client).reactor.getNodeId());
  }

  @Test
  void aLockIsNeverTakenAwayFromHome() {
    client.query("BEGIN; SELECT fans");
    cluster.certifier.commitForeignWrite("fans");
    String homeId = findOtherReplicaId();
    leaseSeatsTo(homeId);
    assertThat(client.query("SELECT seats FOR UPDATE")).isEqualTo("E:40001 Z:E");
    assertThat(client.lastError.message()).contains("public.seats");
    client.query("ROLLBACK; BEGIN; SELECT fans");
    assertThat(client.queryValue("SHOW lazyrep.last_replica")).isEqualTo(homeId);
  }

  @Test
  void aSavepointDoesNotReviveATransactionWhoseMoveHasFailed() {
    client.query("BEGIN; SELECT fans; SAVEPOINT before_lock");
    cluster.certifier.commitForeignWrite("fans");
    leaseSeatsTo(findOtherReplicaId());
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
  void anUnusedHomeComesToATransactionThatAPredictionWouldMove() {
    other.query("SELECT seats FOR UPDATE");
    FakeReplica home = cluster.getLastReplica(other);
    home.home.canYield = true;
    home.reactor.setPaused(true);
    client.query("BEGIN; SELECT fans");
    home.reactor.setPaused(false);
    assertThat(client.receiveForMillis(500)).isEmpty();

    assertThat(client.query("UPDATE fans")).endsWith("Z:T");

    assertThat(cluster.getCount("moves")).isZero();
    assertThat(cluster.certifier.lease.homeId())
        .isEqualTo(cluster.getLastReplica(client).reactor.getNodeId());
  }

  @Test
  void aReaderThatStartedAtHomeDoesNotFollowTheHome() {
    leaseSeatsTo("replica-1");
    client.query("BEGIN; SELECT fans");
    assertThat(cluster.getLastReplica(client)).isSameAs(cluster.replicas.get(0));
    cluster.certifier.commitForeignWrite("fans");
    announceOtherHome();
    assertThat(client.query("SELECT fans")).endsWith("Z:T");
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void aParseStartsNoReplay() {
    client.query("BEGIN; SELECT fans");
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
  void conflictsLeaseATableOnlyAtARateThatOneReplicaCanRun(int commitCount, boolean isLeased) {
    client.query("UPDATE seats");
    client.query("SELECT fans");
    for (int index = 0; index < commitCount; index++) {
      cluster.certifier.commitForeignWrite("seats");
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
    assertThat(cluster.certifier.lease.tables().contains("public.seats")).isEqualTo(isLeased);
  }

  @Test
  void aPausedHomeIsReplaced() {
    client.query("SELECT seats FOR UPDATE");
    FakeReplica home = cluster.getLastReplica(client);
    home.reactor.setPaused(true);
    assertThat(client.query("BEGIN; SELECT seats FOR UPDATE; UPDATE seats; COMMIT"))
        .endsWith("C:COMMIT Z:I");
    assertThat(cluster.certifier.lease.homeId()).isNotEqualTo(home.reactor.getNodeId());
  }

  @Test
  void aSubmittedWritesetCommitsAfterItsClientHasGone() {
    client.query("BEGIN; SELECT seats FOR UPDATE; UPDATE seats");
    cluster.certifier.beforeCertification = client.connection::onDisconnect;
    client.startQuery("COMMIT");
    assertThat(cluster.countOpenAttempts()).isZero();
    assertThat(cluster.certifier.hasCommittedWrite("seats")).isTrue();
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

  private void leaseSeatsTo(String replicaId) {
    cluster.certifier.nameHome(replicaId);
    cluster.certifier.setLeasedTables(TableSet.of("public.seats"), TableSet.NONE);
    cluster.replicas.stream()
        .filter(replica -> replica.reactor.getNodeId().equals(replicaId))
        .forEach(replica -> replica.home.epoch = cluster.certifier.lease.epoch());
  }

  private void announceOtherHome() {
    leaseSeatsTo(findOtherReplicaId());
    other.query("SELECT fans");
  }

  private String findOtherReplicaId() {
    return cluster.getLastReplica(client) == cluster.replicas.get(2) ? "replica-2" : "replica-3";
  }

  private List<TransactionStart> listStarts() {
    return cluster.getLastReplica(client).requests.stream()
        .filter(request -> request instanceof ReplicaRequest.Run run && run.start() != null)
        .map(request -> ((ReplicaRequest.Run) request).start())
        .toList();
  }
}
