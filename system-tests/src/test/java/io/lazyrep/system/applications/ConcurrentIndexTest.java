package io.lazyrep.system.applications;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.Role;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/**
 * Index commands with CONCURRENTLY stop no writer, and leave all replicas equal however they end.
 */
class ConcurrentIndexTest {
  private static final int WRITER_COUNT = 4;
  private static final String SUCCESS = "00000";
  private static final String LIST_INDEXES =
      """
      SELECT relname || CASE WHEN indisvalid THEN '' ELSE ' invalid' END
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE indrelid = 'fans'::regclass AND NOT indisprimary ORDER BY 1
      """;

  /** An incompressible text that no B-tree can hold. */
  private static final String LONG_TEXT =
      "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 200) n)";

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  private final TestCluster cluster = CLUSTER.get();

  @BeforeEach
  void createTable() throws SQLException {
    cluster.execute(
        "CREATE TABLE fans (id bigserial PRIMARY KEY, email text, rank int)",
        "INSERT INTO fans (email, rank) SELECT 'fan' || n, n FROM generate_series(1, 100) n");
  }

  /** As on one server, it holds no snapshot between its statements. */
  @ParameterizedTest
  @CsvSource({"simple, 0", "extended, 0", "extended, 50"})
  void waitsForNoIdleTransactionAtReadCommitted(String queryMode, int earlierExecutionCount)
      throws SQLException {
    cluster.execute("CREATE TABLE notes (id int)");
    String url = cluster.getJdbcUrl(1) + "?preferQueryMode=" + queryMode;
    try (Connection writer =
            DriverManager.getConnection(url, TestCluster.USER, TestCluster.PASSWORD);
        Connection builder = cluster.connect()) {
      for (int i = 0; i < earlierExecutionCount; i++) {
        execute(writer, "INSERT INTO notes VALUES (1)");
      }
      execute(writer, "BEGIN ISOLATION LEVEL READ COMMITTED");
      execute(writer, "INSERT INTO notes VALUES (1)");
      execute(builder, "SET statement_timeout = '60s'");
      execute(builder, "CREATE INDEX CONCURRENTLY ON fans (rank)");
      execute(writer, "COMMIT");
    }
    waitForIndexes("fans_rank_idx");
  }

  /** No replay could repeat these writers' results, and they never retry. */
  @Test
  void abortsNoWriter() throws Exception {
    AtomicBoolean isFinished = new AtomicBoolean();
    cluster.execute("ALTER TABLE fans ADD CONSTRAINT positive CHECK (rank > 0) NOT VALID");
    Transactions.runConcurrently(
        WRITER_COUNT + 1,
        clientIndex -> {
          try (Connection connection = Transactions.connectClient(cluster, clientIndex)) {
            if (clientIndex == WRITER_COUNT) {
              execute(connection, "CREATE INDEX CONCURRENTLY ON fans (rank)");
              execute(connection, "CREATE UNIQUE INDEX CONCURRENTLY ON fans (lower(email))");
              execute(connection, "REINDEX TABLE CONCURRENTLY fans");
              execute(connection, "ALTER TABLE fans VALIDATE CONSTRAINT positive");
              execute(connection, "DROP INDEX CONCURRENTLY fans_lower_idx");
              execute(connection, "CREATE UNIQUE INDEX CONCURRENTLY ON fans (email)");
              return null;
            }
            connection.setAutoCommit(false);
            while (!isFinished.get()) {
              String id = queryValue(connection, "INSERT INTO fans (rank) VALUES (1) RETURNING id");
              execute(connection, "UPDATE fans SET email = 'new' || id WHERE id = " + id);
              queryValue(connection, "SELECT clock_timestamp()");
              connection.commit();
            }
            return null;
          } finally {
            isFinished.set(true);
          }
        });
    waitForIndexes("fans_email_idx", "fans_rank_idx");
    for (String replicaId : cluster.getNodeIds(Role.REPLICA)) {
      try (Connection connection = connectTo(replicaId)) {
        assertFails(connection, "INSERT INTO fans (email) VALUES ('fan1')", "23505");
        assertThat(
                queryValue(
                    connection,
                    "SELECT convalidated FROM pg_constraint WHERE conname = 'positive'"))
            .isEqualTo("t");
      }
    }
  }

