package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.Main;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.system.support.PortRange;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeHaltTest {
  /** Runs a node, in which a thread fails once the node has started. */
  static final class FailingNode {
    public static void main(String[] arguments) {
      Runnable failure =
          () -> {
            Polling.waitUntil(
                Duration.ofMinutes(1), () -> Thread.getDefaultUncaughtExceptionHandler() != null);
            throw new IllegalStateException("injected failure");
          };
      new Thread(failure).start();
      Main.main(arguments);
    }
  }

  @Test
  void anUncaughtExceptionInAnyThreadHaltsTheNode(@TempDir Path directory) {
    try (PortRange ports = PortRange.reserve()) {
      Programs.runLazyrep(
              "init",
              "--dir=" + directory,
              "--data-root=" + directory,
              "--port=" + ports.getBasePort(),
              "--certifiers=127.0.0.1",
              "--replicas=127.0.0.1",
              "--dispatchers=127.0.0.1")
          .requireSuccess();
      ProcessBuilder node =
          Programs.createLazyrepCommand(
              "node", "--config=" + directory.resolve("lazyrep.toml"), "--id=dispatcher-1");
      Collections.replaceAll(node.command(), Main.class.getName(), FailingNode.class.getName());
      // A release's class path lacks the test classes.
      node.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      ProgramResult result = Programs.run(node);
      assertThat(result.exitCode()).isEqualTo(70);
      assertThat(result.stderr()).contains("injected failure");
    }
  }
}
