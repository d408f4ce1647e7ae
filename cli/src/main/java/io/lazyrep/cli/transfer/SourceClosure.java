package io.lazyrep.cli.transfer;

import io.lazyrep.engine.postgres.migration.SourcePublication;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The time in which the source is closed to its clients. Unless {@link #makePermanent} comes first,
 * it ends at a timeout, whatever the cutover is waiting for, or when the JVM is asked to exit.
 */
final class SourceClosure implements AutoCloseable {
  private final SourcePublication publication;
  private final Duration timeout;
  private final Thread shutdownHook = new Thread(this::cancelClosure);
  private boolean isCancelled;
  private boolean isPermanent;

  SourceClosure(SourcePublication publication, Duration timeout) {
    this.publication = publication;
    this.timeout = timeout;
  }

  void closeSource() throws IOException {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(this::cancelClosure);
    publication.closeDatabase();
  }

  /** Returns false if the source has been opened again. */
  synchronized boolean makePermanent() throws IOException {
    if (!isCancelled) {
      publication.markCutOver();
      isPermanent = true;
    }
    return isPermanent;
  }

  private synchronized void cancelClosure() {
    if (!isPermanent && !isCancelled) {
      isCancelled = true;
      try {
        publication.reopenDatabase();
        System.out.println("The source is open again");
      } catch (IOException failure) {
        System.err.println("lazyrep: cannot open the source again: " + failure.getMessage());
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    if (!isPermanent) {
      // Also after a cancellation, which can have preceded the closing.
      isCancelled = true;
      publication.reopenDatabase();
    }
  }
}
