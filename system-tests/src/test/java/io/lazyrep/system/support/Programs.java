package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs external programs, among them {@code lazyrep} from the classes under test. */
public final class Programs {
  private static final Duration TIMEOUT = Duration.ofMinutes(8);

  /** The test runner selects the jars of the release, for which it has a class archive. */
  private static final String CLASS_PATH =
      System.getenv()
          .getOrDefault("LAZYREP_TEST_CLASS_PATH", System.getProperty("java.class.path"));

  private Programs() {}

  /** Prepares {@code lazyrep arguments}, without the build that {@code bin/lazyrep} would run. */
  public static ProcessBuilder createLazyrepCommand(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "io.lazyrep.cli.Main"));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", CLASS_PATH);
    builder.environment().put("LC_ALL", "C.UTF-8");
    return builder;
  }

  public static ProgramResult runLazyrep(String... arguments) {
    return run(createLazyrepCommand(arguments));
  }

  /** Runs the program to its end, with an empty standard input unless that is redirected. */
  public static ProgramResult run(ProcessBuilder builder) {
    try {
      File stdout = File.createTempFile("lazyrep-stdout", null);
      File stderr = File.createTempFile("lazyrep-stderr", null);
      Process process = builder.redirectOutput(stdout).redirectError(stderr).start();
      try {
        process.getOutputStream().close();
        boolean hasExited = process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(hasExited)
            .as("%s exited; stderr: %s", builder.command(), readText(stderr))
            .isTrue();
        return new ProgramResult(process.exitValue(), readText(stdout), readText(stderr));
      } finally {
        process.destroyForcibly();
        Files.delete(stdout.toPath());
        Files.delete(stderr.toPath());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      throw new AssertionError("interrupted while running " + builder.command(), exception);
    }
  }

  private static String readText(File file) throws IOException {
    return new String(Files.readAllBytes(file.toPath()), StandardCharsets.UTF_8);
  }
}
