package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.applications.PlainPostgres;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each {@link Schedule} has the same waits and results on a cluster as on one PostgreSQL server.
 * {@code START} begins a transaction at READ COMMITTED that no replay can repair.
 */
class ReadCommittedDifferentialTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .replicas(2)
                  .certifiers(1)
                  .set(PostgresSettings.LARGE_TRANSACTION_KB.key(), 64));

  private static final String START =
      "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT clock_timestamp()";
  private static final String SCANS =
      """
      CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY LIST (id);
      CREATE TABLE all_scans PARTITION OF scans DEFAULT;
      CREATE VIEW recent_scans AS TABLE scans;
      CREATE FUNCTION copy_scans() RETURNS int LANGUAGE sql AS 'INSERT INTO visits TABLE scans; SELECT 0';
      CREATE FUNCTION lock_scans(int) RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK scans; END';
      CREATE PROCEDURE delete_scans() LANGUAGE plpgsql AS 'BEGIN LOCK scans; DELETE FROM scans; END'
      """;
  private static final String DEFERRABLE_CONSTRAINTS =
      """
      CREATE TABLE bookings (period int4range, EXCLUDE USING gist (period WITH &&) DEFERRABLE);
      CREATE TABLE tickets (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE);
      CREATE TABLE shows (id int PRIMARY KEY);
      CREATE TABLE orders (id int PRIMARY KEY,
        show_id int REFERENCES shows ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
      INSERT INTO shows VALUES (1), (2)
      """;
  private static final String SEATS =
      buildSeats("id int PRIMARY KEY, code int", "") + "; INSERT INTO visits VALUES (1), (2)";

  private static PlainPostgres reference;

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);

  @BeforeAll
  static void startReference() throws IOException, SQLException {
    ClusterConfig config = CLUSTERS.get(EngineKind.POSTGRES).getConfig();
    Path program = PostgresInstallation.locate(config).binDirectory().resolve("postgres");
    reference = PlainPostgres.start(program.toRealPath().getParent());
  }

  @AfterAll
  static void stopReference() {
    reference.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id int PRIMARY KEY, code int UNIQUE | UPDATE seats SET code = 9 WHERE id = 2 | UPDATE seats SET price = 1
          id int PRIMARY KEY, code int        | UPDATE seats SET id = 9 WHERE id = 2   | UPDATE seats SET price = 1
          id int PRIMARY KEY, code int UNIQUE | UPDATE seats SET code = 9 WHERE id = 2 | DELETE FROM shows
          id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code int UNIQUE | UPDATE seats SET code = 9 WHERE id = 2 | DELETE FROM seats
          id int PRIMARY KEY, code int UNIQUE | UPDATE seats SET code = 9 WHERE id = 2 | DO 'BEGIN ASSERT (SELECT count(*) FROM (SELECT FROM seats FOR UPDATE) locked) = 3; DELETE FROM seats; END'
          id int, code int | UPDATE seats SET code = 9 WHERE id = 2        | UPDATE seats SET price = 1
          id int, code int | UPDATE seats SET code = 5 - code WHERE id > 1 | UPDATE seats SET price = 1
          id int, code int | UPDATE seats SET code = 5 - code WHERE id > 1 | DELETE FROM shows
          id int, code int | UPDATE seats SET code = 5 - code WHERE id > 1 | DO 'BEGIN DELETE FROM seats; END'
          id int, code int | UPDATE seats SET code = 5 - code WHERE id > 1 | DO 'BEGIN PERFORM FROM seats FOR UPDATE; ASSERT FOUND; RAISE no_data_found; EXCEPTION WHEN no_data_found THEN NULL; END'
          id int, code int | UPDATE seats SET code = 9 WHERE id = 2; CREATE TABLE fans (id int) | UPDATE seats SET price = 1
          id int, code int | UPDATE seats SET code = 9 WHERE id = 2; INSERT INTO visits SELECT generate_series(1, 20000) | UPDATE seats SET price = 1
          id int, code int | UPDATE visits SET id = id + 2                 | UPDATE seats SET price = 1
          id int, code int | UPDATE visits SET id = id + 2                 | DO 'BEGIN PERFORM FROM visits; DELETE FROM seats; END'
          id int, code int             | DELETE FROM seats WHERE id = 2; INSERT INTO seats VALUES (9, 9, 0, 1) | DELETE FROM seats
          id int PRIMARY KEY, code int | DELETE FROM seats WHERE id = 2; INSERT INTO seats VALUES (9, 9, 0, 1) | UPDATE seats SET price = 1
          id int PRIMARY KEY, code int | DELETE FROM seats WHERE id = 3; UPDATE seats SET id = 3 WHERE id = 2  | UPDATE seats SET price = 1 WHERE code < 3
          """)
  void statementFollowsAnUpdateOfKeys(String columns, String update, String statement)
      throws SQLException {
    compareAcrossUpdate(buildSeats(columns, ""), update, statement);
  }

  @Test
  void statementCannotFollowARowIntoAnotherPartition() throws SQLException {
    String partitions =
        """
        PARTITION BY LIST (code); CREATE TABLE moved PARTITION OF seats FOR VALUES IN (9);
        CREATE TABLE unmoved PARTITION OF seats DEFAULT""";

    assertThat(
            compareAcrossUpdate(
                buildSeats("id int, code int", partitions),
                "UPDATE seats SET code = 9 WHERE id = 2",
                "UPDATE seats SET price = 1"))
        .contains("B: UPDATE seats SET price = 1 (waits) => error 40001");
  }

  /** {@code update} commits while {@code statement} waits for the first seat. */
  private List<String> compareAcrossUpdate(String schema, String update, String statement)
      throws SQLException {
    return compareSchedule(
        schema + "; INSERT INTO visits VALUES (1), (2)",
        """
        A: START
        A: SELECT FROM seats WHERE id = 1 FOR UPDATE
        B: START
        B: %s
        C: %s
        A: ROLLBACK
        B: COMMIT
        C: SELECT seats::text FROM seats ORDER BY 1
        """
            .formatted(statement, update));
  }

  @Test
  void lockingCursorFollowsAnUpdateOfKeys() throws SQLException {
    compareSchedule(
        buildSeats("id int, code int", ""),
        """
        A: START
        A: DECLARE locker CURSOR FOR SELECT code FROM seats FOR UPDATE
        B: UPDATE seats SET code = 5 - code WHERE id > 1
        A: FETCH ALL locker
        A: COMMIT
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO bookings VALUES ('[1,5)') | INSERT INTO bookings VALUES ('[2,3)') | INSERT INTO bookings VALUES ('[8,9)')
          INSERT INTO tickets VALUES (1, 7)     | INSERT INTO tickets VALUES (2, 7)     | SELECT FROM tickets FOR UPDATE
          DELETE FROM shows WHERE id = 1        | INSERT INTO orders VALUES (1, 1)      | INSERT INTO orders VALUES (2, 1); UPDATE orders SET show_id = 2 WHERE id = 2
          DELETE FROM shows WHERE id = 1        | SELECT FROM shows FOR KEY SHARE       | INSERT INTO orders VALUES (2, 1); UPDATE orders SET show_id = 2 WHERE id = 2
          INSERT INTO tickets VALUES (1, 1); INSERT INTO orders VALUES (1, 1) | INSERT INTO visits VALUES (1) | INSERT INTO tickets VALUES (2, 2); INSERT INTO orders VALUES (2, 1)
          """)
  void deferrableConstraintDecidesBetweenThreeWriters(String first, String second, String third)
      throws SQLException {
    compareSchedule(
        DEFERRABLE_CONSTRAINTS,
        """
        A: START
        A: %s
        B: BEGIN ISOLATION LEVEL READ COMMITTED; %s; COMMIT
        C: START
        C: %s
        C: COMMIT
        A: COMMIT
        C: SELECT bookings::text FROM bookings UNION SELECT tickets::text FROM tickets UNION SELECT orders::text FROM orders ORDER BY 1
        """
            .formatted(first, second, third));
  }

  /** A read does not block writers, so a job must lock the table first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO visits SELECT id FROM scans        | TRUNCATE scans                      | true
          INSERT INTO visits SELECT id FROM scans        | TRUNCATE all_scans                  | true
          INSERT INTO visits SELECT id FROM scans        | DELETE FROM scans                   | true
          INSERT INTO visits SELECT id FROM scans        | LOCK TABLE scans; DELETE FROM scans | true
          DO 'BEGIN INSERT INTO visits TABLE scans; END' | DO 'BEGIN TRUNCATE scans; END'      | true
          INSERT INTO visits SELECT id FROM scans        | CALL delete_scans()                 | true
          INSERT INTO visits SELECT id FROM scans        | DO $$BEGIN EXECUTE concat('CALL delete_', 'scans()'); END$$ | true
          SELECT id FROM scans | DROP TABLE scans CASCADE; CREATE TABLE scans (id int)          | true
          SELECT id FROM scans | INSERT INTO visits SELECT generate_series(1, 20000); TRUNCATE scans | true
          LOCK scans; INSERT INTO visits TABLE scans     | TRUNCATE scans                      | false
          LOCK scans; INSERT INTO visits TABLE scans     | TRUNCATE all_scans                  | false
          LOCK scans; INSERT INTO visits TABLE scans     | DELETE FROM scans                   | false
          """)
  void jobThatReadsAndThenEmptiesATableLosesARowUnlessItLocksFirst(
      String read, String removal, boolean expectsLoss) throws SQLException {
    List<String> transcript =
        compareSchedule(
            SCANS,
            """
            A: START
            A: %s
            B: INSERT INTO scans VALUES (-1)
            A: %s
            A: COMMIT
            B: SELECT id FROM (TABLE scans UNION TABLE visits) ids WHERE id < 0
            """
                .formatted(read, removal));

    assertThat(transcript).last().asString().endsWith(expectsLoss ? "=> []" : "=> [-1]");
  }

  /** The block's lock waits for a transaction that inserts a scan. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          PERFORM copy_scans(); PERFORM lock_scans(0)                                  | true
          INSERT INTO visits TABLE recent_scans; LOCK scans                            | true
          INSERT INTO visits TABLE all_scans; LOCK scans                               | true
          PERFORM copy_scans(); EXECUTE format('LOCK %I', 'scans')                     | true
          LOCK scans IN ROW SHARE MODE; PERFORM copy_scans(); PERFORM lock_scans(0)    | true
          PERFORM FROM visits; PERFORM lock_scans(0); PERFORM copy_scans(); LOCK scans | false
          """)
  void routineThatReadsAndThenEmptiesATableLosesARowUnlessItLocksFirst(
      String commands, boolean expectsLoss) throws SQLException {
    List<String> transcript =
        compareSchedule(
            SCANS,
            """
            A: START
            A: INSERT INTO scans VALUES (1)
            B: START
            B: DO $$BEGIN %s; DELETE FROM scans; END$$
            A: COMMIT
            B: COMMIT
            A: TABLE scans UNION TABLE visits
            """
                .formatted(commands));

    assertThat(transcript).last().asString().endsWith(expectsLoss ? "=> []" : "=> [1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM seats WHERE id = 1 FOR UPDATE",
        "SELECT FROM (SELECT FROM seats WHERE id = 1 FOR UPDATE) locked; INSERT INTO visits VALUES (3)"
      })
  void writeAtSnapshotIsolationDoesNotConflictWithAnEndedRowLock(String lock) throws SQLException {
    assertThat(
            compareSchedule(
                SEATS,
                """
                A: BEGIN; SELECT clock_timestamp()
                A: SELECT count(*) FROM seats
                B: START
                B: %s
                B: COMMIT
                A: UPDATE seats SET price = 1 WHERE id = 1
                A: COMMIT
                """
                    .formatted(lock)))
        .noneMatch(line -> line.contains("=> error"));
  }

  @Test
  void rowThatFailsItsRecheckStaysLocked() throws SQLException {
    compareSchedule(
        SEATS,
        """
        A: START
        A: %1$s
        B: START
        B: %1$s
        A: COMMIT
        B: %2$s
        C: BEGIN ISOLATION LEVEL READ COMMITTED; %2$s; COMMIT
        B: COMMIT
        A: SELECT count(*) FROM visits WHERE id = 7
        """
            .formatted(
                "UPDATE seats SET price = 1 WHERE id = 1 AND price = 0",
                "DO 'BEGIN PERFORM FROM seats WHERE id = 1 FOR NO KEY UPDATE; INSERT INTO visits"
                    + " SELECT 7 WHERE NOT EXISTS (SELECT FROM visits WHERE id = 7); END'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEGIN ISOLATION LEVEL READ COMMITTED                 | TABLE holds
          BEGIN ISOLATION LEVEL READ COMMITTED                 | DELETE FROM holds
          SET default_transaction_isolation = 'read committed' | DELETE FROM holds
          SET default_transaction_isolation = 'read committed' | INSERT INTO visits SELECT 7 WHERE NOT EXISTS (TABLE holds)
          """)
  void statementSeesTheCommitOfTheTableLockThatItWaitedFor(String setup, String statement)
      throws SQLException {
    compareSchedule(
        "CREATE TABLE holds (id int PRIMARY KEY)",
        """
        B: %1$s
        B: %2$s
        B: ROLLBACK
        A: START
        A: LOCK holds; DELETE FROM visits; INSERT INTO holds VALUES (7)
        B: %1$s
        B: %2$s
        A: COMMIT
        B: COMMIT
        A: TABLE holds UNION ALL TABLE visits
        """
            .formatted(setup, statement));
  }

  @Test
  void tableLockWaitsForAWriterThatHasReadTheTable() throws SQLException {
    compareSchedule(
        "CREATE TABLE holds (id int PRIMARY KEY)",
        """
        A: BEGIN ISOLATION LEVEL READ COMMITTED
        A: TABLE holds
        B: START
        B: LOCK holds
        A: INSERT INTO visits VALUES (7)
        A: COMMIT
        B: INSERT INTO holds SELECT 7 WHERE NOT EXISTS (TABLE visits)
        B: COMMIT
        """);
  }

  /** The holder cannot commit in place. The waiter keeps the row lock that C waits for. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE seats ADD note int DEFAULT 5             | UPDATE seats SET price = 1 WHERE id = 1 RETURNING seats::text
          ALTER TABLE seats ADD note int DEFAULT 5             | SELECT seats::text FROM seats WHERE id = 1
          ALTER TABLE seats ALTER price TYPE bigint            | INSERT INTO seats VALUES (4, 4, 4, 1)
          ALTER TABLE seats ADD UNIQUE (code)                  | UPDATE seats SET code = 7 WHERE id = 1
          ALTER TABLE seats ADD CHECK (price = 0)              | UPDATE seats SET price = 1 WHERE id = 1
          ALTER TABLE seats RENAME TO chairs                   | SELECT count(*) FROM seats
          ALTER TABLE shows ADD note int                       | INSERT INTO seats VALUES (4, 4, 4, 1)
          CREATE INDEX ON seats (code)                         | DELETE FROM seats WHERE id = 1
          CREATE INDEX ON seats (code)                         | DO 'BEGIN INSERT INTO visits VALUES (3); DELETE FROM seats; END'
          CREATE INDEX ON seats (code)                         | LOCK seats
          CREATE INDEX ON seats (code)                         | INSERT INTO visits VALUES (3); DELETE FROM seats; COMMIT
          ALTER TABLE seats ADD note int; CREATE FUNCTION get_price() RETURNS int RETURN 1 | DELETE FROM seats
          UPDATE seats SET id = 9 WHERE id = 1; CREATE TABLE fans (id int) | UPDATE seats SET price = price + 1
          UPDATE seats SET price = 5; SET TRANSACTION READ ONLY            | UPDATE seats SET price = price + 1
          TRUNCATE seats                                                   | INSERT INTO seats VALUES (1, 1, 1, 1)
          CREATE TEMP TABLE staged (id int); UPDATE seats SET price = 5    | UPDATE seats SET price = price + 1
          """)
  void waiterKeepsItsLocksAcrossTheCommitOfTheHolder(String change, String statement)
      throws SQLException {
    assertThat(
            compareSchedule(
                SEATS,
                """
                A: START
                A: %s
                B: START
                B: UPDATE visits SET id = 10 WHERE id = 1
                C: START
                C: UPDATE visits SET id = id + 100 WHERE id IN (1, 10)
                B: %s
                A: COMMIT
                B: COMMIT
                C: COMMIT
                C: TABLE visits ORDER BY id
                C: SELECT seats::text FROM seats ORDER BY 1
                """
                    .formatted(change, statement)))
        .anyMatch(line -> line.startsWith("B: " + statement + " (waits)"));
  }

  @Test
  void waiterContinuesIfTheHolderOfItsRowRunsDdlLater() throws SQLException {
    compareSchedule(
        SEATS,
        """
        A: START
        A: UPDATE seats SET price = 5 WHERE id = 1
        B: START
        B: UPDATE seats SET price = 1 WHERE id = 2
        B: UPDATE seats SET price = price + 1 WHERE id = 1
        A: CREATE TABLE fans (id int)
        A: COMMIT
        B: INSERT INTO fans VALUES (1)
        B: COMMIT
        A: SELECT price FROM seats ORDER BY id
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT nextval('ids')             | currval('ids')
          SELECT nextval('ids')             | lastval()
          INSERT INTO fans DEFAULT VALUES   | lastval()
          INSERT INTO fans DEFAULT VALUES   | currval('fans_id_seq')
          """)
  void undoneWaiterKeepsNoDrawnValue(String draw, String lastValue) throws SQLException {
    compareSchedule(
        SEATS + "; CREATE SEQUENCE ids; CREATE TABLE fans (id int GENERATED ALWAYS AS IDENTITY)",
        """
        B: START
        B: %1$s
        A: START
        A: ALTER TABLE seats ADD note int
        B: INSERT INTO visits VALUES (100 + %2$s); %1$s; UPDATE seats SET price = 1
        A: COMMIT
        B: COMMIT
        A: TABLE visits ORDER BY id
        """
            .formatted(draw, lastValue));
  }

  @Test
  void deferredCheckWaitsForAMigration() throws SQLException {
    compareSchedule(
        DEFERRABLE_CONSTRAINTS,
        """
        B: START
        B: INSERT INTO orders VALUES (1, 1)
        A: START
        A: ALTER TABLE shows ADD title text
        B: COMMIT
        A: COMMIT
        A: SELECT id FROM orders
        """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "SET CONSTRAINTS ALL IMMEDIATE", "RELEASE start; COMMIT"})
  void deferredCheckSeesALaterCommit(String statement) throws SQLException {
    compareSchedule(
        DEFERRABLE_CONSTRAINTS,
        """
        A: START
        A: INSERT INTO orders VALUES (1, 3); SAVEPOINT start
        B: INSERT INTO shows VALUES (3)
        A: %s
        A: COMMIT
        B: SELECT id FROM orders
        """
            .formatted(statement));
  }

  @Test
  void constraintTriggerSeesALaterCommit() throws SQLException {
    compareSchedule(
        """
        CREATE TABLE sales (id int);
        CREATE FUNCTION check_sale() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN ASSERT NOT EXISTS (TABLE visits); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER check_sale AFTER INSERT ON sales INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION check_sale()""",
        """
        A: START
        A: INSERT INTO sales VALUES (1)
        B: INSERT INTO visits VALUES (1)
        A: SET CONSTRAINTS ALL IMMEDIATE
        """);
  }

  /** An open migration gives each statement of the others a savepoint that they must not notice. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SAVEPOINT before_update"})
  void errorBesideAMigrationReleasesTheLocksOfItsLevel(String statement) throws SQLException {
    compareSchedule(
        SEATS,
        """
        B: START
        B: %s
        B: UPDATE seats SET price = 1 WHERE id = 1
        C: START
        C: UPDATE seats SET price = price + 2 WHERE id = 1
        A: START
        A: CREATE TABLE fans (id int)
        B: SELECT 1 / 0
        C: COMMIT
        B: SELECT 1
        B: ROLLBACK TO before_update
        B: UPDATE seats SET price = 3 WHERE id = 2
        B: COMMIT
        A: COMMIT
        A: SELECT price FROM seats ORDER BY id
        """
            .formatted(statement));
  }

  @ParameterizedTest
  @ValueSource(strings = {"scans", "all_scans"})
  void writerContinuesAfterTheTruncationOfItsPartition(String table) throws SQLException {
    compareSchedule(
        SCANS,
        """
        B: START
        B: INSERT INTO visits VALUES (1)
        A: START
        A: TRUNCATE %s
        B: INSERT INTO scans VALUES (1)
        A: COMMIT
        B: COMMIT
        A: TABLE scans
        """
            .formatted(table));
  }

  private static String buildSeats(String columns, String suffix) {
    return """
        CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
        CREATE TABLE seats (%s, price int, show_id int REFERENCES shows ON DELETE CASCADE) %s;
        INSERT INTO seats OVERRIDING SYSTEM VALUE VALUES (1, 1, 0, 1), (2, 2, 0, 1), (3, 3, 0, 1)"""
        .formatted(columns, suffix);
  }

  /** Returns the common transcript of {@code lines}, after {@code schema} has run. */
  private List<String> compareSchedule(String schema, String lines) throws SQLException {
    String setup =
        "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE visits (id int); " + schema;
    String schedule = lines.replace(": START", ": " + START);
    Schedule.Connector referenceConnector =
        () ->
            DriverManager.getConnection(
                reference.getJdbcUrl(), TestCluster.USER, TestCluster.PASSWORD);
    Connection referenceObserver = referenceConnector.connect();
    Connection homeObserver = cluster.connect(1);
    try (Schedule expected = new Schedule(referenceConnector, referenceObserver);
        Schedule actual = new Schedule(() -> cluster.connect(1), homeObserver)) {
      Sql.execute(referenceObserver, setup);
      Sql.execute(homeObserver, setup);
      String homeId = Sql.queryValue(homeObserver, "SHOW lazyrep.last_replica");
      Sql.execute(homeObserver, "SET lazyrep.replica = '" + homeId + "'");
      List<String> transcript = expected.runLines(schedule);
      assertThat(actual.runLines(schedule)).containsExactlyElementsOf(transcript);
      cluster.assertReplicasIdentical();
      return transcript;
    }
  }
}
