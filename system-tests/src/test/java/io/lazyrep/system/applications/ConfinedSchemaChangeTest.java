package io.lazyrep.system.applications;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.LockWaits;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A schema change delays and aborts the transactions that depend on it, and no others. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConfinedSchemaChangeTest {
  /** A probe that takes longer to start proves less, but cannot fail for that reason. */
  private static final Duration LAG = Duration.ofMillis(40);

  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  private Connection first;
  private Connection second;

  /** The replica of {@link #first}, which runs all DDL. */
  private String homeId = "";

  /** The replica of {@link #second}. */
  private String otherId = "";

  private static TestCluster getCluster() {
    return CLUSTERS.get(EngineKind.POSTGRES);
  }

  /** It keeps the types, because confined changes take a fraction of the time. */
  @BeforeEach
  void openSessions() throws SQLException {
    first = openSession(1, "");
    if (queryValue(first, "SELECT to_regtype('amount') IS NULL").equals("t")) {
      execute(first, "CREATE SCHEMA early; CREATE DOMAIN amount AS int");
    }
    if (queryValue(first, "SELECT to_regtype('mood') IS NULL").equals("t")) {
      execute(first, "CREATE TYPE mood AS ENUM ('sad')");
    }
    execute(
        first,
        """
        CREATE TABLE marker (id int);
        CREATE TABLE venues (id int PRIMARY KEY);
        CREATE TABLE orders (id serial PRIMARY KEY, state mood);
        CREATE TABLE payments (id int PRIMARY KEY, total amount, target regclass);
        CREATE VIEW totals AS SELECT count(*) AS total FROM orders;
        INSERT INTO venues VALUES (1), (2)
        """);
    homeId = queryValue(first, "SHOW lazyrep.last_replica");
    otherId = homeId.equals("replica-1") ? "replica-2" : "replica-1";
    selectReplica(first, homeId);
    second = openSession(2, otherId);
  }

  @AfterEach
  void dropRelations() throws SQLException {
    second.close();
    execute(
        first,
        """
        DO $$ DECLARE relation record; BEGIN
          FOR relation IN SELECT oid::regclass::text AS name,
              CASE relkind WHEN 'S' THEN 'SEQUENCE' WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END AS kind
            FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'S') AND relnamespace::regnamespace::text IN ('public', 'early')
          LOOP
            EXECUTE format('DROP %s IF EXISTS %s CASCADE', relation.kind, relation.name);
          END LOOP;
        END $$
        """);
    first.close();
  }

  @AfterAll
  static void compareReplicas() {
    getCluster().assertReplicasIdentical();
  }

  private static Connection openSession(int dispatcherNumber, String replicaId)
      throws SQLException {
    Connection connection = getCluster().connect(dispatcherNumber);
    selectReplica(connection, replicaId);
    execute(connection, "SET search_path = public");
    return connection;
  }

  private static void selectReplica(Connection connection, String replicaId) throws SQLException {
    execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
  }

  @Test
  void doesNotDelayStatementsOnOtherTables() throws Exception {
    String[] queries = {
      "SELECT total + 0 * random() FROM totals",
      "SELECT count(now()) FROM orders WHERE state = 'sad'"
    };
    for (String query : queries) {
      waitForAnalysis(query);
    }
    try (AutoCloseable ignored = getCluster().holdApply(otherId, "public.venues")) {
      execute(first, "ALTER TABLE venues ADD city text");
      execute(first, "GRANT SELECT ON venues TO PUBLIC");
      execute(
          first, "CREATE TABLE tickets (id serial PRIMARY KEY, venue_id int REFERENCES venues)");
      for (String query : queries) {
        assertThat(queryValue(second, query)).isEqualTo("0");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT to_json(v)::text FROM venues v WHERE id = 1 | ALTER TABLE venues ADD n int | {"id":1,"n":null}
          SELECT total FROM totals | CREATE OR REPLACE VIEW totals AS SELECT count(*) AS total FROM venues | 2
          SELECT count(*) FROM venues | CREATE TABLE early.venues () | 0
          SELECT count(*) FROM venues | ALTER TABLE venues RENAME TO halls | 42P01
          SELECT total FROM totals | REVOKE ALL ON orders FROM CURRENT_USER | 42501
          SELECT to_json(NULL::venues) IS NULL | DROP TABLE venues | 42704
          SELECT 'venues'::regclass IS NULL | DROP TABLE venues | 42P01
          SELECT to_regclass('halls') IS NULL | CREATE TABLE halls () | f
          SELECT count(*) FROM pg_class WHERE relname = 'halls' | CREATE TABLE halls () | 1
          INSERT INTO orders DEFAULT VALUES RETURNING id | ALTER SEQUENCE orders_id_seq RESTART 500 | 500
          SELECT nextval('orders_id_seq') | ALTER SEQUENCE orders_id_seq RESTART 500 | 500
          """)
  void delaysStatementsThatItAffects(String probe, String change, String expectedOutcome)
      throws Exception {
    execute(second, "SET search_path = early, public");
    waitForAnalysis(probe);
    CompletableFuture<String> outcome;
    try (AutoCloseable ignored = getCluster().holdApply(otherId, "public.marker")) {
      execute(first, "INSERT INTO marker VALUES (1)");
      execute(first, change);
      outcome = CompletableFuture.supplyAsync(() -> runProbe(probe));
      Polling.sleep(LAG);
    }
    assertThat(outcome.join()).isEqualTo(expectedOutcome);
  }

  @Test
  void delaysAStatementThatAnotherReplicaHasAnalyzedSince() throws Exception {
    assertThat(probeAfterNewAnalysis(false)).isEqualTo("0");
  }

  /** It is the last test, because the dispatchers keep the fault. */
  @Test
  @Order(Integer.MAX_VALUE)
  void readsTheHiddenTableWithoutTheVersionsOfNames() throws Exception {
    getCluster().restartDispatchersWith(InjectedFault.SKIP_DEFINITION_VERSIONS);
    first = openSession(1, homeId);
    second = openSession(2, otherId);
    assertThat(probeAfterNewAnalysis(true)).isEqualTo("2");
  }

  /**
   * Counts the rows of a table that a new, empty one hides, on a replica that lacks the new one.
   */
  private String probeAfterNewAnalysis(boolean expectsNoDelay) throws Exception {
    String probe = "SELECT count(*) FROM venues";
    execute(second, "SET search_path = early, public");
    execute(second, probe);
    CompletableFuture<String> outcome;
    try (AutoCloseable ignored = getCluster().holdApply(otherId, "public.marker")) {
      execute(first, "INSERT INTO marker VALUES (1)");
      execute(first, "CREATE TABLE early.venues ()");
      selectReplica(second, homeId);
      waitForAnalysis(probe);
      selectReplica(second, otherId);
      outcome = CompletableFuture.supplyAsync(() -> runProbe(probe));
      if (expectsNoDelay) {
        return outcome.join();
      }
      Polling.sleep(LAG);
    }
    return outcome.join();
  }

  @Test
  void delaysAStatementThatIsOnlyDescribed() throws Exception {
    CompletableFuture<String> columnName;
    try (AutoCloseable ignored = getCluster().holdApply(otherId, "public.marker")) {
      execute(first, "INSERT INTO marker VALUES (1)");
      execute(first, "CREATE TABLE halls (name text)");
      columnName = CompletableFuture.supplyAsync(() -> describeFirstColumn("TABLE halls"));
      Polling.sleep(LAG);
    }
    assertThat(columnName.join()).isEqualTo("name");
  }

  private String describeFirstColumn(String query) {
    try (PreparedStatement statement = second.prepareStatement(query)) {
      return statement.getMetaData().getColumnName(1);
    } catch (SQLException exception) {
      return exception.getSQLState();
    }
  }

  /** The dispatcher and the replica analyze a statement in the background. */
  private void waitForAnalysis(String statement) throws SQLException {
    for (int count = 0; count < 3; count++) {
      execute(second, statement);
      Polling.sleep(LAG);
    }
  }

  private String runProbe(String probe) {
    try {
      return queryValue(second, probe);
    } catch (SQLException exception) {
      return exception.getSQLState();
    }
  }

  @Test
  void commitsConcurrentChangesOfDifferentRelations() throws SQLException {
    execute(second, "BEGIN");
    execute(second, "CREATE TABLE early.halls (id serial PRIMARY KEY, state mood)");
    execute(second, "INSERT INTO early.halls (state) VALUES ('sad')");
    execute(second, "ALTER TABLE orders ADD note text CHECK (note <> '')");
    execute(first, "CREATE TABLE halls (id serial PRIMARY KEY, venue_id int REFERENCES venues)");
    execute(
        first, "CREATE INDEX ON venues (id); COMMENT ON TABLE venues IS 'all'; DROP TABLE marker");
    execute(second, "COMMIT");
    assertThat(queryValue(first, "SELECT state FROM early.halls")).isEqualTo("sad");
  }

  /**
   * Replicas could not run the second text after the first, or it would mean something else. If the
   * first waits for the second, it must end as it does after that.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE SEQUENCE halls | CREATE TABLE halls () | `42P07|23505`
          CREATE VIEW halls_pkey AS SELECT | CREATE TABLE halls (id int PRIMARY KEY) | `42P07|23505`
          ALTER TABLE marker ADD CONSTRAINT halls_pkey CHECK (true) | CREATE TABLE halls (id int PRIMARY KEY) | ``
          CREATE VIEW early.halls AS SELECT | ALTER TABLE early.other ADD CONSTRAINT halls UNIQUE (id); ALTER TABLE early.other DROP CONSTRAINT halls | ``
          CREATE VIEW early.halls AS SELECT | CREATE TABLE early.staged (id int CONSTRAINT halls UNIQUE); DROP TABLE early.staged | ``
          CREATE VIEW early.venues_pkey AS SELECT | ALTER TABLE venues SET SCHEMA early; DROP TABLE early.venues | ``
          CREATE TABLE early.marker () | SET search_path = early, public; CREATE TABLE halls (LIKE marker) | ``
          CREATE VIEW halls AS SELECT | DROP TABLE IF EXISTS halls, marker | ``
          DROP TABLE marker | CREATE TABLE halls (content marker[]) | 2BP01
          DROP TABLE marker | CREATE TABLE halls (name text DEFAULT 'public.marker'::regclass::text) | 2BP01
          CREATE VIEW halls AS TABLE totals | DROP VIEW totals | 42P01
          DROP INDEX early.halls_id_idx | CREATE TABLE early.halls (id int); CREATE INDEX ON early.halls (id) | ``
          CREATE STATISTICS early.couples ON id, state FROM orders | ALTER STATISTICS early.pairs RENAME TO couples | `42710|23505`
          CREATE FUNCTION hall_count() RETURNS int RETURN 1 | CREATE TABLE halls () | ``
          CREATE TABLE halls (state mood) | DROP TYPE mood CASCADE | 42704
          """)
  void ordersTwoDependentChanges(String firstChange, String secondChange, String sqlStateAfterWait)
      throws Exception {
    execute(
        first, "CREATE TABLE early.other (id int); CREATE INDEX halls_id_idx ON early.other (id)");
    execute(first, "CREATE STATISTICS early.pairs ON (id / 2) FROM early.other");
    execute(second, "BEGIN");
    execute(second, secondChange);
    CompletableFuture<String> sqlState =
        LockWaits.runUntilBlocked(getCluster(), first, firstChange);
    boolean isWaiting = !sqlState.isDone();
    expectCommit(isWaiting);
    assertThat(sqlState.join()).matches(isWaiting ? sqlStateAfterWait : "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO orders (state) VALUES ('sad') | ALTER TYPE mood ADD VALUE 'calm' | true
          INSERT INTO orders (state) VALUES ('sad') | GRANT USAGE ON TYPE amount TO PUBLIC | true
          INSERT INTO orders (state) VALUES ('sad') | ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'; ALTER TYPE mood ADD VALUE 'sad' | false
          INSERT INTO payments VALUES (1, 5, 'venues') | CREATE TABLE halls () | true
          INSERT INTO payments VALUES (1, 5) | CREATE STATISTICS states ON id, state FROM orders; ALTER STATISTICS states RENAME TO moods | true
          INSERT INTO payments VALUES (1, 5, 'venues') | ALTER TABLE venues RENAME TO halls | false
          INSERT INTO payments VALUES (1, 5, 'venues_pkey') | ALTER INDEX venues_pkey RENAME TO halls | false
          INSERT INTO payments VALUES (1, 7) | ALTER DOMAIN amount ADD CHECK (VALUE <> 7) | false
          """)
  void abortsOnlyWritersWhoseRowsItInvalidates(String write, String change, boolean commits)
      throws Exception {
    // The lease of an earlier test would send the writer home, where the change can wait for it.
    getCluster()
        .waitUntil("no table is leased", () -> getCluster().getStatus().lease().tables().isEmpty());
    execute(second, "BEGIN");
    // A transaction that reveals its id is never replayed.
    execute(second, "SELECT lazyrep.transaction_id()");
    execute(second, write);
    execute(first, change);
    expectCommit(commits);
  }

  @ParameterizedTest
  @CsvSource({"CREATE TABLE halls (), halls, 42P07", "DROP TABLE venues CASCADE, venues, 00000"})
  void createsATableAsIfThePreviousChangeWereApplied(
      String change, String name, String expectedSqlState) throws Exception {
    CompletableFuture<String> sqlState;
    try (AutoCloseable ignored = getCluster().holdApply(otherId, "public.marker")) {
      execute(first, "INSERT INTO marker VALUES (1)");
      execute(first, change);
      sqlState = CompletableFuture.supplyAsync(() -> createTable(name));
      Polling.sleep(LAG.multipliedBy(5));
    }
    assertThat(sqlState.join()).isEqualTo(expectedSqlState);
  }

  private String createTable(String name) {
    try {
      execute(second, "CREATE TABLE " + name + " (id serial PRIMARY KEY)");
      return "00000";
    } catch (SQLException exception) {
      return exception.getSQLState();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO scans VALUES (2), false",
    "TRUNCATE late_scans, false",
    "INSERT INTO scans VALUES (1), true"
  })
  void truncatesOnePartitionBesideTheUsersOfAnother(String write, boolean waits) throws Exception {
    execute(
        first,
        """
        CREATE TABLE scans (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE TABLE early_scans PARTITION OF scans FOR VALUES IN (1);
        CREATE TABLE late_scans PARTITION OF scans DEFAULT
        """);
    selectReplica(second, homeId);
    execute(second, "BEGIN");
    execute(second, "SELECT lazyrep.transaction_id()");
    execute(second, write);
    CompletableFuture<String> truncation =
        LockWaits.runUntilBlocked(getCluster(), first, "TRUNCATE early_scans");
    assertThat(truncation.isDone()).isNotEqualTo(waits);
    execute(second, "COMMIT");
    assertThat(truncation.join()).isEmpty();
    assertThat(queryValue(second, "SELECT count(*) FROM early_scans")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({
    "PERFORM FROM orders, true",
    "PERFORM FROM venues, false",
    "PERFORM count_venues(), false"
  })
  void abortsOnlyCodeThatHasReadATruncatedTable(String code, boolean commits) throws Exception {
    execute(
        first,
        """
        CREATE OR REPLACE FUNCTION count_venues() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN PERFORM FROM venues; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END $$
        """);
    execute(second, "BEGIN");
    execute(second, "SELECT lazyrep.transaction_id()");
    execute(second, "TRUNCATE marker");
    execute(second, "TABLE orders");
    execute(first, "TRUNCATE venues; CREATE TABLE halls ()");
    try (Connection reader = openSession(2, otherId)) {
      execute(reader, "TABLE halls");
    }
    String block = "DO $$ BEGIN " + code + "; END $$";
    if (commits) {
      execute(second, block);
      execute(second, "COMMIT");
    } else {
      assertFails(second, block, "40001");
    }
  }

  private void expectCommit(boolean commits) throws SQLException {
    if (commits) {
      execute(second, "COMMIT");
    } else {
      assertFails(second, "COMMIT", "40001");
    }
  }

  @Test
  void generatesTheSameNamesBesideAnUncommittedRelation() throws SQLException {
    execute(second, "BEGIN");
    execute(second, "CREATE TABLE halls_pkey ()");
    String creation = "CREATE TABLE halls (id int PRIMARY KEY)";
    assertThat(LockWaits.commitAheadOf(getCluster(), second, first, creation)).isEmpty();
    for (Connection reader : List.of(first, second)) {
      assertThat(queryValue(reader, "SELECT indexname FROM pg_indexes WHERE tablename = 'halls'"))
          .isEqualTo("halls_pkey1");
    }
  }
}
