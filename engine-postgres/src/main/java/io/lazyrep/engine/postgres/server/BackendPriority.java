package io.lazyrep.engine.postgres.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Lets the applier and the agent run before the backends of clients, which outnumber them on a busy
 * replica and then wait for them. See journal/backend-priority.md.
 */
public final class BackendPriority {
  static final int NICENESS = 10;

  /** The kernel accepts one change of an autogroup per 100 ms from unprivileged processes. */
  private static final Duration GROUP_CHANGE_INTERVAL = Duration.ofMillis(110);

  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("renice", true));

  private BackendPriority() {}

  /** Lowers the CPU priority of a process. A failure only costs speed, so it is logged. */
  public static CompletableFuture<Void> lowerPriority(long processId) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            new ProcessBuilder(
                    "renice", "-n", Integer.toString(NICENESS), "-p", Long.toString(processId))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .onExit()
                .join();
            lowerGroupPriority(processId);
          } catch (IOException exception) {
            LoggerFactory.getLogger(BackendPriority.class)
                .warn("cannot lower the priority of a backend: {}", exception.getMessage());
          }
        },
        THREAD);
  }

  /**
   * Each backend is a session leader. With Linux's autogroup scheduling, a session therefore has a
   * share of its own, and the niceness of its process has no effect.
   */
  private static void lowerGroupPriority(long processId) throws IOException {
    Path file = Path.of("/proc", Long.toString(processId), "autogroup");
    if (Files.exists(file)) {
      Files.writeString(file, Integer.toString(NICENESS), StandardOpenOption.WRITE);
      LockSupport.parkNanos(GROUP_CHANGE_INTERVAL.toNanos());
    }
  }
}
