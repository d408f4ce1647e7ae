package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Frees the backends of long idle transactions for the transactions that wait for one. */
final class IdleTransactionEvictor {
  private static final SqlError EVICTED =
      new SqlError(
          SqlError.SERIALIZATION_FAILURE,
          "the transaction was aborted because it was idle while others waited for a connection",
          null,
          "Retry the transaction, or raise " + PostgresSettings.MAX_CONNECTIONS.key() + ".");

  private final long minIdleNanos;

  /** When each backend was last seen with an unanswered request. */
  private final Map<PooledBackend, Long> busyNanos = new HashMap<>();

  /** A waiter that arrives with the last idle transaction is served within {@code waitTimeout}. */
  IdleTransactionEvictor(Duration waitTimeout) {
    minIdleNanos = waitTimeout.toNanos() / 5 * 3;
  }

  /** Must be called periodically. Aborts up to {@code neededCount}, the longest idle first. */
  void sweep(List<PooledBackend> backends, long neededCount, long nowNanos) {
    busyNanos.values().removeIf(nanos -> nowNanos - nanos > minIdleNanos);
    for (PooledBackend backend : backends) {
      if (!backend.connection.isIdle()) {
        busyNanos.put(backend, nowNanos);
      }
    }
    List<PooledBackend> victims =
        backends.stream()
            .filter(backend -> isEvictable(backend, nowNanos))
            .sorted(Comparator.comparingLong(backend -> backend.busySinceNanos - nowNanos))
            .limit(neededCount)
            .toList();
    for (PooledBackend victim : victims) {
      if (victim.borrower != null) {
        victim.borrower.abortWith(EVICTED);
      }
    }
  }

  /** A pinned session would keep its backend. A lock holder may be why the pool is full. */
  private boolean isEvictable(PooledBackend backend, long nowNanos) {
    return backend.borrower != null
        && backend.borrower.isInteractive()
        && !backend.borrower.mayHoldAwaitedLocks()
        && backend.pinnedSession == null
        && !busyNanos.containsKey(backend)
        && nowNanos - backend.busySinceNanos > minIdleNanos;
  }
}
