package io.lazyrep.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Operations that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /**
   * Runs one of the callbacks as a task of {@code scheduler}. Unlike in a dependent future, a bug
   * in a callback then stops the process instead of vanishing.
   */
  public static void continueOn(
      Scheduler scheduler,
      CompletableFuture<?> future,
      Runnable successCallback,
      Consumer<Throwable> failureCallback) {
    future.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            scheduler.execute(successCallback);
          } else {
            scheduler.execute(() -> failureCallback.accept(unwrap(failure)));
          }
        });
  }

  /** Runs {@code action} for one item after another, until one fails. */
  public static <T> CompletableFuture<Void> forEachInOrder(
      Iterable<T> items, Function<T, CompletableFuture<?>> action) {
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    for (T item : items) {
      previous = previous.thenCompose(ignored -> action.apply(item));
    }
    return previous.thenAccept(ignored -> {});
  }

  /** Returns the exception that a dependent stage has wrapped. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
