package io.lazyrep.replica;

import io.lazyrep.core.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Continues after the futures of an engine. */
final class Futures {
  private Futures() {}

  /**
   * Runs one of the callbacks as a task of {@code scheduler}. Unlike in a dependent future, a bug
   * in a callback then stops the process instead of vanishing.
   */
  static void continueOn(
      Scheduler scheduler,
      CompletableFuture<?> future,
      Runnable successCallback,
      Consumer<Throwable> failureCallback) {
    future.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            scheduler.execute(successCallback);
          } else {
            Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null
                    ? failure.getCause()
                    : failure;
            scheduler.execute(() -> failureCallback.accept(cause));
          }
        });
  }
}
