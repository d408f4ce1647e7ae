package io.lazyrep.certifier.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.storage.SegmentedLogTest;
import io.lazyrep.core.runtime.InjectedFault;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows that the tests fail when a safeguard is removed. A fault applies to a whole process. */
class InjectedFaultTest {
  @TempDir Path directory;

  @Test
  void powerLossTestCatchesSkippedFsync() throws Exception {
    assertThat(runFailingTest(InjectedFault.SKIP_FSYNC, SegmentedLogTest.class))
        .contains("[the last index after a power loss]");
  }

  @Test
  void oldDiskTestCatchesSkippedRestartRule() throws Exception {
    assertThat(runFailingTest(InjectedFault.SKIP_RESTART_RULE, DiskFaultTest.class))
        .contains("[the leader]");
  }

  private String runFailingTest(InjectedFault fault, Class<?> testClass) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dlazyrep.injected_faults=" + fault,
                "-cp",
                System.getProperty("java.class.path"),
                testClass.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isNotZero();
    return output;
  }
}
