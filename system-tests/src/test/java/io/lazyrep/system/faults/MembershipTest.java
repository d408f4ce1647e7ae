package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.BenchReport;
import io.lazyrep.cli.local.Processes;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.system.support.BackgroundOnSale;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Planned changes of a cluster under load. */
class MembershipTest {
  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void nodesAreAddedAndRemovedUnderLoad(EngineKind engine) throws SQLException {
    try (TestCluster cluster = TestCluster.builder(engine).certifiers(1).replicas(1).start()) {
      BackgroundOnSale load = BackgroundOnSale.start(cluster, 25);
      cluster.runOnDirectory("cluster", "remove-node", "replica-1").requireFailure("only node");
      cluster.runOnDirectory("cluster", "add-node", "replica").requireSuccess();
      cluster.runOnDirectory("cluster", "add-node", "dispatcher").requireSuccess();
      cluster.waitUntilUp();
      cluster.assertReplicasIdentical();
      cluster.runOnDirectory("cluster", "remove-node", "replica-1").requireSuccess();
      cluster.runOnDirectory("cluster", "remove-node", "dispatcher-2").requireSuccess();
      BenchReport report = load.assertPassed();
      assertThat(report.steps().get(0).errors()).doesNotContainKey("57P03");
      for (int dispatcherNumber : List.of(1, 3)) {
        try (Connection connection = cluster.connect(dispatcherNumber)) {
          assertThat(Sql.queryValue(connection, "SELECT count(*) FROM seats")).isEqualTo("10000");
          assertThat(Sql.queryValue(connection, "SHOW lazyrep.last_replica"))
              .isEqualTo("replica-2");
          // The log can still name the removed replica as the home.
          Sql.execute(connection, "BEGIN; LOCK seats");
          Sql.execute(connection, "COMMIT");
        }
      }
      assertThat(cluster.getStatus().lease().homeId()).isEqualTo("replica-2");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void everyNodeIsRestartedInTurnUnderLoadWithASecondSecret(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    String earlierId = commitTransaction(cluster);
    Path secretFile = cluster.getDirectory().resolve("secret");
    String newSecret = "the second secret, which is long enough\n";
    Files.writeString(secretFile, newSecret, StandardOpenOption.APPEND);
    BackgroundOnSale load = BackgroundOnSale.start(cluster, 30);
    for (NodeConfig node : cluster.getConfig().nodes()) {
      cluster.runOnDirectory("cluster", "stop-node", node.id()).requireSuccess();
      cluster.startNode(node.id());
      cluster.waitUntilUp();
    }
    load.assertPassed();
    cluster.assertReplicasIdentical();

    String laterId = commitTransaction(cluster);
    Files.writeString(secretFile, newSecret);
    cluster.restart("dispatcher-2");
    cluster.waitUntilUp();
    try (Connection withBoth = cluster.connect(1);
        Connection withNew = cluster.connect(2)) {
      String query = "SELECT lazyrep.transaction_status('%s')";
      assertThat(Sql.queryValue(withBoth, query.formatted(earlierId))).isEqualTo("committed");
      assertThat(Sql.queryValue(withNew, query.formatted(laterId))).isEqualTo("committed");
      Sql.assertFails(withNew, query.formatted(earlierId), "22023");
    }
  }

  private static String commitTransaction(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect(1)) {
      connection.setAutoCommit(false);
      String id = Sql.queryValue(connection, "SELECT lazyrep.transaction_id()");
      connection.commit();
      return id;
    }
  }

  @ParameterizedTest
  @CsvSource({"EMBEDDED, replica-1", "POSTGRES, replica-1", "EMBEDDED, dispatcher-1"})
  void anOpenTransactionCommitsWhileItsNodeDrains(EngineKind engine, String nodeId)
      throws SQLException {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "DROP TABLE IF EXISTS drained", "CREATE TABLE drained (id integer PRIMARY KEY)");
    ProcessHandle process = cluster.getProcess(nodeId);
    try (Connection connection = cluster.connect(1)) {
      Sql.execute(connection, "SET lazyrep.replica = 'replica-1'");
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO drained VALUES (1)");
      process.destroy();
      cluster.waitUntil(
          nodeId + " drains", () -> cluster.fetchHttp(nodeId, "/health").statusCode() == 503);
      Sql.execute(connection, "INSERT INTO drained VALUES (2)");
      connection.commit();
    }
    cluster.waitUntil(nodeId + " has exited", () -> !Processes.isRunning(process));
    try (Connection connection = cluster.connect(2)) {
      assertThat(Sql.queryColumn(connection, "SELECT id FROM drained ORDER BY id"))
          .containsExactly("1", "2");
    }
    cluster.startNode(nodeId);
    cluster.waitUntilUp();
  }
}
