package io.lazyrep.system.protocol;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static io.lazyrep.system.support.Sql.queryValue;
import static io.lazyrep.system.support.Sql.startStatement;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** The query of a {@code WITH HOLD} cursor, which runs during its transaction's commit. */
class HeldCursorCommitTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(1).certifiers(1));

  private static final String DECLARATION = "DECLARE report CURSOR WITH HOLD FOR SELECT ";

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);

  @Test
  void runsOnceInATransactionWithWrites() throws SQLException {
    cluster.execute(
        """
        CREATE TABLE seats (id int);
        CREATE FUNCTION record_visit(id int) RETURNS int LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO visits VALUES (id); RETURN id; END'
        """);
    try (Connection connection = cluster.connect()) {
      execute(connection, "CREATE TEMP TABLE visits (id int)");
      execute(connection, "BEGIN; INSERT INTO seats VALUES (1), (2), (3)");
      execute(connection, DECLARATION + "record_visit(id) FROM seats; COMMIT");
      assertThat(queryColumn(connection, "TABLE visits")).containsExactly("1", "2", "3");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1 2 3", "1, 2 3", "2, 3", "3, ''", "4, ''"})
  void keepsItsPositionInATransactionWithWrites(int moveCount, String expectedIds)
      throws SQLException {
    cluster.execute("CREATE TABLE IF NOT EXISTS visits_of_cursors (id int)");
    try (Connection connection = cluster.connect()) {
      execute(connection, "BEGIN; INSERT INTO visits_of_cursors VALUES (1)");
      execute(connection, DECLARATION + "* FROM generate_series(1, 3)");
      execute(connection, "MOVE " + moveCount + " report; COMMIT");
      assertThat(String.join(" ", queryColumn(connection, "FETCH ALL report")))
          .isEqualTo(expectedIds);
    }
  }

  @Test
  void commitsAfterAFailedFetchInASavepoint() throws SQLException {
    cluster.execute("CREATE TABLE divisors (id int)");
    try (Connection connection = cluster.connect()) {
      execute(connection, "BEGIN; INSERT INTO divisors VALUES (0)");
      execute(connection, DECLARATION + "1 / id FROM divisors; SAVEPOINT attempt");
      assertFails(connection, "FETCH ALL report", "22012");
      execute(connection, "ROLLBACK TO attempt; COMMIT");
      assertThat(queryValue(connection, "TABLE divisors")).isEqualTo("0");
    }
  }

  @Test
  void aCancelRequestRollsBackAndKeepsTheSession() throws Exception {
    try (Connection connection = cluster.connect()) {
      execute(connection, "CREATE TEMP TABLE staging AS SELECT 7 AS id");
      execute(connection, "BEGIN; INSERT INTO staging VALUES (8)");
      execute(connection, DECLARATION + "pg_sleep(30)");
      CompletableFuture<String> commit = startSleep(connection, "COMMIT");
      connection.unwrap(PGConnection.class).cancelQuery();
      assertThat(commit.get()).isEqualTo("57014");
      assertThat(queryValue(connection, "TABLE staging")).isEqualTo("7");
    }
  }

  @Test
  void aCancelRequestRollsBackPermanentWrites() throws Exception {
    cluster.execute("CREATE TABLE cancelled_orders (id int)");
    try (Connection connection = cluster.connect()) {
      execute(connection, "BEGIN; INSERT INTO cancelled_orders VALUES (1)");
      execute(connection, DECLARATION + "pg_sleep(30)");
      CompletableFuture<String> commit = startSleep(connection, "COMMIT");
      connection.unwrap(PGConnection.class).cancelQuery();
      assertThat(commit.get()).isEqualTo("57014");
      assertThat(queryColumn(connection, "TABLE cancelled_orders")).isEmpty();
    }
  }

  @Test
  void aTerminationInterruptsTheQuery() throws Exception {
    try (Connection connection = cluster.connect()) {
      int processId = connection.unwrap(PGConnection.class).getBackendPID();
      CompletableFuture<String> declaration = startSleep(connection, DECLARATION + "pg_sleep(30)");
      cluster.execute("SELECT pg_terminate_backend(" + processId + ")");
      assertThat(declaration.get()).isEqualTo("57P01");
    }
  }

  @Test
  void acquiresAdvisoryLocks() throws SQLException {
    try (Connection holder = cluster.connect();
        Connection waiter = cluster.connect()) {
      execute(holder, DECLARATION + "pg_try_advisory_lock(1)");
      assertThat(queryValue(holder, "FETCH report")).isEqualTo("t");
      execute(waiter, "SET lock_timeout = 100");
      assertFails(waiter, DECLARATION + "pg_advisory_lock(1)", "55P03");
      assertThat(queryValue(holder, "SELECT pg_advisory_unlock(1)")).isEqualTo("t");
      execute(waiter, "RESET lock_timeout");
      execute(waiter, DECLARATION + "pg_advisory_xact_lock(1)");
      assertThat(queryValue(holder, "SELECT pg_try_advisory_xact_lock(1)")).isEqualTo("t");
    }
  }

  @Test
  void aLockWhoseHolderCommittedAfterTheSnapshotRollsBack() throws SQLException {
    cluster.execute("CREATE TABLE counters (id int)");
    try (Connection connection = cluster.connect()) {
      execute(connection, "CREATE TEMP TABLE staging (id serial); INSERT INTO staging VALUES (7)");
      execute(connection, "BEGIN; INSERT INTO staging SELECT count(*) FROM counters");
      execute(connection, DECLARATION + "pg_advisory_xact_lock(2)");
      cluster.execute("SELECT pg_advisory_xact_lock(2); INSERT INTO counters VALUES (1)");
      assertFails(connection, "COMMIT", "40001");
      assertThat(queryValue(connection, "TABLE staging")).isEqualTo("7");
    }
  }

  @Test
  void aLockCallAtTheCommitOfWritesKeepsTheApplierRunning() throws SQLException {
    cluster.execute("CREATE TABLE jobs (id int PRIMARY KEY)");
    try (Connection writer = cluster.connect();
        Connection reader = cluster.connect()) {
      execute(writer, "BEGIN; INSERT INTO jobs VALUES (3)");
      execute(writer, DECLARATION + "id FROM jobs WHERE pg_try_advisory_xact_lock(id)");
      execute(writer, "COMMIT");
      assertThat(queryValue(writer, "FETCH report")).isEqualTo("3");
      assertThat(queryValue(reader, "TABLE jobs")).isEqualTo("3");
    }
  }

  @Test
  void deliversNotices() throws SQLException {
    cluster.execute(
        """
        CREATE FUNCTION raise_notice() RETURNS int LANGUAGE plpgsql
          AS $$BEGIN RAISE NOTICE 'visited'; RETURN 1; END$$
        """);
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(DECLARATION + "raise_notice()");
      assertThat((Throwable) statement.getWarnings()).hasMessage("visited");
    }
  }

  /** Returns once {@code sql} is in {@code pg_sleep}, or has ended. */
  private CompletableFuture<String> startSleep(Connection connection, String sql) throws Exception {
    String countSql =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND pid = "
            + connection.unwrap(PGConnection.class).getBackendPID();
    CompletableFuture<String> result = startStatement(connection, sql);
    try (Connection observer = cluster.connect()) {
      while (!result.isDone() && queryValue(observer, countSql).equals("0")) {
        Thread.sleep(20);
      }
    }
    return result;
  }
}
