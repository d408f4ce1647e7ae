package io.lazyrep.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.core.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class InitCommandTest {
  @TempDir Path directory;

  @Test
  void givesEachNodeTheZoneOfItsHost() throws IOException {
    runInit("127.0.0.1=a,127.0.0.2=b");
    assertThat(ConfigReader.read(directory.resolve("lazyrep.toml")).nodes())
        .extracting(NodeConfig::zone)
        .containsExactly("a", "b", "", "a");
  }

  @Test
  void refusesAnUnknownHostAndAnInvalidZone() {
    assertThatThrownBy(() -> runInit("127.0.0.9=a"))
        .hasMessage("--zones: no node has the host \"127.0.0.9\"");
    assertThatThrownBy(() -> runInit("127.0.0.1=a b"))
        .hasMessageStartingWith("--zones: expected a zone that matches");
    assertThat(directory).isEmptyDirectory();
  }

  private void runInit(String zones) throws IOException {
    CommandLine.populateCommand(
            new InitCommand(),
            "--dir=" + directory,
            "--certifiers=127.0.0.1",
            "--replicas=127.0.0.2,127.0.0.3",
            "--dispatchers=127.0.0.1",
            "--zones=" + zones)
        .call();
  }
}
