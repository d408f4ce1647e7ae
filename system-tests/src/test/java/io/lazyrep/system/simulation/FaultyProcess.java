package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.runtime.InjectedFault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Runs a simulation in a process of its own, because an injected fault applies to all of one. */
final class FaultyProcess {
  private FaultyProcess() {}

  /** Returns the output of {@code mainClass}, which gets {@code directory} and must fail. */
  static String runUntilFailure(InjectedFault fault, Class<?> mainClass, Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dlazyrep.injected_faults=" + fault,
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isNotZero();
    return output;
  }
}
