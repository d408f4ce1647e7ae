package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.execution.Outcome.LeaseRefused.Reason;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.RowDependencies;
import io.lazyrep.core.lease.TableSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
  private static final String BEGIN_READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String LOCK_SEAT = "SELECT seats FOR UPDATE";
  private static final String UNREPEATABLE_WRITE = "UPDATE seats; SELECT large";
  private static final String UPDATE_ORDER = "UPDATE orders SET paid = true WHERE id = ";
  private static final TableSet SEATS = TableSet.of("public.seats");

  private final SimulatedCluster cluster =
      new SimulatedCluster(Map.of(), true, 3, EngineKind.POSTGRES);
  private final FakeCertifier certifier = cluster.certifier;
  private final TestClient client = cluster.connect();
  private final TestClient other = cluster.connect();

  @BeforeEach
  void analyzePlainReads() {
    cluster.replicas.forEach(replica -> replica.reportsPlainReads = true);
  }

  @Test
  void namesAHomeWhichLeasesTheLockedTableAndSubmitsTheCommit() {
    assertThat(client.query("BEGIN; " + LOCK_SEAT + "; UPDATE seats")).endsWith("C:UPDATE Z:T");
    assertThat(certifier.lease).isEqualTo(new Lease(1, "replica-1", SEATS, TableSet.NONE));

    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");

    assertThat(certifier.hasCommittedWrite("seats")).isTrue();
    assertThat(certifier.submittedIds).as("submissions of the dispatcher").isEmpty();
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void namesNoHomeForSnapshotIsolationWithoutLocks() {
    client.query("BEGIN; SELECT seats; UPDATE seats; COMMIT");
    client.query("UPDATE orders");

    assertThat(certifier.committedVersion).isEqualTo(2);
    assertThat(certifier.lease).isEqualTo(Lease.NONE);
  }

  @Test
  void sendsAWriterOfALeasedTableHomeWithoutExtendingTheLease() {
    leaseSeats();

    assertThat(client.query("UPDATE seats; UPDATE orders")).endsWith("C:UPDATE Z:I");

    assertThat(getLastHomeRequest().leasedTables()).isEqualTo(TableSet.NONE);
    assertThat(getLastHomeRequest().accessedTables())
        .isEqualTo(TableSet.of("public.seats", "public.orders"));
    assertThat(certifier.submittedIds).isEmpty();
    client.query("UPDATE orders");
    assertThat(certifier.submittedIds).as("a writer of another table").hasSize(1);
  }

  @Test
  void leasesOnlyTheWrittenTablesAtReadCommitted() {
    client.query(BEGIN_READ_COMMITTED + "; SELECT shows");
    client.query("UPDATE seats");
    assertThat(getLastHomeRequest().leasedTables()).isEqualTo(SEATS);
    assertThat(getLastHomeRequest().isMultiSnapshot()).isFalse();

    client.query("UPDATE orders; SELECT prices");
    assertThat(getLastHomeRequest().leasedTables())
        .isEqualTo(TableSet.of("public.seats", "public.orders", "public.prices"));
    assertThat(getLastHomeRequest().isMultiSnapshot()).isTrue();

    client.query("SELECT function");
    assertThat(getLastHomeRequest().leasedTables().isAll()).isTrue();
  }

  @Test
  void runsAStatementOnLeasedTablesBeforeItsBarrierAndHoldsItsResult() {
    client.query(BEGIN_READ_COMMITTED);
    client.query("UPDATE seats");
    certifier.pauseFor(Duration.ofMillis(300));

    client.startQuery("UPDATE seats");

    assertThat(client.receiveForMillis(200)).isEmpty();
    assertThat(getHome().executedStatements).containsExactly("UPDATE seats", "UPDATE seats");
    assertThat(client.awaitReady()).isEqualTo("C:UPDATE Z:T");
  }

  @Test
  void readsAnUnleasedTableAtTheVersionOfItsBarrier() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    getHome().holdApply();
    certifier.commitForeignWrite("shows");

    client.startQuery("SELECT shows");

    assertThat(client.receiveForMillis(200)).isEmpty();
    getHome().resumeApply();
    assertThat(client.awaitReady()).isEqualTo("D:1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT seats", "SELECT error", "SAVEPOINT a", "COMMIT", "ROLLBACK"})
  void reportsATakeoverInTheReplyToTheNextMessage(String message) {
    // The wait for a missing analysis would take a barrier first.
    other.query(message);
    for (String begin : List.of("BEGIN", BEGIN_READ_COMMITTED)) {
      assertThat(client.query(begin + "; " + LOCK_SEAT)).endsWith("Z:T");
      // The deposed home does not know of it.
      certifier.nameHome(certifier.lease.homeId().equals("replica-1") ? "replica-2" : "replica-1");

      assertThat(client.query(message)).startsWith("E:40001 Z:");

      assertThat(client.query("ROLLBACK")).doesNotContain("E:").endsWith("Z:I");
      assertThat(cluster.countOpenAttempts()).isZero();
    }
  }

  @Test
  void reportsTheFailureOfTheHomeToARollback() {
    client.query("BEGIN; " + LOCK_SEAT);
    getHome().reactor.crash();
    cluster.runForMillis(100);

    assertThat(client.query("ROLLBACK")).isEqualTo("E:40001 Z:I");
  }

  @Test
  void answersTheRollbackOfAHolderAfterTheHome() {
    client.query("BEGIN; " + LOCK_SEAT);

    assertThat(client.query("ROLLBACK")).isEqualTo("C:ROLLBACK Z:I");

    assertThat(getHome().attempts).isEmpty();
    assertThat(cluster.countRequests(ReplicaRequest.RollBack.class)).isOne();
  }

  @Test
  void replacesAFailedHome() {
    leaseSeats();
    getHome().reactor.crash();

    assertThat(client.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");

    assertThat(certifier.lease.epoch()).isEqualTo(2);
    assertThat(certifier.lease.homeId()).isEqualTo("replica-2");
  }

  @Test
  void startsANewEpochOnAHomeThatHasEndedItsOwn() {
    leaseSeats();
    getHome().home.epoch = 0;

    assertThat(client.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");

    assertThat(certifier.lease).isEqualTo(new Lease(2, "replica-1", SEATS, TableSet.NONE));
  }

  @Test
  void letsAnUnrepeatableTransactionJoinAHomeThatHasRestarted() {
    certifier.nameHome("replica-2");
    client.query("BEGIN; SELECT large");

    assertThat(client.query(LOCK_SEAT + "; UPDATE seats; COMMIT")).endsWith("C:COMMIT Z:I");

    assertThat(certifier.lease).isEqualTo(new Lease(2, "replica-2", SEATS, TableSet.NONE));
  }

  @Test
  void resolvesACommitWhoseHomeFailsAndReportsItInTheNextEpoch() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    getHome().home.crashesAfterSubmission = true;

    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");

    assertThat(certifier.committedVersion).isOne();
    assertThat(certifier.lease.epoch()).isEqualTo(2);
  }

  @Test
  void reportsAnUnknownOutcomeIfNobodyCanResolveTheCommit() {
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    getHome().home.crashesAfterSubmission = true;
    certifier.beforeCertification = () -> certifier.hasQuorum = false;

    assertThat(client.query("COMMIT")).isEqualTo("E:08007 Z:I");
  }

  @Test
  void letsAnOpenWriterElsewhereCommitBeforeTheGrant() {
    beginAway(other, UNREPEATABLE_WRITE);

    client.startQuery("BEGIN; " + LOCK_SEAT);

    assertThat(client.receiveForMillis(1000)).doesNotContain("D:");
    assertThat(other.query("UPDATE seats")).isEqualTo("C:UPDATE Z:T");
    assertThat(other.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(client.receiveForMillis(100)).endsWith("D:1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT shows", "COMMIT", "ROLLBACK"})
  void reportsADrainTimeoutInTheReplyToTheNextMessage(String message) {
    beginAway(other, UNREPEATABLE_WRITE);

    assertThat(client.query("BEGIN; " + LOCK_SEAT)).endsWith("Z:T");

    assertThat(other.query(message)).startsWith("E:40001 Z:");
    assertThat(certifier.committedVersion).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT shows", "ROLLBACK"})
  void reportsAGrantWhoseDrainThisDispatcherHasMissed(String message) {
    beginAway(other, "UPDATE seats");
    certifier.setLeasedTables(SEATS, TableSet.NONE);

    assertThat(other.query(message)).startsWith("E:40001 Z:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT shows", "COMMIT", "ROLLBACK"})
  void reportsALeaseThatHasEndedWithoutADrainOrABarrier(String message) {
    other.query(message);
    beginAway(other, "UPDATE seats");
    certifier.setLeasedTables(SEATS, TableSet.NONE);
    certifier.setLeasedTables(TableSet.NONE, TableSet.NONE);
    getHome().reactor.crash();
    cluster.runForMillis(300);

    assertThat(other.query(message)).startsWith("E:40001 Z:");
    assertThat(certifier.committedVersion).isZero();
  }

  @Test
  void commitsWithoutABarrierWhileAllLinksAreLive() {
    beginAway(other, "UPDATE seats");
    cluster.runForMillis(3000);
    int barrierCount = certifier.barrierCount;

    assertThat(other.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(certifier.barrierCount).isEqualTo(barrierCount);
  }

  @Test
  void ignoresAMissedLeaseOfAnotherTable() {
    beginAway(other, "UPDATE orders");
    certifier.setLeasedTables(SEATS, TableSet.NONE);
    certifier.setLeasedTables(TableSet.NONE, TableSet.NONE);

    assertThat(other.query("UPDATE seats")).isEqualTo("C:UPDATE Z:T");
    assertThat(other.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
  }

  @Test
  void repeatsAtHomeAFunctionThatHasLockedElsewhereDuringALease() {
    beginAway(other, "SELECT shows");
    certifier.setLeasedTables(SEATS, TableSet.NONE);

    assertThat(other.query("SELECT function locker")).isEqualTo("D:0 Z:T");

    assertThat(cluster.getLastReplica(other)).isSameAs(getHome());
  }

  @Test
  void repeatsARefusedCommitAtHome() {
    beginAway(other, "UPDATE seats");
    certifier.setLeasedTables(SEATS, TableSet.NONE);

    assertThat(other.query("COMMIT")).isEqualTo("C:COMMIT Z:I");

    assertThat(getHome().executedStatements).contains("UPDATE seats");
    assertThat(certifier.committedVersion).isOne();
  }

  @Test
  void plansAgainInTheSameAttemptAfterAnOutdatedAnalysis() {
    client.query(BEGIN_READ_COMMITTED + "; SELECT large");
    getHome().home.refusals.add(Reason.OUTDATED_ANALYSIS);

    assertThat(client.query("UPDATE seats; COMMIT")).isEqualTo("C:UPDATE C:COMMIT Z:I");

    assertThat(getHome().home.refusals).isEmpty();
    assertThat(getHome().executedStatements).containsExactly("SELECT large", "UPDATE seats");
  }

  @Test
  void leasesAllTablesAfterAFootprintMiss() {
    leaseSeats();
    getHome().home.refusals.add(Reason.FOOTPRINT_MISS);

    assertThat(client.query(BEGIN_READ_COMMITTED + "; UPDATE seats")).endsWith("C:UPDATE Z:T");

    assertThat(getLastHomeRequest().leasedTables().isAll()).isTrue();
  }

  @Test
  void runsTruncateAtHomeWithALease() {
    assertThat(client.query("BEGIN; TRUNCATE seats")).endsWith("Z:T");

    assertThat(certifier.lease.tables()).isEqualTo(SEATS);
    assertThat(certifier.getLockCount()).isZero();
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
  }

  @Test
  void repeatsAutocommitDdlThatHasLostAtReadCommitted() {
    leaseSeats();
    certifier.beforeCertification =
        () -> {
          certifier.commitForeignWrite("seats");
          certifier.beforeCertification = () -> {};
        };

    assertThat(client.query("TRUNCATE seats")).isEqualTo("C:TRUNCATE Z:I");

    assertThat(getHome().requests)
        .filteredOn(ReplicaRequest.Run.class::isInstance)
        .map(ReplicaRequest.Run.class::cast)
        .filteredOn(run -> run.finish() && run.home() != null)
        .map(run -> run.start().isReadCommitted())
        .containsExactly(false, true);
  }

  @Test
  void commitsTemporaryTablesAtHomeAndEndsTheirSessionAfterATakeover() {
    assertThat(client.query("CREATE TEMP; UPDATE seats")).endsWith("C:UPDATE Z:I");
    assertThat(getHome().localCommitCount).isOne();
    certifier.nameHome("replica-2");

    assertThat(client.query(LOCK_SEAT) + client.receiveForMillis(10)).contains("E:57P02");
  }

  @Test
  void runsOnlyWorkThatNeedsTheLeaseAwayFromTheSelectedReplica() {
    leaseSeats();
    client.query("SET lazyrep.replica = 'replica-3'");

    assertThat(client.query("UPDATE orders")).isEqualTo("C:UPDATE Z:I");
    assertThat(cluster.getLastReplica(client)).isSameAs(cluster.replicas.get(2));
    assertThat(client.query(LOCK_SEAT)).isEqualTo("D:1 Z:I");
    assertThat(cluster.getLastReplica(client)).isSameAs(getHome());
    assertThat(client.query("BEGIN; SELECT fans")).endsWith("Z:T");
    assertThat(client.query("UPDATE seats; COMMIT")).isEqualTo("C:UPDATE C:COMMIT Z:I");
    assertThat(cluster.getLastReplica(client)).isSameAs(getHome());
  }

  @Test
  void leasesABusyTableBrieflyForARowLockAtSnapshotIsolation() {
    makeSeatsBusy();

    assertThat(client.query("BEGIN; " + LOCK_SEAT)).endsWith("Z:T");

    assertThat(certifier.lease.briefTables()).isEqualTo(SEATS);
    assertThat(cluster.getLastReplica(client)).isSameAs(getHome());
  }

  @Test
  void delaysTheWritersOfABusyTableDuringABriefLease() {
    makeSeatsBusy();
    client.query(BEGIN_READ_COMMITTED + "; UPDATE seats");
    assertThat(certifier.lease.briefTables()).isEqualTo(SEATS);

    other.startQuery("UPDATE seats");

    assertThat(other.receiveForMillis(1500)).isEmpty();
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    certifier.setLeasedTables(TableSet.NONE, TableSet.NONE);
    assertThat(other.awaitReady()).isEqualTo("C:UPDATE Z:I");
    assertThat(certifier.submittedIds).as("submissions of the dispatcher").hasSize(1);
  }

  @Test
  void sendsAWriterHomeIfABriefLeaseDoesNotEnd() {
    leaseSeats();
    certifier.setLeasedTables(SEATS, SEATS);

    assertThat(client.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");

    assertThat(certifier.submittedIds).isEmpty();
  }

  @Test
  void replacesAHomeThatStopsApplyingDuringACommit() {
    leaseSeats();
    FakeReplica stalledHome = getHome();
    stalledHome.home.stallsBeforeSubmission = true;

    assertThat(client.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");

    assertThat(getHome()).isNotSameAs(stalledHome);
    assertThat(certifier.committedVersion).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"true, Z:T, replica-3", "false, E:40001 Z:E, replica-1"})
  void movesAnUnusedHomeToATransactionThatCannotMove(
      boolean canYield, String expectedReply, String expectedHomeId) {
    beginAway(client, "SELECT clock now()");
    certifier.commitForeignWrite("fans");
    getHome().home.canYield = canYield;

    assertThat(client.query(LOCK_SEAT)).endsWith(expectedReply);

    assertThat(certifier.lease.homeId()).isEqualTo(expectedHomeId);
  }

  @ParameterizedTest
  @CsvSource({"BEGIN; TRUNCATE seats, true", "BEGIN; LOCK seats, false"})
  void excludesWritersIfItsSnapshotPrecedesItsTableLock(String script, boolean expected) {
    client.query(script);

    assertThat(getLastHomeRequest().isBrief()).isEqualTo(expected);
    assertThat(getLastHomeRequest().hasBusyTable()).isFalse();
  }

  @Test
  void makesAStatementAtHomeWaitOnlyForTheCommitsOfItsOwnRows() {
    client.query(BEGIN_READ_COMMITTED);
    client.query(UPDATE_ORDER + 1);
    assertThat(getLastHomeRequest().dependencies().isEmpty()).as("after a barrier").isTrue();

    client.query(UPDATE_ORDER + 2);
    RowDependencies secondOrder = getLastHomeRequest().dependencies();
    assertThat(secondOrder.tables()).isEqualTo(TableSet.NONE);
    assertThat(secondOrder.scopes()).hasSize(1);

    client.query("SELECT orders");
    assertThat(getLastHomeRequest().dependencies().tables().names()).contains("public.orders");

    client.query("COMMIT");
    assertThat(getLastHomeRequest().dependencies().tables()).isEqualTo(TableSet.NONE);
    assertThat(getLastHomeRequest().dependencies().scopes())
        .as("the rows that a deferred constraint can read")
        .hasSize(2)
        .containsAll(secondOrder.scopes());
  }

  @Test
  void makesLocksAndWritesAtSnapshotIsolationWaitForTheCommitsOfTheirTable() {
    client.query("BEGIN");
    client.query(LOCK_SEAT);
    assertThat(getLastHomeRequest().dependencies().tables()).isEqualTo(SEATS);

    client.query("UPDATE seats");
    assertThat(getLastHomeRequest().dependencies().tables()).isEqualTo(SEATS);

    client.query(LOCK_SEAT + " NOWAIT");
    assertThat(getLastHomeRequest().dependencies().tables()).isEqualTo(SEATS);
  }

  private void leaseSeats() {
    assertThat(other.query("BEGIN; " + LOCK_SEAT + "; ROLLBACK")).endsWith("C:ROLLBACK Z:I");
  }

  /** Names a home, and runs {@code statement} in an open transaction on another replica. */
  private void beginAway(TestClient writer, String statement) {
    certifier.nameHome("replica-1");
    getHome().home.epoch = certifier.lease.epoch();
    writer.query("BEGIN; SET LOCAL lazyrep.replica = 'replica-3'");
    assertThat(writer.query(statement)).endsWith("Z:T");
    writer.query("SET LOCAL lazyrep.replica = ''");
    assertThat(cluster.getLastReplica(writer)).isNotSameAs(getHome());
  }

  /** Commits more than 3,000 writes per second, beside a reader whose barriers show them. */
  private void makeSeatsBusy() {
    long endNanos = cluster.server.cluster.getNanoTime() + 2_200_000_000L;
    while (cluster.server.cluster.getNanoTime() < endNanos) {
      for (int count = 0; count < 200; count++) {
        certifier.commitForeignWrite("seats");
      }
      other.query("SELECT shows");
    }
  }

  private FakeReplica getHome() {
    return cluster.replicas.stream()
        .filter(replica -> replica.reactor.getNodeId().equals(certifier.lease.homeId()))
        .findFirst()
        .orElseThrow();
  }

  private HomeRequest getLastHomeRequest() {
    return getHome().requests.stream()
        .filter(ReplicaRequest.Run.class::isInstance)
        .map(request -> ((ReplicaRequest.Run) request).home())
        .filter(Objects::nonNull)
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }
}
