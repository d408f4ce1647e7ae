package io.lazyrep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.config.NewCluster;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Valid configurations for tests. */
public final class TestConfigs {
  private TestConfigs() {}

  /** Writes a cluster with one node of each role on loopback, and returns its file. */
  public static Path write(Path directory, Map<String, String> settings) throws IOException {

    List<NodeConfig> nodes =
        Arrays.stream(Role.values())
            .map(
                role -> NodePorts.createNode(role, 1, "127.0.0.1", 7000, directory.resolve("data")))
            .toList();
    NewCluster.generate(EngineKind.EMBEDDED, nodes, settings).write(directory);
    return directory.resolve(ConfigWriter.FILE_NAME);
  }

  public static void replaceText(Path file, String target, String replacement) throws IOException {
    String text = Files.readString(file);
    assertThat(text).contains(target);
    Files.writeString(file, text.replace(target, replacement));
  }
}
