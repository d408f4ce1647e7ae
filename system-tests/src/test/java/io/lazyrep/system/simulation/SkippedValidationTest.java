package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.runtime.InjectedFault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows that the simulation fails if a speculative result is not checked against its barrier. */
public final class SkippedValidationTest {
  /** An injected fault applies to a whole process. {@code arguments} is the data directory. */
  public static void main(String[] arguments) throws IOException {
    new ClusterSimulation(0, Path.of(arguments[0])).run();
  }

  @Test
  void simulationFindsAStaleRead(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dlazyrep.injected_faults=" + InjectedFault.SKIP_VALIDATION,
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isNotZero();
    assertThat(output).containsPattern("the read of .* is fresh");
  }
}