  @Test
  void answersLikeOneServer() throws SQLException {
    try (Connection connection = cluster.connect()) {
      execute(connection, "CREATE INDEX CONCURRENTLY ON fans (rank)");
      execute(connection, "CREATE INDEX CONCURRENTLY ON public.fans USING hash (rank)");
      execute(connection, "CREATE INDEX CONCURRENTLY IF NOT EXISTS fans_rank_idx ON fans (id)");
      execute(
          connection, "CREATE INDEX CONCURRENTLY \"Ä USING\" ON fans (email) WHERE fans.rank > 5");
      execute(connection, "DROP INDEX CONCURRENTLY fans_rank_idx");
      execute(connection, "DROP INDEX CONCURRENTLY IF EXISTS fans_rank_idx");
      assertFails(connection, "CREATE INDEX CONCURRENTLY fans_rank_idx1 ON fans (id)", "42P07");
      assertFails(connection, "CREATE INDEX CONCURRENTLY ON fans (missing)", "42703");
      assertFails(connection, "CREATE UNIQUE INDEX CONCURRENTLY ON fans ((rank / 2))", "23505");
      assertFails(connection, "CREATE INDEX CONCURRENTLY ON fans ((1 / (rank - 7)))", "22012");
      assertFails(connection, "DROP INDEX CONCURRENTLY fans_pkey", "2BP01");
      assertFails(connection, "CREATE INDEX lazyrep_pending_1 ON fans (id)", "0A000");
      execute(connection, "CREATE TABLE scans (day int) PARTITION BY RANGE (day)");
      assertFails(connection, "CREATE INDEX CONCURRENTLY ON scans (day)", "0A000");
      execute(connection, "CREATE ROLE stranger; GRANT stranger TO CURRENT_USER");
      execute(connection, "GRANT USAGE ON SCHEMA public TO stranger; SET ROLE stranger");
      assertFails(connection, "CREATE INDEX CONCURRENTLY ON fans (id)", "42501");
      assertFails(connection, "DROP INDEX CONCURRENTLY fans_rank_idx1", "42501");
      assertFails(connection, "REINDEX TABLE CONCURRENTLY fans", "42501");
      execute(connection, "BEGIN");
      assertFails(connection, "CREATE INDEX CONCURRENTLY ON fans (id)", "25001");
    }
    waitForIndexes("fans_rank_idx1", "Ä USING");
  }

  @Test
  void appliesRowsThatAPendingIndexRejects() throws Exception {
    for (List<String> testCase :
        List.of(
            List.of("UNIQUE INDEX CONCURRENTLY ON fans (rank)", "rank = 1", "23505"),
            List.of("INDEX CONCURRENTLY ON fans (email)", "email = " + LONG_TEXT, "54000"),
            List.of("INDEX CONCURRENTLY ON fans ((1 / rank))", "rank = 0", "22012"))) {
      try (Connection writer = openWriter("replica-2")) {
        CompletableFuture<String> build = startBuild(cluster.connect(), testCase.get(0));
        execute(writer, "UPDATE fans SET " + testCase.get(1) + " WHERE id = 2");
        writer.commit();
        assertThat(build.join()).as(testCase.get(0)).isEqualTo(testCase.get(2));
      }
      waitForIndexes();
      cluster.execute("UPDATE fans SET email = 'fan2', rank = 2 WHERE id = 2");
    }
    assertThat(cluster.readLog("replica-1")).doesNotContain("ERROR");
  }

  @Test
  void appliesUpdatesThatExchangeUniqueValues() throws Exception {
    try (Connection writer = openWriter("replica-2")) {
      CompletableFuture<String> build =
          startBuild(cluster.connect(), "UNIQUE INDEX CONCURRENTLY ON fans (rank)");
      execute(writer, "UPDATE fans SET rank = 101 - rank");
      writer.commit();
      assertThat(build.join()).isEqualTo(SUCCESS);
    }
    waitForIndexes("fans_rank_idx");
  }

