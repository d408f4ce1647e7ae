package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.home.CommitQueue;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import io.lazyrep.engine.postgres.home.PendingCommit;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The end of a transaction at home. Its last run offers a writeset, as a preview or as its outcome,
 * and the transaction then stays open until {@link InPlaceCommitter} commits it.
 */
final class HomeCommit implements PendingCommit.Owner {
  private final PostgresTransaction transaction;
  private final InPlaceCommitter committer;
  private final boolean isReadCommitted;
  private @Nullable PendingCommit offer;
  private @Nullable CompletableFuture<Void> queueEnd;

  /** The released version at the last {@link #createHolderFilter}. */
  private long filterVersion;

  private boolean isSubmitted;
  private boolean isOutputPaused;

  /** Whether the backend can have ended behind replies that were read late. */
  private boolean wasRunPaused;

  HomeCommit(PostgresTransaction transaction, InPlaceCommitter committer, boolean isReadCommitted) {
    this.transaction = transaction;
    this.committer = committer;
    this.isReadCommitted = isReadCommitted;
  }

  /** The dispatcher has not used the preview of the previous run. */
  void beginRun() {
    withdrawOffer();
    wasRunPaused = isOutputPaused;
  }

  void setOutputPaused(boolean isPaused) {
    isOutputPaused = isPaused;
    wasRunPaused |= isPaused;
  }

  /**
   * Must directly follow the last reply of a run. Returns the function that removes from its
   * writeset the conflicts with the transactions that it has waited for. At snapshot isolation they
   * remain, because the snapshot lacks the other writes of those.
   */
  CapturedChanges.VersionAssigner createHolderFilter() {
    long maxVersion = committer.getReleasedVersion();
    filterVersion = maxVersion;
    return isReadCommitted && !wasRunPaused
        ? writeset -> committer.skipEarlierHolders(writeset, maxVersion)
        : CapturedChanges.VersionAssigner.NONE;
  }

  /** Whether {@code writeset} must pass the {@link CommitQueue}, which a preview cannot. */
  boolean needsQueue(Writeset writeset) {
    return committer.getQueue().isRequired(writeset);
  }

  /** Returns a function that waits in the {@link CommitQueue} before it applies {@code filter}. */
  CapturedChanges.VersionAssigner addQueueWait(CapturedChanges.VersionAssigner filter) {
    return writeset -> {
      if (wasRunPaused || transaction.hasEnded() || !needsQueue(writeset)) {
        return filter.assignVersions(writeset);
      }
      queueEnd = new CompletableFuture<>();
      CompletableFuture<Void> predecessors = committer.getQueue().enqueue(writeset, queueEnd);
      return predecessors.isDone() && committer.getReleasedVersion() == filterVersion
          ? filter.assignVersions(writeset)
          : predecessors.thenCompose(ended -> renewHolderFilter(writeset));
    };
  }

  /** A new reply of the backend proves that the transaction still holds all of its locks. */
  private CompletableFuture<Writeset> renewHolderFilter(Writeset writeset) {
    return transaction.hasEnded() || !isReadCommitted
        ? CompletableFuture.completedFuture(writeset)
        : getConnection()
            .sync()
            .thenCompose(replied -> createHolderFilter().assignVersions(writeset));
  }

  /** Follows the end of the transaction. */
  void close() {
    withdrawOffer();
    if (queueEnd != null) {
      queueEnd.complete(null);
    }
  }

  /** Returns what the dispatcher must submit for {@code writeset}. */
  Writeset offerWriteset(CapturedChanges changes, Writeset writeset) {
    offer = committer.add(this, writeset, changes.listSequenceBounds(), false);
    return offer.getWriteset();
  }

  /** The offered writeset is being submitted. Returns false if there is none. */
  boolean prepareOffer() {
    if (offer != null) {
      committer.prepare(offer);
    }
    return offer != null;
  }

  boolean isSubmitted() {
    return isSubmitted;
  }

  private void withdrawOffer() {
    if (offer != null) {
      committer.remove(offer);
      offer = null;
    }
  }

  @Override
  public BackendConnection getConnection() {
    return transaction.getBackend().connection;
  }

  @Override
  public void beginPreparation() {
    isSubmitted = true;
    getConnection().setReadingPaused(false);
  }

  @Override
  public boolean hasEvents() {
    return transaction.getWriter().getEffects().mayHaveEvents();
  }

  @Override
  public boolean hasVerdictTimeout() {
    return true;
  }

  @Override
  public void beginCommitInPlace() {
    transaction.beginCommitInPlace();
  }

  @Override
  public void endCommitInPlace() {
    transaction.end();
  }
}
