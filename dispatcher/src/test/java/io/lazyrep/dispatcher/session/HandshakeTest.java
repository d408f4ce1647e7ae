package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.Scram;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  private static final Map<String, String> OWNER = Map.of("user", SimulatedCluster.USER);

  private final SimulatedCluster cluster = new SimulatedCluster();

  @Test
  void passesStartupOptionsToTheEngineAndKeepsItsOwn() {
    TestClient client = new TestClient(cluster);
    assertThat(
            client.logIn(
                Map.of(
                    "user",
                    "lazyrep",
                    "options",
                    "-c TimeZone=Asia/Tokyo --lazyrep.replica=replica-2"),
                SimulatedCluster.PASSWORD))
        .isEqualTo("R R S:timezone=Asia/Tokyo K Z:I");
    assertThat(client.queryValue("SHOW lazyrep.last_replica")).isEqualTo("replica-2");
  }

  @Test
  void answersAnUnknownUserLikeAWrongPassword() {
    Map<String, String> unknown = Map.of("user", "nobody");
    assertThat(new TestClient(cluster).logIn(OWNER, "wrong")).isEqualTo("E:28P01");
    assertThat(new TestClient(cluster).logIn(unknown, "wrong")).isEqualTo("E:28P01");
    assertThat(readSalt(unknown)).isEqualTo(readSalt(unknown)).hasSameSizeAs(readSalt(OWNER));
  }

  @Test
  void cachesAVerifierUntilTheSchemaChanges() {
    cluster.connect();
    cluster.connect();
    assertThat(cluster.countRequests(ReplicaRequest.FetchVerifier.class)).isEqualTo(1);
    String changed = Scram.createVerifier("changed");
    cluster.replicas.forEach(replica -> replica.verifier = changed);
    cluster.certifier.commitForeignSchemaChange();
    assertThat(new TestClient(cluster).logIn(OWNER, SimulatedCluster.PASSWORD))
        .isEqualTo("E:28P01");
  }

  @Test
  void refusesAnotherDatabase() {
    assertThat(
            new TestClient(cluster)
                .logIn(Map.of("user", "lazyrep", "database", "other"), SimulatedCluster.PASSWORD))
        .endsWith("E:3D000");
  }

  @Test
  void declinesEncryptionOnce() {
    TestClient client = new TestClient(cluster);
    client.write(buffer -> buffer.writeInt(8).writeInt(FrontendMessages.GSS_REQUEST_CODE));
    client.write(buffer -> buffer.writeInt(8).writeInt(FrontendMessages.GSS_REQUEST_CODE));
    assertThat(client.awaitReady()).isEqualTo("N E:0A000");
  }

  @Test
  void negotiatesANewerMinorVersionDown() {
    TestClient client = new TestClient(cluster);
    client.write(
        buffer -> {
          FrontendMessages.writeStartup(buffer, OWNER);
          buffer.setInt(Integer.BYTES, FrontendMessages.PROTOCOL_VERSION_3 + 2);
        });
    assertThat(client.awaitMessage("R")).isEqualTo("v R");
  }

  @Test
  void boundsAndTimesOutUnauthenticatedConnections() {
    SimulatedCluster small =
        new SimulatedCluster(Map.of("dispatcher.max_unauthenticated_connections", "2"));
    TestClient oldest = new TestClient(small);
    TestClient newer = new TestClient(small);
    TestClient authenticated = small.connect();
    assertThat(oldest.awaitReady()).isEqualTo("E:53300");
    assertThat(newer.awaitReady()).isEqualTo("E:57014");
    assertThat(authenticated.query("SELECT seats")).isEqualTo("D:0 Z:I");
  }

  @Test
  void limitsTheNumberOfSessions() {
    SimulatedCluster small = new SimulatedCluster(Map.of("dispatcher.max_connections", "1"));
    TestClient first = small.connect();
    assertThat(new TestClient(small).logIn(OWNER, SimulatedCluster.PASSWORD)).endsWith("E:53300");
    first.connection.onDisconnect();
    assertThat(small.connect().isClosed).isFalse();
  }

  private String readSalt(Map<String, String> parameters) {
    return new TestClient(cluster).requestChallenge(parameters, "n=,r=nonce").split(",", -1)[1];
  }
}
