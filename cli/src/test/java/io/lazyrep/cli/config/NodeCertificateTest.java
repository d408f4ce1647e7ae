package io.lazyrep.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.cli.TestConfigs;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCertificateTest {
  @TempDir Path directory;
  private TlsFiles files;
  private NodeConfig node;

  @BeforeEach
  void writeCluster() throws IOException {
    ClusterConfig cluster =
        ConfigReader.read(TestConfigs.write(directory, Map.of("tls.directory", "tls")));
    files = TlsFiles.find(cluster).orElseThrow();
    node = cluster.getNode("replica-1");
  }

  @Test
  void loadsTheNodesOwnFiles() {
    assertThat(NodeCertificate.load(files, node).expiry())
        .isAfter(Instant.now().plus(Duration.ofDays(3600)));
  }

  @Test
  void refusesACertificateForAnotherHost() {
    node = NodePorts.createNode(Role.REPLICA, 1, "127.0.0.2", 7000, directory);
    assertRefused("on host 127.0.0.2: it was issued for another host");
  }

  @Test
  void refusesTheKeyOfAnotherNode() throws IOException {
    Files.copy(
        files.getKey("certifier-1"), files.getKey(node.id()), StandardCopyOption.REPLACE_EXISTING);
    assertRefused("it does not work with the key " + files.getKey(node.id()));
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws IOException {
    TestConfigs.write(directory.resolve("other"), Map.of("tls.directory", "tls"));
    Files.copy(
        directory.resolve("other/tls/ca.crt"),
        files.getAuthorityCertificate(),
        StandardCopyOption.REPLACE_EXISTING);
    assertRefused("it is not signed by " + files.getAuthorityCertificate());
  }

  private void assertRefused(String expectedCause) {
    assertThatThrownBy(() -> NodeCertificate.load(files, node))
        .isInstanceOf(CommandException.class)
        .hasMessageStartingWith(files.getCertificate(node.id()).toString())
        .hasMessageContaining(expectedCause);
  }
}
