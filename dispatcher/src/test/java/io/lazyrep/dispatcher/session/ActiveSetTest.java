package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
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

  @Test
  void usesMoreReplicasOnceTheirQueuesAreLong() {
    startCluster(false);
    cluster.replicas.forEach(replica -> replica.foreignQueueLength = 10);
    cluster.runForMillis(500);
    cluster.replicas.forEach(replica -> replica.foreignQueueLength = 0);
    cluster.runForMillis(20);
    assertThat(findUsedIndexes()).containsExactly(0, 1);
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

  @Test
  void asksNoLazyReplicaForThePermitOfAContendedRow() {
    startCluster(true);
    List<TestClient> writers = IntStream.range(0, 6).mapToObj(index -> cluster.connect()).toList();
    for (int table = 0; table < 20; table++) {
      for (TestClient writer : writers) {
        writer.startQuery("UPDATE table_" + table);
      }
      writers.forEach(writer -> assertThat(writer.awaitReady()).isEqualTo("C:UPDATE Z:I"));
    }
    assertThat(cluster.countRequests(ReplicaRequest.AcquirePermit.class)).isPositive();
    assertThat(cluster.replicas.subList(4, 8))
        .flatMap(replica -> replica.requests)
        .noneMatch(ReplicaRequest.AcquirePermit.class::isInstance);
  }

  private void startCluster(boolean hasSeparateHosts) {
    cluster = new SimulatedCluster(Map.of(), hasSeparateHosts, 8);
    client = cluster.connect();
    cluster.runForMillis(3000);
  }

  private Set<Integer> findUsedIndexes() {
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
