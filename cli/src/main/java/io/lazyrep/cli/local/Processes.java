package io.lazyrep.cli.local;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.error.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Inspects and signals processes of this machine. */
public final class Processes {
  private Processes() {}

  /** Returns the command line, which is empty once the process has exited, reaped or not. */
  static List<String> readCommandLine(long pid) {
    String text = readProcFile(pid, "cmdline");
    return text.isEmpty() ? List.of() : List.of(text.split("\0", -1));
  }

  /** Whether any thread of the process is left. Until then it may hold files and ports. */
  public static boolean isRunning(ProcessHandle process) {
    String status = readProcFile(process.pid(), "status");
    boolean isZombie = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    return process.isAlive() && !isZombie;
  }

  /** Whether the process has received SIGSTOP and no SIGCONT. */
  public static boolean isPaused(ProcessHandle process) {
    return readProcFile(process.pid(), "status").contains("State:\tT");
  }

  /** Returns the numbers of the cores that this process may run on. */
  static List<Integer> listAllowedCores() {
    String prefix = "Cpus_allowed:";
    BigInteger mask =
        readProcFile(ProcessHandle.current().pid(), "status")
            .lines()
            .filter(line -> line.startsWith(prefix))
            .map(
                line ->
                    new BigInteger(line.substring(prefix.length()).strip().replace(",", ""), 16))
            .findAny()
            .orElse(BigInteger.ZERO);
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
  }

  /** Sends {@code signal}, such as {@code CONT}. Processes that have exited are ignored. */
  public static void sendSignal(String signal, List<ProcessHandle> processes) {
    // Java can send only SIGTERM and SIGKILL, and kill(1) is not installed everywhere.
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\"", "sh", signal));
    processes.stream()
        .filter(ProcessHandle::isAlive)
        .forEach(process -> command.add(Long.toString(process.pid())));
    try {
      new ProcessBuilder(command)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns {@code processes}, followed by their descendants. */
  public static List<ProcessHandle> addDescendants(List<ProcessHandle> processes) {
    return Stream.concat(processes.stream(), processes.stream().flatMap(ProcessHandle::descendants))
        .distinct()
        .toList();
  }

  /** Sends SIGTERM, resumes paused processes, and kills those left after {@code timeout}. */
  static void stop(List<ProcessHandle> processes, Duration timeout) {
    if (processes.isEmpty()) {
      return;
    }
    List<ProcessHandle> trees = addDescendants(processes);
    processes.forEach(ProcessHandle::destroy);
    sendSignal("CONT", trees);
    if (!waitForExit(trees, timeout)) {
      kill(trees);
    }
  }

  /** Sends SIGKILL, and returns once all {@code processes} have exited. */
  public static void kill(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!waitForExit(processes, Duration.ofSeconds(30))) {
      throw new CommandException(
          "cannot kill processes " + processes.stream().filter(Processes::isRunning).toList());
    }
  }

  private static boolean waitForExit(List<ProcessHandle> processes, Duration timeout) {
    return Polling.waitUntil(timeout, () -> processes.stream().noneMatch(Processes::isRunning));
  }

  private static String readProcFile(long pid, String name) {
    try {
      byte[] content = Files.readAllBytes(Path.of("/proc", Long.toString(pid), name));
      return new String(content, StandardCharsets.UTF_8);
    } catch (IOException exited) {
      return "";
    }
  }
}
