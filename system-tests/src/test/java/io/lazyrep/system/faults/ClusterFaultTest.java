package io.lazyrep.system.faults;

import static io.lazyrep.system.support.FaultHistory.checkHistory;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.local.LocalCluster;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults that involve every role, under the history check. */
class ClusterFaultTest {
  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void killingEveryNodeAtOnceLosesNothing(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    List<String> nodeIds = cluster.getConfig().nodes().stream().map(NodeConfig::id).toList();
    checkHistory(
        cluster,
        () -> {
          // No node reacts to the exit of another.
          nodeIds.forEach(cluster::pause);
          nodeIds.forEach(cluster::powerOff);
          cluster.runOnDirectory("cluster", "up").requireSuccess();
        });
  }

  /** The other cluster has the same addresses, node ids and secret, and differs only in its id. */
  @Test
  void nodesOfAnotherClusterAreRefused(@TempDir Path otherDirectory) throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.EMBEDDED);
    List<String> nodeIds = List.of("certifier-3", "replica-2");
    String otherConfig = writeOtherConfig(cluster, otherDirectory).toString();
    checkHistory(
        cluster,
        () -> {
          nodeIds.forEach(cluster::kill);
          cluster
              .runCommand("format", "--config", otherConfig, "--id", "certifier-3")
              .requireSuccess();
          LocalCluster other = LocalCluster.open(otherDirectory.toRealPath());
          try {
            for (String nodeId : nodeIds) {
              cluster
                  .runCommand("cluster", "start-node", "--dir=" + otherDirectory, nodeId)
                  .requireSuccess();
              cluster.waitUntil(
                  nodeId + " of the other cluster is refused",
                  () -> other.getNode(nodeId).describeLog().contains("cannot connect to"));
              assertThat(cluster.getStatus().getNode(nodeId).state())
                  .isEqualTo(ClusterStatus.State.UNREACHABLE);
            }
            cluster.waitForCommits(100);
            assertThat(cluster.fetchHttp("replica-2", "/health").body())
                .contains("applied version 0 of 0");
          } finally {
            nodeIds.forEach(nodeId -> TestCluster.powerOff(other, nodeId));
          }

          cluster.wipe("replica-2");
          Files.move(
              other.getNode("replica-2").getConfig().dataDirectory(),
              cluster.getDataDirectory("replica-2"));
          assertThat(cluster.runOnDirectory("cluster", "start-node", "replica-2").stderr())
              .contains("has cluster id");
          cluster.wipe("replica-2");
          nodeIds.forEach(cluster::startNode);
        });
  }

  private static Path writeOtherConfig(TestCluster cluster, Path directory) throws IOException {
    for (String name : List.of("secret", "owner-verifier")) {
      Files.copy(cluster.getDirectory().resolve(name), directory.resolve(name));
    }
    String clusterId = cluster.getConfig().clusterId();
    String text = Files.readString(cluster.getDirectory().resolve(ConfigWriter.FILE_NAME));
    return Files.writeString(
        directory.resolve(ConfigWriter.FILE_NAME),
        text.replace(clusterId, new StringBuilder(clusterId).reverse()));
  }
}
