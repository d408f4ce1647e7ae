package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.ServerMonitor;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Aborts the local transactions whose locks the applier or a large transaction waits for. */
public final class BlockerResolver {
  /** Most batches are applied within this time, and then cost no poll. */
  private static final Duration FIRST_POLL_DELAY = Duration.ofMillis(2);

  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(16);

  /** Without a local transaction, only a rare blocker such as autovacuum is possible. */
  private static final Duration IDLE_POLL_DELAY = Duration.ofMillis(100);

  /** No commit waits for a large transaction, so a short one may end by itself. */
  private static final Duration EARLY_POLL_DELAY = Duration.ofMillis(20);

  /** A statement that ignores cancellation for this long loses its backend. */
  private static final Duration TERMINATION_DELAY = Duration.ofMillis(100);

  private final ReplicatedDatabase database;
  private final BackendPool pool;
  private final ServerMonitor monitor;
  private final Scheduler scheduler;
  private final Counter aborts;

  /** When each current blocker was first seen, by process id. */
  private final Map<Integer, Long> blockerNanos = new HashMap<>();

  private final List<Integer> watchedProcessIds = new ArrayList<>();
  private IntConsumer otherBlockerListener = processId -> {};
  private long busySinceNanos;
  private boolean isWatching;
  private boolean isWatchingEarly;
  private boolean isClosed;

  public BlockerResolver(
      ReplicatedDatabase database,
      BackendPool pool,
      ServerMonitor monitor,
      Scheduler scheduler,
      MeterRegistry metrics) {
    this.database = database;
    this.pool = pool;
    this.monitor = monitor;
    this.scheduler = scheduler;
    aborts = metrics.counter("lazyrep.postgres.applier_blockers_aborted");
    database.setApplierBusyListener(this::onApplierBusy);
    database.getLockTableRecovery().setHolderAborter(this::abortLargestLockHolder);
    database.getEarlyApplier().setStartListener(this::onEarlyApply);
    onEarlyApply();
  }

  /** The listener gets the process id of each blocker that is no backend of the pool. */
  public void setOtherBlockerListener(IntConsumer listener) {
    otherBlockerListener = listener;
  }

  /** Treats the backend {@code processId} as the applier until {@code queries} completes. */
  public <T> CompletableFuture<T> watchQueries(Integer processId, CompletableFuture<T> queries) {
    watchedProcessIds.add(processId);
    onApplierBusy();
    return queries.whenComplete((result, failure) -> watchedProcessIds.remove(processId));
  }

  public void close() {
    isClosed = true;
  }

  private void onApplierBusy() {
    busySinceNanos = scheduler.getNanoTime();
    blockerNanos.clear();
    if (!isWatching) {
      isWatching = true;
      scheduler.schedule(FIRST_POLL_DELAY, this::poll);
    }
  }

  private void poll() {
    List<Integer> processIds = new ArrayList<>(watchedProcessIds);
    if (database.isApplierBusy()) {
      processIds.addAll(database.listBusyApplierProcessIds());
    }
    if (isClosed || processIds.isEmpty()) {
      isWatching = false;
      return;
    }
    long startNanos = scheduler.getNanoTime();
    Duration busyTime = Duration.ofNanos(startNanos - busySinceNanos);
    if (busyTime.compareTo(FIRST_POLL_DELAY) < 0) {
      scheduler.schedule(FIRST_POLL_DELAY.minus(busyTime), this::poll);
      return;
    }
    if (busyTime.compareTo(IDLE_POLL_DELAY) < 0 && !pool.hasBusyBackend()) {
      schedulePoll(busyTime);
      return;
    }
    findBlockers(processIds)
        .thenAccept(
            blockers -> {
              blockerNanos.keySet().retainAll(blockers);
              blockers.forEach(database.getEarlyApplier()::preemptApply);
              blockers.forEach(processId -> resolveBlocker(processId, startNanos));
              schedulePoll(blockers.isEmpty() ? busyTime.dividedBy(2) : Duration.ofMillis(1));
            });
  }

