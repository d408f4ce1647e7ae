package io.lazyrep.system.replication;

import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The workers of {@code pg_restore --jobs} truncate and fill a table, and retry nothing. */
class PartitionLoadTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder ->
              builder
                  .certifiers(1)
                  .dispatchers(1)
                  .set("dispatcher.fence_idle_timeout_ms", 600_000));

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);

  @BeforeEach
  void createTables() throws SQLException {
    cluster.execute(
        """
        CREATE TABLE scans (day int NOT NULL) PARTITION BY LIST (day);
        CREATE TABLE early_scans PARTITION OF scans FOR VALUES IN (1);
        CREATE TABLE late_scans PARTITION OF scans DEFAULT;
        CREATE TABLE sales (day int);
        CREATE TABLE early_sales () INHERITS (sales);
        CREATE TABLE late_sales () INHERITS (sales)
        """);
  }

  @AfterEach
  void dropTables() throws SQLException {
    cluster.execute("DROP TABLE scans, sales CASCADE");
  }

  @ParameterizedTest
  @CsvSource({
    "early_scans, CREATE INDEX ON late_scans (day)",
    "early_scans, ALTER TABLE ONLY scans ADD PRIMARY KEY (day)",
    "early_sales, TRUNCATE ONLY late_sales"
  })
  void conflictingStatementWaitsForTheLoad(String table, String statement) throws Exception {
    try (Connection loader = startLoad(table);
        Connection other = cluster.connect();
        Connection observer = cluster.connect()) {
      CompletableFuture<String> result = startWaitingStatement(other, statement, observer);

      execute(loader, "COMMIT");

      assertThat(result.get(1, TimeUnit.MINUTES)).isEmpty();
      assertThat(queryValue(observer, "SELECT count(*) FROM " + table)).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE ONLY late_scans", "DO $$BEGIN TRUNCATE late_scans; END$$"})
  void loadsPartitionsConcurrently(String truncation) throws SQLException {
    try (Connection early = startLoad("early_scans");
        Connection late = cluster.connect()) {
      execute(late, "SET lock_timeout = '30s'");
      execute(late, truncation + "; INSERT INTO late_scans VALUES (2)");
      execute(early, "COMMIT");
      assertThat(queryValue(late, "SELECT count(*) FROM scans")).isEqualTo("2");
    }
  }

  /** A dump with {@code --load-via-partition-root} is loaded without a truncation. */
  @Test
  void ddlWaitsForRunningCopyAndPrecedesLaterOnes() throws Exception {
    try (Connection first = cluster.connect();
        Connection second = cluster.connect();
        Connection other = cluster.connect();
        Connection observer = cluster.connect()) {
      CopyIn copy = startCopy(first);
      startCopy(second).endCopy();
      CompletableFuture<String> result =
          startWaitingStatement(other, "CREATE INDEX ON late_scans (day)", observer);
      execute(second, "SET lock_timeout = '100ms'");
      cluster.waitUntil("a later COPY waits", () -> result.isDone() || isCopyBlocked(second));
      assertThat(result).isNotDone();

      assertThat(copy.endCopy()).isEqualTo(1);

      assertThat(result.get(1, TimeUnit.MINUTES)).isEmpty();
      assertThat(queryValue(observer, "SELECT count(*) FROM scans")).isEqualTo("2");
    }
  }

  @Test
  void attachesPartitionDuringCopy() throws SQLException {
    cluster.execute("ALTER TABLE scans DETACH PARTITION late_scans");
    try (Connection loader = cluster.connect();
        Connection other = cluster.connect()) {
      CopyIn copy = startCopy(loader);
      execute(other, "SET lock_timeout = '30s'");
      execute(other, "ALTER TABLE scans ATTACH PARTITION late_scans FOR VALUES IN (2)");
      assertThat(copy.endCopy()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE late_scans SET (autovacuum_vacuum_scale_factor = 0.01, fillfactor = 70)",
        "ALTER TABLE early_scans RESET (fillfactor), ALTER day SET (n_distinct = 1)",
        "ALTER TABLE scans ALTER COLUMN day SET STATISTICS 200",
        "ALTER TABLE early_scans SET WITHOUT CLUSTER"
      })
  void changesMaintenanceOptionsDuringCopy(String statement) throws SQLException {
    try (Connection loader = cluster.connect();
        Connection other = cluster.connect()) {
      CopyIn copy = startCopy(loader);
      execute(other, "SET lock_timeout = '30s'");
      execute(other, statement);
      assertThat(copy.endCopy()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"scans", "sales"})
  void concurrentIndexDropWaitsForWriterOfSibling(String rootName) throws Exception {
    cluster.execute("CREATE INDEX by_day ON late_" + rootName + " (day)");
    try (Connection writer = cluster.connect();
        Connection other = cluster.connect()) {
      execute(writer, "BEGIN");
      // The volatile result prevents a replay.
      execute(writer, "INSERT INTO early_" + rootName + " VALUES (1) RETURNING clock_timestamp()");
      CompletableFuture<String> result =
          Sql.startStatement(other, "DROP INDEX CONCURRENTLY by_day");
      // The writer outlasts both waits of 1 s for unrelated transactions.
      execute(writer, "SELECT pg_sleep(4)");

      execute(writer, "COMMIT");

      assertThat(result.get(1, TimeUnit.MINUTES)).isEmpty();
      assertThat(queryValue(other, "SELECT count(*) FROM " + rootName)).isEqualTo("1");
    }
  }

  private static CopyIn startEmptyCopy(Connection connection) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY public.scans FROM STDIN");
  }

  private static CopyIn startCopy(Connection connection) throws SQLException {
    CopyIn copy = startEmptyCopy(connection);
    copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
    copy.flushCopy();
    return copy;
  }

  private static boolean isCopyBlocked(Connection connection) {
    try {
      startEmptyCopy(connection).endCopy();
      return false;
    } catch (SQLException exception) {
      assertThat(exception.getSQLState()).isEqualTo("55P03");
      return true;
    }
  }

  private CompletableFuture<String> startWaitingStatement(
      Connection connection, String statement, Connection observer) throws SQLException {
    String waitQuery =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND pid = "
            + queryValue(connection, "SELECT pg_backend_pid()");
    CompletableFuture<String> result = Sql.startStatement(connection, statement);
    cluster.waitUntil(
        "the statement waits or ends", () -> result.isDone() || hasWaiter(observer, waitQuery));
    return result;
  }

  private Connection startLoad(String table) throws SQLException {
    Connection connection = cluster.connect();
    execute(connection, "BEGIN");
    execute(connection, "TRUNCATE ONLY " + table);
    execute(connection, "INSERT INTO " + table + " VALUES (1)");
    return connection;
  }

  private static boolean hasWaiter(Connection observer, String waitQuery) {
    try {
      return queryValue(observer, waitQuery).equals("1");
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
