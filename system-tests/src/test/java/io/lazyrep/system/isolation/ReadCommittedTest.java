package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions at READ COMMITTED beside applied writesets, a lagging replica and migrations. */
class ReadCommittedTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .replicas(2)
                  .certifiers(1)
                  .set(PostgresSettings.LARGE_TRANSACTION_KB.key(), 64));

  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED";

  private static final String SELL_SEAT = "INSERT INTO sales VALUES (7)";

  /** A replay gives another result, so the client gets every conflict. */
  private static final String PREVENT_REPLAY = "SELECT clock_timestamp()";

  /** A statement that takes longer to start proves less, but cannot fail for that reason. */
  private static final long LAG_MS = 300;

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private final List<Connection> connections = new ArrayList<>();
  private Connection local;
  private Connection otherLocal;
  private Connection remote;

  @BeforeEach
  void openSessions() throws SQLException {
    cluster.execute(
        "DROP SCHEMA IF EXISTS public, tenant CASCADE; CREATE SCHEMA public",
        "CREATE TABLE visits (id int)");
    local = connectTo("replica-1");
    otherLocal = connectTo("replica-1");
    remote = connectTo("replica-2");
  }

  @AfterEach
  void closeSessions() throws SQLException {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
  }

  /** The commit conflicts if both transactions have the row's key, as after any applied update. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id int PRIMARY KEY, code int UNIQUE | code = 9 | 40001 | UPDATE seats SET price = 1
          id int PRIMARY KEY, code int        | id = 9   | ''    | UPDATE seats SET price = 1
          id int, code int                    | code = 9 | ''    | UPDATE seats SET price = 1
          id int PRIMARY KEY, code int UNIQUE | code = 9 | 40001 | DELETE FROM shows
          id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code int UNIQUE | code = 9 | 40001 | DELETE FROM seats
          id int PRIMARY KEY, code int UNIQUE | code = 9 | 40001 | DO 'BEGIN ASSERT (SELECT count(*) FROM (SELECT FROM seats FOR UPDATE) locked) = 3; DELETE FROM seats; END'
          """)
  void statementFollowsAnAppliedKeyUpdate(
      String columns, String assignment, String expectedCommitSqlState, String statement)
      throws Exception {
    createSeats(columns, "");

    assertThat(runAcrossUpdate("UPDATE seats SET " + assignment + " WHERE id = 2", statement))
        .isEmpty();

    assertThat(Sql.queryColumn(local, "SELECT id FROM seats WHERE price = 0")).isEmpty();
    assertThat(Sql.startStatement(local, "COMMIT").get()).isEqualTo(expectedCommitSqlState);
    cluster.assertReplicasIdentical();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PARTITION BY LIST (code) | UPDATE seats SET code = 9 WHERE id = 2        | UPDATE seats SET price = 1
                                   | UPDATE seats SET code = 5 - code WHERE id > 1 | UPDATE seats SET price = 1
                                   | UPDATE seats SET code = 5 - code WHERE id > 1 | DELETE FROM shows
                                   | UPDATE seats SET code = 5 - code WHERE id > 1 | DO 'BEGIN DELETE FROM seats; END'
          | UPDATE seats SET code = 9 WHERE id = 2; CREATE TABLE fans (id int)       | UPDATE seats SET price = 1
          | UPDATE seats SET code = 9 WHERE id = 2; INSERT INTO visits SELECT generate_series(1, 20000) | UPDATE seats SET price = 1
          """)
  void statementThatCannotFollowAnAppliedUpdateFails(
      String partitioning, String update, String statement) throws Exception {
    createSeats(
        "id int, code int",
        partitioning == null
            ? ""
            : partitioning
                + "; CREATE TABLE moved PARTITION OF seats FOR VALUES IN (9)"
                + "; CREATE TABLE unmoved PARTITION OF seats DEFAULT");

    assertThat(runAcrossUpdate(update, statement)).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE seats SET price = 1",
        "DO 'BEGIN PERFORM FROM visits; DELETE FROM seats; END'"
      })
  void replacedRowsOfAnotherTableAbortNoStatement(String statement) throws Exception {
    createSeats("id int, code int", "");
    cluster.execute("INSERT INTO visits VALUES (1), (2)");

    assertThat(runAcrossUpdate("UPDATE visits SET id = id + 2", statement)).isEmpty();
    executeEach(local, "COMMIT");
  }

  @ParameterizedTest
  @CsvSource({
    "'id int, code int', DELETE FROM seats",
    "'id int PRIMARY KEY, code int', UPDATE seats SET price = 1"
  })
  void statementFollowsNoDeletedRowToAnInsertedOne(String columns, String statement)
      throws Exception {
    createSeats(columns, "");
    String writes = "DELETE FROM seats WHERE id = 2; INSERT INTO seats VALUES (9, 9, 0, 1)";

    assertThat(runAcrossUpdate(writes, statement)).isIn("", "40001");

    executeEach(local, "COMMIT");
    assertThat(Sql.queryColumn(remote, "SELECT id FROM seats WHERE price = 0")).contains("9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "PARTITION BY LIST (id); CREATE TABLE moved PARTITION OF seats FOR VALUES IN (3);"
            + " CREATE TABLE unmoved PARTITION OF seats DEFAULT"
      })
  void statementSkipsNoRowThatTakesADeletedKey(String partitioning) throws Exception {
    createSeats("id int PRIMARY KEY, code int", partitioning);
    String writes = "DELETE FROM seats WHERE id = 3; UPDATE seats SET id = 3 WHERE id = 2";

    assertThat(runAcrossUpdate(writes, "UPDATE seats SET price = 1 WHERE code < 3"))
        .isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN EXECUTE 'ANALYZE'; END",
        "BEGIN NULL; EXCEPTION WHEN OTHERS THEN NULL; END",
        "DECLARE result refcursor; BEGIN OPEN result FOR TABLE visits; END"
      })
  void uncalledRoutineMakesNoReplacedRowRelevant(String body) throws Exception {
    createSeats("id int, code int", "");
    cluster.execute(
        """
        INSERT INTO visits VALUES (1), (2);
        CREATE FUNCTION run_body() RETURNS void LANGUAGE plpgsql AS $$%s$$;
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep_row BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION keep_row()"""
            .formatted(body));

    assertThat(runAcrossUpdate("UPDATE visits SET id = id + 2", "UPDATE seats SET price = 1"))
        .isEmpty();
    executeEach(local, "UPDATE seats SET price = 2", "COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT try_seats()", "DO $$BEGIN EXECUTE 'SELECT try_' || 'seats()'; END$$"})
  void exceptionHandlerHidesNoReplacedRow(String statement) throws Exception {
    createSeats("id int, code int", "");
    cluster.execute(
        """
        CREATE FUNCTION try_seats() RETURNS void LANGUAGE plpgsql AS 'BEGIN
          PERFORM FROM seats FOR UPDATE; RAISE no_data_found; EXCEPTION WHEN no_data_found THEN NULL; END'""");

    assertThat(runAcrossUpdate("UPDATE seats SET code = 5 - code WHERE id > 1", statement))
        .isEqualTo("40001");
  }

  @Test
  void lockingCursorSkipsNoReplacedRow() throws SQLException {
    createSeats("id int, code int", "");
    executeEach(local, BEGIN, PREVENT_REPLAY, "DECLARE locker CURSOR FOR TABLE seats FOR UPDATE");
    executeEach(remote, "UPDATE seats SET code = 5 - code WHERE id > 1");

    Sql.assertFails(local, "FETCH ALL locker", "40001");
  }

  private void createSeats(String columns, String suffix) throws SQLException {
    cluster.execute(
        "CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1)",
        "CREATE TABLE seats (%s, price int, show_id int REFERENCES shows ON DELETE CASCADE) %s"
            .formatted(columns, suffix),
        "INSERT INTO seats OVERRIDING SYSTEM VALUE VALUES (1, 1, 0, 1), (2, 2, 0, 1), (3, 3, 0, 1)");
  }

  /**
   * Applies {@code update} while {@code statement} waits for the first seat. Returns the SQLSTATE
   * of the statement, or an empty string.
   */
  private String runAcrossUpdate(String update, String statement) throws Exception {
    executeEach(otherLocal, BEGIN, "SELECT FROM seats WHERE id = 1 FOR UPDATE");
    executeEach(local, BEGIN, PREVENT_REPLAY);
    CompletableFuture<String> result = Sql.startStatement(local, statement);
    waitForLockWaiter();
    executeEach(remote, update);
    executeEach(otherLocal, "SELECT FROM seats, visits LIMIT 1", "ROLLBACK");
    return result.get();
  }

  /** The last statement commits in place with a key of the first, and does not wait for it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO bookings VALUES ('[1,5)') | INSERT INTO bookings VALUES ('[2,3)') | INSERT INTO bookings VALUES ('[8,9)')
          INSERT INTO tickets VALUES (1, 7)     | INSERT INTO tickets VALUES (2, 7)     | SELECT FROM tickets FOR UPDATE
          DELETE FROM shows WHERE id = 1        | INSERT INTO orders VALUES (1, 1)      | INSERT INTO orders VALUES (2, 1); UPDATE orders SET show_id = 2 WHERE id = 2
          DELETE FROM shows WHERE id = 1        | SELECT FROM shows FOR KEY SHARE       | INSERT INTO orders VALUES (2, 1); UPDATE orders SET show_id = 2 WHERE id = 2
          """)
  void commitInPlaceHidesNoAppliedConflict(String localSql, String remoteSql, String inPlaceSql)
      throws SQLException {
    createDeferrableConstraints();
    executeEach(local, BEGIN, PREVENT_REPLAY, localSql);
    executeEach(remote, remoteSql);
    executeEach(otherLocal, BEGIN, inPlaceSql, "COMMIT", "SELECT FROM bookings, tickets, orders");

    assertThat(Sql.startStatement(local, "COMMIT").join()).isIn("40001", "23P01", "23505", "23503");
  }

  @Test
  void deferrableConstraintsCauseNoConflictBesideOtherAppliedTables() throws SQLException {
    createDeferrableConstraints();
    String writes =
        """
        INSERT INTO bookings VALUES ('[%1$d,%1$d]'); INSERT INTO tickets VALUES (%1$d, %1$d);
        INSERT INTO orders VALUES (%1$d, 1)""";
    executeEach(local, BEGIN, PREVENT_REPLAY, writes.formatted(1));
    executeEach(remote, "INSERT INTO visits VALUES (1)");
    executeEach(otherLocal, BEGIN, writes.formatted(2), "COMMIT");

    executeEach(local, "UPDATE tickets SET seat = 3 - seat", "TABLE shows FOR UPDATE", "COMMIT");

    assertThat(Sql.queryColumn(remote, "SELECT seat FROM tickets ORDER BY id"))
        .containsExactly("2", "1");
  }

  private void createDeferrableConstraints() throws SQLException {
    cluster.execute(
        """
        CREATE TABLE bookings (period int4range, EXCLUDE USING gist (period WITH &&) DEFERRABLE);
        CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE);
        CREATE TABLE shows (id int PRIMARY KEY);
        CREATE TABLE orders (id int PRIMARY KEY,
          show_id int REFERENCES shows ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO shows VALUES (1), (2)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO visits SELECT id FROM scans            | TRUNCATE scans
          INSERT INTO visits SELECT id FROM scans            | TRUNCATE all_scans
          INSERT INTO visits SELECT id FROM scans            | LOCK TABLE scans; DELETE FROM scans
          DO 'BEGIN INSERT INTO visits TABLE scans; END'     | DO 'BEGIN TRUNCATE scans; END'
          INSERT INTO visits SELECT id FROM scans            | CALL delete_scans()
          INSERT INTO visits SELECT id FROM scans            | DO $$BEGIN EXECUTE concat('CALL delete_', 'scans()'); END$$
          SELECT id FROM scans                               | DROP TABLE scans
          SELECT id FROM scans                               | TRUNCATE all_scans
          SELECT id FROM scans                               | INSERT INTO visits SELECT generate_series(1, 20000); TRUNCATE scans
          INSERT INTO visits VALUES (0); SELECT id FROM scans | DROP TABLE scans
          """)
  void jobThatReadsAndThenEmptiesATableLosesNoRow(String reads, String removal)
      throws SQLException {
    cluster.execute(
        "CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE all_scans PARTITION OF scans DEFAULT",
        "CREATE PROCEDURE delete_scans() LANGUAGE plpgsql AS 'BEGIN LOCK scans; DELETE FROM scans; END'");
    Connection job = connectTo("");
    Connection writer = connectTo("");
    // A read is detached only once the dispatcher has its analysis.
    for (int count = 0; count < 20; count++) {
      executeEach(job, "SELECT id FROM scans");
    }
    executeEach(job, BEGIN);
    executeEach(job, reads.startsWith("DO") ? new String[] {reads} : reads.split("; "));
    executeEach(writer, "INSERT INTO scans VALUES (-1)");

    assertThat(Sql.startStatement(job, removal + "; COMMIT").join()).isIn("", "40001");

    executeEach(job, "ROLLBACK", "CREATE TABLE IF NOT EXISTS scans (id int)");
    assertThat(Sql.queryColumn(writer, "TABLE scans UNION TABLE visits")).contains("-1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''        | INSERT INTO visits SELECT 7 WHERE NOT EXISTS (TABLE holds) | 1
          ''        | DELETE FROM holds                                          | 0
          replica-1 | DELETE FROM holds                                          | 0
          """)
  void autocommitWriteSeesTheCommitOfTheTableLockThatItWaitedFor(
      String replicaId, String statement, int expectedRowCount) throws Exception {
    cluster.execute("CREATE TABLE holds (id int PRIMARY KEY)");
    Connection holder = connectTo(replicaId);
    Connection waiter = connectTo(replicaId);
    executeEach(waiter, "SET default_transaction_isolation = 'read committed'");
    // The dispatcher then has the analysis of the statement.
    for (int count = 0; count < 20; count++) {
      executeEach(waiter, statement);
    }
    executeEach(holder, "DELETE FROM visits", BEGIN, "LOCK holds", "INSERT INTO holds VALUES (7)");
    CompletableFuture<String> result = Sql.startStatement(waiter, statement);
    waitForLockWaiter(Sql.queryValue(holder, "SHOW lazyrep.last_replica"));

    executeEach(holder, "COMMIT");

    assertThat(result.get()).isEmpty();
    assertThat(Sql.queryColumn(remote, "TABLE holds UNION ALL TABLE visits"))
        .hasSize(expectedRowCount);
  }

  /** The procedure waits for a seat while another transaction inserts a scan. */
  @Test
  void routineThatReadsAndThenLocksATableLosesNoRow() throws Exception {
    createSeats("id int PRIMARY KEY, code int", "");
    cluster.execute(
        """
        CREATE TABLE scans (id int PRIMARY KEY);
        CREATE PROCEDURE archive_scans() LANGUAGE plpgsql AS 'BEGIN INSERT INTO visits TABLE scans;
          PERFORM FROM seats FOR UPDATE; LOCK scans; DELETE FROM scans; END'""");
    Connection writer = connectTo("");
    executeEach(writer, BEGIN, "TABLE seats FOR UPDATE");
    CompletableFuture<String> result =
        Sql.startStatement(connectTo(""), BEGIN + "; CALL archive_scans(); COMMIT");
    waitForLockWaiter(Sql.queryValue(writer, "SHOW lazyrep.last_replica"));
    executeEach(writer, "INSERT INTO scans VALUES (1); COMMIT");

    assertThat(result.get()).isIn("", "40001");
    assertThat(Sql.queryColumn(remote, "TABLE scans UNION TABLE visits")).containsExactly("1");
  }

  /** The block's lock waits for a transaction that inserts a scan. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          PERFORM copy_scans(); PERFORM lock_scans(0)                                | true
          PERFORM lock_scans(copy_scans())                                           | true
          INSERT INTO visits TABLE recent_scans; LOCK scans                          | true
          WITH c AS (UPDATE scans SET id = id RETURNING id) INSERT INTO visits TABLE c; LOCK scans | true
          INSERT INTO visits TABLE all_scans; LOCK scans                             | true
          PERFORM copy_scans(); EXECUTE format('LOCK %I', 'scans')                   | true
          IF false THEN LOCK scans; END IF; PERFORM lock_scans(copy_scans())         | true
          LOCK scans IN ROW SHARE MODE; PERFORM copy_scans(); PERFORM lock_scans(0)  | true
          PERFORM FROM visits; PERFORM lock_scans(0); PERFORM copy_scans(); LOCK scans | false
          """)
  void readAndLockInDifferentRoutinesLoseNoRow(String commands, boolean readsFirst)
      throws Exception {
    cluster.execute(
        """
        CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE all_scans PARTITION OF scans DEFAULT;
        CREATE VIEW recent_scans AS TABLE scans;
        CREATE FUNCTION copy_scans() RETURNS int LANGUAGE sql AS 'INSERT INTO visits TABLE scans; SELECT 0';
        CREATE FUNCTION lock_scans(int) RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK scans; END'""");
    Connection writer = connectTo("");
    executeEach(writer, BEGIN, "INSERT INTO scans VALUES (1)");
    CompletableFuture<String> result =
        Sql.startStatement(
            connectTo(""),
            "%s; DO $$BEGIN %s; DELETE FROM scans; END$$; COMMIT".formatted(BEGIN, commands));
    waitForLockWaiter(Sql.queryValue(writer, "SHOW lazyrep.last_replica"));
    executeEach(writer, "COMMIT");

    assertThat(result.get()).isIn("", readsFirst ? "40001" : "");
    assertThat(Sql.queryColumn(remote, "TABLE scans UNION TABLE visits")).containsExactly("1");
  }

  @Test
  void queryOfAnUnchangedTableWaitsForNoApply() throws Exception {
    cluster.execute("CREATE TABLE venues (id int PRIMARY KEY)");
    String query = "SELECT count(*) FROM venues";

    // A statement waits for all tables until its analysis has arrived, which no client can observe.
    cluster.waitUntil(
        "the query succeeds on a lagging replica", () -> runBesideHeldApply(query).isEmpty());
  }

  /** Returns the SQLSTATE of {@code query} and its commit, while {@code visits} is not current. */
  private String runBesideHeldApply(String query) {
    for (int count = 0; count < 20; count++) {
      Sql.startStatement(local, "SELECT now()").join();
      Sql.startStatement(local, query).join();
    }
    try (AutoCloseable hold = cluster.holdApply("replica-1", "public.visits")) {
      executeEach(local, BEGIN, "SELECT now()");
      executeEach(remote, "INSERT INTO visits VALUES (1)");
      return Sql.startStatement(local, query).join() + Sql.startStatement(local, "COMMIT").join();
    } catch (Exception exception) {
      throw new AssertionError(exception);
    }
  }

  @Test
  void rowThatFailsItsRecheckKeepsItsConflictKey() throws Exception {
    createSeats("id int PRIMARY KEY, code int", "");
    String update = "UPDATE seats SET price = 1 WHERE id = 1 AND price = 0";
    for (int count = 0; count < 20; count++) {
      executeEach(local, BEGIN, update, "ROLLBACK");
    }
    executeEach(otherLocal, BEGIN, update);
    executeEach(local, BEGIN);
    CompletableFuture<String> waiter = Sql.startStatement(local, update);
    waitForLockWaiter();
    executeEach(otherLocal, "COMMIT");
    assertThat(waiter.get()).isEmpty();
    String sale =
        """
        DO 'BEGIN PERFORM FROM seats WHERE id = 1 FOR NO KEY UPDATE;
          INSERT INTO visits SELECT 1 WHERE NOT EXISTS (TABLE visits); END'""";

    executeEach(local, sale);
    executeEach(remote, sale);
    Sql.startStatement(local, "COMMIT").join();

    assertThat(Sql.queryValue(remote, "SELECT count(*) FROM visits")).isEqualTo("1");
  }

  @Test
  void statementIsFreshIfTheSearchPathWasSetBeforeTheLevel() throws Exception {
    cluster.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.visits (id int)");
    String query = "SELECT 1 / (count(*) + %d) FROM visits";
    for (int count = 0; count < 20; count++) {
      executeEach(local, query.formatted(1));
    }
    executeEach(local, "BEGIN", "SET LOCAL search_path = tenant");
    executeEach(local, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", query.formatted(1));

    assertThat(runAfterUnappliedInsertion("tenant.visits", query.formatted(0))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "SET CONSTRAINTS ALL IMMEDIATE", "RELEASE start; COMMIT"})
  void deferredCheckIsFresh(String statement) throws Exception {
    createDeferrableConstraints();
    String insertion = "INSERT INTO orders VALUES (1, 3)";
    for (int count = 0; count < 20; count++) {
      executeEach(local, BEGIN, insertion, "ROLLBACK");
    }
    executeEach(local, BEGIN, insertion, "SAVEPOINT start");

    // A stale check gives 23503. The applied parent can still conflict in certification.
    assertThat(runAfterUnappliedInsertion("public.shows", statement)).isIn("", "40001");
  }

  @Test
  void constraintTriggerIsFresh() throws Exception {
    cluster.execute(
        """
        CREATE TABLE sales (id int);
        CREATE FUNCTION check_sale() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN ASSERT NOT EXISTS (TABLE visits); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER check_sale AFTER INSERT ON sales INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION check_sale()""");
    executeEach(local, BEGIN, "INSERT INTO sales VALUES (1)");

    assertThat(runAfterUnappliedInsertion("public.visits", "SET CONSTRAINTS ALL IMMEDIATE"))
        .isEqualTo("P0004");
  }

  /** Returns the SQLSTATE of {@code statement}, whose replica lacks the row 3 of {@code table}. */
  private String runAfterUnappliedInsertion(String table, String statement) throws Exception {
    CompletableFuture<String> result;
    try (AutoCloseable hold = cluster.holdApply("replica-1", table)) {
      executeEach(remote, "INSERT INTO " + table + " VALUES (3)");
      result = Sql.startStatement(local, statement);
      result.copy().completeOnTimeout("", LAG_MS, TimeUnit.MILLISECONDS).get();
    }
    return result.get();
  }

  /** The read takes its snapshot, and waits for the lock of {@code visits} during the migration. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET default_transaction_isolation = 'read committed' | false | 1
          BEGIN ISOLATION LEVEL READ COMMITTED                 | false | 1
          BEGIN ISOLATION LEVEL READ COMMITTED                 | false | 50000
          SET default_transaction_isolation = 'read committed' | true  | 1
          RESET default_transaction_isolation                  | true  | 1
          """)
  void readSeesTheRowsOfTheDefinitionThatItUses(String setup, boolean replacesColumn, int rowCount)
      throws Exception {
    cluster.execute(
        "CREATE TABLE seats (id int PRIMARY KEY, holder int); INSERT INTO seats VALUES (1, 1)",
        "INSERT INTO visits SELECT generate_series(1, " + rowCount + ")",
        "CREATE VIEW holders AS SELECT holder FROM seats");
    String query =
        "SELECT 1 / coalesce(holder, 0) FROM visits, " + (replacesColumn ? "seats" : "holders");
    executeEach(local, setup);
    for (int count = 0; count < 10; count++) {
      executeEach(local, query, "ROLLBACK", setup);
    }
    executeEach(otherLocal, BEGIN, "DO 'BEGIN LOCK TABLE visits; END'");
    CompletableFuture<String> result = Sql.startStatement(local, query);
    waitForLockWaiter();

    executeEach(
        remote,
        "ALTER TABLE seats ADD replacement int",
        "UPDATE seats SET replacement = holder",
        replacesColumn
            ? "ALTER TABLE seats DROP holder CASCADE; ALTER TABLE seats RENAME replacement TO holder"
            : "CREATE OR REPLACE VIEW holders AS SELECT replacement AS holder FROM seats");
    executeEach(otherLocal, "TABLE seats", "ROLLBACK");

    assertThat(result.get()).isEmpty();
  }

  /** The replica reads these rows on another connection, which the lock can block. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text     | UNIQUE INDEX ON seats (lower(code))       | 'a'::text         | 1
          text     | UNIQUE INDEX ON seats (code) WHERE id > 0 | 'a'::text         | 1
          positive | INDEX ON seats (code)                     | id                | 1
          point    | INDEX ON seats USING gist (code)          | point(1, 1)       | 1
          text     | INDEX ON seats (code)                     | repeat('a', 5000) | 1
          text     | INDEX ON seats (code)                     | left(repeat('a', 5000), 10 * id) | 500
          text     | UNIQUE INDEX ON seats (lower(code))       | md5(id::text)     | 5000
          """,
      quoteCharacter = '"')
  void lockedTableWithVerifiedRowsCommits(String type, String index, String value, int rowCount)
      throws Exception {
    cluster.execute(
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
        "CREATE TABLE seats (id int PRIMARY KEY, code " + type + "); CREATE " + index);
    executeEach(
        local,
        BEGIN,
        "LOCK TABLE seats",
        "INSERT INTO seats SELECT id, %s FROM generate_series(1, %d) id".formatted(value, rowCount),
        "COMMIT");

    assertThat(Sql.queryValue(remote, "SELECT count(*) FROM seats")).isEqualTo("" + rowCount);
    cluster.assertReplicasIdentical();
  }

  @Test
  void nextLockHolderDoesNotBlockTheKeysOfItsPredecessor() throws Exception {
    cluster.execute("CREATE TABLE seats (code text); CREATE UNIQUE INDEX ON seats (lower(code))");
    executeEach(local, BEGIN, "LOCK TABLE seats", "INSERT INTO seats VALUES ('a')");
    executeEach(otherLocal, BEGIN);
    CompletableFuture<String> waiter = Sql.startStatement(otherLocal, "LOCK TABLE seats");
    waitForLockWaiter();

    executeEach(local, "COMMIT");

    assertThat(waiter.get()).isIn("", "40001");
    assertThat(Sql.queryColumn(remote, "SELECT code FROM seats")).containsExactly("a");
  }

  /** A temporary table prevents a rollback before the certification. */
  @ParameterizedTest
  @ValueSource(strings = {"LOCK TABLE seats", "TRUNCATE seats"})
  void retryWithALockedTableAndATemporaryTableCommits(String statement) throws Exception {
    cluster.execute("CREATE TABLE seats (code text); CREATE UNIQUE INDEX ON seats (lower(code))");
    String[] statements = {
      "BEGIN", "CREATE TEMP TABLE staged (id int)", statement, "INSERT INTO seats VALUES ('a')"
    };
    executeEach(local, statements);
    String sqlState = Sql.startStatement(local, "COMMIT").get();
    if (!sqlState.isEmpty()) {
      assertThat(sqlState).isEqualTo("40001");
      executeEach(local, statements);
      executeEach(local, "COMMIT");
    }

    assertThat(Sql.queryColumn(remote, "SELECT code FROM seats")).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          READ COMMITTED  | TABLE holds
          READ COMMITTED  | SELECT now() FROM holds
          READ COMMITTED  | DELETE FROM holds
          REPEATABLE READ | TABLE holds
          """)
  void writerConflictsWithTableLockThatItsReadHasPassed(String level, String read)
      throws Exception {
    createHoldsAndSales(remote, level, read);
    executeEach(
        local, "BEGIN ISOLATION LEVEL " + level, "LOCK holds", "INSERT INTO holds VALUES (7)");
    executeEach(remote, "BEGIN ISOLATION LEVEL " + level, read);
    executeEach(local, "COMMIT");
    executeEach(remote, SELL_SEAT);

    Sql.assertFails(remote, "COMMIT", "40001");
  }

  /** Both commit in place at home, but the leading read has left no lock there. */
  @Test
  void tableLockConflictsWithWriterWhoseLeadingReadPrecedesIt() throws Exception {
    Connection holder = connectTo("");
    Connection seller = connectTo("");
    // After a recent LOCK TABLE of the same name, the seller would wait.
    cluster.execute("CREATE TABLE first_holds (seat int)");
    createHoldsAndSales(seller, "READ COMMITTED", "TABLE first_holds");
    cluster.waitUntil(
        "the leading read keeps no lock",
        () -> {
          Sql.startStatement(holder, "ROLLBACK").join();
          List.of("ROLLBACK", BEGIN, "TABLE first_holds")
              .forEach(sql -> Sql.startStatement(seller, sql).join());
          return Sql.startStatement(holder, BEGIN + "; LOCK first_holds NOWAIT").join().isEmpty();
        });
    executeEach(holder, "INSERT INTO first_holds SELECT 7 WHERE NOT EXISTS (TABLE sales)");
    executeEach(seller, SELL_SEAT, "COMMIT");

    Sql.assertFails(holder, "COMMIT", "40001");
  }

  /** The server itself reports the locks of a statement that is not analyzed yet. */
  private void createHoldsAndSales(Connection seller, String level, String read)
      throws SQLException {
    cluster.execute("CREATE TABLE holds (seat int); CREATE TABLE sales (seat int)");
    for (int count = 0; count < 10; count++) {
      executeEach(seller, "BEGIN ISOLATION LEVEL " + level, read, SELL_SEAT, "ROLLBACK");
    }
  }

  private void waitForLockWaiter() throws SQLException {
    waitForLockWaiter("replica-1");
  }

  private void waitForLockWaiter(String replicaId) throws SQLException {
    Connection observer = connectTo(replicaId);
    String query = "SELECT 1 / count(*) FROM pg_locks WHERE NOT granted";
    cluster.waitUntil(
        "a statement waits for a lock", () -> Sql.startStatement(observer, query).join().isEmpty());
  }

  /** With an empty {@code replicaId}, the dispatcher chooses the replica. */
  private Connection connectTo(String replicaId) throws SQLException {
    Connection connection = cluster.connect(1);
    connections.add(connection);
    executeEach(connection, "SET lazyrep.replica = '" + replicaId + "'");
    return connection;
  }

  private static void executeEach(Connection session, String... statements) throws SQLException {
    for (String sql : statements) {
      Sql.execute(session, sql);
    }
  }
}
