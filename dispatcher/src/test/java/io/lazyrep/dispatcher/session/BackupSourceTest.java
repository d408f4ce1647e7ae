package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupSourceTest {
  @ParameterizedTest
  @CsvSource({"8, true, false", "8, false, true", "7, true, true"})
  void largeClusterAvoidsTheReplicaThatIsCopied(
      int replicaCount, boolean hasOpenImage, boolean isUsed) {
    SimulatedCluster cluster = new SimulatedCluster(Map.of(), true, replicaCount);
    FakeReplica source = cluster.replicas.get(0);
    source.hasOpenImage = hasOpenImage;
    cluster.runForMillis(200);

    TestClient client = cluster.connect();
    Set<FakeReplica> usedReplicas = new HashSet<>();
    for (int count = 0; count < 5 * replicaCount; count++) {
      client.query("BEGIN; SELECT seats; COMMIT");
      usedReplicas.add(cluster.getLastReplica(client));
    }
    assertThat(usedReplicas.contains(source)).isEqualTo(isUsed);
  }
}
