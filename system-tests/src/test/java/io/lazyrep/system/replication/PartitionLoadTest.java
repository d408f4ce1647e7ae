package io.lazyrep.system.replication;

import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.LockWaits;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.charset.StandardCharsets;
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
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The workers of {@code pg_restore --jobs} truncate and fill a table, and retry nothing. */
class PartitionLoadTest {
  private static final int ROW_COUNT = 100_000;

  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.certifiers(1).dispatchers(1));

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
    "early_scans, ALTER TABLE late_scans ADD PRIMARY KEY (day)",
    "early_scans, CREATE INDEX ON ONLY scans (day)",
    "early_scans, ALTER INDEX scans_key ATTACH PARTITION late_scans_key",
    "early_scans, DROP INDEX late_scans_key",
    "early_sales, TRUNCATE ONLY late_sales",
    "early_sales, TRUNCATE ONLY sales",
    "sales, ALTER TABLE late_sales ADD PRIMARY KEY (day)"
  })
  void changesAnotherMemberDuringTheLoad(String table, String statement) throws SQLException {
    cluster.execute(
        "CREATE UNIQUE INDEX scans_key ON ONLY scans (day); CREATE UNIQUE INDEX late_scans_key ON late_scans (day)");
    try (Connection loader = startLoad(table)) {
      cluster.execute(statement);

      execute(loader, "COMMIT");

      assertThat(queryValue(loader, "SELECT count(*) FROM " + table)).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "early_scans, CREATE INDEX ON early_scans (day)",
    "early_scans, CREATE INDEX ON scans (day)",
    "early_sales, ALTER TABLE sales ADD note text"
  })
  void conflictingStatementWaitsForTheLoad(String table, String statement) throws SQLException {
    try (Connection loader = startLoad(table);
        Connection other = cluster.connect()) {
      assertThat(LockWaits.commitAheadOf(cluster, loader, other, statement)).isEmpty();

      assertThat(queryValue(other, "SELECT count(*) FROM " + table)).isEqualTo("1");
    }
  }

  /** The renamed index gives the partition other conflict keys, and takes no lock of it. */
  @ParameterizedTest
  @CsvSource({
    "REPEATABLE READ, early_scans, false",
    "READ COMMITTED, early_scans, false",
    "REPEATABLE READ, late_scans, true",
    "READ COMMITTED, late_scans, true"
  })
  void newKeysAbortOnlyTheWritersOfTheirPartition(String level, String table, boolean commits)
      throws SQLException {
    cluster.execute("CREATE UNIQUE INDEX by_day ON " + table + " (day)");
    try (Connection writer = cluster.connect()) {
      execute(writer, "BEGIN ISOLATION LEVEL " + level);
      execute(writer, "SELECT lazyrep.transaction_id()");
      execute(writer, "INSERT INTO scans VALUES (1)");

      cluster.execute("ALTER INDEX by_day RENAME TO by_date");

      assertThat(Sql.startStatement(writer, "COMMIT").join()).isEqualTo(commits ? "" : "40001");
    }
  }

  /**
   * The query for each load's keys waits for the load's own lock, on a connection that they share.
   */
  @Test
  void commitsConcurrentLoadsOfTablesWithComputedKeys() throws SQLException {
    List<String> tables = List.of("gates", "halls", "rows", "seats");
    for (String table : tables) {
      cluster.execute(
          "CREATE TABLE %1$s (id int); CREATE UNIQUE INDEX ON %1$s (abs(id))".formatted(table));
    }
    List<Connection> loaders = new ArrayList<>();
    for (String table : tables) {
      loaders.add(startLoad(table));
    }

    List<CompletableFuture<String>> sqlStates =
        loaders.stream().map(loader -> Sql.startStatement(loader, "COMMIT")).toList();

    assertThat(sqlStates).map(CompletableFuture::join).containsOnly("");
    for (Connection loader : loaders) {
      loader.close();
    }
  }

  @Test
  void commitsConcurrentChangesOfTwoPartitions() throws SQLException {
    try (Connection builder = cluster.connect()) {
      execute(builder, "BEGIN; CREATE INDEX ON early_scans (day)");
      cluster.execute("CREATE INDEX ON late_scans (day)", "CREATE INDEX ON ONLY scans (day)");
      execute(builder, "COMMIT");
    }
    cluster.assertReplicasIdentical();
  }

  @Test
  void migrationCannotMissTheRowOfAPartitionThatItHasQueried() throws SQLException {
    try (Connection migration = cluster.connect()) {
      execute(migration, "BEGIN; SELECT count(*), clock_timestamp() FROM scans");
      cluster.execute("INSERT INTO scans VALUES (1)");
      Sql.assertFails(migration, "CREATE INDEX ON early_scans (day); COMMIT", "40001");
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
  @ParameterizedTest
  @CsvSource({"early_scans, true", "late_scans, false"})
  void ddlWaitsOnlyForACopyIntoItsPartition(String table, boolean waits) throws Exception {
    try (Connection loader = cluster.connect();
        Connection other = cluster.connect()) {
      CopyIn copy = startCopy(loader);
      // The server locks a partition for its first row, and reads ahead before that.
      byte[] rows = "1\n".repeat(ROW_COUNT - 1).getBytes(StandardCharsets.UTF_8);
      copy.writeToCopy(rows, 0, rows.length);
      copy.flushCopy();
      cluster.waitUntil("the lock of early_scans", () -> isLocked(other, "early_scans"));
      CompletableFuture<String> result =
          LockWaits.runUntilBlocked(cluster, other, "CREATE INDEX ON " + table + " (day)");
      assertThat(result.isDone()).isNotEqualTo(waits);

      assertThat(copy.endCopy()).isEqualTo(ROW_COUNT);

      assertThat(result.get(1, TimeUnit.MINUTES)).isEmpty();
      assertThat(queryValue(other, "SELECT count(*) FROM scans")).isEqualTo("" + ROW_COUNT);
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

  private static CopyIn startCopy(Connection connection) throws SQLException {
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY public.scans FROM STDIN");
    copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
    copy.flushCopy();
    return copy;
  }

  private static boolean isLocked(Connection connection, String table) {
    String sql = "DO $$BEGIN LOCK " + table + " IN SHARE MODE NOWAIT; END$$";
    return Sql.startStatement(connection, sql).join().equals("55P03");
  }

  private Connection startLoad(String table) throws SQLException {
    Connection connection = cluster.connect();
    execute(connection, "BEGIN");
    execute(connection, "TRUNCATE ONLY " + table);
    execute(connection, "INSERT INTO " + table + " VALUES (1)");
    return connection;
  }
}
