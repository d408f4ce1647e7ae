package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The short path of a read that the result cache is expected to answer. */
class CachedReadTest {
  private static final String READ = "SELECT seats";

  private final SimulatedCluster cluster = new SimulatedCluster();
  private TestClient client;
  private String result;

  @BeforeEach
  void cacheResult() {
    for (FakeReplica replica : cluster.replicas) {
      replica.reportsPlainReads = true;
      replica.reportsDeterministicReads = true;
    }
    client = cluster.connect();
    for (int count = 0; count < 10 && countHits() == 0; count++) {
      result = client.query(READ);
    }
    assertThat(countHits()).isEqualTo(1);
  }

  @Test
  void aHitReachesNoReplica() {
    long runCount = cluster.countRequests(ReplicaRequest.Run.class);
    assertThat(client.query(READ)).isEqualTo(result);
    assertThat(countHits()).isEqualTo(2);
    assertThat(cluster.countRequests(ReplicaRequest.Run.class)).isEqualTo(runCount);
  }

  @Test
  void aWriteThatOnlyTheBarrierShowsSendsTheReadToAReplica() {
    cluster.certifier.commitForeignWrite("seats");
    assertThat(client.query(READ)).isEqualTo("D:1 Z:I").isNotEqualTo(result);
    assertThat(countHits()).isEqualTo(1);
  }

  @Test
  void aSchemaChangeThatOnlyTheBarrierShowsSendsTheReadToAReplica() {
    cluster.certifier.commitForeignSchemaChange();
    assertThat(client.query(READ)).startsWith("D:");
    assertThat(countHits()).isEqualTo(1);
  }

  @Test
  void aSlowBarrierDelaysAHit() {
    cluster.certifier.pauseFor(Duration.ofMillis(500));
    client.startQuery(READ);
    assertThat(client.receiveForMillis(400)).isEmpty();
    assertThat(client.awaitReady()).isEqualTo(result);
  }

  @Test
  void withoutABarrierTheReadFails() {
    cluster.certifier.pauseFor(Duration.ofSeconds(20));
    assertThat(client.query(READ)).isEqualTo("E:57P03 Z:I");
  }

  @Test
  void aCancelRequestEndsTheWait() {
    cluster.certifier.pauseFor(Duration.ofMillis(50));
    client.startQuery(READ);
    assertThat(client.receiveForMillis(10)).isEmpty();
    client.requestCancel(0);
    assertThat(client.awaitReady()).isEqualTo("E:57014 Z:I");
    assertThat(client.receiveForMillis(500)).isEmpty();
    assertThat(client.query(READ)).isEqualTo(result);
  }

  @Test
  void aDisconnectionEndsTheWait() {
    long runCount = cluster.countRequests(ReplicaRequest.Run.class);
    cluster.certifier.pauseFor(Duration.ofMillis(500));
    client.startQuery(READ);
    assertThat(client.receiveForMillis(10)).isEmpty();
    client.connection.onDisconnect();
    cluster.runForMillis(1000);
    assertThat(countHits()).isEqualTo(1);
    assertThat(cluster.countRequests(ReplicaRequest.Run.class)).isEqualTo(runCount);
  }

  private double countHits() {
    return cluster.getCount("cached_reads");
  }
}
