package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Detects a server that accepts no new connections although its open ones still answer. */
public final class PostmasterMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final DiskQueue disk;
  private final Path dataDirectory;
  private final Path socket;
  private final Consumer<Throwable> failureHandler;
  private final Cancellable timer;
  private CompletableFuture<?> lastCheck = CompletableFuture.completedFuture(null);

  /** Reads files on {@code worker}, and calls {@code failureHandler} on {@code scheduler}. */
  public PostmasterMonitor(
      Scheduler scheduler,
      Executor worker,
      Path dataDirectory,
      Path socket,
      Consumer<Throwable> failureHandler) {
    disk = new DiskQueue(worker, scheduler);
    this.dataDirectory = dataDirectory;
    this.socket = socket;
    this.failureHandler = failureHandler;
    timer = scheduler.scheduleRepeating(CHECK_INTERVAL, this::checkServer);
  }

  public void close() {
    timer.cancel();
  }

  private void checkServer() {
    if (lastCheck.isDone()) {
      lastCheck =
          disk.supply(this::findProblem)
              .thenAccept(problem -> problem.map(IOException::new).ifPresent(failureHandler));
    }
  }

  private Optional<String> findProblem() throws IOException {
    if (PostmasterFile.read(dataDirectory).isEmpty()) {
      return Optional.of("PostgreSQL is shutting down");
    }
    return Files.notExists(socket)
        ? Optional.of("the socket " + socket + " of PostgreSQL was deleted")
        : Optional.empty();
  }
}
