package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dispatcher uses as few of eight replicas as their queues need, and defers the last ones. */
class ActiveSetTest {
  private SimulatedCluster cluster;
  private TestClient client;

  @ParameterizedTest
  @CsvSource({"false, 1, 3", "true, 3, 4"})
  void defersAllButTheActiveReplicasAndTheirStandbys(
      boolean hasSeparateHosts, int activeCount, int currentCount) {
    startCluster(hasSeparateHosts);
    assertThat(findUsedIndexes()).containsExactlyElementsOf(listIndexes(0, activeCount));
    assertThat(findDeferredIndexes()).isEqualTo(listIndexes(currentCount, 8));
    assertThat(cluster.getCount("resends")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 40, 3", "false, 200, 5", "true, 40, 5", "true, 200, 8"})
  void followsTheQueueLengthInBothDirections(
      boolean hasSeparateHosts, int totalQueueLength, int activeCount) {
    startCluster(hasSeparateHosts);
    Set<Integer> idleIndexes = findUsedIndexes();
    runWithQueueLength(totalQueueLength, 20);
    assertThat(findUsedIndexes()).containsExactlyElementsOf(listIndexes(0, activeCount));
    runWithQueueLength(0, 150);
    assertThat(findUsedIndexes()).isEqualTo(idleIndexes);
  }

  @Test
  void ignoresAShortPause() {
    startCluster(false);
    cluster.replicas.get(0).foreignQueueLength = 1000;
    cluster.runForMillis(10);
    cluster.replicas.get(0).foreignQueueLength = 0;
    cluster.runForMillis(300);
    assertThat(findUsedIndexes()).containsExactly(0);
  }

  @Test
  void replacesFailedReplicasWithStandbysAndTheseWithLazyOnes() {
    startCluster(false);
    cluster.replicas.get(0).reactor.crash();
    cluster.replicas.get(1).reactor.setPaused(true);
    cluster.runForMillis(300);
    assertThat(findUsedIndexes()).containsExactly(2);
    assertThat(findDeferredIndexes()).isEqualTo(listIndexes(5, 8));
  }

  @Test
  void failsOverToALazyReplicaAtOnce() {
    startCluster(false);
    cluster.replicas.subList(0, 3).forEach(replica -> replica.reactor.crash());
    assertThat(client.query("SELECT seats")).endsWith("Z:I").doesNotContain("E:");
    assertThat(cluster.getLastReplica(client).isDeferred).isFalse();
  }

  @Test
  void endsTheDeferralForAsLongAsASessionUsesALazyReplica() {
    startCluster(false);
    client.query("SET lazyrep.replica = 'replica-8'");
    client.query("BEGIN; SELECT seats");
    cluster.runForMillis(3000);
    assertThat(findDeferredIndexes()).doesNotContain(7);
    client.query("COMMIT");
    cluster.runForMillis(1500);
    assertThat(findDeferredIndexes()).contains(7);
  }

  @Test
  void defersAgainAfterAReconnection() {
    startCluster(false);
    cluster.replicas.get(7).reactor.breakLinks();
    cluster.runForMillis(3000);
    assertThat(findDeferredIndexes()).contains(7);
  }

  @Test
  void limitsUpdatesAlthoughLazyReplicasReportNoLag() {
    startCluster(false);
    List<TestClient> writers =
        IntStream.range(0, 400).mapToObj(index -> cluster.connect()).toList();
    for (int index = 0; index < writers.size(); index++) {
      if (index == 280) {
        cluster.replicas.forEach(FakeReplica::holdApply);
        cluster.replicas.subList(3, 8).forEach(replica -> replica.idleDelayNanos = 1_000_000_000);
      }
      writers.get(index).startQuery("UPDATE table_" + index);
      cluster.runForMillis(1);
    }
    assertThat(cluster.getCount("delayed_updates")).isPositive();
  }

  private void startCluster(boolean hasSeparateHosts) {
    cluster = new SimulatedCluster(Map.of(), hasSeparateHosts, 8);
    client = cluster.connect();
    cluster.runForMillis(3000);
  }

  /** Spreads the load of other dispatchers over the replicas that this one uses. */
  private void runWithQueueLength(int totalQueueLength, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      Set<Integer> usedIndexes = findUsedIndexes();
      for (int index = 0; index < cluster.replicas.size(); index++) {
        cluster.replicas.get(index).foreignQueueLength =
            usedIndexes.contains(index) ? totalQueueLength / usedIndexes.size() : 0;
      }
      cluster.runForMillis(100);
    }
  }

  /** The replicas report no queue meanwhile, so that all active ones have the same wait. */
  private Set<Integer> findUsedIndexes() {
    cluster.replicas.forEach(replica -> replica.foreignQueueLength = 0);
    cluster.runForMillis(11);
    Set<Integer> indexes = new TreeSet<>();
    for (int count = 0; count < 2 * cluster.replicas.size(); count++) {
      client.query("BEGIN; SELECT seats; COMMIT");
      indexes.add(cluster.replicas.indexOf(cluster.getLastReplica(client)));
    }
    return indexes;
  }

  private List<Integer> findDeferredIndexes() {
    return listIndexes(0, 8).stream()
        .filter(index -> cluster.replicas.get(index).isDeferred)
        .toList();
  }

  private static List<Integer> listIndexes(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }
}
