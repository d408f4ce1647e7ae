package io.lazyrep.system;

import static io.lazyrep.system.Sql.execute;
import static io.lazyrep.system.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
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
      String waitQuery =
          "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND pid = "
              + queryValue(other, "SELECT pg_backend_pid()");
      CompletableFuture<String> result = Sql.startStatement(other, statement);
      cluster.waitUntil(
          "the statement waits or ends", () -> result.isDone() || hasWaiter(observer, waitQuery));

      execute(loader, "COMMIT");

      assertThat(result.get(1, TimeUnit.MINUTES)).isEmpty();
      assertThat(queryValue(observer, "SELECT count(*) FROM " + table)).isEqualTo("1");
    }
  }

  @Test
  void loadsPartitionsConcurrently() throws SQLException {
    try (Connection early = startLoad("early_scans");
        Connection late = cluster.connect()) {
      execute(late, "SET lock_timeout = '30s'");
      execute(late, "TRUNCATE ONLY late_scans; INSERT INTO late_scans VALUES (2)");
      execute(early, "COMMIT");
      assertThat(queryValue(late, "SELECT count(*) FROM scans")).isEqualTo("2");
    }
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
