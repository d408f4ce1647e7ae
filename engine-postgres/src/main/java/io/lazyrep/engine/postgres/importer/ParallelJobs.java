package io.lazyrep.engine.postgres.importer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Runs a blocking job for each of several items on a bounded number of threads. */
final class ParallelJobs {
  @FunctionalInterface
  interface Job<T> {
    void processItem(T item) throws IOException;
  }

  private ParallelJobs() {}

  /** After a failure no further job starts, and it is thrown once the running ones have ended. */
  static <T> void runJobs(Collection<T> items, int jobCount, Job<T> job) throws IOException {
    Queue<T> pending = new ConcurrentLinkedQueue<>(items);
    Runnable worker =
        () -> {
          try {
            for (T item = pending.poll(); item != null; item = pending.poll()) {
              job.processItem(item);
            }
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          } finally {
            pending.clear();
          }
        };
    try {
      CompletableFuture.allOf(
              Stream.generate(
                      () -> CompletableFuture.runAsync(worker, task -> new Thread(task).start()))
                  .limit(jobCount)
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof UncheckedIOException cause) {
        throw Objects.requireNonNull(cause.getCause());
      }
      throw failure;
    }
  }
}
