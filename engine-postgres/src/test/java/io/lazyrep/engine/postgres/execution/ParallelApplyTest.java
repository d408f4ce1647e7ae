package io.lazyrep.engine.postgres.execution;

import static io.lazyrep.engine.postgres.execution.TestReplica.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies every writeset in four workers, whose position rows run a trigger of the test. */
class ParallelApplyTest {
  private static final int WORKER_COUNT = 4;
  private static final String UPDATE_ALL = "UPDATE counters SET value = value + 1";
  private static final String LIST_VALUES =
      "SELECT value, count(*) FROM counters GROUP BY value ORDER BY value";

  @TempDir static Path directory;
  private static TestReplica replica;
  private static BackendConnection superuser;
  private TestSession session;

  @BeforeAll
  static void startReplica() throws IOException {
    replica =
        new TestReplica(
            directory,
            Map.of(
                PostgresSettings.MAX_APPLY_LANES.key(),
                Integer.toString(WORKER_COUNT),
                PostgresSettings.WRITESETS_PER_LANE.key(),
                "0"));
    superuser = replica.connectSuperuser();
  }

  @AfterAll
  static void stopReplica() {
    replica.close();
  }

  @BeforeEach
  void createTables() {
    removeWorkerTrigger();
    session = replica.openSession();
    session.query("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    session.query(
        "CREATE TABLE counters (id int PRIMARY KEY, value int)", "CREATE TABLE locked (id int)");
    session.query("INSERT INTO counters SELECT id, 0 FROM generate_series(1, 100) id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1, 3", "1, 2, 3"})
  void recoveryAppliesOnlyTheMissingWorkers(String missingWorkers) throws IOException {
    Writeset writeset =
        capture(
            UPDATE_ALL,
            "DELETE FROM counters WHERE id <= 20",
            "INSERT INTO counters SELECT id, 7 FROM generate_series(101, 140) id",
            "INSERT INTO locked VALUES (1)");
    long baseVersion = interruptParallelBatch(writeset, missingWorkers);
    assertThat(replica.engine.getIncompleteBatchEnd())
        .isEqualTo(new LogPosition(baseVersion + 1, baseVersion + 1));
    assertThatThrownBy(() -> replica.await(replica.engine::openSnapshot))
        .hasMessageContaining("a part of a parallel batch");

    replica.commit(writeset, version -> {});
    assertThat(restartEngine()).isEqualTo(baseVersion + 1);
    assertThat(replica.engine.getIncompleteBatchEnd()).isNull();
    assertThat(session.query(LIST_VALUES, "TABLE locked")).containsExactly("1|80", "7|40", "1");
  }

  @Test
  void recoveryRefusesOtherRowsThanThoseOfTheParallelBatch() throws IOException {
    Writeset writeset = capture(UPDATE_ALL);
    Writeset other = capture("UPDATE counters SET value = 5");
    interruptParallelBatch(writeset, "2");
    assertThatThrownBy(() -> replica.commit(other, version -> {}))
        .hasMessageContaining("does not repeat the interrupted parallel batch");
    restartEngine();
    replica.commit(writeset, version -> {});
    assertThat(session.query(LIST_VALUES)).containsExactly("1|100");
  }

  @Test
  void firstRunIsRepeatedAfterAPartialSnapshot() {
    double retryCount = getCount("snapshots_retried");
    TestSession.Result result = readBetweenCommits(session.begin());
    assertThat(result.getRows()).containsExactly("1|100");
    assertThat(getCount("snapshots_retried")).isEqualTo(retryCount + 1);
  }

  @Test
  void laterRunIsAbortedAfterAPartialSnapshot() {
    TestSession.Transaction reader = session.begin();
    reader.query("LOCK TABLE counters IN ACCESS SHARE MODE");
    TestSession.Result result = readBetweenCommits(reader);
    assertThat(result.getSqlState()).isEqualTo("40001");
    assertThat(result.getRows()).isEmpty();
  }

