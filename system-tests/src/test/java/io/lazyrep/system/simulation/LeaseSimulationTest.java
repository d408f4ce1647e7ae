package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Its seeds are selected as those of {@link ClusterSimulationTest}. */
class LeaseSimulationTest {
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.lazyrep.system.simulation.ClusterSimulationTest#listSeeds")
  void noTicketIsSoldTwiceAndNoUpdateIsLost(long seed, @TempDir Path directory) {
    assertThatCode(() -> new ClusterSimulation(seed, directory, LeaseWorkload::new).run())
        .as("seed %d", seed)
        .doesNotThrowAnyException();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.lazyrep.system.simulation.ClusterSimulationTest#listSeeds")
  void noTwoHoldersOfALockOverlap(long seed, @TempDir Path directory) {
    assertThatCode(() -> new ClusterSimulation(seed, directory, LockHolderWorkload::new).run())
        .as("seed %d", seed)
        .doesNotThrowAnyException();
  }
}
