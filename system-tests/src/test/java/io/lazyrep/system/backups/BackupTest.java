package io.lazyrep.system.backups;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.system.operations.VerifyCommandTest;
import io.lazyrep.system.support.BackgroundOnSale;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backups, log truncation and rebuilds, with limits so small that a short load crosses them. */
class BackupTest {

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void replicaBehindTheLogIsRebuiltFromAPeerUnderLoad(EngineKind engine) {
    try (TestCluster cluster = configureCluster(engine).replicas(3).start()) {
      BackgroundOnSale load = BackgroundOnSale.start(cluster, 20);
      cluster.kill("replica-3");
      waitForTruncation(cluster);
      cluster.startNode("replica-3");
      cluster.waitUntilUp("replica-3");
      load.assertPassed();
      cluster.assertReplicasIdentical();
      assertThat(cluster.readLog("replica-3"))
          .contains("the log starts at", "copying the data from replica-");
      assertThat(cluster.readLog("replica-3"))
          .as("the engine starts at exactly the image's version")
          .containsPattern(
              "(?s)the copy holds version ([0-9]+)\\n.*the engine holds version \\1\\n");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void dataSurvivesTheLossOfEveryDiskAfterTruncation(EngineKind engine) throws SQLException {
    try (TestCluster cluster = configureCluster(engine).start()) {
      cluster.execute(
          "CREATE TABLE notes (id serial PRIMARY KEY, note text)",
          "INSERT INTO notes (note) VALUES ('first')");
      waitForTruncation(cluster);
      cluster.execute("INSERT INTO notes (note) VALUES ('last')");

      List<String> replicaIds = List.of("replica-1", "replica-2");
      replicaIds.forEach(cluster::wipe);
      for (NodeConfig certifier : cluster.getConfig().getNodes(Role.CERTIFIER)) {
        cluster.wipe(certifier.id());
        cluster.startNode(certifier.id());
        cluster.waitUntilUp(certifier.id());
      }
      replicaIds.forEach(cluster::startNode);
      cluster.waitUntilUp();

      cluster.execute("INSERT INTO notes (note) VALUES ('new')");
      try (Connection connection = cluster.connect()) {
        assertThat(Sql.queryColumn(connection, "SELECT note FROM notes"))
            .containsExactlyInAnyOrder("first", "last", "new");
      }
      cluster.assertReplicasIdentical();
      assertThat(cluster.readLog("replica-1") + cluster.readLog("replica-2"))
          .contains("copying the data from certifier-");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void replicaWithAChangedRowIsOutvotedAndRebuilt(EngineKind engine) throws Exception {
    try (TestCluster cluster = configureCluster(engine).certifiers(1).replicas(3).start()) {
      cluster.execute(
          "CREATE TABLE notes (id integer PRIMARY KEY, note text)",
          "INSERT INTO notes VALUES (1, 'original')");
      cluster.assertReplicasIdentical();
      VerifyCommandTest.changeRow(cluster);
      cluster.waitUntilUp();
      assertThat(cluster.compareReplicas().isIdentical()).isFalse();
      // A slow replica is no witness, but it has its turn as the source.
      for (int count = 0;
          count < 3 && !cluster.readLog("certifier-1").contains("replicas differ");
          count++) {
        waitForTruncation(cluster, "padding_" + count);
      }
      cluster.waitUntilUp();
      cluster.assertReplicasIdentical();
      try (Connection connection = cluster.connect()) {
        assertThat(Sql.queryValue(connection, "SELECT note FROM notes")).isEqualTo("original");
      }
    }
  }

  @Test
  void followerTakesTheBackupAndIsTheSourceOfTheOtherCopies() {
    try (TestCluster cluster =
        configureCluster(EngineKind.EMBEDDED)
            .replicas(2)
            .set("certifier.election_timeout_ms", 3000)
            .start()) {
      String leaderId = cluster.getLeaderId();
      waitForTruncation(cluster);
      assertThat(cluster.readLog(leaderId)).contains("fetching backup");
      for (String certifierId : cluster.getNodeIds(Role.CERTIFIER)) {
        assertThat(cluster.readLog(certifierId)).doesNotContain(" from " + leaderId + "\n");
      }
      assertThat(cluster.readLog(leaderId)).doesNotContain("taking backup");
    }
  }

  @Test
  void updatesAreRefusedWhileTheLogDisksAreLow() throws SQLException {
    try (TestCluster cluster =
            TestCluster.builder(EngineKind.EMBEDDED)
                .replicas(1)
                .set("certifier.min_free_disk_mb", Integer.MAX_VALUE)
                .start();
        Connection connection = cluster.connect()) {
      cluster.waitUntil(
          "updates are refused",
          () -> readGauge(cluster, "certifier-1", "lazyrep_certifier_low_disks") == 3);
      Sql.assertFails(connection, "CREATE TABLE notes (id integer PRIMARY KEY)", "57P03");
      assertThat(Sql.queryValue(connection, "SELECT 1")).isEqualTo("1");
    }
  }

  private static TestCluster.Builder configureCluster(EngineKind engine) {
    return TestCluster.builder(engine)
        .dispatchers(1)
        .set("backup.interval_kb", 2048)
        .set("backup.interval_percent", 0)
        .set("certifier.log_retention_kb", 0)
        .set("certifier.replicas_per_sender", 1)
        .set("certifier.segment_kb", 64)
        .set("certifier.stream_memory_kb", 0)
        .set("certifier.snapshot_interval_kb", 256);
  }

  private static void waitForTruncation(TestCluster cluster) {
    waitForTruncation(cluster, "padding");
  }

  /** Writes to a new {@code table} until no certifier holds the version that is committed now. */
  private static void waitForTruncation(TestCluster cluster, String table) {
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "CREATE TABLE " + table + " (id integer PRIMARY KEY, content text)");
      long version = cluster.getClient().requestCommittedVersion().join();
      for (int id = 0; id < 25; id++) {
        Sql.execute(
            connection,
            "INSERT INTO %s VALUES (%d, '%s')".formatted(table, id, "x".repeat(100_000)));
      }
      for (NodeConfig certifier : cluster.getConfig().getNodes(Role.CERTIFIER)) {
        Path directory = certifier.dataDirectory().resolve("writesets");
        cluster.waitUntil(
            certifier.id() + " has truncated its log",
            () -> getFirstStoredVersion(directory) > version);
      }
    } catch (SQLException exception) {
      throw new AssertionError(cluster.describeLogs(), exception);
    }
  }

  private static long getFirstStoredVersion(Path directory) {
    return Arrays.stream(directory.toFile().list())
        .mapToLong(name -> Long.parseLong(name.split("[-.]", 2)[0]))
        .min()
        .orElseThrow();
  }

  static double readGauge(TestCluster cluster, String nodeId, String name) {
    return cluster
        .fetchHttp(nodeId, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