  @Test
  void hidesAPendingIndexFromOtherSchemaChanges() throws Exception {
    try (Connection reader = connectTo("replica-2");
        Connection other = connectTo("replica-1")) {
      // The build on replica-2 waits for this snapshot.
      execute(reader, "BEGIN READ ONLY; SELECT clock_timestamp()");
      CompletableFuture<String> build =
          startBuild(cluster.connect(), "INDEX CONCURRENTLY ON fans (rank)");
      execute(other, "CREATE TABLE venues (id int PRIMARY KEY)");
      execute(other, "ALTER TABLE fans ALTER rank TYPE bigint");
      execute(reader, "ROLLBACK");
      assertThat(build.join()).isEqualTo(SUCCESS);
    }
    waitForIndexes("fans_rank_idx");
  }

  @Test
  void leavesNothingAfterACancelOrATimeout() throws Exception {
    try (Connection writer = openWriter("replica-2");
        Connection client = cluster.connect()) {
      Connection cancelled = cluster.connect();
      CompletableFuture<String> build =
          startBuild(cancelled, "UNIQUE INDEX CONCURRENTLY ON fans (rank)");
      cancelled.unwrap(PGConnection.class).cancelQuery();
      assertThat(build.join()).isEqualTo("57014");
      execute(client, "SET statement_timeout = 300");
      assertFails(client, "CREATE INDEX CONCURRENTLY ON fans (email)", "57014");
      execute(writer, "INSERT INTO fans (rank) VALUES (1)");
      writer.commit();
    }
    waitForIndexes();
  }

  @Test
  void doesNotWaitForAPausedReplica() throws Exception {
    cluster.pause("replica-2");
    try {
      cluster.execute("CREATE UNIQUE INDEX CONCURRENTLY ON fans (email)");
    } finally {
      cluster.resume("replica-2");
    }
    waitForIndexes("fans_email_idx");
  }

  @Test
  void discardsTheIndexesOfACrashedReplicaAndOfALostDispatcher() throws Exception {
    try (Connection writer = openWriter("replica-2")) {
      CompletableFuture<String> build =
          startBuild(cluster.connect(2), "UNIQUE INDEX CONCURRENTLY ON fans (rank)");
      cluster.kill("dispatcher-2");
      cluster.restart("replica-1");
      assertThat(build.join()).isEqualTo("08006");
      writer.commit();
    }
    cluster.startNode("dispatcher-2");
    cluster.waitUntilUp();
    waitForIndexes();
  }

  /** Returns an open transaction, for which the build on {@code replicaId} has to wait. */
  private Connection openWriter(String replicaId) throws SQLException {
    Connection writer = connectTo(replicaId);
    writer.setAutoCommit(false);
    execute(writer, "UPDATE fans SET rank = rank WHERE id = 100");
    return writer;
  }

  /**
   * Returns a future of the SQLSTATE once replica-1 has built the index. It closes {@code
   * connection}.
   */
  private CompletableFuture<String> startBuild(Connection connection, String definition)
      throws SQLException {
    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(
            () -> {
              try (connection) {
                execute(connection, "CREATE " + definition);
                return SUCCESS;
              } catch (SQLException exception) {
                return exception.getSQLState();
              }
            },
            task -> new Thread(task).start());
    cluster.waitUntil(
        "replica-1 has a pending index",
        () ->
            !queryReplica("replica-1", "SELECT 1 FROM pg_index WHERE indisready AND NOT indisvalid")
                .isEmpty());
    return result;
  }

  private void waitForIndexes(String... expectedNames) {
    for (String replicaId : cluster.getNodeIds(Role.REPLICA)) {
      cluster.waitUntil(
          replicaId + " has exactly the indexes " + List.of(expectedNames),
          () -> queryReplica(replicaId, LIST_INDEXES).equals(List.of(expectedNames)));
    }
  }

  private List<String> queryReplica(String replicaId, String sql) {
    try (Connection connection = connectTo(replicaId)) {
      return queryColumn(connection, sql);
    } catch (SQLException exception) {
      throw new AssertionError(sql, exception);
    }
  }

  private Connection connectTo(String replicaId) throws SQLException {
    Connection connection = cluster.connect();
    execute(connection, "SET lazyrep.replica = '" + replicaId + "'");
    return connection;
  }
}
