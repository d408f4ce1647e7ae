package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StatusViewTest {
  @Test
  void showLagThroughputAndConflictsEvenWithoutAReplica() throws Exception {
    try (TestCluster cluster = TestCluster.builder(EngineKind.EMBEDDED).certifiers(1).start();
        Connection first = cluster.connect(1);
        Connection second = cluster.connect(2)) {
      cluster.execute(
          "CREATE TABLE seats (id int PRIMARY KEY, fan int)", "INSERT INTO seats VALUES (1, 0)");
      Sql.execute(second, "BEGIN; UPDATE seats SET fan = fan + 2 RETURNING fan");
      Sql.execute(first, "UPDATE seats SET fan = 1");
      Sql.assertFails(second, "COMMIT", "40001");
      assertThat(
              Sql.queryValue(
                  first,
                  "SELECT conflicts FROM lazyrep.conflicts WHERE table_name = 'public.seats'"))
          .isEqualTo("1");

      try (AutoCloseable ignored = cluster.holdApply("replica-2", "public.seats")) {
        cluster.execute("INSERT INTO seats VALUES (2, 0)", "INSERT INTO seats VALUES (3, 0)");
        cluster.waitUntil(
            "the view shows the lag",
            () ->
                queryColumn(first, "SELECT lag_versions FROM lazyrep.nodes WHERE role = 'replica'")
                    .equals(List.of("0", "2")));
      }
      checkThroughputInBinaryFormat(cluster, first, second);
      Sql.assertFails(first, "SELECT count(*) FROM lazyrep.nodes", "0A000");
      Sql.assertFails(first, "SELECT age FROM lazyrep.nodes", "42703");

      cluster.kill("replica-1");
      cluster.kill("replica-2");
      assertThat(Sql.queryColumn(first, "SELECT state FROM lazyrep.nodes WHERE role = 'replica'"))
          .hasSize(2);
      cluster.waitUntil(
          "the view shows the failure",
          () ->
              queryColumn(first, "SELECT id FROM lazyrep.nodes WHERE state = 'unreachable'")
                  .equals(List.of("replica-1", "replica-2")));
      assertThat(
              Sql.queryValue(first, "SELECT is_leader FROM lazyrep.nodes WHERE id = 'certifier-1'"))
          .isEqualTo("t");
    }
  }

  private static void checkThroughputInBinaryFormat(
      TestCluster cluster, Connection idleConnection, Connection busyConnection)
      throws SQLException {
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              while (!isDone.get()) {
                queryColumn(busyConnection, "SELECT id FROM seats");
              }
            });
    cluster.waitUntil(
        "the view shows the load",
        () ->
            queryColumn(
                    idleConnection,
                    "SELECT commits_per_second FROM lazyrep.throughput WHERE dispatcher = 'dispatcher-2'")
                .stream()
                .anyMatch(rate -> Double.parseDouble(rate) >= 5));
    try (Connection connection =
            DriverManager.getConnection(
                cluster.getJdbcUrl(1) + "?prepareThreshold=-1",
                TestCluster.USER,
                TestCluster.PASSWORD);
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT * FROM lazyrep.throughput WHERE dispatcher = 'dispatcher-2'");
        ResultSet row = statement.executeQuery()) {
      assertThat(row.next()).isTrue();
      assertThat(row.getDouble("commits_per_second")).isBetween(0.1, 1e7);
      assertThat(row.getDouble("p99_ms")).isBetween(0.5, 1e5);
      assertThat(row.getDouble("start_delay_ms")).isBetween(0.001, 1e5);
      assertThat(row.next()).isFalse();
    } finally {
      isDone.set(true);
    }
    load.join();
  }

  private static List<String> queryColumn(Connection connection, String sql) {
    try {
      return Sql.queryColumn(connection, sql);
    } catch (SQLException exception) {
      throw new AssertionError(exception);
    }
  }
}
