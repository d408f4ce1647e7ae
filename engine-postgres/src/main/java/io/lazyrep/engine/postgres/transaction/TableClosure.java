package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.home.HeldLocks;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.RelationLock;
import io.lazyrep.replica.engine.HomeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a transaction under the lease give up its native locks before its writeset is applied. The
 * agent admits no new request on its tables. This class deals with those admitted earlier:
 *
 * <ul>
 *   <li>A request that waits for one of its locks is undone. Without a {@link RunSavepoint}, its
 *       transaction is aborted.
 *   <li>A request at READ COMMITTED that may use the tables gets a short time to end. Each request
 *       that still runs continues, and is undone at its end unless it has not used them.
 *   <li>A transaction with a locking cursor on the tables is aborted, because the applier can
 *       replace a row without a link from its old version.
 * </ul>
 */
final class TableClosure {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(100);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final PostgresTransaction transaction;
  private final TransactionServices services;
  private final PooledBackend backend;
  private final Runnable continuation;
  private final long deadlineNanos;
  private final Catalog catalog;
  private TableSet tables = TableSet.NONE;
  private List<RelationLock> ownLocks = List.of();

  /** {@code continuation} must roll back. It does not run if the transaction ends before. */
  TableClosure(
      PostgresTransaction transaction, TransactionServices services, Runnable continuation) {
    this.transaction = transaction;
    this.services = services;
    this.continuation = continuation;
    backend = transaction.getBackend();
    catalog = services.getDatabase().getCatalog();
    deadlineNanos = services.getScheduler().getNanoTime() + DRAIN_TIMEOUT.toNanos();
  }

  void closeTables(HomeContext home) {
    transaction.continueAfter(
        services.getPool().readRelationLocks(backend),
        locks -> {
          ownLocks = locks;
          tables = HeldLocks.of(locks, catalog).modified();
          home.closeTables(tables);
          drainRequests();
        });
  }

  /** See {@link HeldLocks#listProtectedTables}. */
  TableSet listProtectedTables(boolean allowsReferences) {
    return HeldLocks.listProtectedTables(ownLocks, catalog, allowsReferences);
  }

  private void drainRequests() {
    transaction.continueAfter(
        services.getPool().readBlockersByWaiter(),
        blockersByWaiter -> {
          listOthers().forEach(other -> interruptIfBlocked(other, blockersByWaiter));
          if (services.getScheduler().getNanoTime() - deadlineNanos < 0
              && listOthers().stream()
                  .anyMatch(other -> other.isReadCommitted() && other.mayRunOn(tables))) {
            CompletableFuture<Void> delay = new CompletableFuture<>();
            services.getScheduler().schedule(POLL_INTERVAL, () -> delay.complete(null));
            transaction.continueAfter(delay, elapsed -> drainRequests());
          } else {
            releaseLocks();
          }
        });
  }

  private void interruptIfBlocked(LeasedLocks other, Map<Integer, List<Integer>> blockersByWaiter) {
    PostgresTransaction waiter = other.getTransaction();
    if (waiter.getState() == TransactionState.RUNNING
        && blockersByWaiter
            .getOrDefault(waiter.getBackend().connection.getProcessId(), List.of())
            .contains(backend.connection.getProcessId())) {
      other.interruptRun();
    }
  }

  private void releaseLocks() {
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (LeasedLocks other : listOthers()) {
      if (other.mayRunOn(tables)) {
        other.addClosedTables(tables, ownLocks);
      } else if (other.mayHaveLockingCursor()) {
        checks.add(abortIfRowLocker(other.getTransaction()));
      }
    }
    // The reply proves that the backend had its locks until the tables were closed.
    checks.add(backend.connection.sync());
    transaction.continueAfter(
        CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new)),
        checked -> continuation.run());
  }

  private CompletableFuture<Void> abortIfRowLocker(PostgresTransaction other) {
    return readLocks(other.getBackend())
        .thenAccept(
            locks -> {
              if (locks.rowLocked().overlaps(tables)) {
                other.abortWith(ExecutionErrors.BLOCKED_APPLIER);
              }
            });
  }

  private CompletableFuture<HeldLocks> readLocks(PooledBackend holder) {
    return services
        .getPool()
        .readRelationLocks(holder)
        .thenApply(locks -> HeldLocks.of(locks, services.getDatabase().getCatalog()));
  }

  private List<LeasedLocks> listOthers() {
    return services.getLeaseUsers().listOthers(transaction);
  }
}
