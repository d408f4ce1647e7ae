package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Real clients on replicas that share backends at any load. */
class SharedBackendsTest {
  private static final int ROUND_COUNT = 40;

  @Test
  void historyIsValidWhileAReplicaIsRestarted() throws Exception {
    // A lease would stop the sharing of interactive transactions on its replica.
    TestCluster.Builder builder = createBuilder().set("dispatcher.contention_control", false);
    try (TestCluster cluster = builder.replicas(2).start()) {
      CheckSettings settings = new CheckSettings();
      settings.models =
          List.of(ModelKind.LIST_APPEND, ModelKind.BANK, ModelKind.UNIQUE, ModelKind.FOREIGN_KEY);
      CheckReport report =
          FaultHistory.recordHistory(
              cluster,
              settings,
              () -> {
                waitForImports(cluster);
                cluster.restart("replica-1");
                cluster.waitUntilUp();
                waitForImports(cluster);
              });
      assertThat(report.passed()).as(report::format).isTrue();
      cluster.assertReplicasIdentical();
    }
  }

  @Test
  void historyIsValidBesideLeases() throws Exception {
    try (TestCluster cluster = createBuilder().replicas(2).start()) {
      FaultHistory.checkHistory(cluster, () -> cluster.waitForCommits(1000));
      assertThat(sumMetric(cluster, "shared_statements")).isPositive();
    }
  }

  @Test
  void keepsTransactionsApartAndMovesOneThatReadsItsStartTime() throws SQLException {
    try (TestCluster cluster = createBuilder().replicas(1).start()) {
      assertThat(findAnomalies(cluster)).isEmpty();
      assertThat(sumMetric(cluster, "snapshot_imports")).isPositive();
      try (Connection client = cluster.connect()) {
        client.setAutoCommit(false);
        Sql.execute(client, "UPDATE items SET amount = -1 WHERE id = 1");
        String now = Sql.queryValue(client, "SELECT now()");
        assertThat(readAmount(client, 1)).isEqualTo(-1);
        assertThat(Sql.queryValue(client, "SELECT now()")).isEqualTo(now);
        client.commit();
      }
    }
  }

  /** The first rounds also make the replica analyze the statements. */
  private static Set<String> findAnomalies(TestCluster cluster) throws SQLException {
    cluster.execute(
        "CREATE TABLE items (id int PRIMARY KEY, amount int)",
        "INSERT INTO items SELECT generate_series(1, 4), 0");
    Set<String> anomalies = new HashSet<>();
    try (Connection writer = cluster.connect();
        Connection other = cluster.connect()) {
      writer.setAutoCommit(false);
      cluster.waitUntil("backends are shared", () -> isInteractiveReadShared(cluster, writer));
      for (int round = 1; round <= ROUND_COUNT; round++) {
        try {
          runRound(writer, other, round, anomalies);
        } catch (SQLException exception) {
          anomalies.add(exception.getSQLState());
        }
        writer.rollback();
      }
    }
    return anomalies;
  }

  private static void runRound(
      Connection writer, Connection other, int round, Set<String> anomalies) throws SQLException {
    Sql.execute(writer, "UPDATE items SET amount = " + round + " WHERE id = 1");
    if (!Sql.queryColumn(other, "SELECT id FROM items WHERE amount = " + round).isEmpty()) {
      anomalies.add("dirty read");
    }
    if (readAmount(writer, 1) != round) {
      anomalies.add("missed own write");
    }
    Sql.execute(other, "UPDATE items SET amount = " + -round + " WHERE id = 2");
    if (readAmount(other, 2) != -round) {
      anomalies.add("stale read");
    }
    // A write with a subquery needs a backend of its own.
    String copy = "UPDATE items SET amount = (SELECT amount FROM items WHERE id = 2) WHERE id = 3";
    if (Sql.queryValue(writer, copy + " RETURNING amount").equals(Integer.toString(-round))) {
      anomalies.add("changed snapshot");
    }
  }

  /** The lease of the DDL stops that for a few seconds. */
  private static boolean isInteractiveReadShared(TestCluster cluster, Connection client) {
    try {
      double previousCount = sumMetric(cluster, "shared_statements");
      readAmount(client, 4);
      client.rollback();
      return sumMetric(cluster, "shared_statements") > previousCount;
    } catch (SQLException exception) {
      throw new AssertionError(exception);
    }
  }

  private static int readAmount(Connection client, int id) throws SQLException {
    return Integer.parseInt(Sql.queryValue(client, "SELECT amount FROM items WHERE id = " + id));
  }

  private static void waitForImports(TestCluster cluster) {
    double expectedCount = sumMetric(cluster, "snapshot_imports") + 20;
    cluster.waitForCommits(500);
    cluster.waitUntil(
        "snapshots are imported", () -> sumMetric(cluster, "snapshot_imports") >= expectedCount);
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder(EngineKind.POSTGRES)
        .certifiers(1)
        .set(PostgresSettings.SHARING_THRESHOLD.key(), 0);
  }

  private static double sumMetric(TestCluster cluster, String name) {
    return cluster.getNodeIds(Role.REPLICA).stream()
        .flatMap(replicaId -> cluster.fetchHttp(replicaId, "/metrics").body().lines())
        .filter(line -> line.startsWith("lazyrep_postgres_" + name + "_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
