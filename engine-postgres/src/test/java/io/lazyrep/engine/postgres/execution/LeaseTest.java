package io.lazyrep.engine.postgres.execution;

import static io.lazyrep.engine.postgres.execution.TestReplica.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.replica.engine.EngineTransaction;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions under the lease. Each test plays the agent. */
class LeaseTest extends SharedReplica {
  private static final String SEATS = "public.seats";
  private static final String LIST_VALUES = "SELECT value FROM seats ORDER BY id";

  private final List<LeasedAttempt> transactions = new ArrayList<>();
  private BackendConnection superuser;

  @BeforeEach
  void createTables() throws IOException {
    superuser = replica.connectSuperuser();
    session.query("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    session.query(
        "CREATE TABLE seats (id int PRIMARY KEY, value int)",
        "CREATE TABLE orders (id int PRIMARY KEY)");
    session.query("INSERT INTO seats SELECT id, 0 FROM generate_series(1, 2) id");
  }

  @AfterEach
  void abortTransactions() {
    transactions.forEach(leased -> leased.transaction.call(EngineTransaction::abort));
    replica.reactor.execute(superuser::close);
  }

  @Test
  void waiterContinuesAfterTheCommitInPlace() {
    double commitCount = getCommitCount();
    LeasedAttempt holder = begin(increment(1));
    Writeset first = holder.submit();
    LeasedAttempt waiter = startWaiter(true, increment(1) + " RETURNING value");

    holder.commit(first);

    assertThat(waiter.transaction.awaitResult().getRows()).containsExactly("2");
    waiter.commit(waiter.submit());
    assertThat(waiter.listLockedTables()).containsExactly(SEATS);
    assertThat(session.query(LIST_VALUES)).containsExactly("2", "0");
    assertThat(getCommitCount()).isEqualTo(commitCount + 2);
    holder.transaction.await(EngineTransaction::confirmLocks);
    assertThat(holder.hasLostLocks).isFalse();
  }

  @Test
  void unreportedRowLockConflictsWithEachLockAtSnapshotIsolation() {
    LeasedAttempt writer =
        begin(
            "SELECT FROM (SELECT FROM seats WHERE id = 1 FOR UPDATE) locked",
            "INSERT INTO orders VALUES (1)");
    Writeset writeset = writer.submit();
    writer.commit(writeset);
    TestSession.Transaction locker = session.begin();
    locker.query("SELECT FROM seats WHERE id = 2 FOR UPDATE");
    Writeset lockOnly = locker.finishWithoutCommit();
    TestSession.Transaction updater = session.begin();
    updater.query("SELECT FROM seats WHERE id = 2 FOR UPDATE", increment(2));
    Writeset lockAndWrite = updater.finishWithoutCommit();
    TestSession.Transaction plainWriter = session.begin();
    plainWriter.query("DO 'BEGIN PERFORM FROM orders FOR UPDATE; END'", increment(2));
    Writeset writeOnly = plainWriter.finishWithoutCommit();

    long marker = LockMarker.getKey(SEATS);
    long explicitMarker = LockMarker.getExplicitKey(SEATS);
    assertThat(listKeys(writeset, TableAccess::exclusiveKeys))
        .containsExactly(marker, explicitMarker);
    assertThat(listKeys(lockOnly, TableAccess::sharedKeys))
        .containsExactlyInAnyOrder(marker, explicitMarker);
    assertThat(listKeys(lockAndWrite, TableAccess::sharedKeys)).containsExactly(explicitMarker);
    assertThat(listKeys(writeOnly, TableAccess::sharedKeys)).isEmpty();
  }

  @Test
  void locksWithoutWritesNeedNoWriteset() {
    assertThat(
            begin("SELECT FROM seats FOR UPDATE", "LOCK TABLE orders")
                .transaction
                .finishWithoutCommit())
        .isNull();
  }

