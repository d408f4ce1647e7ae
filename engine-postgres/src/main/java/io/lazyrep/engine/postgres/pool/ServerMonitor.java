package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signals backends and detects a dead or paused server, on a superuser's connection. */
public final class ServerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ServerMonitor.class);

  /** Dispatchers keep sending transactions to a paused server for up to two of these. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(25);

  private static final Duration TIMEOUT_STEP = Duration.ofMillis(250);

  /** Probes are skipped while nothing reads {@link #isResponsive}, as on a lazy replica. */
  private static final int MAX_SKIPPED_PROBES = 7;

  private static final long PROBES_PER_SLEEP_CHECK = 20;

  /**
   * Lists the calls of {@code lazyrep_sleep} that a backward step of the wall clock has prolonged,
   * and cancels those that are in the previous list $1 too. The margin of 1 s keeps the signal from
   * reaching a later statement.
   */
  private static final String CANCEL_PROLONGED_SLEEPS =
      """
      SELECT coalesce(string_agg(application_name, ','), ''),
        count(CASE WHEN application_name = ANY (string_to_array($1::text, ','))
          THEN lazyrep_pg_cancel_backend(pid) END)
      FROM pg_stat_get_activity(NULL)
      WHERE wait_event = 'PgSleep' AND substring(application_name FROM '^lazyrep sleep ([0-9]+)[.][0-9]+$')::numeric
        > extract(epoch FROM clock_timestamp()) + 1
      """;

  private final BackendConnection connection;
  private final Cancellable probeTimer;
  private final Duration responseTimeout;
  private final Consumer<Throwable> failureHandler;

  private CompletableFuture<?> lastProbe = CompletableFuture.completedFuture(null);
  private int skippableProbeCount;
  private long probeCount;
  private long missedProbeCount;
  private String prolongedSleeps = "";
  private boolean hasBlockerQueryFailed;

  public ServerMonitor(
      BackendConnection connection,
      Scheduler scheduler,
      Duration responseTimeout,
      Consumer<Throwable> failureHandler) {
    this.connection = connection;
    this.failureHandler = failureHandler;
    this.responseTimeout = responseTimeout;
    probeTimer = scheduler.scheduleRepeating(PROBE_INTERVAL, this::probe);
    connection.getCloseFuture().thenAccept(failureHandler);
  }

  /** Once the future completes, the signal cannot hit a statement that is sent later. */
  CompletableFuture<?> cancelStatement(int processId) {
    return connection.query("SELECT lazyrep_pg_cancel_backend($1::int4)", processId);
  }

  void terminateBackend(int processId) {
    connection.query("SELECT lazyrep_pg_terminate_backend($1::int4, 0)", processId);
  }

  /**
   * Returns the backends that block {@code processIds}, and cancels an autovacuum among them. It
   * omits the holder of a relation extension lock, which releases that as soon as the page exists.
   */
  public CompletableFuture<List<Integer>> findBlockers(List<Integer> processIds) {
    return connection
        .query(
            """
            SELECT blocker,
                   (SELECT lazyrep_pg_cancel_backend(pid) FROM pg_stat_get_activity(blocker)
                    WHERE backend_type = 'autovacuum worker')
            FROM (SELECT DISTINCT unnest(lazyrep_pg_blocking_pids(waiter)) AS blocker
                  FROM unnest($1::int4[]) AS waiter, pg_stat_get_activity(waiter)
                  WHERE wait_event_type = 'Lock' AND wait_event <> 'extend') AS blockers
            """,
            processIds.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}")))
        .handle(this::readBlockers);
  }

  /** The callers poll, and a closed connection is reported to the failure handler. */
  private List<Integer> readBlockers(@Nullable QueryResult result, @Nullable Throwable failure) {
    if (result == null && !hasBlockerQueryFailed && connection.isOpen()) {
      LOG.warn(
          "cannot list the blockers of a lock wait, and will retry: {}", String.valueOf(failure));
    }
    hasBlockerQueryFailed = result == null;
    return result == null ? List.of() : readProcessIds(result);
  }

  /**
   * Returns the backends that exceed their share of the lock table, the one with the most locks
   * first.
   */
  public CompletableFuture<List<Integer>> findExcessiveLockHolders() {
    return connection
        .query(
            """
            SELECT pid FROM pg_lock_status() WHERE NOT fastpath AND pid IS NOT NULL GROUP BY pid
            HAVING count(*) > current_setting('max_locks_per_transaction')::int4 ORDER BY count(*) DESC
            """)
        .thenApply(ServerMonitor::readProcessIds);
  }

  private static List<Integer> readProcessIds(QueryResult result) {
    return result.rows().stream().map(row -> row.getInt(0)).toList();
  }

  /**
   * Returns the backends that have waited for the lock of a query or DML for most of their
   * transaction, the newest first.
   */
  CompletableFuture<List<Integer>> findLockWaiters() {
    return connection
        .query(
            """
            SELECT pid FROM pg_lock_status() JOIN pg_stat_get_activity(NULL) USING (pid)
            WHERE NOT granted
              AND (locktype IN ('tuple', 'transactionid')
                   OR mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))
              AND clock_timestamp() - waitstart > greatest(interval '50 ms', waitstart - xact_start)
            ORDER BY xact_start DESC
            """)
        .thenApply(result -> result.rows().stream().map(row -> row.getInt(0)).toList());
  }

  /** Returns the process id, the wait event's type and name, and the blockers of each backend. */
  CompletableFuture<QueryResult> readWaits() {
    return connection.query(
        """
        SELECT pid, wait_event_type, wait_event, CASE WHEN wait_event_type = 'Lock'
          THEN array_to_string(lazyrep_pg_blocking_pids(pid), ' ') ELSE '' END
        FROM pg_stat_get_activity(NULL) WHERE state = 'active'
        """);
  }

  /** Returns the locks that the backend {@code processId} holds outside the system catalogs. */
  CompletableFuture<List<RelationLock>> readRelationLocks(int processId) {
    return connection
        .query(
            """
            SELECT relation::int8, mode FROM pg_lock_status()
            WHERE pid = $1::int4 AND locktype = 'relation' AND granted AND relation::int8 >= 16384
            """,
            processId)
        .thenApply(
            result ->
                result.rows().stream()
                    .map(row -> new RelationLock(row.getLong(0), row.getString(1)))
                    .toList());
  }

  /** Returns the relations in which any transaction may have written or locked rows. */
  CompletableFuture<List<Long>> listWrittenRelations() {
    return connection
        .query(
            """
            SELECT DISTINCT relation::int8 FROM pg_lock_status()
            WHERE locktype = 'relation' AND granted AND mode IN ('RowShareLock', 'RowExclusiveLock')
            """)
        .thenApply(result -> result.rows().stream().map(row -> row.getLong(0)).toList());
  }

  /** Maps the process id of each active backend to those of its blockers. */
  public CompletableFuture<Map<Integer, List<Integer>>> readBlockersByWaiter() {
    return readWaits()
        .thenApply(
            result ->
                result.rows().stream()
                    .collect(
                        Collectors.toMap(row -> row.getInt(0), ServerMonitor::readBlockerIds)));
  }

  /** {@code row} is from {@link #readWaits}. */
  static List<Integer> readBlockerIds(Row row) {
    return Arrays.stream(row.getString(3).split(" ", -1))
        .filter(id -> !id.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }

  /** Like {@link Scheduler#schedule}, but a pause of the agent itself does not count. */
  public static Cancellable scheduleTimeout(Scheduler scheduler, Duration timeout, Runnable task) {
    long[] remainingIntervals = {Math.max(2, timeout.dividedBy(TIMEOUT_STEP))};
    return scheduler.scheduleRepeating(
        TIMEOUT_STEP,
        () -> {
          if (--remainingIntervals[0] == 0) {
            task.run();
          }
        });
  }

  /** False while a probe has been unanswered for a whole interval. */
  public boolean isResponsive() {
    skippableProbeCount = 0;
    return missedProbeCount == 0 || lastProbe.isDone();
  }

  public void close() {
    probeTimer.cancel();
  }

  private void probe() {
    if (lastProbe.isDone() && skippableProbeCount > 0) {
      skippableProbeCount--;
    } else if (lastProbe.isDone()) {
      skippableProbeCount = MAX_SKIPPED_PROBES;
      missedProbeCount = 0;
      lastProbe =
          ++probeCount % PROBES_PER_SLEEP_CHECK == 0
              ? cancelProlongedSleeps()
              : connection.query("SELECT");
    } else if (++missedProbeCount == Math.max(2, responseTimeout.dividedBy(PROBE_INTERVAL))) {
      reportTimeout();
    }
  }

  private CompletableFuture<?> cancelProlongedSleeps() {
    return connection
        .query(CANCEL_PROLONGED_SLEEPS, prolongedSleeps)
        .thenAccept(result -> prolongedSleeps = result.getOnlyRow().getString(0));
  }

  private void reportTimeout() {
    failureHandler.accept(
        new IOException("PostgreSQL did not respond for " + responseTimeout.toMillis() + " ms"));
  }
}
