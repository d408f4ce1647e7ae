package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps the waiters for locks from using all backends. Beyond half of the interactive capacity, the
 * newest ones that can start again are rolled back and wait here. They take turns in a further
 * quarter, which shows whether their locks are free, and the last quarter stays for new
 * transactions. A waiter in a later statement cannot start again, and is aborted only instead of a
 * transaction that would get no backend.
 */
public final class LockWaiterQueue {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** The least time here while half of the capacity is in use. */
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private static final SqlError TOO_MANY_WAITERS =
      new SqlError(
          SqlError.CANNOT_CONNECT_NOW,
          "the transaction was aborted because the waiters for locks use all connections",
          null,
          "Retry the transaction, or raise " + PostgresSettings.MAX_CONNECTIONS.key() + ".");

  private final BackendPool pool;
  private final ServerMonitor monitor;
  private final Scheduler scheduler;
  private final int suspensionThreshold;
  private final int retryThreshold;
  private final Cancellable timer;

  /** The time of the suspension by the task that ends it, the oldest first. */
  private final Map<Runnable, Long> suspensionNanos = new LinkedHashMap<>();

  private boolean isQueryRunning;

  LockWaiterQueue(
      BackendPool pool, ServerMonitor monitor, Scheduler scheduler, int maxInteractiveCount) {
    this.pool = pool;
    this.monitor = monitor;
    this.scheduler = scheduler;
    suspensionThreshold = maxInteractiveCount / 2;
    retryThreshold = maxInteractiveCount * 3 / 4;
    timer = scheduler.scheduleRepeating(CHECK_INTERVAL, this::checkCapacity);
  }

  /** Runs {@code restart} later, unless the result is cancelled. */
  public Cancellable add(Runnable restart) {
    suspensionNanos.put(restart, scheduler.getNanoTime());
    return () -> suspensionNanos.remove(restart);
  }

  void close() {
    timer.cancel();
  }

  private void checkCapacity() {
    long nowNanos = scheduler.getNanoTime();
    resumeWaiters(nowNanos);
    if (!isQueryRunning && pool.countInteractiveBackends() > suspensionThreshold) {
      isQueryRunning = true;
      monitor
          .findLockWaiters()
          .thenAccept(processIds -> suspendWaiters(processIds, nowNanos))
          .whenComplete((result, failure) -> isQueryRunning = false);
    }
  }

  /** One that is due resumes in any case, so that other transactions cannot starve the queue. */
  private void resumeWaiters(long nowNanos) {
    for (boolean isFirst = true; !suspensionNanos.isEmpty(); isFirst = false) {
      Map.Entry<Runnable, Long> oldest = suspensionNanos.entrySet().iterator().next();
      boolean isDue = nowNanos - oldest.getValue() >= RETRY_DELAY_NANOS;
      int usedCount = pool.countInteractiveBackends() + pool.getWaiterCount();
      if (isDue ? !isFirst && usedCount >= retryThreshold : usedCount >= suspensionThreshold) {
        return;
      }
      Runnable restart = oldest.getKey();
      suspensionNanos.remove(restart);
      restart.run();
    }
  }

  private void suspendWaiters(List<Integer> processIds, long queryNanos) {
    int excessCount = pool.countInteractiveBackends() - suspensionThreshold;
    List<Borrower> waiters = new ArrayList<>();
    for (int processId : processIds) {
      PooledBackend backend = pool.findBackend(processId);
      if (backend != null
          && backend.ownerChangeNanos - queryNanos < 0
          && backend.borrower != null) {
        waiters.add(backend.borrower);
      }
    }
    // A holder of advisory locks can be in a deadlock, which is found only while it has a backend.
    removeOldest(waiters, Borrower::hasAdvisoryLocks);
    // Each turn restarts the timer of the backend.
    removeOldest(waiters, Borrower::needsBackendForLockTimeout);
    long expiringCount = pool.countExpiringWaiters(queryNanos);
    List<Borrower> remainingWaiters = new ArrayList<>();
    for (Borrower waiter : waiters) {
      if (excessCount > 0 && waiter.trySuspend()) {
        excessCount--;
        expiringCount--;
      } else {
        remainingWaiters.add(waiter);
      }
    }
    remainingWaiters.stream()
        .limit(Math.max(0, expiringCount))
        .forEach(waiter -> waiter.abortWith(TOO_MANY_WAITERS));
  }

  /** Removes the last matches from {@code waiters}, up to a quarter of the capacity. */
  private void removeOldest(List<Borrower> waiters, Predicate<Borrower> predicate) {
    List<Borrower> matches = waiters.stream().filter(predicate).toList();
    waiters.removeAll(
        matches.subList(Math.max(0, matches.size() - suspensionThreshold / 2), matches.size()));
  }
}
