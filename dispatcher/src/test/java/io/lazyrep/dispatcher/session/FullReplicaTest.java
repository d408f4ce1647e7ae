package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FullReplicaTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient client = cluster.connect();

  @Test
  void aTransactionMovesToTheReplicaThatHasAFreeConnection() {
    for (FakeReplica replica : cluster.replicas.subList(0, 2)) {
      replica.isFull = true;
      replica.isEngineStalled = true;
    }
    client.startQuery("BEGIN; SELECT seats");
    assertThat(client.receiveForMillis(200)).isEqualTo("C:BEGIN D:0 Z:T");
    assertThat(cluster.getLastReplica(client)).isSameAs(cluster.replicas.get(2));
  }
}
