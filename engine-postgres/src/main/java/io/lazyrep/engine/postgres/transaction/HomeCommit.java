package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import io.lazyrep.engine.postgres.home.PendingCommit;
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
    return isReadCommitted && !wasRunPaused
        ? writeset -> committer.skipEarlierHolders(writeset, maxVersion)
        : CapturedChanges.VersionAssigner.NONE;
  }

  /** Returns what the dispatcher must submit for {@code writeset}. */
  Writeset offerWriteset(CapturedChanges changes, Writeset writeset) {
    offer = committer.add(this, writeset, changes.listSequenceBounds());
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

  void withdrawOffer() {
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
    RowCaptureMode captureMode = transaction.getWriter().getEffects().getCaptureMode();
    return captureMode == null || captureMode.usesTriggers();
  }

  @Override
  public void beginCommitInPlace() {
    transaction.beginCommit();
    if (transaction.getWriter().getEffects().hasSessionEffects()) {
      // The commit keeps the session-level settings that a rollback would undo.
      transaction.getBackend().settings = null;
    }
  }

  @Override
  public void endCommitInPlace() {
    transaction.end();
  }
}
