package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.runtime.InjectedFault;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows that the simulation fails if a speculative result is not checked against its barrier. */
public final class SkippedValidationTest {
  /** {@code arguments} is the data directory. */
  public static void main(String[] arguments) throws IOException {
    new ClusterSimulation(0, Path.of(arguments[0])).run();
  }

  @Test
  void simulationFindsAStaleRead(@TempDir Path directory) throws Exception {
    String output =
        FaultyProcess.runUntilFailure(InjectedFault.SKIP_VALIDATION, getClass(), directory);
    assertThat(output).containsPattern("the read of .* is fresh");
  }
}
