package io.lazyrep.engine.postgres.changes;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Helpers for the asynchronous steps of capture and apply. */
public final class Futures {
  private Futures() {}

  /** Runs {@code action} for one item after another, until one fails. */
  public static <T> CompletableFuture<Void> forEachInOrder(
      Iterable<T> items, Function<T, CompletableFuture<?>> action) {
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    for (T item : items) {
      previous = previous.thenCompose(ignored -> action.apply(item));
    }
    return previous.thenAccept(ignored -> {});
  }

  /**
   * Runs {@code computation} at once, or on a worker thread if it processes more than {@link
   * Changes#MAX_INLINE_BYTES}. The future completes on {@code eventLoop} in both cases.
   */
  public static <T> CompletableFuture<T> compute(
      long byteCount, Executor eventLoop, Supplier<T> computation) {
    if (byteCount <= Changes.MAX_INLINE_BYTES) {
      return CompletableFuture.supplyAsync(computation, Runnable::run);
    }
    return CompletableFuture.supplyAsync(computation)
        .whenCompleteAsync((result, failure) -> {}, eventLoop);
  }

  /** Returns the exception that a dependent stage has wrapped. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
