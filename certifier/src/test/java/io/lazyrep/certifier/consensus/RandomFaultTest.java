package io.lazyrep.certifier.consensus;

import static io.lazyrep.certifier.consensus.ConsensusCluster.sleepMillis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Overlapping faults against real Raft nodes, with snapshots in between. The system property {@code
 * lazyrep.fault_round_count} makes it run longer.
 */
class RandomFaultTest {
  private static final int ROUND_COUNT = Integer.getInteger("lazyrep.fault_round_count", 4);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  @Timeout(value = 1200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keepsEveryCommit(int nodeCount) throws IOException {
    Random random = new Random(nodeCount);
    try (var cluster = new ConsensusCluster(directory, nodeCount)) {
      cluster.assertConvergence();
      Set<String> savedIds = new HashSet<>();
      for (int round = 0; round < ROUND_COUNT; round++) {
        List<String> ids = new ArrayList<>(cluster.getIds());
        Collections.shuffle(ids, random);
        List<String> faultyIds = ids.subList(0, nodeCount / 2);
        List<String> healthyIds = ids.subList(nodeCount / 2, nodeCount);
        cluster.blockMessages(faultyIds, ids);
        for (int number = 0; number < 10; number++) {
          cluster.commitValue(round + "." + number, healthyIds);
          ConsensusCluster.Node node = cluster.getNode(ids.get(random.nextInt(nodeCount)));
          node.reactor().execute(() -> node.consensus().requestSnapshot(isSaved -> {}));
        }
        cluster.healNetwork();

        for (String id : ids.subList(0, random.nextInt(1, nodeCount + 1))) {
          if (random.nextBoolean()) {
            cluster.cutPower(id);
          } else {
            cluster.stopNode(id);
          }
          if (savedIds.add(id)) {
            cluster.saveDisk(id);
          } else if (id.equals(healthyIds.get(0)) && random.nextBoolean()) {
            cluster.restoreDisk(id);
          } else if (id.equals(healthyIds.get(0))) {
            cluster.wipeDisk(id);
          }
          cluster.startNodes(List.of(id));
          sleepMillis(random.nextInt(100));
        }
        cluster.commitValue(round + ".last");
        cluster.assertConvergence();
      }
    }
  }
}
