package io.lazyrep.engine.postgres.index;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.Row;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives the indexes of one concurrent statement the ids that they have on all replicas. That needs
 * the table's exclusive lock for a commit. Each attempt first waits for the table's open
 * transactions, and then briefly for the lock. See ids/indexes.sql.
 */
final class IndexRenumberer {
  private static final long FIRST_LOCK_TIMEOUT_MILLIS = 25;

  /** Below {@code deadlock_timeout}, so that no client becomes the victim of a deadlock. */
  private static final long MAX_LOCK_TIMEOUT_MILLIS = 800;

  /** The applier then takes the lock, which aborts the transactions that use the table. */
  private static final int MAX_ATTEMPT_COUNT = 20;

  /**
   * A lock timeout, a deadlock, and a relation that was dropped or renamed during its lock wait.
   */
  private static final Set<String> RETRYABLE_STATES = Set.of("55P03", "40P01", "42P01");

  private static final String RENUMBER =
      "SELECT lazyrep_internal.renumber_index($1::oid, $2::int8)";
  private static final String LIST_DISPLACED =
      "SELECT index_id::int8, table_id::int8, marked_id::int8"
          + " FROM lazyrep_internal.displaced_indexes";

  private record Target(long indexOid, long tableOid, long newOid) {}

  private final IndexBackends backends;
  private final Applier applier;
  private final Scheduler scheduler;
  private @Nullable BackendConnection connection;
  private boolean isStopped;

  IndexRenumberer(IndexBackends backends, Applier applier, Scheduler scheduler) {
    this.backends = backends;
    this.applier = applier;
    this.scheduler = scheduler;
  }

  CompletableFuture<Void> renumberIndex(long indexOid, long tableOid, long newOid) {
    return runAttempt(new Target(indexOid, tableOid, newOid), 0);
  }

  /** Gives the indexes that {@code REINDEX CONCURRENTLY} has replaced their previous ids. */
  CompletableFuture<Void> restoreIds() {
    return backends
        .query(LIST_DISPLACED)
        .thenCompose(
            result ->
                Futures.forEachInOrder(
                    result.rows(),
                    (Row row) -> renumberIndex(row.getLong(0), row.getLong(1), row.getLong(2))));
  }

  /**
   * Prevents further attempts. The future completes once the backend of a running one has ended.
   */
  CompletableFuture<?> stop() {
    isStopped = true;
    return connection == null
        ? CompletableFuture.completedFuture(null)
        : backends.terminate(connection.getProcessId());
  }

  private CompletableFuture<Void> runAttempt(Target target, int attemptIndex) {
    if (isStopped) {
      return CompletableFuture.completedFuture(null);
    } else if (attemptIndex == MAX_ATTEMPT_COUNT) {
      return applier
          .runLocalJob(job -> job.query(RENUMBER, target.indexOid(), target.newOid()))
          .thenAccept(result -> {});
    }
    long timeoutMillis =
        Math.min(FIRST_LOCK_TIMEOUT_MILLIS << attemptIndex, MAX_LOCK_TIMEOUT_MILLIS);
    return backends
        .connectAsSuperuser()
        .thenCompose(
            opened -> {
              connection = opened;
              return renumberAfterWait(opened, target, timeoutMillis)
                  .whenComplete(
                      (done, failure) -> {
                        connection = null;
                        opened.close();
                      });
            })
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof PostgresException error
                  && RETRYABLE_STATES.contains(error.getSqlState()))) {
                return CompletableFuture.failedFuture(failure);
              }
              CompletableFuture<Void> pause = new CompletableFuture<>();
              scheduler.schedule(Duration.ofMillis(2 * timeoutMillis), () -> pause.complete(null));
              return pause.thenCompose(done -> runAttempt(target, attemptIndex + 1));
            });
  }

  private CompletableFuture<Void> renumberAfterWait(
      BackendConnection opened, Target target, long timeoutMillis) {
    if (isStopped) {
      return CompletableFuture.completedFuture(null);
    }
    return opened
        .executeScript(
            "CALL lazyrep_internal.await_transactions(%d, '0')".formatted(target.tableOid()))
        .thenCompose(waited -> opened.executeScript("SET lock_timeout = " + timeoutMillis))
        .thenCompose(
            set -> {
              backends.allowBlocking(opened.getProcessId());
              return opened.query(RENUMBER, target.indexOid(), target.newOid());
            })
        .thenAccept(result -> {});
  }
}
