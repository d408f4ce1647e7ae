package io.lazyrep.engine.postgres.connection;

import io.lazyrep.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Repeats work of the agent that has failed because a client's transaction fills the server's lock
 * table. It belongs to one event loop.
 */
public final class LockTableRecovery {
  private static final long RETRY_DELAY_MILLIS = 50;

  /** Limits the attempts of work that exceeds the table by itself. */
  private static final int MAX_ATTEMPTS_WITHOUT_HOLDER = 5;

  private final ScheduledExecutorService eventLoop;
  private Supplier<CompletableFuture<Boolean>> holderAborter =
      () -> CompletableFuture.completedFuture(false);

  public LockTableRecovery(ScheduledExecutorService eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** {@code aborter} aborts a transaction with too many locks, and reports whether it found one. */
  public void setHolderAborter(Supplier<CompletableFuture<Boolean>> aborter) {
    holderAborter = aborter;
  }

  /** Runs {@code work}, which must have no effect once {@code connection} has rolled back. */
  public <T> CompletableFuture<T> runWork(
      BackendConnection connection, Supplier<CompletableFuture<T>> work) {
    return runAttempt(connection, work, MAX_ATTEMPTS_WITHOUT_HOLDER);
  }

  private <T> CompletableFuture<T> runAttempt(
      BackendConnection connection, Supplier<CompletableFuture<T>> work, int remainingAttempts) {
    return work.get()
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof PostgresException error)
                  || !error.isLockTableFull()
                  || remainingAttempts == 1) {
                return CompletableFuture.failedFuture(failure);
              }
              return connection
                  .executeScript("ROLLBACK")
                  .thenCompose(rolledBack -> holderAborter.get())
                  .thenComposeAsync(
                      hasHolder ->
                          runAttempt(
                              connection,
                              work,
                              hasHolder ? remainingAttempts : remainingAttempts - 1),
                      task -> eventLoop.schedule(task, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
            });
  }
}
