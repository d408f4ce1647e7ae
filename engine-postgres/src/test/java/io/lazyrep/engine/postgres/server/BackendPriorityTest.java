package io.lazyrep.engine.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class BackendPriorityTest {
  private static final int NICENESS_FIELD_INDEX = 18;

  @Test
  void raisesTheNicenessOfAProcess() throws IOException {
    Process process = new ProcessBuilder("cat").start();
    try {
      BackendPriority.lowerPriority(process.pid()).join();

      String[] fields =
          Files.readString(Path.of("/proc/" + process.pid() + "/stat")).split(" ", -1);
      assertThat(Integer.parseInt(fields[NICENESS_FIELD_INDEX]))
          .isGreaterThanOrEqualTo(BackendPriority.NICENESS);
    } finally {
      process.destroy();
    }
  }
}