  @Test
  void lostPendingBackendIsReportedBeforeTheApply() {
    LeasedAttempt holder = begin(increment(1));
    Writeset writeset = holder.submit();

    terminateSeatLockers();

    assertThatThrownBy(() -> holder.transaction.await(EngineTransaction::confirmLocks))
        .isInstanceOf(RuntimeException.class);
    waitUntil(() -> holder.hasLostLocks);
    holder.commit(writeset);
    assertThat(session.query(LIST_VALUES)).containsExactly("1", "0");
  }

  @Test
  void backendLostBeforeTheSubmissionAbortsOnlyItsTransaction() {
    LeasedAttempt holder = begin(increment(1));
    holder.transaction.finishWithoutCommit();

    terminateSeatLockers();
    waitUntil(
        () ->
            holder.transaction.await(
                target -> CompletableFuture.completedFuture(target.hasEnded())));

    assertThatThrownBy(() -> holder.transaction.await(EngineTransaction::confirmLocks))
        .isInstanceOf(RuntimeException.class);
    assertThat(holder.hasLostLocks).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET TRANSACTION READ ONLY", "CREATE TABLE refunds (id int)"})
  void exclusiveApplyClosesTheTablesAndAbortsTheWaiter(String lastStatement) {
    LeasedAttempt holder = begin(increment(1), lastStatement);
    LeasedAttempt waiter = startWaiter(true, "SELECT value FROM seats WHERE id = 1 FOR UPDATE");

    Writeset writeset = holder.submit();

    assertThat(holder.closedTables.names()).containsExactly(SEATS);
    assertThat(waiter.transaction.awaitResult().getSqlState()).isEqualTo("40001");
    holder.commit(writeset);
    assertThat(session.query(LIST_VALUES)).containsExactly("1", "0");
    assertThat(holder.hasLostLocks).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"seats, 40001", "orders, ok"})
  void routineThatOutlastsTheDrainIsAbortedOnlyIfItUsesAClosedTable(
      String table, String expectedSqlState) {
    session.query("CREATE TABLE latch ()");
    LeasedAttempt latchHolder = begin("LOCK TABLE latch");
    LeasedAttempt holder = begin(increment(1), "SET TRANSACTION READ ONLY");
    LeasedAttempt routine =
        startWaiter(true, "DO $$ BEGIN PERFORM FROM latch; PERFORM FROM " + table + "; END $$");
    holder.submit();

    latchHolder.transaction.call(EngineTransaction::abort);

    assertThat(routine.transaction.awaitResult().getSqlState()).isEqualTo(expectedSqlState);
  }

  @ParameterizedTest
  @CsvSource({"FOR UPDATE, 40001", "'', ok"})
  void exclusiveApplyAbortsOnlyLockingCursors(String clause, String expectedSqlState) {
    LeasedAttempt reader = begin("DECLARE open_seats CURSOR FOR SELECT id FROM seats " + clause);
    LeasedAttempt holder =
        begin("UPDATE seats SET id = 3 WHERE id = 1", "SET TRANSACTION READ ONLY");

    holder.commit(holder.submit());

    assertThat(reader.transaction.run("FETCH ALL FROM open_seats").getSqlState())
        .isEqualTo(expectedSqlState);
  }

  @Test
  void pendingBlockerOfTheApplierClosesItsTablesAfterItsVerdict() {
    TestSession.Transaction earlier = session.begin();
    earlier.query("TRUNCATE orders");
    Writeset truncation = earlier.finishWithoutCommit();
    LeasedAttempt blocker = begin("SELECT FROM orders", increment(1));
    Writeset writeset = blocker.submit();
    Counter abortCounter = replica.metrics.counter("lazyrep.postgres.applier_blockers_aborted");
    double abortCount = abortCounter.count();
    CompletableFuture<Void> applied = replica.startBatch(truncation, writeset);
    waitUntil(() -> abortCounter.count() >= abortCount + 3);
    assertThat(applied).isNotDone();

    long version = replica.getVersion();
    blocker.transaction.call(target -> target.commitInPlace(version));

    applied.join();
    assertThat(blocker.closedTables.names()).containsExactly(SEATS);
    assertThat(blocker.hasLostLocks).isFalse();
    assertThat(session.query(LIST_VALUES)).containsExactly("1", "0");
  }

