package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Aborts the local transactions that keep the holder of a fence waiting. All writers of the fenced
 * table wait behind it, and on another replica the same transactions would not have delayed it.
 */
public final class LockWaitResolver {
  /** A dispatcher repeats its request more often than this while the statement runs. */
  private static final long REQUEST_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  private static final SqlError BLOCKED_FENCE_HOLDER =
      SqlError.of(
          SqlError.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent schema change or lock");

  /** The last request for a borrower, and the blockers that it found. */
  private record Request(long sentNanos, List<Borrower> blockers) {}

  private final BackendPool pool;
  private final ServerMonitor monitor;
  private final Scheduler scheduler;
  private final IntConsumer blockerListener;
  private final Map<Borrower, Request> requests = new HashMap<>();

  /** {@code blockerListener} gets the process id of each blocker, also outside the pool. */
  public LockWaitResolver(
      BackendPool pool, ServerMonitor monitor, Scheduler scheduler, IntConsumer blockerListener) {
    this.blockerListener = blockerListener;
    this.pool = pool;
    this.monitor = monitor;
    this.scheduler = scheduler;
  }

  /** Spares a blocker at its first appearance, and one that is itself running under a fence. */
  public void abortBlockers(Borrower waiter) {
    long sentNanos = scheduler.getNanoTime();
    scheduler.schedule(Duration.ofNanos(REQUEST_LIFETIME_NANOS), this::removeExpiredRequests);
    for (PooledBackend backend : pool.getBackends()) {
      if (backend.borrower == waiter) {
        monitor
            .findBlockers(List.of(backend.connection.getProcessId()))
            .thenAccept(processIds -> onBlockers(waiter, processIds, sentNanos));
      }
    }
  }

  private void onBlockers(Borrower waiter, List<Integer> processIds, long sentNanos) {
    processIds.forEach(blockerListener::accept);
    List<Borrower> blockers =
        processIds.stream()
            .<Borrower>mapMulti(
                (processId, consumer) -> {
                  PooledBackend backend = pool.findBackend(processId);
                  if (backend != null && backend.borrower != null) {
                    consumer.accept(backend.borrower);
                  }
                })
            .toList();
    Request previous = requests.put(waiter, new Request(sentNanos, blockers));
    for (Borrower blocker : blockers) {
      if (previous != null
          && previous.blockers().contains(blocker)
          && !requests.containsKey(blocker)) {
        blocker.abortWith(BLOCKED_FENCE_HOLDER);
      }
    }
  }

  private void removeExpiredRequests() {
    long nowNanos = scheduler.getNanoTime();
    requests.values().removeIf(request -> nowNanos - request.sentNanos() >= REQUEST_LIFETIME_NANOS);
  }
}
