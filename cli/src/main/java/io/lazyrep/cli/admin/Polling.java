package io.lazyrep.cli.admin;

import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Blocking waits for commands, which have no event loop of their own to keep responsive. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(25);

  private Polling() {}

  /** Returns whether {@code condition} became true. It is evaluated at least once. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline >= 0) {
        return false;
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
    return true;
  }

  public static void sleep(Duration duration) {
    waitUntil(duration, () -> false);
  }

  /**
   * Blocks until all {@code futures} are done, normally or not, or {@code timeout} has passed. It
   * adds no dependent stage, which a pending future would retain after each call.
   */
  public static void waitForAll(
      Duration timeout, Collection<? extends CompletableFuture<?>> futures) {
    long deadline = System.nanoTime() + timeout.toNanos();
    for (CompletableFuture<?> future : futures) {
      try {
        future.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted while waiting for " + timeout, exception);
      } catch (ExecutionException | CancellationException | TimeoutException ignored) {
        // The caller reads the state of each future.
      }
    }
  }

  /** Cancels {@code future} if it is pending, and returns its value if it has one. */
  public static <T> Optional<T> takeResult(CompletableFuture<T> future) {
    future.cancel(false);
    return future.isCompletedExceptionally() ? Optional.empty() : Optional.of(future.join());
  }
}
