package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.Borrower;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.ServerMonitor;
import io.lazyrep.replica.engine.EngineContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Finds the runs at READ COMMITTED that get a lock before the replica has applied what was
 * committed while they waited for it. {@code LockReleaseOrder} prevents that for the releases that
 * a request causes, but cannot delay an error of a running statement or an abort by the engine.
 *
 * <p>The server does not record who has waited, so this class samples the waits. Each sample has
 * the version of a barrier that was requested one interval earlier. A replica that lags by less
 * than an interval therefore aborts no waiter.
 */
public final class StaleWaiterDetector {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** After this many intervals without an answer, any version can have been committed. */
  private static final int BARRIER_TIMEOUT_INTERVALS = 40;

  /** {@code versionsByHolder} has the barrier of the last sample with a wait for each holder. */
  private record WatchedRun(int processId, Map<Borrower, Long> versionsByHolder) {}

  private final EngineContext context;
  private final BackendPool pool;
  private final ServerMonitor monitor;
  private final Map<PostgresTransaction, WatchedRun> runs = new HashMap<>();
  private final Counter sampleCounter;
  private long barrierVersion;
  private int unansweredIntervalCount;
  private boolean isSampling;

  public StaleWaiterDetector(EngineContext context, BackendPool pool, ServerMonitor monitor) {
    this.context = context;
    this.pool = pool;
    this.monitor = monitor;
    sampleCounter = context.metrics().counter("lazyrep.postgres.lock_wait_samples");
  }

  /** Watches the current run of {@code transaction}, which can take a snapshot after a wait. */
  void addRun(PostgresTransaction transaction) {
    int processId = transaction.getBackend().connection.getProcessId();
    runs.putIfAbsent(transaction, new WatchedRun(processId, new HashMap<>(0)));
    if (!isSampling && context.isReplica()) {
      isSampling = true;
      scheduleSample();
    }
  }

  void removeRun(PostgresTransaction transaction) {
    runs.remove(transaction);
  }

  /** Whether a sample has seen the current run of {@code transaction} wait. */
  boolean hasWaited(PostgresTransaction transaction) {
    WatchedRun run = runs.get(transaction);
    return run != null && !run.versionsByHolder().isEmpty();
  }

  /** Returns the waiters of {@code holder} that need a version above {@code appliedVersion}. */
  List<PostgresTransaction> listStaleWaiters(Borrower holder, long appliedVersion) {
    return runs.entrySet().stream()
        .filter(
            entry -> entry.getValue().versionsByHolder().getOrDefault(holder, 0L) > appliedVersion)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void scheduleSample() {
    if (runs.isEmpty()) {
      isSampling = false;
      return;
    }
    if (unansweredIntervalCount++ == 0) {
      context
          .certifier()
          .requestBarrier(
              CertifierRequest.ReadBarrier.NO_VERSIONS,
              barrier -> {
                barrierVersion = barrier.committedVersion();
                unansweredIntervalCount = 0;
              });
    }
    Map<PostgresTransaction, WatchedRun> sampledRuns = new HashMap<>(runs);
    context.reactor().schedule(SAMPLE_INTERVAL, () -> sampleWaits(sampledRuns));
  }

  private void sampleWaits(Map<PostgresTransaction, WatchedRun> sampledRuns) {
    sampledRuns.keySet().retainAll(runs.keySet());
    if (sampledRuns.isEmpty()) {
      scheduleSample();
      return;
    }
    long version =
        unansweredIntervalCount > BARRIER_TIMEOUT_INTERVALS ? Long.MAX_VALUE : barrierVersion;
    sampleCounter.increment();
    monitor
        .readBlockersByWaiter()
        .thenAccept(
            blockers -> sampledRuns.values().forEach(run -> recordHolders(run, blockers, version)))
        .whenComplete((recorded, failure) -> scheduleSample());
  }

  /** Only the first waiter of a row waits for its holder, so this follows the whole queue. */
  private void recordHolders(
      WatchedRun run, Map<Integer, List<Integer>> blockersByWaiter, long version) {
    Set<Integer> visitedIds = new HashSet<>(List.of(run.processId()));
    Queue<Integer> pendingIds = new ArrayDeque<>(visitedIds);
    while (!pendingIds.isEmpty()) {
      for (int blockerId : blockersByWaiter.getOrDefault(pendingIds.remove(), List.of())) {
        if (visitedIds.add(blockerId)) {
          pendingIds.add(blockerId);
          PooledBackend blocker = pool.findBackend(blockerId);
          if (blocker != null && blocker.borrower != null) {
            run.versionsByHolder().put(blocker.borrower, version);
          }
        }
      }
    }
  }
}
