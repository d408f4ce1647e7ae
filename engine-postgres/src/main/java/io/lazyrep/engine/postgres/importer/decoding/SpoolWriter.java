package io.lazyrep.engine.postgres.importer.decoding;

import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pg_recvlogical running, which appends a slot's messages to files and confirms only what it
 * has synced. The source therefore retains no WAL for changes that still wait to be applied.
 *
 * <p>Each run of the program writes through a symbolic link of its own. To start a new file, the
 * link is replaced and SIGHUP makes the program open it again.
 */
public final class SpoolWriter implements AutoCloseable {
  /** Creates the process of pg_recvlogical that writes to {@code file}. */
  @FunctionalInterface
  public interface Receiver {
    ProcessBuilder createProcess(Path file) throws IOException;
  }

  static final String FILE_SUFFIX = ".changes";

  private static final long MAX_FILE_BYTES = 64 << 20;
  private static final int RUN_NUMBER_DIGITS = 8;

  /** Restarts, one each second, without a new file. */
  private static final int MAX_FAILED_RUNS = 15;

  /** Each line of input rotates the file, and its end kills the program, also if the JVM dies. */
  private static final String WATCHER_SCRIPT =
      """
      exec 8<&0
      ( (trap '' HUP INT TERM; while read -r line <&8; do kill -HUP $$; done
         kill -KILL $$) >/dev/null 2>&1 & )
      exec "$@" 8<&- </dev/null""";

  private final Path directory;
  private final Receiver receiver;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private @Nullable Process process;
  private int runNumber;
  private int fileNumber;
  private int failedRunCount;
  private String lastFailure = "";

  public SpoolWriter(Path directory, Receiver receiver) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.receiver = receiver;
    for (Path entry : RecordFiles.listDirectory(directory)) {
      runNumber = Integer.parseInt(entry.getFileName().toString(), 0, RUN_NUMBER_DIGITS, 10);
    }
    timer.scheduleWithFixedDelay(this::superviseProcess, 0, 1, TimeUnit.SECONDS);
  }

  /** Throws if the slot's messages have stopped arriving. */
  public synchronized void requireRunning() throws IOException {
    if (failedRunCount >= MAX_FAILED_RUNS) {
      throw new IOException("cannot receive the changes of the source: " + lastFailure);
    }
  }

  private synchronized void superviseProcess() {
    try {
      if (timer.isShutdown()) {
        return;
      } else if (process == null || !process.isAlive()) {
        restartProcess();
      } else if (getFile().toFile().length() > 0) {
        failedRunCount = 0;
        if (getFile().toFile().length() >= MAX_FILE_BYTES) {
          fileNumber++;
          replaceLink();
          process.getOutputStream().write('\n');
          process.getOutputStream().flush();
        }
      }
    } catch (IOException exception) {
      failedRunCount++;
      lastFailure = exception.toString();
    }
  }

  private void restartProcess() throws IOException {
    if (process != null) {
      process = null;
      failedRunCount++;
      lastFailure =
          new String(Files.readAllBytes(getRunFile(".log")), StandardCharsets.UTF_8).strip();
      Files.delete(getRunFile(".log"));
      Files.delete(getRunFile(".link"));
    }
    runNumber++;
    fileNumber = 0;
    replaceLink();
    ProcessBuilder builder = receiver.createProcess(getRunFile(".link"));
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", WATCHER_SCRIPT, "sh"));
    command.addAll(builder.command());
    process = builder.command(command).redirectOutput(getRunFile(".log").toFile()).start();
  }

  private void replaceLink() throws IOException {
    Files.move(
        Files.createSymbolicLink(getRunFile(".new"), getFile().getFileName()),
        getRunFile(".link"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getFile() {
    return getRunFile("-%08d%s".formatted(fileNumber, FILE_SUFFIX));
  }

  private Path getRunFile(String suffix) {
    return directory.resolve("%08d%s".formatted(runNumber, suffix));
  }

  @Override
  public synchronized void close() throws IOException {
    timer.shutdown();
    if (process != null && process.isAlive()) {
      process.getOutputStream().close();
      process.onExit().join();
    }
  }
}
