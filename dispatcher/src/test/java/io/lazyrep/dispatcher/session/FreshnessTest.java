package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient client = cluster.connect();

  @Test
  void aBarrierInFlightDoesNotServeALaterTransaction() {
    TestClient earlier = cluster.connect();
    cluster.replicas.forEach(FakeReplica::holdApply);
    earlier.startQuery("SELECT seats");
    cluster.network.runFor(Duration.ofNanos(1_500_000));
    cluster.certifier.commitForeignWrite("seats");
    assertThat(client.query("SELECT seats")).isEqualTo("E:57P03 Z:I");
    assertThat(earlier.awaitReady()).isEqualTo("D:0 Z:I");
  }

  @Test
  void oneBarrierServesAllWaitingTransactions() {
    List<TestClient> clients = Stream.generate(cluster::connect).limit(10).toList();
    int barrierCount = cluster.certifier.barrierCount;
    clients.forEach(each -> each.startQuery("SELECT seats"));
    clients.forEach(TestClient::awaitReady);
    assertThat(cluster.certifier.barrierCount).isEqualTo(barrierCount + 1);
  }

  @Test
  void onlyTheTablesOfAStatementMustBeCurrent() {
    holdAllReplicasBeforeWriteOfSeats();
    assertThat(client.query("SELECT events")).isEqualTo("D:0 Z:I");
    assertThat(client.runPipeline("BEGIN", "SELECT events", "SELECT venues", "COMMIT"))
        .doesNotContain("E:");
    assertThat(client.query("SELECT seats")).isEqualTo("E:57P03 Z:I");
    assertThat(client.query("SELECT function")).isEqualTo("E:57P03 Z:I");
    assertThat(client.query("BEGIN; SELECT events")).isEqualTo("C:BEGIN E:57P03 Z:E");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void everyStatementWaitsForAnInvalidationOfSequenceCaches() {
    holdAllReplicasBeforeWriteOfSeats();
    assertThat(client.query("SELECT events")).isEqualTo("D:0 Z:I");
    cluster.certifier.invalidateSequenceCaches();
    assertThat(client.query("SELECT events")).isEqualTo("E:57P03 Z:I");
  }

  @Test
  void aStatementAfterAChangeOfTheSearchPathWaitsForAllTables() {
    holdAllReplicasBeforeWriteOfSeats();
    assertThat(client.query("SET search_path = other; SELECT events")).isEqualTo("E:57P03 Z:I");
  }

  @Test
  void analyzesOnceForEachShapeSearchPathAndSchemaVersion() {
    client.query("SELECT events WHERE id = 1");
    cluster.runForMillis(10);
    client.query("SELECT events WHERE id = 2");
    assertThat(cluster.countRequests(ReplicaRequest.Analyze.class)).isEqualTo(1);
    client.query("SET search_path = other");
    client.query("SELECT events WHERE id = 3");
    cluster.runForMillis(10);
    cluster.certifier.commitForeignSchemaChange();
    client.query("SELECT events WHERE id = 4");
    cluster.runForMillis(10);
    assertThat(cluster.countRequests(ReplicaRequest.Analyze.class)).isEqualTo(3);
  }

  @Test
  void aDeclaredTransactionWaitsForAnUndeclaredStaleTable() {
    holdAllReplicasBeforeWriteOfSeats();
    assertThat(client.query("BEGIN; SET LOCAL lazyrep.tables = 'public.events'; SELECT events"))
        .endsWith("D:0 Z:T");
    assertThat(client.query("SELECT venues")).isEqualTo("D:0 Z:T");
    assertThat(client.query("SELECT seats")).isEqualTo("E:57P03 Z:E");
    assertThat(
            client.query(
                "ROLLBACK; BEGIN; SET LOCAL lazyrep.tables = 'events, seats'; SELECT events"))
        .endsWith("E:57P03 Z:E");
  }

  @Test
  void aSchemaChangeAbortsATransactionThatReliesOnAnalyses() {
    holdAllReplicasBeforeWriteOfSeats();
    client.query("BEGIN; SET LOCAL lazyrep.tables = events; SELECT events");
    cluster.certifier.commitForeignSchemaChange();
    cluster.replicas.forEach(FakeReplica::resumeApply);
    assertThat(client.query("SELECT events")).isEqualTo("E:40001 Z:E");
  }

  @Test
  void routesAroundALaggingReplica() {
    FakeReplica lagging = cluster.replicas.get(0);
    lagging.holdApply();
    cluster.certifier.commitForeignWrite("seats");
    for (int index = 0; index < 20; index++) {
      assertThat(client.query("SELECT seats")).isEqualTo("D:1 Z:I");
    }
    assertThat(cluster.getCount("resends")).isLessThanOrEqualTo(1);
    client.query("SET lazyrep.replica = 'replica-1'");
    client.startQuery("SELECT seats");
    assertThat(client.receiveForMillis(1000)).isEmpty();
    lagging.resumeApply();
    assertThat(client.awaitReady()).isEqualTo("D:1 Z:I");
  }

  @Test
  void aSessionThatReadsACatalogKeepsItsReplicaUntilThatFallsFarBehind() {
    client.query("SELECT events");
    FakeReplica first = cluster.getLastReplica(client);
    client.query("SELECT events JOIN pg_catalog.pg_type");
    for (int index = 0; index < 5; index++) {
      assertThat(cluster.getLastReplica(client)).isSameAs(first);
      client.query("SELECT seats");
    }

    first.holdApply();
    cluster.certifier.commitForeignWrite("seats");
    client.startQuery("SELECT seats JOIN pg_catalog.pg_type");
    assertThat(client.receiveForMillis(500)).isEmpty();
    assertThat(client.awaitReady()).isEqualTo("D:1 Z:I");
    assertThat(cluster.getLastReplica(client)).isNotSameAs(first);
  }

  @Test
  void aSessionThatReadsRowAddressesKeepsItsReplica() {
    client.query("SELECT seats WHERE ctid");
    FakeReplica first = cluster.getLastReplica(client);
    for (int index = 0; index < 5; index++) {
      client.query("SELECT seats");
      assertThat(cluster.getLastReplica(client)).isSameAs(first);
    }
  }

  @Test
  void aStatementWithoutObjectIdsSoonLeavesTheStalledReplicaOfItsSession() {
    client.query("SELECT events JOIN pg_catalog.pg_type");
    cluster.getLastReplica(client).holdApply();
    cluster.certifier.commitForeignWrite("seats");

    client.startQuery("SELECT seats");

    assertThat(client.receiveForMillis(100)).isEqualTo("D:1 Z:I");
  }

  @Test
  void refusesATransactionWithoutAQuorum() {
    cluster.certifier.hasQuorum = false;
    assertThat(client.query("SELECT seats")).isEqualTo("E:57P03 Z:I");
  }

  private void holdAllReplicasBeforeWriteOfSeats() {
    cluster.replicas.forEach(FakeReplica::holdApply);
    cluster.certifier.commitForeignWrite("seats");
  }
}
