package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits the open transactions whose writesets arrive in the stream, instead of applying those.
 * Their locks then last until their rows are visible. See journal/commit-in-place.md.
 *
 * <p>A tag in the changes identifies the transaction, so no verdict is needed. Consecutive versions
 * form a chain: all their commits are sent at once, and each waits in the server for its
 * predecessor. A transaction may end at any time before that, and its writeset is then applied.
 */
public final class InPlaceCommitter {

  private final Applier applier;
  private final byte[] secret;
  private final Scheduler scheduler;
  private final Counter commitCounter;
  private final Counter rollbackCounter;
  private final LockConflicts lockConflicts;
  private final LockHistory history = new LockHistory();
  private final Long2ObjectOpenHashMap<PendingCommit> commitsByTag = new Long2ObjectOpenHashMap<>();
  private long nextTag = new SecureRandom().nextLong();

  public InPlaceCommitter(
      Applier applier, byte[] secret, Scheduler scheduler, MeterRegistry metrics) {
    this.applier = applier;
    this.secret = secret;

    this.scheduler = scheduler;
    lockConflicts = new LockConflicts(history, scheduler::getNanoTime);

    commitCounter = metrics.counter("lazyrep.postgres.commits_in_place");
    rollbackCounter = metrics.counter("lazyrep.postgres.rollbacks_in_place");
  }

  public LockConflicts getLockConflicts() {
    return lockConflicts;
  }

  /**
   * Runs {@code commit}, with which the transaction of {@code writeset} becomes {@code version}.
   */
  public CompletableFuture<Void> recordCommit(
      Writeset writeset, long version, Supplier<CompletableFuture<Void>> commit) {
    history.recordCommitInPlace(writeset, version);
    return commit
        .get()
        .whenComplete(
            (committed, failure) ->
                (failure == null ? commitCounter : rollbackCounter).increment());
  }

  /** Must precede the submission of the result's writeset, which replaces {@code writeset}. */
  public PendingCommit add(
      PendingCommit.Owner owner,
      Writeset writeset,
      List<Step> sequenceBounds,
      boolean mayTruncate) {
    Writeset tagged =
        LargeRecord.isLargeRecord(writeset.changes())
            ? writeset
            : writeset.withChanges(Changes.appendTag(writeset.changes(), nextTag++));
    PendingCommit commit = new PendingCommit(owner, tagged, sequenceBounds, mayTruncate);
    commitsByTag.put(readTag(tagged.changes()), commit);
    return commit;
  }

  /** The commit record of a large transaction has a random id instead. */
  private static long readTag(byte[] changes) {
    return LargeRecord.decode(changes) instanceof LargeRecord.Commit large
        ? large.largeId()
        : Changes.readTag(changes);
  }

  /**
   * Lets a large transaction delete its events during its upload, while no version waits for it.
   */
  public void prepareEarly(PendingCommit.Owner owner) {
    PendingCommit.sendPreparation(owner, secret);
  }

  /** The transaction runs no further statement of its client. Idempotent. */
  public CompletableFuture<Void> prepare(PendingCommit commit) {
    if (commit.preparation != null) {
      return commit.preparation;
    }
    CompletableFuture<Void> preparation = new CompletableFuture<>();
    commit.preparation = preparation;
    PendingCommit.sendPreparation(commit.owner, secret)
        .whenComplete(
            (transactionId, failure) -> {
              if (preparation.isDone()) {
                return;
              } else if (failure != null) {
                commit.owner.endCommitInPlace();
              } else {
                commit.transactionId = transactionId;
              }
              preparation.complete(null);
            });
    return preparation;
  }

  /** Must precede the rollback of the transaction, or its next statement. */
  public void remove(PendingCommit commit) {
    if (unregister(commit) && commit.preparation != null) {
      commit.transactionId = 0;
      rollbackCounter.increment();
      // The applier must not continue inside the caller.
      CompletableFuture<Void> preparation = commit.preparation;
      scheduler.execute(() -> preparation.complete(null));
    }
  }

  private boolean unregister(PendingCommit commit) {
    return commitsByTag.remove(readTag(commit.getWriteset().changes())) != null;
  }

