package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyRoutingTest {
  private static final int KEY_COUNT = 60;

  private SimulatedCluster cluster;
  private TestClient client;

  @Test
  void sendsAKeyAndItsPrefixToOneReplicaOnEveryDispatcher() {
    startCluster("on");
    List<String> owners = findReplicas("customer = %d");
    assertThat(owners).contains("replica-1", "replica-2", "replica-3");

    startCluster("on");
    client.query("SELECT seats");
    assertThat(findReplicas("customer = %d AND number = 7")).isEqualTo(owners);
  }

  @Test
  void keepsARangeOfASingleIntegerKeyOnOneReplica() {
    startCluster("on");
    assertThat(findReplicas("id = %d000")).contains("replica-1", "replica-2", "replica-3");
    assertThat(IntStream.range(0, 10).mapToObj(id -> findReplica("id = " + id)).distinct())
        .hasSize(1);
  }

  @Test
  void movesOnlyTheKeysOfAFailedReplica() {
    startCluster("on");
    List<String> owners = findReplicas("customer = %d");
    cluster.replicas.get(0).reactor.crash();
    cluster.runForMillis(200);
    List<String> newOwners = findReplicas("customer = %d");
    assertThat(newOwners).doesNotContain("replica-1");
    IntStream.range(0, KEY_COUNT)
        .filter(key -> !owners.get(key).equals("replica-1"))
        .forEach(key -> assertThat(newOwners.get(key)).isEqualTo(owners.get(key)));
  }

  @Test
  void leavesAnOwnerThatLacksTheRequiredVersion() {
    startCluster("on");
    cluster.replicas.get(0).holdApply();
    cluster.certifier.commitForeignWrite("orders");
    client.query("SELECT orders");
    cluster.runForMillis(50);
    cluster.replicas.get(0).requests.clear();
    assertThat(findReplicas("customer = %d")).doesNotContain("replica-1");
    assertThat(cluster.replicas.get(0).requests).isEmpty();
  }

  @Test
  void spreadsAHotKey() {
    startCluster("on");
    assertThat(findReplicas("customer = 1")).contains("replica-1", "replica-2", "replica-3");
  }

  @Test
  void routesByKeyWhileMostReplicasReadFromDisk() {
    startCluster("on");
    List<String> owners = findReplicas("customer = %d");
    startCluster("auto");
    cluster.replicas.get(0).isDiskBound = true;
    cluster.runForMillis(200);
    assertThat(findReplicas("customer = %d")).isNotEqualTo(owners);

    cluster.replicas.get(1).isDiskBound = true;
    cluster.runForMillis(200);
    assertThat(findReplicas("customer = %d")).isEqualTo(owners);

    cluster.replicas.forEach(replica -> replica.isDiskBound = false);
    cluster.runForMillis(200);
    assertThat(findReplicas("customer = %d")).isNotEqualTo(owners);
  }

  private void startCluster(String mode) {
    cluster = new SimulatedCluster(Map.of("dispatcher.key_routing", mode), true);
    client = cluster.connect();
  }

  /** Returns the replica of each key, which replaces {@code %d} in {@code condition}. */
  private List<String> findReplicas(String condition) {
    // The first execution requests the analysis.
    findReplica(condition.replace("%d", "1"));
    cluster.runForMillis(10);
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(key -> findReplica(condition.replace("%d", Integer.toString(key))))
        .toList();
  }

  private String findReplica(String condition) {
    assertThat(client.query("SELECT orders FROM orders WHERE " + condition)).doesNotContain("E:");
    return client.queryValue("SHOW lazyrep.last_replica");
  }
}
