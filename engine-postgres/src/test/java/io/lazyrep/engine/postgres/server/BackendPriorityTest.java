package io.lazyrep.engine.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class BackendPriorityTest {
  private static final int NICENESS_FIELD_INDEX = 18;

  @Test
  void raisesTheNicenessOfAProcess() throws IOException {
    Process process = new ProcessBuilder("setsid", "cat").start();
    try {
      // The echo shows that the process has left this one's session.
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
      assertThat(process.getInputStream().read()).isEqualTo('\n');

      BackendPriority.lowerPriority(process.pid()).join();

      String[] fields =
          Files.readString(Path.of("/proc/" + process.pid() + "/stat")).split(" ", -1);
      assertThat(Integer.parseInt(fields[NICENESS_FIELD_INDEX]))
          .isGreaterThanOrEqualTo(BackendPriority.NICENESS);
      Path group = Path.of("/proc/" + process.pid() + "/autogroup");
      assumeThat(group).exists();
      assertThat(Files.readString(group)).endsWith("nice " + BackendPriority.NICENESS + "\n");
    } finally {
      process.destroy();
    }
  }
}