  @Test
  void truncationCommitsInPlaceAndAbortsOnlyOlderSnapshots() {
    TestSession.Transaction snapshotReader = session.begin();
    snapshotReader.query("SELECT FROM orders");
    LeasedAttempt holder = begin("TRUNCATE seats", "INSERT INTO seats VALUES (1, 5)");
    LeasedAttempt waiter = startWaiter(true, increment(1) + " RETURNING value");

    holder.commit(holder.submit());

    assertThat(holder.closedTables.names()).isEmpty();
    assertThat(waiter.transaction.awaitResult().getRows()).containsExactly("6");
    assertThat(snapshotReader.run(LIST_VALUES).getSqlState()).isEqualTo("40001");
  }

  @Test
  void snapshotAfterATableLockHasTheVersionOfTheHolder() {
    LeasedAttempt holder = begin(increment(1));
    Writeset first = holder.submit();
    LeasedAttempt waiter = startWaiter(false, "LOCK TABLE seats");
    holder.commit(first);
    waiter.transaction.awaitResult();

    assertThat(waiter.transaction.query(increment(1) + " RETURNING value")).containsExactly("2");
    assertThat(waiter.submit().snapshotVersion()).isEqualTo(replica.getVersion());
    assertThat(waiter.listLockedTables()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"PERFORM 1, true", "INSERT INTO orders VALUES (1), false"})
  void schemaChangeCountsOnlyFromTheFirstWrite(String firstCommand, boolean expectsNewVersion) {
    long startVersion = replica.getVersion();
    LeasedAttempt migration = begin("DO $$ BEGIN " + firstCommand + "; END $$");
    session.query("CREATE FUNCTION get_price() RETURNS int RETURN 1");

    migration.transaction.query(increment(1));

    assertThat(migration.submit().snapshotVersion())
        .isEqualTo(expectsNewVersion ? replica.getVersion() : startVersion);
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE INDEX ON seats (value), false",
    "ALTER TABLE seats ALTER value TYPE bigint, false",
    "ALTER TABLE seats ADD CHECK (value >= 0), false",
    "ALTER TABLE seats ADD FOREIGN KEY (id) REFERENCES seats, true",
    "TRUNCATE seats, false",
    "DO $$ BEGIN TRUNCATE seats; PERFORM FROM seats; END $$, true"
  })
  void ddlAtSnapshotIsolationConflictsWithAnAwaitedWriterOnlyAfterAQuery(
      String ddl, boolean expectsConflict) {
    LeasedAttempt holder = begin(increment(1));
    Writeset rows = holder.submit();
    LeasedAttempt migration = startWaiter(false, ddl);
    holder.commit(rows);
    migration.transaction.awaitResult();

    TableAccess access =
        migration.submit().tables().stream()
            .filter(each -> each.table().equals(SEATS))
            .findAny()
            .orElseThrow();

    assertThat(access.stableSinceVersion() < replica.getVersion()).isEqualTo(expectsConflict);
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER SCHEMA public RENAME TO archive, SELECT 1, true",
    "ALTER SCHEMA public RENAME TO archive, LOCK seats, true",
    "ALTER TABLE seats ADD price int, SET TRANSACTION READ ONLY, true",
    "ALTER TABLE seats ADD price int, SELECT 1, false"
  })
  void schemaChangeConflictsWithAWriterUnlessNativeLocksOrderThem(
      String ddl, String lastStatement, boolean expectsConflict) {
    LeasedAttempt writer = begin(increment(1), lastStatement);
    Writeset rows = writer.submit();
    writer.commit(rows);
    Writeset change = begin(ddl).submit();

    List<String> checkedNames =
        rows.tables().stream()
            .map(TableAccess::table)
            .filter(name -> !writer.listLockedTables().contains(name))
            .toList();
    assertThat(
            change.tables().stream()
                .anyMatch(
                    access ->
                        access.mode() == TableAccess.Mode.EXCLUSIVE
                            && checkedNames.contains(access.table())))
        .isEqualTo(expectsConflict);
  }

  @Test
  void undoneWaiterKeepsOnlyItsEarlierWrites() {
    LeasedAttempt holder = begin("ALTER TABLE seats ADD price int");
    LeasedAttempt waiter = begin("INSERT INTO orders VALUES (1)");
    waiter.send("INSERT INTO orders VALUES (2)", increment(1));
    waitForLockWait(increment(1));

    holder.commit(holder.submit());

    assertThat(waiter.transaction.awaitResult().getOutcome())
        .isEqualTo(new Outcome.LeaseRefused(Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS));
    Writeset writeset = waiter.submit();
    waiter.transaction.call(EngineTransaction::abort);
    waiter.commit(writeset);
    assertThat(session.query("TABLE orders")).containsExactly("1");
    assertThat(session.query(LIST_VALUES)).containsExactly("0", "0");
  }

  @Test
  void readOfAnUnleasedTableConflictsWithNoEarlierSchemaChange() {
    LeasedAttempt writer = new LeasedAttempt(replica, true, TableSet.of("public.orders"));
    transactions.add(writer);
    writer.transaction.query("INSERT INTO orders VALUES (1)");
    session.query("ALTER TABLE seats ADD price int");
    writer.transaction.query("DO $$ BEGIN PERFORM FROM seats; END $$");

    assertThat(writer.submit().tables())
        .filteredOn(access -> access.table().startsWith(SEATS))
        .extracting(TableAccess::stableSinceVersion)
        .containsOnly(replica.getVersion());
  }

  @Test
  void runThatOverlapsAGlobalSchemaChangeIsUndone() {
    LeasedAttempt holder = begin(increment(1));
    LeasedAttempt waiter = begin("INSERT INTO orders VALUES (1)");
    waiter.send(increment(1));
    waitForLockWait(increment(1));

    session.query("CREATE FUNCTION get_price() RETURNS int RETURN 1");
    holder.transaction.call(EngineTransaction::abort);

    assertThat(waiter.transaction.awaitResult().getOutcome())
        .isEqualTo(new Outcome.LeaseRefused(Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS));
    waiter.transaction.query(increment(1));
    waiter.commit(waiter.submit());
    assertThat(session.query("SELECT id, sum(value) FROM orders JOIN seats USING (id) GROUP BY id"))
        .containsExactly("1|1");
  }

  /** It would commit ahead of the holder, whose keys are not certified. */
  @ParameterizedTest
  @CsvSource({"UPDATE seats SET value = 5, 40001", "INSERT INTO orders VALUES (1), ok"})
  void writerAtSnapshotIsolationDoesNotPassAClosure(String write, String expectedSqlState) {
    session.query("CREATE TABLE latch ()");
    LeasedAttempt latchHolder = begin("LOCK TABLE latch");
    LeasedAttempt holder = begin(increment(1), "SET TRANSACTION READ ONLY");
    LeasedAttempt writer =
        startWaiter(false, "DO $$ BEGIN PERFORM FROM latch; " + write + "; END $$");

    holder.submit();
    latchHolder.transaction.call(EngineTransaction::abort);

    assertThat(writer.transaction.awaitResult().getSqlState()).isEqualTo(expectedSqlState);
  }

  @ParameterizedTest
  @CsvSource({
    "PERFORM FROM seats, false",
    "PERFORM FROM seats FOR UPDATE, true",
    "DELETE FROM seats, true"
  })
  void lockOutsideTheLeaseIsAFootprintMiss(String command, boolean expectsMiss) {
    LeasedAttempt leased = new LeasedAttempt(replica, true, TableSet.of("public.orders"));
    transactions.add(leased);

    Outcome outcome = leased.transaction.run("DO $$ BEGIN " + command + "; END $$").getOutcome();

    assertThat(outcome).isInstanceOf(expectsMiss ? Outcome.LeaseRefused.class : Outcome.Open.class);
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE seats SET value = 1 WHERE id = 1, true",
    "SELECT lock_seat(), true",
    "SELECT FROM seats, false",
    "SELECT FROM pg_class, false"
  })
  void lockerOutsideTheLeaseIsRefusedAfterAnApply(String statement, boolean expectsRefusal) {
    session.query(
        "CREATE FUNCTION lock_seat() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM seats LIMIT 1 FOR KEY SHARE'");
    TestSession.Transaction transaction = session.beginReadCommitted();
    transaction.query(statement);
    otherSession.query("INSERT INTO orders VALUES (1)");

    Outcome outcome = transaction.run("SELECT 1").getOutcome();
    transaction.call(EngineTransaction::abort);

    assertThat(outcome)
        .isInstanceOf(expectsRefusal ? Outcome.LeaseRefused.class : Outcome.Open.class);
  }

  @Test
  void writerOutsideTheLeaseIsCertifiedFromItsFirstSnapshot() {
    long startVersion = replica.getVersion();
    TestSession.Transaction transaction = session.beginReadCommitted();
    transaction.query("SELECT FROM seats");
    otherSession.query(increment(1));
    transaction.query(increment(1));

    assertThat(transaction.finishWithoutCommit().snapshotVersion()).isEqualTo(startVersion);
  }

  /** Runs {@code statements} at READ COMMITTED, with all tables leased. */
  private LeasedAttempt begin(String... statements) {
    LeasedAttempt leased = new LeasedAttempt(replica, true, TableSet.ALL);
    transactions.add(leased);
    Stream.of(statements).forEach(session::analyze);
    Stream.of(statements).forEach(leased.transaction::query);
    return leased;
  }

  private LeasedAttempt startWaiter(boolean isReadCommitted, String statement) {
    LeasedAttempt waiter = new LeasedAttempt(replica, isReadCommitted, TableSet.ALL);
    transactions.add(waiter);
    waiter.send(statement);
    waitForLockWait(statement);
    return waiter;
  }

  private void waitForLockWait(String statement) {
    waitUntil(
        () ->
            queryNumber(
                    "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid IN (SELECT pid FROM pg_stat_activity WHERE starts_with(query, '"
                        + statement
                        + "'))")
                == 1);
  }

  private void terminateSeatLockers() {
    String locks =
        " FROM pg_locks WHERE relation = 'public.seats'::regclass AND mode = 'RowExclusiveLock'";
    // The backend of an earlier transaction can still be rolling back.
    waitUntil(() -> queryNumber("SELECT count(*)" + locks) == 1);
    assertThat(queryNumber("SELECT count(lazyrep_pg_terminate_backend(pid, 30000))" + locks))
        .isOne();
  }

  private static List<Long> listKeys(Writeset writeset, Function<TableAccess, long[]> keys) {
    return writeset.tables().stream()
        .filter(access -> access.table().equals(SEATS))
        .flatMapToLong(access -> Arrays.stream(keys.apply(access)))
        .boxed()
        .toList();
  }

  private static String increment(int id) {
    return "UPDATE seats SET value = value + 1 WHERE id = " + id;
  }

  private long queryNumber(String sql) {
    return replica.await(() -> superuser.query(sql)).getOnlyRow().getLong(0);
  }

  private static double getCommitCount() {
    return replica.metrics.counter("lazyrep.postgres.commits_in_place").count();
  }
}
