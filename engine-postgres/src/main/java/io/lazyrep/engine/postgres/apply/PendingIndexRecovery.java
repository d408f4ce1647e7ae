package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.UpdateSplitter;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Repeats a batch that has failed: in {@link ApplyMode#FALLBACK}, and then without the pending
 * indexes. A committed row always wins.
 */
final class PendingIndexRecovery {
  private static final String UNIQUE_VIOLATION = "23505";

  /** The error of {@code run_ddl_beside_pending_indexes}. */
  private static final String ENFORCING_INDEX_MESSAGE =
      "an index that it affects is about to commit";

  private final BackendConnection connection;
  private final PendingIndexes indexes;

  /** {@code connection} is the applier's, which a failure can leave in a transaction block. */
  PendingIndexRecovery(BackendConnection connection, PendingIndexes indexes) {
    this.connection = connection;
    this.indexes = indexes;
  }

  /** A unique value may only have moved between two rows that were updated in place. */
  CompletableFuture<Void> applyBatch(
      List<CommittedWriteset> batch,
      BiFunction<List<CommittedWriteset>, ApplyMode, CompletableFuture<Void>> applier) {
    Supplier<CompletableFuture<Void>> fallback = () -> applier.apply(batch, ApplyMode.FALLBACK);
    return applier
        .apply(batch, ApplyMode.DIRECT)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof PostgresException error
                        && error.getSqlState().equals(UNIQUE_VIOLATION)
                    ? retry(
                        failure,
                        () ->
                            applier.apply(
                                batch.stream().map(PendingIndexRecovery::splitUpdates).toList(),
                                ApplyMode.DIRECT))
                    : CompletableFuture.failedFuture(failure))
        .exceptionallyCompose(failure -> retry(failure, fallback))
        .exceptionallyCompose(failure -> retryWithoutIndexes(failure, fallback));
  }

  CompletableFuture<Void> runWork(Supplier<CompletableFuture<Void>> work) {
    return work.get().exceptionallyCompose(failure -> retryWithoutIndexes(failure, work));
  }

  /**
   * Like {@link #runWork}, but only if an index in the state {@code enforcing} has failed it. Its
   * commit would wait for the fence of the transaction that {@code trial} belongs to.
   */
  CompletableFuture<StepRunner> runTrial(Supplier<CompletableFuture<StepRunner>> trial) {
    return trial
        .get()
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof PostgresException error
                        && error.toSqlError().message().equals(ENFORCING_INDEX_MESSAGE)
                    ? retryWithoutIndexes(failure, trial)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * It runs again even if no index is left, because one may have been dropped since the failure.
   */
  private <T> CompletableFuture<T> retryWithoutIndexes(
      Throwable failure, Supplier<CompletableFuture<T>> work) {
    return retry(
        failure,
        () ->
            indexes
                .stopBuilds()
                .thenCompose(
                    stopped ->
                        connection.query(
                            "SELECT lazyrep_internal.disable_pending_indexes(NULL, true)"))
                .thenCompose(disabled -> work.get()));
  }

  /** Rolls back and runs {@code work}, unless {@code failure} is no error of a statement. */
  <T> CompletableFuture<T> retry(Throwable failure, Supplier<CompletableFuture<T>> work) {
    if (!(Futures.unwrap(failure) instanceof PostgresException error)
        || error.isConnectionFailure()) {
      return CompletableFuture.failedFuture(failure);
    }
    connection.retainStatements(CatalogLoader.getQueries());
    return connection.executeScript("ROLLBACK").thenCompose(rolledBack -> work.get());
  }

  private static CommittedWriteset splitUpdates(CommittedWriteset writeset) {
    if (LargeRecord.decode(writeset.changes()) != null) {
      return writeset;
    }
    return new CommittedWriteset(
        writeset.version(),
        writeset.hash(),
        writeset.changesSchema(),
        writeset.tables(),
        writeset.notifications(),
        new Changes(
                Changes.decode(writeset.changes()).steps().stream()
                    .map(UpdateSplitter::splitUpdates)
                    .toList())
            .encode());
  }
}
