package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.system.support.PortRange;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the release archive outside the checkout, as the documentation describes it. */
class ReleaseArchiveIT {
  @TempDir Path directory;
  private Path command;

  @BeforeEach
  void extractArchive() throws IOException {
    String name = "lazyrep-" + System.getProperty("lazyrep.version");
    Path archive =
        Path.of(System.getProperty("lazyrep.project_directory"), "cli", "target", name + ".tar.gz");
    Path target = Files.createDirectory(directory.resolve("with space"));
    Programs.run(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", target.toString()))
        .requireSuccess();
    assertThat(target.resolve(name).resolve("systemd/lazyrep@.service")).isRegularFile();
    command =
        Files.createSymbolicLink(
            directory.resolve("lazyrep"), target.resolve(name).resolve("bin/lazyrep"));
  }

  @Test
  void demoSurvivesItsFaults() {
    try (PortRange ports = PortRange.reserve()) {
      try {
        assertThat(run("demo", "--port=" + ports.getBasePort()).requireSuccess())
            .contains("Pausing replica-1", "the certifier leader", "PASSED", "psql -h 127.0.0.1");
      } finally {
        run("cluster", "down", "--dir=lazyrep-demo");
      }
    }
  }

  @Test
  void formsAClusterFromAConfigurationFile() throws Exception {
    String config = "--config=etc/lazyrep.toml";
    List<Process> nodes = new ArrayList<>();
    try (PortRange ports = PortRange.reserve()) {
      run(
              "init",
              "--dir=etc",
              "--engine=embedded",
              "--data-root=data",
              "--port=" + ports.getBasePort(),
              "--certifiers=127.0.0.1",
              "--replicas=127.0.0.1",
              "--dispatchers=127.0.0.1",
              "--set=tls.directory=tls")
          .requireSuccess();
      run("format", config, "--id=certifier-1").requireSuccess();
      for (String id : List.of("certifier-1", "replica-1", "dispatcher-1")) {
        nodes.add(
            createCommand("node", config, "--id=" + id)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start());
      }
      BooleanSupplier isUp =
          () ->
              run("status", config).stdout().lines().filter(line -> line.contains(" up ")).count()
                  == nodes.size();
      assertThat(Polling.waitUntil(Duration.ofMinutes(2), isUp)).isTrue();
      run("bench", "on-sale", config, "--scale=1", "--connections=4", "--warmup=0", "--duration=2")
          .requireSuccess();
      run("check", config, "--clients=4", "--duration=5").requireSuccess();
      run("verify", config).requireSuccess();
      for (Process node : nodes) {
        node.destroy();
        assertThat(node.waitFor()).as("exit code after SIGTERM").isEqualTo(143);
      }
    } finally {
      nodes.forEach(Process::destroyForcibly);
    }
  }

  private ProgramResult run(String... arguments) {
    return Programs.run(createCommand(arguments));
  }

  private ProcessBuilder createCommand(String... arguments) {
    return new ProcessBuilder(
            Stream.concat(Stream.of(command.toString()), Stream.of(arguments)).toList())
        .directory(directory.toFile());
  }
}
