package io.lazyrep.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.config.NewCluster;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuPlacementTest {
  @ParameterizedTest
  @CsvSource({"24, 1, 8", "32, 2, 16", "32, 9, 64", "96, 4, 8"})
  void givesEveryNodeCoresThatNoOtherRoleHas(int coreCount, int dispatcherCount, int replicaCount) {
    ClusterShape shape =
        new ClusterShape(
            Map.of(Role.CERTIFIER, 3, Role.REPLICA, replicaCount, Role.DISPATCHER, dispatcherCount),
            EngineKind.EMBEDDED,
            6432);
    ClusterConfig cluster =
        NewCluster.generate(shape.engine(), shape.createNodes(Path.of("data")), Map.of()).config();
    CpuPlacement placement =
        new CpuPlacement(cluster, IntStream.range(100, 100 + coreCount).boxed().toList());
    Map<Integer, Role> owners = new HashMap<>();
    for (NodeConfig node : cluster.nodes()) {
      assertThat(placement.selectCores(node))
          .isNotEmpty()
          .allSatisfy(
              core ->
                  assertThat(owners.computeIfAbsent(core, unused -> node.role()))
                      .isEqualTo(node.role()));
    }
    assertThat(owners).hasSizeBetween(coreCount / 2, coreCount - coreCount / 8);
  }
}