  /** Whether a transaction may hold its locks until a writeset in the stream is applied. */
  public boolean hasPendingCommits() {
    return !commitsByTag.isEmpty();
  }

  /** Makes {@code batch} visible. {@code applyRows} applies the parts that no transaction has. */
  public CompletableFuture<Void> apply(
      List<CommittedWriteset> batch,
      Function<List<CommittedWriteset>, CompletableFuture<Void>> applyRows) {

    if (commitsByTag.isEmpty()) {

      return applyRows.apply(batch);
    }
    List<PendingCommit> chain = listChain(batch);
    CompletableFuture<Void> part;
    if (chain.isEmpty()) {
      int count = 1;
      while (count < batch.size() && findCommit(batch.get(count)) == null) {
        count++;
      }
      part = applyRows.apply(batch.subList(0, count));
    } else {
      part =
          CompletableFuture.allOf(
                  chain.stream().map(this::prepare).toArray(CompletableFuture[]::new))
              .thenCompose(prepared -> commitChain(batch, chain));
    }
    long firstVersion = batch.get(0).version();
    return part.thenCompose(
        done -> {
          int count = (int) (getAppliedVersion() + 1 - firstVersion);
          return count == batch.size()
              ? CompletableFuture.completedFuture(null)
              : apply(batch.subList(count, batch.size()), applyRows);
        });
  }

  private List<PendingCommit> listChain(List<CommittedWriteset> batch) {
    List<PendingCommit> chain = new ArrayList<>();
    for (CommittedWriteset writeset : batch) {
      PendingCommit commit = findCommit(writeset);
      if (commit == null) {
        break;
      }
      chain.add(commit);
    }
    return chain;
  }

  private @Nullable PendingCommit findCommit(CommittedWriteset writeset) {
    PendingCommit commit = commitsByTag.get(readTag(writeset.changes()));
    return commit != null && Arrays.equals(commit.getWriteset().changes(), writeset.changes())
        ? commit
        : null;
  }

  /** Commits a prefix of {@code chain}, which is at the start of {@code batch}. */
  private CompletableFuture<Void> commitChain(
      List<CommittedWriteset> batch, List<PendingCommit> chain) {
    List<Step> sequenceBounds = new ArrayList<>(0);
    chain.forEach(commit -> sequenceBounds.addAll(commit.sequenceBounds));
    return applier.adoptCommits(
        sequenceBounds,
        () ->
            sendCommits(batch, chain.stream().takeWhile(next -> next.transactionId != 0).toList()));
  }

  /** Returns a future of the position that the commits have reached. */
  private CompletableFuture<LogPosition> sendCommits(
      List<CommittedWriteset> batch, List<PendingCommit> chain) {
    CompletableFuture<LogPosition> reached =
        CompletableFuture.completedFuture(applier.getPosition());
    long predecessorId = 0;
    for (int index = 0; index < chain.size(); index++) {
      PendingCommit commit = chain.get(index);
      LogPosition position = batch.get(index).getPosition();
      unregister(commit);
      if (commit.mayTruncate) {
        applier.recordTruncations(batch.get(index));
      }
      reached =
          reached.thenCombine(
              sendCommit(commit, position, predecessorId),
              (previous, hasCommitted) -> hasCommitted ? position : previous);
      predecessorId = commit.transactionId;
    }
    return reached;
  }

  /** Returns a future of whether the transaction has committed, which implies its predecessors. */
  private CompletableFuture<Boolean> sendCommit(
      PendingCommit commit, LogPosition position, long predecessorId) {
    return recordCommit(
            commit.getWriteset(),
            position.version(),
            () -> commit.sendCommit(secret, position, predecessorId))
        .handle(
            (committed, failure) -> {
              commit.owner.endCommitInPlace();
              // A backend can commit and then lose its connection.
              return failure == null
                  ? CompletableFuture.completedFuture(true)
                  : applier.awaitCommit(commit.transactionId);
            })
        .thenCompose(Function.identity());
  }

  private long getAppliedVersion() {
    return applier.getPosition().version();
  }
}
