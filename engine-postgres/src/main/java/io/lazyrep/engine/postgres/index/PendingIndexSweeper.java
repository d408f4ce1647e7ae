package io.lazyrep.engine.postgres.index;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Drops the pending indexes that no change needs, without a lock that a transaction waits for. */
final class PendingIndexSweeper {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final String LIST_INDEXES =
      """
      SELECT relname, indexrelid::regclass::text
      FROM lazyrep_internal.list_pending_indexes() JOIN pg_class c ON c.oid = indexrelid
      """;

  private final IndexBackends backends;
  private final Scheduler scheduler;
  private final Predicate<String> isNeeded;
  private CompletableFuture<Void> lastSweep = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Void> waitingSweep;

  /** {@code isNeeded} tests the name of an index. */
  PendingIndexSweeper(IndexBackends backends, Scheduler scheduler, Predicate<String> isNeeded) {
    this.backends = backends;
    this.scheduler = scheduler;
    this.isNeeded = isNeeded;
  }

  /** The future completes once the indexes that are needless now are gone. It never fails. */
  CompletableFuture<Void> sweep() {
    if (waitingSweep != null) {
      return waitingSweep;
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<Void> previous = lastSweep;
    waitingSweep = result;
    lastSweep = result;
    previous.thenRun(
        () -> {
          waitingSweep = null;
          runSweep(result);
        });
    return result;
  }

  private void runSweep(CompletableFuture<Void> result) {
    backends
        .query(LIST_INDEXES)
        .thenCompose(
            indexes ->
                dropIndexes(
                    indexes.rows().stream()
                        .filter(row -> !isNeeded.test(row.getString(0)))
                        .map(row -> row.getString(1))
                        .toList()))
        .whenComplete(
            (dropped, failure) -> {
              if (failure == null) {
                result.complete(null);
              } else if (!backends.isClosed()) {
                // The applier has needed the table.
                scheduler.schedule(RETRY_DELAY, () -> runSweep(result));
              }
            });
  }

  private CompletableFuture<Void> dropIndexes(List<String> names) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return backends
        .connectAsSuperuser()
        .thenCompose(
            (BackendConnection connection) ->
                Futures.forEachInOrder(
                        names,
                        name ->
                            connection.executeScript("DROP INDEX CONCURRENTLY IF EXISTS " + name))
                    .whenComplete((dropped, failure) -> connection.close()));
  }
}