  /** All builds share the key connection, and one that waits for its own lock ends by itself. */
  private CompletableFuture<List<Integer>> findBlockers(List<Integer> processIds) {
    int keyProcessId = database.getKeyProcessId();
    if (!processIds.contains(keyProcessId)) {
      return monitor.findBlockers(processIds);
    }
    return monitor
        .findBlockers(processIds.stream().filter(id -> id != keyProcessId).toList())
        .thenCombine(
            monitor.findBlockers(List.of(keyProcessId)),
            (blockers, keyBlockers) ->
                Stream.concat(
                        blockers.stream(),
                        keyBlockers.stream().filter(id -> !isBuildingWithLocks(id)))
                    .distinct()
                    .toList());
  }

  private boolean isBuildingWithLocks(int processId) {
    PooledBackend backend = pool.findBackend(processId);
    return backend != null && backend.borrower != null && backend.borrower.isBuildingWithLocks();
  }

  private void onEarlyApply() {
    if (!isWatchingEarly) {
      isWatchingEarly = true;
      scheduler.schedule(EARLY_POLL_DELAY, this::pollEarly);
    }
  }

  /** The certifier has locked what it waits for, so a local writer could not commit anyway. */
  private void pollEarly() {
    List<Integer> processIds = database.getEarlyApplier().listProcessIds();
    if (isClosed || processIds.isEmpty()) {
      isWatchingEarly = false;
      return;
    }
    long startNanos = scheduler.getNanoTime();
    Futures.forEachInOrder(
            processIds,
            waiter ->
                monitor
                    .findBlockers(List.of(waiter))
                    .thenAccept(
                        blockers -> {
                          for (int blocker : blockers) {
                            database.getEarlyApplier().resolveWait(waiter, blocker);
                            resolveBlocker(blocker, startNanos);
                          }
                        }))
        .thenRun(() -> scheduler.schedule(EARLY_POLL_DELAY, this::pollEarly));
  }

  /** Returns a future of whether a client's backend exceeds its share of the lock table. */
  private CompletableFuture<Boolean> abortLargestLockHolder() {
    long startNanos = scheduler.getNanoTime();
    return monitor
        .findExcessiveLockHolders()
        .thenApply(
            processIds -> {
              for (int processId : processIds) {
                PooledBackend backend = pool.findBackend(processId);
                if (backend != null) {
                  if (backend.ownerChangeNanos - startNanos <= 0) {
                    abortHolder(backend, startNanos, ExecutionErrors.LOCK_TABLE_FULL);
                  }
                  return true;
                }
              }
              return false;
            });
  }

  private void schedulePoll(Duration delay) {
    scheduler.schedule(Collections.min(List.of(delay, MAX_POLL_DELAY)), this::poll);
  }

  private void resolveBlocker(int processId, long pollNanos) {
    PooledBackend backend = pool.findBackend(processId);
    if (backend == null) {
      otherBlockerListener.accept(processId);
    }
    // A backend that has changed its owner since the poll was sent no longer holds that lock.
    if (backend == null || backend.ownerChangeNanos - pollNanos > 0) {
      return;
    }
    if (backend.borrower == null || !backend.borrower.tryUndoRun()) {
      abortHolder(backend, pollNanos, ExecutionErrors.BLOCKED_APPLIER);
    }
  }

  private void abortHolder(PooledBackend backend, long pollNanos, SqlError error) {
    int processId = backend.connection.getProcessId();
    long firstSeenNanos = blockerNanos.computeIfAbsent(processId, key -> pollNanos);
    if (backend.borrower != null) {
      aborts.increment();
      blockerNanos.put(processId, pollNanos);
      if (!backend.connection.isIdle() && !backend.borrower.isCommitPending()) {
        backend.startCancelling();
      }
      backend.borrower.interruptWith(error);
    } else if (pollNanos - firstSeenNanos
        > backend.getTerminationDelay(TERMINATION_DELAY).toNanos()) {
      backend.terminate();
    }
  }
}
