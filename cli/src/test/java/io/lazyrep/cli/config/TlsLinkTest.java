package io.lazyrep.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.cli.TestConfigs;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.transport.NettyTransport;
import io.lazyrep.transport.TlsFiles;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Links between a node and a command, with the certificates that {@link Certificates} issues. */
class TlsLinkTest {
  record Packet(byte[] data) {}

  private static final Protocol<Packet, Packet> ECHO =
      new Protocol<>("echo", Packet.class, Packet.class);
  private static final String SERVER_ID = "replica-1";
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(1);

  @TempDir Path directory;
  private ClusterConfig cluster;
  private NettyTransport server;

  @BeforeEach
  void startServer() throws IOException {
    ClusterConfig written =
        ConfigReader.read(TestConfigs.write(directory, Map.of("tls.directory", "tls")));
    try (ServerSocket probe = new ServerSocket(0)) {
      cluster = moveServer(written, "127.0.0.1", probe.getLocalPort());
    }
    server = NettyTransport.listen(cluster, SERVER_ID);
    server.createReactor("echo").serve(ECHO, () -> Link::send);
    // Each refusal below is then known to have its own cause.
    assertEchoes(new byte[1]);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void carriesALargeMessage() {
    byte[] data = new byte[5 << 20];
    new Random(1).nextBytes(data);
    assertEchoes(data);
  }

  @Test
  void refusesAPlaintextPeerThatKnowsTheSecret() {
    assertRefused(cluster.withSettings(Map.of()));
  }

  @Test
  void refusesAServerOfAnotherAuthority() throws IOException {
    Path other = TestConfigs.write(directory.resolve("other"), Map.of("tls.directory", "tls"));
    assertRefused(cluster.withSettings(ConfigReader.read(other).settings()));
  }

  @Test
  void refusesACertificateForAnotherHost() {
    assertRefused(moveServer(cluster, "localhost", cluster.getNode(SERVER_ID).port()));
  }

  @Test
  void issuesOnlyMissingCertificates() throws IOException {
    TlsFiles files = TlsFiles.find(cluster).orElseThrow();
    Files.delete(files.getCertificate(SERVER_ID));
    assertThatThrownBy(() -> files.createServerContext(SERVER_ID))
        .hasMessageContaining(SERVER_ID + ".crt");
    assertThat(Certificates.createMissing(cluster, files, List.of()))
        .containsExactly(files.getCertificate(SERVER_ID), files.getKey(SERVER_ID));
  }

  private ClusterConfig moveServer(ClusterConfig base, String host, int port) {
    return base.withNodes(
        List.of(new NodeConfig(SERVER_ID, Role.REPLICA, host, port, 0, 0, directory)));
  }

  private void assertEchoes(byte[] data) {
    try (ClusterClient client = new ClusterClient(cluster)) {
      assertThat(client.call(ECHO, SERVER_ID, new Packet(data)))
          .succeedsWithin(Duration.ofMinutes(1))
          .matches(reply -> Arrays.equals(reply.data(), data));
    }
  }

  private static void assertRefused(ClusterConfig clientView) {
    try (ClusterClient client = new ClusterClient(clientView)) {
      assertThat(client.call(ECHO, SERVER_ID, new Packet(new byte[1])))
          .failsWithin(REFUSAL_TIMEOUT)
          .withThrowableOfType(TimeoutException.class);
    }
  }
}
