package io.lazyrep.engine.postgres.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/**
 * Lets the applier and the agent run before the backends of clients, which outnumber them on a busy
 * replica and then wait for them. See journal/backend-priority.md.
 */
public final class BackendPriority {
  static final int NICENESS = 10;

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
          } catch (IOException exception) {
            LoggerFactory.getLogger(BackendPriority.class)
                .warn("cannot run renice: {}", exception.getMessage());
          }
        },
        THREAD);
  }
}
