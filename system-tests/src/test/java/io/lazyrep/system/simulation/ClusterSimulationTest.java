package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The system properties {@code lazyrep.first_seed} and {@code lazyrep.seeds} select the seeds. */
class ClusterSimulationTest {
  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("lazyrep.first_seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("lazyrep.seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void readsAreFreshCommitsSurviveAndReplicasConverge(long seed) {
    assertThatCode(() -> new ClusterSimulation(seed, directory).run())
        .as("seed %d", seed)
        .doesNotThrowAnyException();
  }

  @Test
  void seedDeterminesTheHistory() throws IOException {
    assertThat(new ClusterSimulation(5, directory.resolve("first")).run())
        .isEqualTo(new ClusterSimulation(5, directory.resolve("second")).run());
  }
}
