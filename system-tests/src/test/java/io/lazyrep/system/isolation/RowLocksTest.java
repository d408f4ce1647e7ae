package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/** Lock waits and isolation levels, between the sessions of two dispatchers. */
class RowLocksTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder.certifiers(1));

  private static final String LOCK_FIRST = "SELECT id FROM stock WHERE id = 1 FOR UPDATE";
  private static final String LOCK_SECOND = "SELECT id FROM stock WHERE id = 2 FOR UPDATE";
  private static final String SELL_FIRST =
      "UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold";
  private static final String READ_FIRST = "SELECT sold FROM stock WHERE id = 1";
  private static final String BEGIN_READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED";

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private Connection first;
  private Connection second;

  @BeforeEach
  void createStock() throws SQLException {
    cluster.execute(
        "DROP TABLE IF EXISTS stock",
        "CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0)",
        "INSERT INTO stock VALUES (1), (2)");
    first = cluster.connect(1);
    second = cluster.connect(2);
  }

  @AfterEach
  void closeSessions() throws SQLException {
    executor.shutdownNow();
    first.close();
    second.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
  void aWaitEndsWithTheErrorOfOneServer(String level) throws Exception {
    String begin = "BEGIN ISOLATION LEVEL " + level;
    executeEach(first, begin, "SELECT now()", LOCK_FIRST);
    executeEach(second, "SET default_transaction_isolation = '" + level + "'");
    Sql.assertFails(second, LOCK_FIRST + " NOWAIT", "55P03");
    assertThat(
            Sql.queryValue(
                second, "SELECT min(id) FROM (SELECT id FROM stock FOR UPDATE SKIP LOCKED) free"))
        .isEqualTo("2");
    executeEach(second, "SET lock_timeout = 100");
    Sql.assertFails(second, SELL_FIRST, "55P03");
    executeEach(second, "RESET lock_timeout", "SET statement_timeout = 300");
    Sql.assertFails(second, SELL_FIRST, "57014");
    executeEach(second, "RESET statement_timeout");
    try (Statement statement = second.createStatement()) {
      Future<Boolean> waiter = executor.submit(() -> statement.execute(SELL_FIRST));
      assertWaits(waiter);
      statement.cancel();
      assertThat(findSqlState(waiter)).isEqualTo("57014");
    }
    Future<String> writer = executor.submit(() -> Sql.queryValue(second, SELL_FIRST));
    assertWaits(writer);
    executeEach(first, SELL_FIRST, "COMMIT");
    assertThat(writer.get()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
  void oneMemberOfADeadlockFails(String level) throws Exception {
    executeEach(first, "BEGIN ISOLATION LEVEL " + level, LOCK_FIRST);
    executeEach(second, "BEGIN ISOLATION LEVEL " + level, LOCK_SECOND);
    List<String> sqlStates = new ArrayList<>();
    for (Future<String> waiter :
        List.of(
            executor.submit(() -> Sql.queryValue(first, LOCK_SECOND)),
            executor.submit(() -> Sql.queryValue(second, LOCK_FIRST)))) {
      sqlStates.add(findSqlState(waiter));
    }
    assertThat(sqlStates).containsExactlyInAnyOrder("40P01", "00000");
  }

  @Test
  void anIdleHolderKeepsItsLockUntilItsDispatcherIsPaused() throws Exception {
    executeEach(first, BEGIN_READ_COMMITTED, "SELECT now()", SELL_FIRST);
    executeEach(second, "SET default_transaction_isolation = 'read committed'");
    executeEach(second, "SET lock_timeout = 4000");
    Sql.assertFails(second, LOCK_FIRST, "55P03");
    executeEach(second, "SET lock_timeout = 20000");
    cluster.pause("dispatcher-1");
    try {
      assertThat(Sql.queryValue(second, SELL_FIRST)).isEqualTo("1");
    } finally {
      cluster.resume("dispatcher-1");
    }
    Sql.assertFails(first, "COMMIT", "40001");
    assertThat(Sql.queryValue(second, READ_FIRST)).isEqualTo("1");
  }

  @Test
  void aFunctionWithSkipLockedGivesOpenTransactionsDifferentRows() throws SQLException {
    cluster.execute(
        "CREATE OR REPLACE FUNCTION take_stock() RETURNS int LANGUAGE sql AS 'SELECT id FROM stock ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED'");
    for (int round = 0; round < 8; round++) {
      executeEach(first, "BEGIN");
      executeEach(second, "BEGIN");
      assertThat(Sql.queryValue(first, "SELECT take_stock()")).isEqualTo("1");
      assertThat(Sql.queryValue(second, "SELECT * FROM take_stock()")).isEqualTo("2");
      executeEach(first, "ROLLBACK");
      executeEach(second, "ROLLBACK");
    }
  }

  /** Each statement is new to its dispatcher, and the transactions start on different replicas. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 / count(*) FROM locked_items",
        "SELECT 1 / count(*) FROM locked_items WHERE id IN (%2$s1)",
        "DECLARE locker CURSOR FOR SELECT 1 / count(*) FROM locked_items; FETCH locker",
        "SELECT read_locked_items()",
        "SELECT id FROM lock_items() id",
        "SELECT call_lock_items()",
        "SELECT lock_items() FROM pg_database LIMIT 1",
        "SET LOCAL search_path = tenant, locking|SELECT lock_tenant_items()",
        "SET LOCAL search_path = tenant, locking; TABLE requests",
        "SELECT set_config('search_path', 'tenant, locking', true)|TABLE requests",
        "CALL run_lock_items()",
        "INSERT INTO requests VALUES (1)",
        "DO 'BEGIN PERFORM 1 / count(*) FROM locked_items; END'",
        "DO 'BEGIN PERFORM 1 / count(*) FROM (TABLE items FOR UPDATE %s) available; END'",
        "SELECT 1 / count(*) FROM (SELECT FROM items WHERE id IN (%2$s1) FOR UPDATE %1$s) available"
      })
  void nowaitAndSkipLockedSeeTheLocksAtHome(String statement) throws SQLException {
    String padding = "0, ".repeat(6000);

    assertThat(runOnBothReplicas(statement.formatted("NOWAIT", padding), "NOWAIT"))
        .isEqualTo("55P03");
    // The statement divides by the number of rows that it has locked.
    assertThat(runOnBothReplicas(statement.formatted("SKIP LOCKED", padding), "SKIP LOCKED"))
        .isEqualTo("22012");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET LOCAL search_path = tenant, locking|SELECT lock_tenant_items()",
        "SET LOCAL search_path = tenant, locking|TABLE requests"
      })
  void aLockingClauseWithoutAnAnalysisWaits(String script) throws SQLException {
    assertThat(runOnBothReplicas(session -> executeWithLockTimeout(session, script), ""))
        .isEqualTo("55P03");
  }

  @ParameterizedTest
  @CsvSource({
    "PREPARE locker AS SELECT lock_items(); EXECUTE locker, NOWAIT, 55P03",
    "PREPARE locker AS SELECT lock_items(); EXECUTE locker, SKIP LOCKED, 22012",
    "PREPARE locker AS SELECT 1 / count(*) FROM (TABLE items FOR UPDATE %s) available|EXECUTE locker, NOWAIT, 55P03",
    "PREPARE locker AS SELECT 1 / count(*) FROM (TABLE items FOR UPDATE %s) available|EXECUTE locker, SKIP LOCKED, 22012",
    "PREPARE locker AS TABLE items FOR UPDATE|EXECUTE locker, '', 55P03"
  })
  void anExecuteSeesTheLocksAtHome(String template, String waitPolicy, String expectedSqlState)
      throws SQLException {
    String script = template.formatted(waitPolicy);
    SessionAction lockItems =
        waitPolicy.isEmpty()
            ? session -> executeWithLockTimeout(session, script)
            : session -> executeScript(session, script);
    // With the locking trigger, or without a volatile result, an EXECUTE could move to the home
    // regardless of its prepared text.
    cluster.execute(formatLockingSchema(waitPolicy) + "; DROP TRIGGER on_request ON requests");

    assertThat(runAfterQuery("SELECT random() < 2 FROM stock", lockItems))
        .isEqualTo(expectedSqlState);
  }

  private void executeWithLockTimeout(Connection session, String script) throws SQLException {
    executeEach(session, "SET LOCAL lock_timeout = " + (session.equals(second) ? 100 : 0));
    executeScript(session, script);
  }

  @Test
  void aFunctionWithAnEnumParameterSeesTheLocksAtHome() throws SQLException {
    SessionAction callFunction =
        session -> {
          PGobject section = new PGobject();
          section.setType("section");
          section.setValue("stalls");
          try (PreparedStatement call = session.prepareStatement("SELECT lock_section(?)")) {
            call.setObject(1, section);
            call.execute();
          }
        };

    assertThat(runOnBothReplicas(callFunction, "NOWAIT")).isEqualTo("55P03");
  }

  private interface SessionAction {
    void run(Connection session) throws SQLException;
  }

  /** A vertical bar separates the messages of {@code script}. */
  private static void executeScript(Connection session, String script) throws SQLException {
    executeEach(session, script.split("\\|", -1));
  }

  private String runOnBothReplicas(String script, String waitPolicy) throws SQLException {
    return runOnBothReplicas(session -> executeScript(session, script), waitPolicy);
  }

  private String runOnBothReplicas(SessionAction action, String waitPolicy) throws SQLException {
    cluster.execute(formatLockingSchema(waitPolicy));
    return runAfterQuery(READ_FIRST, action);
  }

  private static String formatLockingSchema(String waitPolicy) {
    return """
        CREATE SCHEMA locking; SET LOCAL search_path = locking, public;
        CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
        CREATE VIEW locked_items AS SELECT id FROM items FOR UPDATE %1$s;
        CREATE FUNCTION read_locked_items() RETURNS int LANGUAGE plpgsql
          AS 'BEGIN RETURN (SELECT 1 / count(*) FROM locked_items); END';
        CREATE FUNCTION lock_items() RETURNS int LANGUAGE sql
          AS 'SELECT 1 / count(*) FROM (TABLE items FOR UPDATE %1$s) available';
        CREATE PROCEDURE run_lock_items() LANGUAGE sql AS 'SELECT lock_items()';
        CREATE FUNCTION call_lock_items() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN lock_items(); END';
        CREATE FUNCTION on_request() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM lock_items(); RETURN NULL; END';
        CREATE TYPE section AS ENUM ('stalls');
        CREATE FUNCTION lock_section(section) RETURNS int LANGUAGE sql AS 'SELECT lock_items()';
        CREATE SCHEMA tenant;
        CREATE VIEW tenant.requests AS SELECT 1 / count(*) FROM (TABLE items FOR UPDATE %1$s) available;
        CREATE FUNCTION tenant.lock_tenant_items() RETURNS int LANGUAGE sql
          AS 'SELECT 1 / count(*) FROM (TABLE items FOR UPDATE %1$s) available';
        CREATE TABLE requests (id int);
        CREATE TRIGGER on_request AFTER INSERT ON requests EXECUTE FUNCTION on_request()"""
        .formatted(waitPolicy);
  }

  /**
   * Runs {@code action} in two transactions that {@code firstQuery} has started on different
   * replicas, and returns the SQLSTATE of the second. Drops the objects of {@link
   * #formatLockingSchema}.
   */
  private String runAfterQuery(String firstQuery, SessionAction action) throws SQLException {
    try {
      executeEach(first, "SET lazyrep.replica = 'replica-1'");
      executeEach(second, "SET lazyrep.replica = 'replica-2'");
      for (Connection session : List.of(first, second)) {
        executeEach(session, "SET search_path = locking, public");
        executeEach(session, "BEGIN", firstQuery, "RESET lazyrep.replica");
      }
      action.run(first);
      try {
        action.run(second);
        return "00000";
      } catch (SQLException exception) {
        return exception.getSQLState();
      }
    } finally {
      executeEach(first, "ROLLBACK");
      executeEach(second, "ROLLBACK", "DROP SCHEMA locking, tenant CASCADE");
    }
  }

  @Test
  void aWaiterAtSnapshotIsolationMovesUnlessItsClientHasSeenTheOldRow() throws Exception {
    executeEach(first, "BEGIN", LOCK_FIRST, SELL_FIRST);
    executeEach(second, "BEGIN", "SELECT sold FROM stock WHERE id = 2");
    Future<String> mover = executor.submit(() -> Sql.queryValue(second, SELL_FIRST));
    assertWaits(mover);
    executeEach(first, "COMMIT");
    assertThat(mover.get()).isEqualTo("2");

    executeEach(first, "BEGIN", READ_FIRST);
    Future<String> loser = executor.submit(() -> Sql.queryValue(first, SELL_FIRST));
    assertWaits(loser);
    executeEach(second, "COMMIT");
    assertThatThrownBy(loser::get).hasMessageContaining("concurrent update of table public.stock");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BEGIN_READ_COMMITTED,
        "START TRANSACTION ISOLATION LEVEL READ UNCOMMITTED, READ ONLY",
        "BEGIN|SET LOCAL work_mem = '8MB'|SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
        "BEGIN|SET transaction_isolation = 'read committed'",
        BEGIN_READ_COMMITTED + "|COMMIT AND CHAIN",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED|BEGIN",
        "SELECT set_config('default_transaction_isolation', 'read committed', false)|BEGIN"
      })
  void eachStatementIsFreshAfterARequestForReadCommitted(String statements) throws SQLException {
    executeEach(first, statements.split("\\|"));
    assertReadCommitted(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATABASE lazyrep", "ROLE lazyrep"})
  void theDefaultOfADatabaseOrRoleAppliesToNewSessions(String target) throws SQLException {
    cluster.execute("ALTER " + target + " SET default_transaction_isolation = 'read committed'");
    try (Connection session = cluster.connect(1)) {
      assertThat(session.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      executeEach(session, "BEGIN");
      assertReadCommitted(session);
      executeEach(session, "COMMIT", "BEGIN ISOLATION LEVEL REPEATABLE READ");
      String sold = Sql.queryValue(session, READ_FIRST);
      executeEach(second, SELL_FIRST);
      assertThat(Sql.queryValue(session, READ_FIRST)).isEqualTo(sold);
      assertThat(first.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
    } finally {
      cluster.execute("ALTER " + target + " RESET default_transaction_isolation");
    }
  }

  /** Alternates detached reads and statements that start the transaction on its replica. */
  private void assertReadCommitted(Connection session) throws SQLException {
    String startTime = null;
    for (int round = 0; round < 6; round++) {
      String sold = Sql.queryValue(second, SELL_FIRST);
      assertThat(Sql.queryValue(session, READ_FIRST)).isEqualTo(sold);
      if (round >= 3) {
        String now = Sql.queryValue(session, "SELECT now()");
        startTime = startTime == null ? now : startTime;
        assertThat(now).isEqualTo(startTime);
      }
    }
    assertThat(Sql.queryValue(session, "SHOW transaction_isolation")).isEqualTo("read committed");
  }

  @ParameterizedTest
  @CsvSource({
    "SHARE, SELECT 1",
    "EXCLUSIVE, DELETE FROM stock WHERE id = 2",
    "ACCESS EXCLUSIVE, ALTER TABLE stock ADD CHECK (sold < 5)"
  })
  void aTableLockWaitsForTheCommitOfAWriterAtReadCommitted(String mode, String lastStatement)
      throws Exception {
    String lock = "LOCK TABLE stock IN " + mode + " MODE";
    executeEach(first, BEGIN_READ_COMMITTED, "SELECT clock_timestamp()", SELL_FIRST);
    executeEach(second, BEGIN_READ_COMMITTED);
    Sql.assertFails(second, lock + " NOWAIT", "55P03");
    executeEach(second, "ROLLBACK", BEGIN_READ_COMMITTED);
    Future<?> waiter =
        executor.submit(
            () -> {
              executeEach(second, lock);
              return null;
            });
    assertWaits(waiter);
    executeEach(first, "COMMIT");
    waiter.get();

    assertThat(Sql.queryValue(second, SELL_FIRST)).isEqualTo("2");
    executeEach(second, lastStatement, "COMMIT");
    assertThat(Sql.queryValue(first, READ_FIRST)).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, UPDATE venues SET id = 1, ALTER TABLE stock ADD CHECK (sold < 5)",
    "REPEATABLE READ, SELECT pg_advisory_xact_lock(1), LOCK TABLE stock"
  })
  void aDeadlockWithATableLockEndsBeforeTheLockTimeout(
      String level, String sharedStatement, String tableStatement) throws Exception {
    cluster.execute("DROP TABLE IF EXISTS venues", "CREATE TABLE venues AS SELECT 1 AS id");
    executeEach(first, "SET lock_timeout = '30s'");
    executeEach(first, "BEGIN ISOLATION LEVEL " + level, sharedStatement);
    executeEach(second, "BEGIN ISOLATION LEVEL " + level, SELL_FIRST);
    Future<String> writer = Sql.startStatement(second, sharedStatement);
    assertWaits(writer);

    assertThat(Sql.startStatement(first, tableStatement).get()).isIn("", "40P01", "40001");

    executeEach(first, "ROLLBACK");
    assertThat(writer.get()).isIn("", "40P01", "40001");
    executeEach(second, "ROLLBACK");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE stock ALTER sold SET STATISTICS 200",
        "ALTER TABLE stock SET (autovacuum_enabled = off)",
        "CREATE TABLE IF NOT EXISTS venues (id int REFERENCES stock)",
        "DO $$BEGIN IF false THEN ALTER TABLE stock ADD price int; END IF; END$$",
        "DO $$BEGIN LOCK TABLE stock; EXCEPTION WHEN lock_not_available THEN NULL; END$$"
      })
  void anOpenWriterCausesNoLockTimeoutThatOneServerLacks(String statement) throws Exception {
    cluster.execute("CREATE TABLE IF NOT EXISTS venues (id int)");
    executeEach(first, "BEGIN", "SELECT clock_timestamp()", SELL_FIRST);
    executeEach(second, "SET lock_timeout = '20s'");

    assertThat(Sql.startStatement(second, statement).get()).isEmpty();
  }

  @Test
  void aSchemaChangeWithALockTimeoutDoesNotWaitForItsOwnWrites() throws SQLException {
    executeEach(first, "BEGIN", "SET LOCAL lock_timeout = '20s'", SELL_FIRST);
    executeEach(first, "ALTER TABLE stock ADD name text", "COMMIT");
    assertThat(Sql.queryValue(second, READ_FIRST)).isEqualTo("1");
  }

  @Test
  void aRollbackToASavepointReleasesOnlyTheLaterTableLocks() throws SQLException {
    cluster.execute("CREATE TABLE IF NOT EXISTS venues (id int)");
    executeEach(first, "BEGIN; LOCK TABLE venues; SAVEPOINT attempt; LOCK TABLE stock");

    executeEach(first, "ROLLBACK TO attempt", "TABLE venues");

    executeEach(second, "BEGIN", "LOCK TABLE stock NOWAIT");
    Sql.assertFails(second, "LOCK TABLE venues NOWAIT", "55P03");
  }

  /** The applier does not lock a table that a writeset has only locked. */
  @Test
  void aTableLockExcludesASessionThatSelectsAnotherReplica() throws SQLException {
    String lock = "LOCK TABLE stock IN EXCLUSIVE MODE";
    cluster.execute("DROP TABLE IF EXISTS tickets", "CREATE TABLE tickets (id int)");
    Sql.queryValue(first, "SELECT count(*) FROM tickets");
    executeEach(first, BEGIN_READ_COMMITTED, lock, "SELECT count(*) FROM tickets");
    boolean isOnFirst = Sql.queryValue(first, "SHOW lazyrep.last_replica").equals("replica-1");
    executeEach(second, "SET lazyrep.replica = 'replica-" + (isOnFirst ? 2 : 1) + "'");
    Sql.assertFails(second, "BEGIN; " + lock + " NOWAIT", "55P03");

    Sql.execute(first, "INSERT INTO tickets VALUES (2); COMMIT");
    executeEach(second, "ROLLBACK", "BEGIN", lock);
    assertThat(Sql.queryColumn(second, "TABLE tickets")).containsExactly("2");
  }

  /** A new reference locks its parent row, and does not raise the version of the parent table. */
  @ParameterizedTest
  @CsvSource({
    "INSERT INTO sales VALUES (1), COMMIT",
    "INSERT INTO sales VALUES (1), ROLLBACK",
    LOCK_FIRST + ", COMMIT",
    LOCK_FIRST + ", ROLLBACK"
  })
  void noLockIsVisibleAfterTheEndOfItsTransaction(String statement, String end)
      throws SQLException {
    cluster.execute("CREATE TABLE sales (stock_id int REFERENCES stock)");
    try {
      for (int round = 0; round < 30; round++) {
        executeEach(first, BEGIN_READ_COMMITTED, statement, end);
        String policy = round % 2 == 0 ? " SKIP LOCKED" : " NOWAIT";
        assertThat(Sql.queryColumn(second, LOCK_FIRST + policy)).containsExactly("1");
      }
    } finally {
      cluster.execute("DROP TABLE sales");
    }
  }

  @Test
  void aRoutineCatchesTheLockTimeoutOfAnAdvisoryLock() throws SQLException {
    cluster.execute(
        """
        CREATE FUNCTION acquire_with_timeout() RETURNS text LANGUAGE plpgsql SET lock_timeout = 100 AS $$
        BEGIN
          PERFORM pg_advisory_xact_lock(41);
          RETURN 'granted';
        EXCEPTION WHEN lock_not_available THEN
          RETURN 'expired';
        END $$
        """);
    executeEach(first, "SELECT pg_advisory_lock(41)");
    executeEach(second, "SET statement_timeout = '30s'");
    assertThat(Sql.queryValue(second, "SELECT acquire_with_timeout()")).isEqualTo("expired");
    executeEach(second, BEGIN_READ_COMMITTED, SELL_FIRST);
    assertThat(Sql.queryValue(second, "SELECT acquire_with_timeout()")).isEqualTo("expired");
    executeEach(first, "SELECT pg_advisory_unlock(41)");
    assertThat(Sql.queryValue(second, "SELECT acquire_with_timeout()")).isEqualTo("granted");
    executeEach(second, "COMMIT");
  }

  /** As on one server, the value at the start of the statement applies. */
  @Test
  void aRoutineCannotChangeTheStatementTimeoutOfAnAdvisoryLockWait() throws Exception {
    cluster.execute(
        """
        CREATE FUNCTION acquire_after_set(timeout text) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN
          PERFORM set_config('statement_timeout', timeout, true);
          PERFORM pg_advisory_xact_lock(42);
          PERFORM set_config('statement_timeout', '0', true);
          RETURN 'granted';
        END $$
        """);
    executeEach(first, "SELECT pg_advisory_lock(42)");
    executeEach(second, "SET statement_timeout = 1000");
    Sql.assertFails(second, "SELECT acquire_after_set('0')", "57014");
    executeEach(second, "RESET statement_timeout");
    Future<String> waiter =
        executor.submit(() -> Sql.queryValue(second, "SELECT acquire_after_set('1ms')"));
    assertWaits(waiter);
    executeEach(first, "SELECT pg_advisory_unlock(42)");
    assertThat(waiter.get()).isEqualTo("granted");
  }

  /** A slash separates the messages of {@code script}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          BEGIN / TRUNCATE "Te,nant".stock                                                     | true
          SET search_path = 'Te,nant', public / BEGIN / LOCK stock                             | true
          BEGIN; SET LOCAL search_path = 'Te,nant', public; LOCK stock                         | true
          BEGIN / SELECT set_config('search_path', '"Te,nant",PUBLIC', true) / LOCK stock      | true
          CREATE TEMP TABLE stock (id int) / BEGIN / TRUNCATE stock                            | false
          BEGIN / CREATE TEMP TABLE stock (id int) / CREATE INDEX ON stock (id)                | false
          BEGIN / DROP TABLE IF EXISTS missing.stock                                           | false
          """)
  void aFenceCoversOnlyTheResolvedTable(String script, boolean locksTenant) throws SQLException {
    cluster.execute(
        "CREATE SCHEMA IF NOT EXISTS \"Te,nant\"",
        "CREATE TABLE IF NOT EXISTS \"Te,nant\".stock (id int)");
    executeEach(first, "SET lazyrep.replica = 'replica-1'");
    executeEach(second, "SET lazyrep.replica = 'replica-2'");
    executeEach(first, script.split("/", -1));
    keepFences(first);
    executeEach(second, "BEGIN; LOCK public.stock NOWAIT");
    if (locksTenant) {
      executeEach(second, "SELECT set_config('lock_timeout', '100ms', true)");
      Sql.assertFails(second, "LOCK \"Te,nant\".stock", "55P03");
    }
    first.abort(Runnable::run);
  }

  @Test
  void aRoleWithoutPrivilegesTakesNoFence() throws SQLException {
    cluster.execute("CREATE ROLE unprivileged LOGIN PASSWORD 'secret'");
    try (Connection session =
        DriverManager.getConnection(cluster.getJdbcUrl(1), "unprivileged", "secret")) {
      executeEach(session, "BEGIN; DO $$ BEGIN IF false THEN LOCK stock; END IF; END $$");
      executeEach(second, "BEGIN; LOCK stock NOWAIT; ROLLBACK");
      Sql.assertFails(session, "LOCK stock", "42501");
    }
  }

  /** An idle transaction would lose its fences. */
  private void keepFences(Connection session) {
    assertWaits(executor.submit(() -> Sql.queryValue(session, "SELECT pg_sleep(30)")));
  }

  @Test
  void theWaiterForARowThatIsOnlyLockedSeesTheHoldersCommit() throws Exception {
    // The replica knows the lock's key only once it has analyzed the query in the background.
    int maxRowCount = 100;
    int expectedCommitCount = 5;
    int consecutiveCommitCount = 0;
    for (int rowCount = 3;
        rowCount < maxRowCount && consecutiveCommitCount < expectedCommitCount;
        rowCount++) {
      executeEach(first, "BEGIN", LOCK_FIRST, "INSERT INTO stock VALUES (" + rowCount + ")");
      Future<String> waiter = startLockWaiter("BEGIN", LOCK_FIRST);
      executeEach(first, "COMMIT");
      assertThat(waiter.get()).isEqualTo("1");
      if (Integer.toString(rowCount).equals(Sql.queryValue(second, "SELECT count(*) FROM stock"))) {
        rowCount++;
        executeEach(second, "INSERT INTO stock VALUES (" + rowCount + ")", "COMMIT");
        consecutiveCommitCount++;
      } else {
        executeEach(second, "ROLLBACK");
        consecutiveCommitCount = 0;
      }
    }
    assertThat(consecutiveCommitCount).isEqualTo(expectedCommitCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_FIRST + " FOR UPDATE", SELL_FIRST})
  void theWaiterForAHolderWithDdlSeesItsCommit(String lockStatement) throws Exception {
    // An apply that takes 1.4 s can change the home, and after 5 s EarlyLockReleases stops waiting.
    int maxAttemptCount = 3;
    for (int attemptCount = 1; ; attemptCount++) {
      long startNanos = System.nanoTime();
      try {
        assertWaiterSeesCommitWithDdl(lockStatement);
        return;
      } catch (AssertionError | ExecutionException | SQLException failure) {
        Duration applyTimeout = Duration.ofMillis(failure instanceof AssertionError ? 5000 : 1400);
        if (System.nanoTime() - startNanos < applyTimeout.toNanos()
            || attemptCount == maxAttemptCount) {
          throw failure;
        }
      }
      executeEach(first, "ROLLBACK");
      executeEach(second, "ROLLBACK", "DELETE FROM stock WHERE id = 3");
    }
  }

  private void assertWaiterSeesCommitWithDdl(String lockStatement) throws Exception {
    executeEach(first, BEGIN_READ_COMMITTED, "CREATE TABLE migrated (id int)");
    String expectedSold = Sql.queryValue(first, lockStatement);
    Future<String> waiter = startLockWaiter(BEGIN_READ_COMMITTED, READ_FIRST + " FOR UPDATE");
    executeEach(first, "INSERT INTO stock VALUES (3)");
    // A count that starts after the reply to COMMIT would be fresh even after an early release.
    Future<String> commit = Sql.startStatement(first, "COMMIT");
    try {
      assertThat(waiter.get()).isEqualTo(expectedSold);
      assertThat(Sql.queryValue(second, "SELECT count(*) FROM stock")).isEqualTo("3");
      executeEach(second, "COMMIT");
    } finally {
      assertThat(commit.get()).isEmpty();
      cluster.execute("DROP TABLE migrated");
    }
  }

  /** Runs {@code lockQuery} in the second session, and returns once it waits for a lock. */
  private Future<String> startLockWaiter(String begin, String lockQuery) throws Exception {
    String waitQuery =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND pid = "
            + Sql.queryValue(second, "SELECT pg_backend_pid()");
    executeEach(second, begin);
    Future<String> waiter = executor.submit(() -> Sql.queryValue(second, lockQuery));
    try (Connection observer = cluster.connect()) {
      cluster.waitUntil("the query waits for the lock", () -> hasWaiter(observer, waitQuery));
    }
    return waiter;
  }

  private static boolean hasWaiter(Connection observer, String waitQuery) {
    try {
      return "1".equals(Sql.queryValue(observer, waitQuery));
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static void assertWaits(Future<?> statement) {
    assertThatThrownBy(() -> statement.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  /** Returns 00000 for a success. */
  private static String findSqlState(Future<?> statement) throws InterruptedException {
    try {
      statement.get();
      return "00000";
    } catch (ExecutionException exception) {
      return ((SQLException) exception.getCause()).getSQLState();
    }
  }

  private static void executeEach(Connection session, String... statements) throws SQLException {
    for (String sql : statements) {
      Sql.execute(session, sql);
    }
  }
}
