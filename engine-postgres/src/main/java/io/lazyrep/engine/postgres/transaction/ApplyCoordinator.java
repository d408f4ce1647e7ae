package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Applies batches around the transactions that wait to commit in place.
 *
 * <p>A rollback would discard such a transaction's temporary tables and held cursors, so it stays
 * open. When the stream reaches its writeset, the transaction itself commits as that version.
 */
public final class ApplyCoordinator {
  /** How long apply waits for a verdict, which the dispatcher gets at about the same time. */
  private static final Duration VERDICT_TIMEOUT = Duration.ofSeconds(1);

  private static final long NO_VERSION = -1;

  /** A transaction's writeset, and its version once it is known. */
  private record PendingCommit(Writeset writeset, CompletableFuture<Long> version) {}

  private final ReplicatedDatabase database;
  private final InPlaceCommitter committer;
  private final Scheduler scheduler;
  private final Map<PostgresTransaction, PendingCommit> pendingCommits = new LinkedHashMap<>();

  public ApplyCoordinator(
      ReplicatedDatabase database, InPlaceCommitter committer, Scheduler scheduler) {
    this.committer = committer;
    this.database = database;
    this.scheduler = scheduler;
  }

  /** Must be called before {@code writeset} is submitted. */
  public void addPendingCommit(PostgresTransaction transaction, Writeset writeset) {
    pendingCommits.put(transaction, new PendingCommit(writeset, new CompletableFuture<>()));
  }

  public void removePendingCommit(PostgresTransaction transaction) {
    PendingCommit removed = pendingCommits.remove(transaction);
    if (removed != null) {
      removed.version().complete(NO_VERSION);
    }
  }

  public void resolvePendingCommit(PostgresTransaction transaction, long version) {
    PendingCommit pending = pendingCommits.get(transaction);
    if (pending == null) {
      // It changes no replicated row, so its order does not matter.
      transaction.commit(database::commitLocally);
    } else {
      pending.version().complete(version);
    }
  }

  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    for (int index = 0; index < batch.size() && !pendingCommits.isEmpty(); index++) {
      CommittedWriteset writeset = batch.get(index);
      List<PostgresTransaction> candidates = findCandidates(writeset);
      if (!candidates.isEmpty()) {
        List<CommittedWriteset> rest = batch.subList(index + 1, batch.size());
        return applyUnlessEmpty(batch.subList(0, index))
            .thenCompose(ignored -> commitOrApply(writeset, candidates.iterator()))
            .thenCompose(ignored -> apply(rest));
      }
    }
    return applyUnlessEmpty(batch);
  }

  private CompletableFuture<Void> applyUnlessEmpty(List<CommittedWriteset> batch) {
    return batch.isEmpty() ? CompletableFuture.completedFuture(null) : database.apply(batch);
  }

  /**
   * Equal changes make a transaction a candidate. Only its verdict proves that it is the origin.
   */
  private List<PostgresTransaction> findCandidates(CommittedWriteset writeset) {
    return pendingCommits.entrySet().stream()
        .filter(
            entry ->
                writeset.changes().length > 0
                    && Arrays.equals(entry.getValue().writeset().changes(), writeset.changes()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<Void> commitOrApply(
      CommittedWriteset writeset, Iterator<PostgresTransaction> candidates) {
    if (!candidates.hasNext()) {
      return database.apply(List.of(writeset));
    }
    PostgresTransaction transaction = candidates.next();
    PendingCommit pending = pendingCommits.get(transaction);
    if (pending == null) {
      return commitOrApply(writeset, candidates);
    }
    Cancellable timeout =
        scheduler.schedule(
            VERDICT_TIMEOUT, () -> transaction.abortWith(ExecutionErrors.BLOCKED_APPLIER));
    return pending
        .version()
        .thenComposeAsync(
            version -> {
              timeout.cancel();
              return version == writeset.version()
                  ? database.adoptCommit(writeset, () -> commitInPlace(transaction, writeset))
                  : CompletableFuture.<Void>completedFuture(null);
            },
            scheduler)
        .thenCompose(
            ended ->
                database.getPosition().version() == writeset.version()
                    ? CompletableFuture.completedFuture(null)
                    : commitOrApply(writeset, candidates));
  }

  /**
   * Returns a future of whether it has committed. It can have ended during the applier's last job.
   */
  private CompletableFuture<Boolean> commitInPlace(
      PostgresTransaction transaction, CommittedWriteset writeset) {
    PendingCommit pending = pendingCommits.remove(transaction);
    if (pending == null) {
      return CompletableFuture.completedFuture(false);
    }
    return committer
        .recordCommit(
            pending.writeset(),
            writeset.version(),
            () ->
                transaction.commit(
                    client -> database.sealAndCommit(client, writeset.getPosition())))
        .thenApply(committed -> true)
        .exceptionallyCompose(
            // After the loss of its connection, the backend can still commit.
            failure ->
                Futures.unwrap(failure) instanceof PostgresException error
                        && !error.isConnectionFailure()
                    ? database.hasStoredVersion(writeset.version())
                    : CompletableFuture.failedFuture(failure));
  }
}
