package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A program that runs beside a test, with its standard output and error in one file. */
public final class BackgroundProgram implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path outputFile;
  private final Process process;

  public BackgroundProgram(ProcessBuilder builder, Path directory) throws IOException {
    outputFile = Files.createTempFile(directory, "output", ".txt");
    process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
  }

  public void waitForOutput(String expectedText) {
    Polling.waitUntil(TIMEOUT, () -> !process.isAlive() || readOutput().contains(expectedText));
    assertThat(readOutput()).contains(expectedText);
  }

  /** Returns the output. */
  public String waitForExit(int expectedExitCode) {
    assertThat(Polling.waitUntil(TIMEOUT, () -> !process.isAlive())).as(readOutput()).isTrue();
    assertThat(process.exitValue()).as(readOutput()).isEqualTo(expectedExitCode);
    return readOutput();
  }

  private String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Sends SIGKILL, and waits for the exit. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
