package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Six replicas on their own hosts are in the zones a, b, c, a, b and c. */
class ZoneTest {
  private final SimulatedCluster cluster = new SimulatedCluster(Map.of(), true, 6);
  private final TestClient client = cluster.connect();

  @Test
  void usesOnlyItsOwnZoneWhileThatSuffices() {
    setDispatcherZone("b");
    assertThat(findUsedIndexes()).containsExactly(1, 4);
    setDispatcherZone("c");
    assertThat(findUsedIndexes()).containsExactly(2, 5);
  }

  @Test
  void hasNoPreferenceWithoutAZone() {
    setDispatcherZone("");
    assertThat(findUsedIndexes()).containsExactly(0, 1, 2);
  }

  @Test
  void usesOtherZonesOnceItsOwnIsLost() {
    setDispatcherZone("b");
    cluster.replicas.get(1).reactor.setPaused(true);
    cluster.runForMillis(300);
    assertThat(findUsedIndexes()).containsExactly(4);
    cluster.replicas.get(4).reactor.crash();
    cluster.runForMillis(300);
    assertThat(findUsedIndexes()).containsExactly(0, 2, 3);
  }

  @Test
  void usesOtherZonesWhileItsOwnIsOverloaded() {
    setDispatcherZone("b");
    cluster.replicas.get(1).foreignQueueLength = 30;
    cluster.replicas.get(4).foreignQueueLength = 30;
    cluster.runForMillis(1000);
    assertThat(findUsedIndexes()).contains(0);
  }

  private void setDispatcherZone(String zone) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeConfig replica : cluster.server.config.nodes()) {
      nodes.add(replica.withZone(List.of("a", "b", "c").get(nodes.size() % 3)));
    }
    cluster.server.cluster.replicas().setZone(zone);
    cluster.server.cluster.replicas().setMembers(nodes);
    cluster.runForMillis(300);
  }

  private Set<Integer> findUsedIndexes() {
    Set<Integer> indexes = new TreeSet<>();
    for (int count = 0; count < 30; count++) {
      assertThat(client.query("BEGIN; SELECT seats; COMMIT")).doesNotContain("E:");
      indexes.add(cluster.replicas.indexOf(cluster.getLastReplica(client)));
    }
    return indexes;
  }
}
