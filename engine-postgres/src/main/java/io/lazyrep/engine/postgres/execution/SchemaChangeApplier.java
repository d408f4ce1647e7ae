package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Applies schema changes. One can fail here because a temporary object, which its origin could not
 * see, depends on what it drops or alters. The sessions with such objects then end.
 */
final class SchemaChangeApplier {
  private static final Pattern TEMPORARY_SCHEMA = Pattern.compile("pg_temp_\\d+\\.");

  /** A backend drops its temporary objects while it exits. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private static final int MAX_ATTEMPT_COUNT = 40;

  private final ReplicatedDatabase database;
  private final BackendPool pool;
  private final Scheduler scheduler;

  SchemaChangeApplier(ReplicatedDatabase database, BackendPool pool, Scheduler scheduler) {
    this.database = database;
    this.pool = pool;
    this.scheduler = scheduler;
  }

  CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    return runAttempt(batch, 1);
  }

  private CompletableFuture<Void> runAttempt(List<CommittedWriteset> batch, int attemptCount) {
    return database
        .apply(batch)
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof PostgresException error)
                  || error.isConnectionFailure()
                  || attemptCount == MAX_ATTEMPT_COUNT
                  || (!terminateDependents(error) && attemptCount == 1)) {
                return CompletableFuture.failedFuture(failure);
              }
              CompletableFuture<Void> delay = new CompletableFuture<>();
              scheduler.schedule(RETRY_DELAY, () -> delay.complete(null));
              return database
                  .rollBackApply()
                  .thenCompose(rolledBack -> delay)
                  .thenCompose(elapsed -> runAttempt(batch, attemptCount + 1));
            });
  }

  /** Returns whether temporary objects can be the cause. Not every error names their schema. */
  private boolean terminateDependents(PostgresException error) {
    List<String> schemas =
        TEMPORARY_SCHEMA.matcher(error.getField('D')).results().map(MatchResult::group).toList();
    List<PooledBackend> dependents =
        pool.getBackends().stream()
            .filter(
                backend ->
                    schemas.isEmpty()
                        ? TEMPORARY_SCHEMA.matcher(backend.localObjects).find()
                        : schemas.stream().anyMatch(backend.localObjects::contains))
            .toList();
    dependents.forEach(PooledBackend::terminate);
    return !schemas.isEmpty() || !dependents.isEmpty();
  }
}