  @Test
  void noParallelBatchStartsDuringAStatementAtReadCommitted() {
    Writeset writeset = capture(UPDATE_ALL);
    executeScript("BEGIN; LOCK TABLE public.locked");
    TestSession.Transaction reader = session.beginReadCommitted();
    reader.send(TestSession.toQueries("TABLE locked", LIST_VALUES), true);
    waitUntil(() -> queryNumber("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1);
    double workerSum = getWorkerSum();

    replica.commit(writeset, version -> {});
    executeScript("COMMIT");

    assertThat(getWorkerSum()).isEqualTo(workerSum + 1);
    assertThat(reader.awaitResult().getRows()).containsExactly("1|100");
  }

  @Test
  void statementAtReadCommittedWaitsForTheRunningParallelBatch() {
    Writeset writeset = capture(UPDATE_ALL);
    TestSession.Transaction reader = session.beginReadCommitted();
    assertThat(reader.query(LIST_VALUES)).containsExactly("0|100");
    addWorkerTrigger("DEFERRED", "1", "PERFORM pg_sleep(0.3);");

    CompletableFuture<Void> applied = replica.startBatch(writeset);
    waitUntil(() -> queryNumber("SELECT count(*) FROM public.counters WHERE value = 1") > 0);

    assertThat(reader.query(LIST_VALUES)).containsExactly("1|100");
    reader.commit();
    applied.join();
  }

  @Test
  void checkDoesNotTakeTheSnapshotBeforeTheFirstQuery() {
    TestSession.Transaction reader = session.begin();
    reader.query("LOCK TABLE locked IN ACCESS SHARE MODE");
    replica.openSession().query(UPDATE_ALL);
    assertThat(reader.send(TestSession.toQueries(LIST_VALUES), true).awaitResult().getRows())
        .containsExactly("1|100");
  }

  @Test
  void shortStatementsSkipTheCheckOnlyWithoutRecentParallelBatches() {
    waitUntil(() -> !runsCheck("SELECT 1"));
    // The check period starts anew with each parallel batch, but a slow machine can outlast it.
    waitUntil(() -> session.query(UPDATE_ALL).isEmpty() && runsCheck("SELECT 1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id int PRIMARY KEY, value int UNIQUE | id | UPDATE moved SET value = -value; UPDATE moved SET value = 101 + value
          id int PRIMARY KEY, value int4range, EXCLUDE USING gist (value WITH &&) | int4range(id, id + 1) | DELETE FROM moved; INSERT INTO moved SELECT id, int4range(101 - id, 102 - id) FROM generate_series(1, 100) id
          id numeric PRIMARY KEY, value int | id | UPDATE moved SET id = id + 0.00
          id float8 PRIMARY KEY, value int | id | UPDATE moved SET id = id + 1000; UPDATE moved SET id = id - 999
          id int PRIMARY KEY, value int | id | UPDATE moved SET id = id + 1000; UPDATE moved SET id = id - 999
          id int, value int | id % 2 | UPDATE moved SET id = value
          """)
  void valuesMoveBetweenRowsWithoutAWaitBetweenWorkers(
      String columns, String value, String changes) {
    session.query("CREATE TABLE moved (" + columns + ")");
    session.query("INSERT INTO moved SELECT id, " + value + " FROM generate_series(1, 100) id");
    double rollbackCount = getCount("apply_epochs_rolled_back");
    assertThat(applyAndCountWorkers("moved", changes.split(";", -1))).isEqualTo(WORKER_COUNT);
    assertThat(getCount("apply_epochs_rolled_back")).isEqualTo(rollbackCount);
  }

  @Test
  void truncationsAndUserFunctionsTakeOneWorker() {
    assertThat(applyAndCountWorkers("counters", "TRUNCATE locked", UPDATE_ALL)).isEqualTo(1);
    session.query(
        "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'",
        "CREATE INDEX ON counters (twice(value))");
    assertThat(applyAndCountWorkers("counters", UPDATE_ALL)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"900, 4", "8000, 1"})
  void rowsWithOneKeyPrefixAreSplitUnlessTheyAreABulkLoad(int rowCount, int transactionCount) {
    session.query("CREATE TABLE bulk (tenant int, id int, PRIMARY KEY (tenant, id))");
    session.query("INSERT INTO bulk SELECT 1, generate_series(1, " + rowCount + ")");
    assertThat(queryNumber("SELECT count(DISTINCT xmin::text) FROM public.bulk"))
        .isEqualTo(transactionCount);
  }

  @Test
  void parallelBatchIsAppliedSeriallyAfterAWorkerHasFailed() {
    addWorkerTrigger("IMMEDIATE", "2", "RAISE 'worker failure';");
    assertThat(applyAndCountWorkers("counters", UPDATE_ALL)).isEqualTo(1);
  }

  @Test
  void blockersOfEveryWorkerAreAborted() {
    Writeset writeset = capture(UPDATE_ALL);
    List<TestSession.Transaction> blockers =
        session.query("SELECT min(id) FROM counters GROUP BY xmin::text").stream()
            .map(
                id -> {
                  TestSession.Transaction blocker = replica.openSession().begin();
                  blocker.query("UPDATE counters SET value = 9 WHERE id = " + id);
                  return blocker;
                })
            .toList();
    double rollbackCount = getCount("apply_epochs_rolled_back");
    replica.commit(writeset, version -> {});
    assertThat(getCount("apply_epochs_rolled_back")).isEqualTo(rollbackCount);
    assertThat(blockers)
        .hasSize(WORKER_COUNT)
        .allSatisfy(blocker -> assertThat(blocker.commit().getSqlState()).isEqualTo("40001"));
  }

  /** Fails the commits of {@code missingWorkers}, restarts the engine and returns its version. */
  private long interruptParallelBatch(Writeset writeset, String missingWorkers) throws IOException {
    long baseVersion = queryNumber("SELECT max(version) FROM lazyrep_internal.applied_positions");
    addWorkerTrigger("DEFERRED", missingWorkers, "RAISE 'lost commit';");
    assertThatThrownBy(() -> replica.commit(writeset, version -> {}))
        .hasMessageContaining("lost commit");
    removeWorkerTrigger();
    assertThat(restartEngine()).isEqualTo(baseVersion);
    return baseVersion;
  }

  /** The reader passes the gate, and waits for a lock until all workers but one have committed. */
  private TestSession.Result readBetweenCommits(TestSession.Transaction reader) {
    Writeset writeset = capture(UPDATE_ALL);
    addWorkerTrigger(
        "DEFERRED",
        "1",
        """
        WHILE EXISTS (SELECT FROM pg_locks WHERE relation = 'pg_am'::regclass AND mode = 'RowShareLock')
        LOOP PERFORM pg_sleep(0.001); END LOOP;
        """);
    executeScript("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK TABLE pg_am IN ROW SHARE MODE");
    executeScript("SAVEPOINT reader; LOCK TABLE public.locked");
    reader.send(TestSession.toQueries("LOCK TABLE locked IN ACCESS SHARE MODE", LIST_VALUES), true);
    waitUntil(() -> queryNumber("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1);

    CompletableFuture<Void> applied =
        CompletableFuture.runAsync(() -> replica.commit(writeset, version -> {}));
    waitUntil(
        () ->
            queryNumber("SELECT coalesce(sum(weight), 0) FROM lazyrep_internal.applied_lanes") == -1
                && queryNumber("SELECT count(DISTINCT value) FROM public.counters") == 2);
    double retryCount = getCount("snapshots_retried");
    executeScript("ROLLBACK TO reader");
    waitUntil(() -> getCount("snapshots_retried") > retryCount);
    executeScript("COMMIT");
    applied.join();
    return reader.awaitResult();
  }

  /** Checks that {@code table} gets the rows that the transaction saw. */
  private int applyAndCountWorkers(String table, String... statements) {
    String query = "SELECT t::text FROM " + table + " t ORDER BY 1";
    TestSession.Transaction transaction = session.begin();
    transaction.query(statements);
    List<String> expectedRows = transaction.query(query);
    double workerSum = getWorkerSum();
    transaction.commit();
    assertThat(session.query(query)).isEqualTo(expectedRows);
    return (int) (getWorkerSum() - workerSum);
  }

  private boolean runsCheck(String query) {
    double checkCount = getCount("snapshots_checked");
    session.query(query);
    return getCount("snapshots_checked") > checkCount;
  }

  private Writeset capture(String... statements) {
    TestSession.Transaction transaction = replica.openSession().begin();
    transaction.query(statements);
    return transaction.finishWithoutCommit();
  }

  private static void addWorkerTrigger(String timing, String workers, String body) {
    executeScript(
        """
        CREATE FUNCTION lazyrep_internal.on_lane() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN %s RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER on_lane AFTER INSERT ON lazyrep_internal.applied_lanes
        INITIALLY %s FOR EACH ROW WHEN (NEW.lane IN (%s)) EXECUTE FUNCTION lazyrep_internal.on_lane();
        ALTER TABLE lazyrep_internal.applied_lanes ENABLE REPLICA TRIGGER on_lane
        """
            .formatted(body, timing, workers));
  }

  private static void removeWorkerTrigger() {
    executeScript("DROP FUNCTION IF EXISTS lazyrep_internal.on_lane() CASCADE");
  }

  /** The restart is a crash, so a checkpoint first saves the asynchronous commits. */
  private static long restartEngine() throws IOException {
    executeScript("CHECKPOINT");
    long version = replica.start();
    superuser = replica.connectSuperuser();
    return version;
  }

  private static void executeScript(String sql) {
    replica.await(() -> superuser.executeScript(sql));
  }

  private static long queryNumber(String sql) {
    return replica.await(() -> superuser.query(sql)).getOnlyRow().getLong(0);
  }

  private static double getCount(String name) {
    return replica.metrics.counter("lazyrep.postgres." + name).count();
  }

  private static double getWorkerSum() {
    return replica.metrics.summary("lazyrep.postgres.apply_lanes").totalAmount();
  }
}
