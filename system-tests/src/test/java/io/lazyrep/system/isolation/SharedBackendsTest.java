package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real clients on replicas that share backends at any load. */
class SharedBackendsTest {
  @Test
  void historyIsValidWhileAReplicaIsRestarted() throws Exception {
    // The other models use READ COMMITTED, whose leases draw interactive transactions to the home.
    TestCluster.Builder builder = createBuilder().set("dispatcher.contention_control", false);
    try (TestCluster cluster = builder.replicas(2).start()) {
      CheckSettings settings = new CheckSettings();
      settings.models = List.of(ModelKind.LIST_APPEND, ModelKind.BANK);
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
  void historyOfAllModelsIsValidWhileAReplicaIsRestarted() throws Exception {
    try (TestCluster cluster = createBuilder().replicas(2).start()) {
      FaultHistory.checkHistory(
          cluster,
          () -> {
            cluster.waitForCommits(500);
            cluster.restart("replica-1");
            cluster.waitUntilUp();
            cluster.waitForCommits(500);
          });
      assertThat(sumMetric(cluster, "shared_statements")).isPositive();
    }
  }

  @Test
  void keepsTransactionsApartAndContinuesOneThatReadsItsStartTime() throws SQLException {
    try (TestCluster cluster = createBuilder().replicas(1).start()) {
      assertThat(findAnomaly(cluster, 40, anomaly -> true)).isEmpty();
      assertThat(sumMetric(cluster, "snapshot_imports")).isPositive();
      try (Connection client = cluster.connect()) {
        client.setAutoCommit(false);
        Sql.execute(client, "UPDATE items SET amount = 1000 WHERE id = 1");
        String now = Sql.queryValue(client, "SELECT now()");
        assertThat(readAmount(client, 1)).isEqualTo(1000);
        assertThat(Sql.queryValue(client, "SELECT now()")).isEqualTo(now);
        client.commit();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SKIP_SHARED_ROLLBACK, dirty read",
    "SKIP_REPEATED_WRITES, missed own write",
    "SKIP_SNAPSHOT_IMPORT, changed snapshot",
    "JOIN_OLD_SNAPSHOT, stale read"
  })
  void scheduleCatchesInjectedFault(InjectedFault fault, String anomaly) throws SQLException {
    try (TestCluster cluster = createBuilder().replicas(1).injectFault(fault).start()) {
      assertThat(findAnomaly(cluster, 2000, anomaly::equals)).contains(anomaly);
    }
  }

  /** The first rounds also make the replica analyze the statements. */
  private static Optional<String> findAnomaly(
      TestCluster cluster, int maxRoundCount, Predicate<String> filter) throws SQLException {
    cluster.execute(
        "CREATE TABLE items (id int PRIMARY KEY, amount int)",
        "INSERT INTO items SELECT generate_series(1, 4), 0");
    Optional<String> anomaly = Optional.empty();
    try (Connection writer = cluster.connect();
        Connection other = cluster.connect()) {
      writer.setAutoCommit(false);
      cluster.waitUntil("backends are shared", () -> isInteractiveReadShared(cluster, writer));
      for (int round = 1; round <= maxRoundCount && anomaly.isEmpty(); round++) {
        try {
          anomaly = runRound(writer, other, round).filter(filter);
        } catch (SQLException exception) {
          anomaly = Optional.of(exception.getSQLState()).filter(filter);
        }
        writer.rollback();
      }
    }
    return anomaly;
  }

  private static Optional<String> runRound(Connection writer, Connection other, int round)
      throws SQLException {
    Sql.execute(writer, "UPDATE items SET amount = " + round + " WHERE id = 1");
    if (!Sql.queryColumn(other, "SELECT id FROM items WHERE amount = " + round).isEmpty()) {
      return Optional.of("dirty read");
    }
    if (readAmount(writer, 1) != round) {
      return Optional.of("missed own write");
    }
    Sql.execute(other, "UPDATE items SET amount = " + -round + " WHERE id = 2");
    if (Sql.queryColumn(other, "SELECT id FROM items WHERE amount = " + -round).isEmpty()) {
      return Optional.of("stale read");
    }
    // A write with a subquery needs a backend of its own.
    String copy = "UPDATE items SET amount = (SELECT amount FROM items WHERE id = 2) WHERE id = 3";
    return Sql.queryValue(writer, copy + " RETURNING amount").equals(Integer.toString(-round))
        ? Optional.of("changed snapshot")
        : Optional.empty();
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
