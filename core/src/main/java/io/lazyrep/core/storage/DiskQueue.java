package io.lazyrep.core.storage;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs blocking file operations outside an event loop, one at a time and in order, and reports
 * their results on that loop.
 *
 * @param worker one thread, or the loop itself in a simulation
 */
public record DiskQueue(Executor worker, Executor loop) {
  /** A blocking operation with a result. */
  @FunctionalInterface
  public interface Operation<T> {
    T call() throws IOException;
  }

  /** A blocking operation. */
  @FunctionalInterface
  public interface Action {
    void run() throws IOException;
  }

  /** A failure is thrown on the loop, which stops the process. */
  public <T> void submit(Operation<T> operation, Consumer<T> onResult) {
    submit(
        operation,
        onResult,
        failure -> {
          throw new IllegalStateException("a file operation failed: " + failure, failure);
        });
  }

  public <T> void submit(
      Operation<T> operation, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    worker.execute(
        () -> {
          T result;
          try {
            result = operation.call();
          } catch (IOException | RuntimeException | Error failure) {
            loop.execute(() -> onFailure.accept(failure));
            return;
          }
          loop.execute(() -> onResult.accept(result));
        });
  }

  /** A failure is thrown on the loop, which stops the process. */
  public void run(Action action, Runnable onCompletion) {
    submit(toOperation(action), ignored -> onCompletion.run());
  }

  public void run(Action action, Runnable onCompletion, Consumer<Throwable> onFailure) {
    submit(toOperation(action), ignored -> onCompletion.run(), onFailure);
  }

  public <T> CompletableFuture<T> supply(Operation<T> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    submit(operation, result::complete, result::completeExceptionally);
    return result;
  }

  public CompletableFuture<Void> perform(Action action) {
    return supply(toOperation(action)).thenApply(ignored -> null);
  }

  private static Operation<Boolean> toOperation(Action action) {
    return () -> {
      action.run();
      return true;
    };
  }
}
