package io.lazyrep.system.faults;

import static io.lazyrep.system.support.FaultHistory.checkHistory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.local.Processes;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replica faults under the history check. */
class ReplicaFaultTest {
  private static final String REPLICA_ID = "replica-1";
  private static final Pattern ENGINE_START = Pattern.compile("the engine holds version (\\d+)");

  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder -> builder.certifiers(1).set(PostgresSettings.RESPONSE_TIMEOUT.key(), 4000));

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void pausedAndKilledAgentStopsNoCommits(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    checkHistory(
        cluster,
        () -> {
          List<ProcessHandle> agent = List.of(cluster.getProcess(REPLICA_ID));
          Processes.sendSignal("STOP", agent);
          cluster.waitForCommits(100);
          Processes.sendSignal("CONT", agent);
          cluster.waitForCommits(50);

          Processes.kill(agent);
          cluster.waitForCommits(50);
          cluster.startNode(REPLICA_ID);
        });
  }

  @Test
  void pausedAndKilledServerIsRestartedByItsAgent() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    checkHistory(
        cluster,
        () -> {
          List<ProcessHandle> server = findServerProcesses(cluster);
          Processes.sendSignal("STOP", server);
          cluster.waitForCommits(50);
          Processes.sendSignal("CONT", server);
          cluster.waitForCommits(50);
          cluster.waitUntilUp();

          restartServer(cluster, () -> Processes.sendSignal("STOP", findServerProcesses(cluster)));
          // The postmaster alone, whose backends outlive it.
          restartServer(cluster, () -> Processes.kill(findServerProcesses(cluster).subList(0, 1)));
          // One child, after which the postmaster runs crash recovery by itself.
          restartServer(cluster, () -> Processes.kill(findServerProcesses(cluster).subList(1, 2)));
        });
  }

  @Test
  void replicaWithCorruptPageIsRebuilt() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    String marker = "the row whose page gets a flipped bit";
    // The row reaches the replica through apply only, so that no capture table holds it.
    cluster.kill(REPLICA_ID);
    cluster.execute(
        "CREATE TABLE flipped (note text PRIMARY KEY)",
        "INSERT INTO flipped VALUES ('" + marker + "')");
    cluster.startNode(REPLICA_ID);
    cluster.waitUntilUp();
    // A clean stop leaves no WAL from which a restart would restore the pages.
    cluster.runOnDirectory("cluster", "stop-node", REPLICA_ID).requireSuccess();
    Path base = cluster.getDataDirectory(REPLICA_ID).resolve("engine");
    List<String> files =
        cluster
            .runProgram("grep", "-rlF", "--exclude-dir=pg_wal", marker, base.toString())
            .stdout()
            .lines()
            .toList();
    assertThat(files).as("the table and its index").hasSize(2);
    for (String file : files) {
      String content = Files.readString(Path.of(file), StandardCharsets.ISO_8859_1);
      Files.writeString(
          Path.of(file),
          content.replace("flipped bit", "flipped bht"),
          StandardCharsets.ISO_8859_1);
    }
    cluster.startNode(REPLICA_ID);
    cluster.waitUntilUp();

    // With its peer paused, the corrupt replica has no source to copy. The read is a transaction's
    // second statement, so the dispatcher reports its error instead of retrying it elsewhere.
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "SET lazyrep.replica = '" + REPLICA_ID + "'");
      connection.setAutoCommit(false);
      Sql.execute(connection, "SELECT 1");
      cluster.pause("replica-2");
      Sql.assertFails(connection, "SELECT note FROM flipped", "40001");
      cluster.resume("replica-2");
    }
    cluster.waitUntil(
        "the rebuild begins",
        () -> {
          // The checksum query reads the page again.
          var unused = catchThrowable(cluster::compareReplicas);
          return cluster.readLog(REPLICA_ID).contains("rebuilding: invalid page");
        });
    cluster.waitUntilUp();
    cluster.assertReplicasIdentical();
  }

  @Test
  void pausedServerAbortsItsOpenTransactionWithoutARestart() throws SQLException {
    try (TestCluster cluster =
            TestCluster.builder(EngineKind.POSTGRES)
                .certifiers(1)
                .replicas(1)
                .dispatchers(1)
                .set(PostgresSettings.RESPONSE_TIMEOUT.key(), 60_000)
                .start();
        Connection connection = cluster.connect()) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "SELECT 1");
      List<ProcessHandle> server = findServerProcesses(cluster);
      Processes.sendSignal("STOP", server);
      Sql.assertFails(connection, "SELECT 2", "40001");
      Processes.sendSignal("CONT", server);
      connection.rollback();
      assertThat(Sql.queryValue(connection, "SELECT 3")).isEqualTo("3");
      assertThat(readStartVersions(cluster)).hasSize(1);
    }
  }

  /** The agent keeps running and has announced a version that its server no longer holds. */
  @Test
  void serverThatRestartsAtAnOlderVersionServesNothingStale() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    checkHistory(
        cluster,
        () -> {
          cluster.saveDisk(REPLICA_ID);
          cluster.waitForCommits(200);
          // Every transaction now needs the failing replica.
          cluster.pause("replica-2");
          cluster.waitForCommits(20);
          long announcedVersion = getAppliedVersion(cluster);
          restartServer(
              cluster,
              () -> {
                List<ProcessHandle> agent = List.of(cluster.getProcess(REPLICA_ID));
                List<ProcessHandle> server = findServerProcesses(cluster);
                Processes.sendSignal("STOP", agent);
                Processes.kill(server);
                cluster.restoreDirectory(REPLICA_ID, "engine");
                Processes.sendSignal("CONT", agent);
              });
          assertThat(readStartVersions(cluster))
              .last()
              .satisfies(version -> assertThat(version).isLessThan(announcedVersion));
          cluster.waitForCommits(50);
          cluster.resume("replica-2");
        });
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void allReplicasReturnWithOldAndEmptyDisks(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    List<String> replicaIds = cluster.getNodeIds(Role.REPLICA);
    try (Connection connection = cluster.connect()) {
      checkHistory(
          cluster,
          () -> {
            cluster.saveDisk(REPLICA_ID);
            cluster.waitForCommits(200);
            replicaIds.forEach(cluster::kill);
            Sql.assertFails(connection, "SELECT 1", "57P03");
            cluster.restoreDisk(REPLICA_ID);
            cluster.wipe("replica-2");
            // Each replica is the only one that serves after it has recovered.
            cluster.startNode(REPLICA_ID);
            cluster.waitForCommits(50);
            cluster.kill(REPLICA_ID);
            cluster.startNode("replica-2");
            cluster.waitForCommits(50);
            cluster.startNode(REPLICA_ID);
          });
    }
  }

  /** Waits until the same agent serves from a new run of the server. */
  private static void restartServer(TestCluster cluster, Runnable fault) {
    ProcessHandle agent = cluster.getProcess(REPLICA_ID);
    int startCount = readStartVersions(cluster).size();
    fault.run();
    cluster.waitUntil(
        "the server has restarted", () -> readStartVersions(cluster).size() > startCount);
    cluster.waitUntilUp(REPLICA_ID);
    cluster.waitForCommits(50);
    assertThat(cluster.getProcess(REPLICA_ID)).isEqualTo(agent);
  }

  /** Returns the postmaster, followed by its children. */
  private static List<ProcessHandle> findServerProcesses(TestCluster cluster) {
    long pid = Objects.requireNonNull(getReplica(cluster).status().enginePid());
    return Processes.addDescendants(List.of(ProcessHandle.of(pid).orElseThrow()));
  }

  private static long getAppliedVersion(TestCluster cluster) {
    return Objects.requireNonNull(getReplica(cluster).status().appliedVersion());
  }

  private static ClusterStatus.Node getReplica(TestCluster cluster) {
    return cluster.getStatus().getNode(REPLICA_ID);
  }

  private static List<Long> readStartVersions(TestCluster cluster) {
    return ENGINE_START
        .matcher(cluster.readLog(REPLICA_ID))
        .results()
        .map(match -> Long.parseLong(match.group(1)))
        .toList();
  }
}
