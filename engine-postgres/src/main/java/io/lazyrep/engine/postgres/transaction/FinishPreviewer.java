package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link Outcome.Open#preview} of one transaction's runs. See {@code
 * journal/commit-without-a-round-trip.md}.
 */
final class FinishPreviewer {
  record PrecomputedWriteset(CapturedChanges changes, @Nullable Writeset writeset) {}

  private static final int NO_STATEMENT = -1;

  /** All previews together may be this many times as large as the latest one. */
  private static final int MAX_WORK_FACTOR = 4;

  /** What they may have in addition, so that each statement of a short transaction can get one. */
  private static final long FREE_WORK_BYTES = 16 << 10;

  private final CommitPredictor predictor;
  private int firstShapeIndex = NO_STATEMENT;
  private int lastStatementIndex = NO_STATEMENT;
  private long builtBytes;
  private boolean isDisabled;

  FinishPreviewer(CommitPredictor predictor) {
    this.predictor = predictor;
  }

  /** Precedes each run that has operations. */
  void recordContinuation() {
    if (lastStatementIndex != NO_STATEMENT) {
      predictor.recordContinuation(lastStatementIndex);
      lastStatementIndex = NO_STATEMENT;
    }
  }

  /** Follows the end of the transaction. */
  void recordEnd() {
    if (lastStatementIndex != NO_STATEMENT) {
      predictor.recordEnd(lastStatementIndex);
    }
  }

  /**
   * Follows a successful run of {@code entries}. Returns null if a finish needs the backend, or if
   * the preview is not worth its cost.
   */
  @Nullable PrecomputedWriteset buildPreview(
      ProfileCache.@Nullable Entry[] entries, OperationWriter writer, long snapshotVersion) {
    TransactionEffects effects = writer.getEffects();
    TransactionCapture capture = findCompleteCapture(effects);
    if (capture == null || effects.hasSessionEffects()) {
      return null;
    }
    for (ProfileCache.Entry entry : entries) {
      if (entry != null) {
        int shapeIndex = CommitPredictor.computeIndex(entry.profile);
        firstShapeIndex = firstShapeIndex == NO_STATEMENT ? shapeIndex : firstShapeIndex;
        lastStatementIndex = CommitPredictor.combineIndexes(firstShapeIndex, shapeIndex);
      }
    }
    long byteCount = capture.estimateBytes();
    if (lastStatementIndex == NO_STATEMENT
        || !predictor.mayPrecedeCommit(lastStatementIndex)
        || byteCount > Outcome.Open.MAX_PREVIEW_BYTES
        || builtBytes > (MAX_WORK_FACTOR - 1) * byteCount + FREE_WORK_BYTES) {
      return null;
    }
    builtBytes += byteCount;
    return buildWithoutQuery(capture, writer, snapshotVersion);
  }

  /** Returns the writeset so far, or null if it is empty or large, or needs the backend. */
  @Nullable Writeset findWriteset(OperationWriter writer, long snapshotVersion) {
    TransactionCapture capture = findCompleteCapture(writer.getEffects());
    PrecomputedWriteset preview =
        capture == null || capture.estimateBytes() > Outcome.Open.MAX_PREVIEW_BYTES
            ? null
            : buildWithoutQuery(capture, writer, snapshotVersion);
    return preview == null ? null : preview.writeset();
  }

  private @Nullable TransactionCapture findCompleteCapture(TransactionEffects effects) {
    return isDisabled || effects.needsExtraction() ? null : effects.getCapture();
  }

  private @Nullable PrecomputedWriteset buildWithoutQuery(
      TransactionCapture capture, OperationWriter writer, long snapshotVersion) {
    CompletableFuture<PrecomputedWriteset> preview =
        CompletableFuture.completedFuture(capture)
            .thenApply(TransactionCapture::collectReturnedRows)
            .thenCompose(
                changes ->
                    writer
                        .getTracker()
                        .buildWriteset(changes, snapshotVersion)
                        .thenApply(writeset -> new PrecomputedWriteset(changes, writeset)));
    // The finish repeats a check that needs a query, and reports an error.
    isDisabled = !preview.isDone() || preview.isCompletedExceptionally();
    return isDisabled ? null : preview.join();
  }
}
