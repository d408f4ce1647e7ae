package io.lazyrep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.cli.TestConfigs;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.core.FormatVersion;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryTest {
  @TempDir Path directory;
  private ClusterConfig cluster;
  private NodeConfig node;

  @BeforeEach
  void readConfig() throws IOException {
    cluster = ConfigReader.read(TestConfigs.write(directory, Map.of()));
    node = cluster.getNode("replica-1");
  }

  @Test
  void admitsOneOwnerAtATime() throws IOException {
    try (DataDirectory ignored = DataDirectory.open(cluster, node)) {
      assertOpenFails("is locked by another process");
    }
    DataDirectory.open(cluster, node).close();
  }

  @ParameterizedTest
  @CsvSource({
    "format=[0-9]+, format=999, has format version 999",
    "cluster=[^_]+, cluster=other, has cluster id other",
    "replica-1, replica-2, 'has node id replica-2, expected replica-1'",
    ".+, notes.txt, is neither empty nor a lazyrep data directory"
  })
  void refusesAForeignDirectory(String pattern, String replacement, String expectedMessage)
      throws IOException {
    DataDirectory.open(cluster, node).close();
    try (var identities = Files.newDirectoryStream(node.dataDirectory(), "identity*")) {
      Path identity = identities.iterator().next();
      Files.move(
          identity,
          identity.resolveSibling(
              identity.getFileName().toString().replaceFirst(pattern, replacement)));
    }
    assertOpenFails(expectedMessage);
  }

  @Test
  void marksADirectoryOfAnOlderFormatSoThatItsReleaseRefusesIt() throws IOException {
    String name = "identity_format=%d_cluster=" + cluster.clusterId() + "_node=replica-1";
    Files.createDirectories(node.dataDirectory());
    Path oldIdentity = Files.createFile(node.dataDirectory().resolve(name.replace("%d", "1")));

    DataDirectory.open(cluster, node).close();

    assertThat(oldIdentity).doesNotExist();
    assertThat(oldIdentity.resolveSibling(name.replace("%d", "" + FormatVersion.CURRENT))).exists();
  }

  private void assertOpenFails(String expectedMessage) {
    assertThatThrownBy(() -> DataDirectory.open(cluster, node))
        .hasMessageContaining(expectedMessage);
  }
}
