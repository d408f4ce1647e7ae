package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lazyrep.cli.local.Processes;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.PortRange;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code cluster}, {@code status} and the HTTP endpoints. */
class ClusterCommandTest {
  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void statusDescribesEveryNode(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    // A slow CREATE TABLE takes several versions.
    cluster.execute("CREATE TABLE counted (id integer PRIMARY KEY)");
    long version = cluster.getStatus().committedVersion();
    cluster.execute("INSERT INTO counted VALUES (1)", "INSERT INTO counted VALUES (2)");
    JsonNode status = readStatus(cluster);
    assertThat(status.get("committed_version").asLong()).isEqualTo(version + 2);
    assertThat(status.findValuesAsText("id"))
        .containsExactly(
            "certifier-1",
            "certifier-2",
            "certifier-3",
            "replica-1",
            "replica-2",
            "dispatcher-1",
            "dispatcher-2");
    assertThat(status.findValuesAsText("leader"))
        .containsExactlyInAnyOrder("true", "false", "false");
    assertThat(status.findValues("sql_port"))
        .extracting(JsonNode::asInt)
        .containsExactly(cluster.getSqlPort(1), cluster.getSqlPort(2));
    assertThat(status.findValues("engine_pid"))
        .hasSize(2)
        .allMatch(pid -> pid.isNumber() == (engine == EngineKind.POSTGRES));
    for (JsonNode node : status.get("nodes")) {
      String id = node.get("id").asText();
      assertThat(id).startsWith(node.get("role").asText());
      assertThat(node.get("state").asText()).isEqualTo("up");
      assertThat(node.get("pid").asLong()).isEqualTo(cluster.getProcess(id).pid());
      assertThat(Path.of(node.get("data_directory").asText()))
          .isDirectory()
          .startsWith(cluster.getDirectory());
      assertThat(cluster.fetchHttp(id, "/health").statusCode()).isEqualTo(200);
      assertThat(cluster.fetchHttp(id, "/metrics").body().lines())
          .anyMatch(line -> line.matches("lazyrep_node_up.* 1\\.0"))
          .allMatch(line -> line.startsWith("#") || line.startsWith("lazyrep_"));
    }
    Path password = cluster.getDirectory().resolve("password");
    assertThat(password).hasContent(TestCluster.PASSWORD);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(password)))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void downStopsPausedNodesAndUpRestoresTheData(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute("CREATE TABLE kept (id integer PRIMARY KEY)", "INSERT INTO kept VALUES (7)");
    List<ProcessHandle> processes =
        Processes.addDescendants(
            cluster.getConfig().nodes().stream()
                .map(node -> cluster.getProcess(node.id()))
                .toList());
    JsonNode before = readStatus(cluster).get("nodes").get(3);
    cluster.pause("replica-1");
    cluster.pause("certifier-1");
    cluster.kill("certifier-2");

    JsonNode status = readStatus(cluster);
    assertThat(status.get("committed_version").isNull()).isTrue();
    assertThat(status.get("nodes").get(1).get("pid").isNull()).isTrue();
    JsonNode paused = status.get("nodes").get(3);
    assertThat(paused.get("state").asText()).isEqualTo("unreachable");
    assertThat(paused.get("pid")).isEqualTo(before.get("pid"));
    assertThat(paused.get("engine_pid")).isEqualTo(before.get("engine_pid"));

    cluster.runOnDirectory("cluster", "down").requireSuccess();
    assertThat(processes).noneMatch(Processes::isRunning);
    cluster.runOnDirectory("cluster", "up").requireSuccess();
    try (Connection connection = cluster.connect(2)) {
      assertThat(Sql.queryValue(connection, "SELECT id FROM kept")).isEqualTo("7");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void concurrentStartsRebuildWipedNodesOnce(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "CREATE TABLE rebuilt (id integer PRIMARY KEY)", "INSERT INTO rebuilt VALUES (1)");
    List<String> nodeIds = List.of("certifier-3", "replica-2", "replica-2", "dispatcher-2");
    nodeIds.forEach(cluster::wipe);
    List<CompletableFuture<ProgramResult>> starts =
        nodeIds.stream()
            .map(
                id ->
                    CompletableFuture.supplyAsync(
                        () -> cluster.runOnDirectory("cluster", "start-node", id),
                        task -> new Thread(task).start()))
            .toList();
    assertThat(starts.stream().map(start -> start.join().requireSuccess().strip()))
        .containsExactlyInAnyOrder(
            "certifier-3 is started",
            "replica-2 is started",
            "replica-2 already runs",
            "dispatcher-2 is started");
    cluster.waitUntilUp();
    cluster.assertReplicasIdentical();
  }

  @Test
  void aReusedPidIsNotTakenForTheNode() throws IOException {
    TestCluster cluster = CLUSTERS.get(EngineKind.EMBEDDED);
    cluster.kill("dispatcher-2");
    Process unrelated = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(
          cluster.getDirectory().resolve("run/dispatcher-2.pid"), unrelated.pid() + "\n");
      cluster.runOnDirectory("cluster", "stop-node", "dispatcher-2").requireSuccess();
      assertThat(unrelated.isAlive()).isTrue();
      cluster.startNode("dispatcher-2");
      cluster.waitUntilUp();
    } finally {
      unrelated.destroy();
    }
  }

  @Test
  void startNodeNamesTheCauseOfAFailure() throws IOException {
    TestCluster cluster = CLUSTERS.get(EngineKind.EMBEDDED);
    cluster.wipe("dispatcher-2");
    try (ServerSocket ignored =
        new ServerSocket(cluster.getSqlPort(2), 1, InetAddress.getLoopbackAddress())) {
      cluster
          .runOnDirectory("cluster", "start-node", "dispatcher-2")
          .requireFailure(cluster.getSqlPort(2) + " (sql_port): Address already in use");
    }
    Path foreignFile =
        Files.createDirectories(cluster.getDataDirectory("dispatcher-2").resolve("photos"));
    cluster
        .runOnDirectory("cluster", "start-node", "dispatcher-2")
        .requireFailure("neither empty nor a lazyrep data directory");
    Files.delete(foreignFile);
    cluster.runOnDirectory("cluster", "up").requireSuccess();
  }

  @Test
  void commandsRefuseWhatDoesNotMatchTheCluster() {
    TestCluster cluster = CLUSTERS.get(EngineKind.EMBEDDED);
    String config = "--config=" + cluster.getDirectory().resolve("lazyrep.toml");
    cluster
        .runOnDirectory("cluster", "up", "--replicas=5")
        .requireFailure("already holds a cluster with --replicas 2");
    cluster
        .runOnDirectory("cluster", "up", "--set=replica.typo=1")
        .requireFailure("replica.typo: unknown setting");
    cluster.runOnDirectory("cluster", "start-node", "replica-9").requireFailure("unknown node id");
    cluster.runOnDirectory("demo").requireFailure("a cluster that the demo did not create");
    cluster
        .runCommand("node", config, "--id=replica-1")
        .requireFailure("is locked by another process");
    cluster.runCommand("format", config, "--id=certifier-1").requireFailure("already formed");
  }

  @Test
  void upExplainsHowToInstallPostgres(@TempDir Path directory) {
    try (PortRange ports = PortRange.reserve()) {
      Programs.runLazyrep(
              "cluster",
              "up",
              "--dir=" + directory,
              "--port=" + ports.getBasePort(),
              "--set=postgres.bin_directory=" + directory)
          .requireFailure("apt-get install postgresql");
    }
  }

  @Test
  void upReplacesNoFileOfTheUser(@TempDir Path directory) throws IOException {
    Path secret = Files.writeString(directory.resolve("secret"), "unrelated");
    try (PortRange ports = PortRange.reserve()) {
      Programs.runLazyrep("cluster", "up", "--dir=" + directory, "--port=" + ports.getBasePort())
          .requireFailure("secret already exists");
    }
    assertThat(secret).hasContent("unrelated");
  }

  private static JsonNode readStatus(TestCluster cluster) throws IOException {
    return new ObjectMapper().readTree(cluster.runOnDirectory("status", "--json").requireSuccess());
  }
}
