package io.lazyrep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.TestConfigs;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigWatcherTest {
  @TempDir Path directory;
  private Path file;
  private ConfigWatcher watcher;

  @BeforeEach
  void startWatching() throws IOException {
    file = TestConfigs.write(directory, Map.of());
    watcher = new ConfigWatcher(file, ConfigReader.read(file));
    assertThat(watcher.pollChange()).isEmpty();
  }

  @Test
  void adoptsReplicasButNotSettings() throws IOException {
    TestConfigs.replaceText(file, "replica-1", "replica-2");
    TestConfigs.replaceText(file, "# node.drain_timeout_ms", "node.drain_timeout_ms");
    ClusterConfig changed = watcher.pollChange().orElseThrow();
    assertThat(changed.getNodes(Role.REPLICA))
        .extracting(NodeConfig::id)
        .containsExactly("replica-2");
    assertThat(changed.settings()).isEmpty();
    assertThat(watcher.pollChange()).isEmpty();
  }

  @Test
  void ignoresAnInvalidFileUntilItIsCorrected() throws IOException {
    TestConfigs.replaceText(file, "replica-1]", "replica-2");
    assertThat(watcher.pollChange()).isEmpty();
    TestConfigs.replaceText(file, "nodes.replica-2", "nodes.replica-2]");
    assertThat(watcher.pollChange()).isPresent();
  }

  @Test
  void ignoresAChangeOfTheCertifiers() throws IOException {
    TestConfigs.replaceText(file, "certifier-1", "certifier-2");
    assertThat(watcher.pollChange()).isEmpty();
  }
}
