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

/**
 * Transactions at READ COMMITTED beside a lagging replica, migrations and table locks. {@link
 * ReadCommittedDifferentialTest} has the cases that one server can show.
 */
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

  /** A statement that takes longer to start proves less, but cannot fail for that reason. */
  private static final long LAG_MS = 300;

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private final List<Connection> connections = new ArrayList<>();
  private String homeId;
  private String remoteId;

  /** These two run at home. */
  private Connection local;

  private Connection otherLocal;

  /** It runs on the other replica, unless it needs the lease. */
  private Connection remote;

  @BeforeEach
  void openSessions() throws SQLException {
    Connection owner = connectTo("");
    executeEach(
        owner,
        "DROP SCHEMA IF EXISTS public, tenant CASCADE; CREATE SCHEMA public",
        "CREATE TABLE visits (id int); CREATE TABLE latch (id int)");
    // An unused home would move to the replica of a transaction that needs it.
    executeEach(owner, BEGIN, "INSERT INTO latch VALUES (1)");
    homeId = cluster.getStatus().lease().homeId();
    remoteId = homeId.equals("replica-1") ? "replica-2" : "replica-1";
    local = connectTo(homeId);
    otherLocal = connectTo(homeId);
    remote = connectTo(remoteId);
  }

  @AfterEach
  void closeSessions() throws SQLException {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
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
      Sql.startStatement(remote, "SELECT now()").join();
      Sql.startStatement(remote, query).join();
    }
    try (AutoCloseable hold = cluster.holdApply(remoteId, "public.visits")) {
      executeEach(remote, BEGIN, "SELECT now()");
      executeEach(local, "INSERT INTO visits VALUES (1)");
      return Sql.startStatement(remote, query).join() + Sql.startStatement(remote, "COMMIT").join();
    } catch (Exception exception) {
      throw new AssertionError(exception);
    }
  }

  @Test
  void statementIsFreshIfTheSearchPathWasSetBeforeTheLevel() throws Exception {
    cluster.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.visits (id int)");
    String query = "SELECT 1 / (count(*) + %d) FROM visits";
    for (int count = 0; count < 20; count++) {
      executeEach(remote, query.formatted(1));
    }
    executeEach(remote, "BEGIN READ ONLY", "SET LOCAL search_path = tenant");
    executeEach(remote, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", query.formatted(1));

    assertThat(runAfterUnappliedInsertion("tenant.visits", query.formatted(0))).isEmpty();
  }

  /** Returns the SQLSTATE of {@code statement}, whose replica lacks the row 3 of {@code table}. */
  private String runAfterUnappliedInsertion(String table, String statement) throws Exception {
    CompletableFuture<String> result;
    try (AutoCloseable hold = cluster.holdApply(remoteId, table)) {
      executeEach(local, "INSERT INTO " + table + " VALUES (3)");
      result = Sql.startStatement(remote, statement);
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
          REPEATABLE READ | TABLE holds
          """)
  void writerConflictsWithTableLockThatItsReadHasPassed(String level, String read)
      throws Exception {
    createHoldsAndSales(remote, level, read);
    executeEach(
        local, "BEGIN ISOLATION LEVEL " + level, "LOCK holds", "INSERT INTO holds VALUES (7)");
    executeEach(remote, "BEGIN ISOLATION LEVEL " + level, read);
    executeEach(local, "COMMIT");

    Sql.assertFails(remote, SELL_SEAT + "; COMMIT", "40001");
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
    Connection observer = connectTo(homeId);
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
