package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.session.SessionVariables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the runs of one transaction into a transaction block that it shares with others, and
 * collects their results and row images. The caller rolls each write back.
 */
public final class SharedRunExecutor implements ReplyCollector.Listener {
  private static final int MAX_CAPTURE_BYTES = 256 << 10;

  private final ReplyCollector replies = new ReplyCollector(this);
  private final OperationWriter writer;
  private final FinishPreviewer previewer;
  private final long snapshotVersion;
  private boolean hasLargeOutput;

  public SharedRunExecutor(
      TransactionServices services,
      TransactionStart start,
      AnalysisContext context,
      PooledBackend backend,
      long snapshotVersion) {
    this.snapshotVersion = snapshotVersion;
    SessionVariables variables = new SessionVariables(start.state().variables());
    writer = new OperationWriter(services, start, context, backend, replies, variables);
    writer.joinSharedBlock();
    previewer = new FinishPreviewer(services.getCommitPredictor());
  }

  /** Writes {@code repeatedRuns}, whose replies it discards, and then {@code run}. */
  public void writeRun(List<Run> repeatedRuns, Run run) {
    previewer.recordContinuation();
    repeatedRuns.forEach(writer::writeRepetition);
    writer.writeOperations(run.operations(), run.entries());
  }

  /** Whether the backend has failed or skipped a request of the run. */
  public boolean hasError() {
    return replies.getError() != null;
  }

  /** Forgets a run that the backend has skipped, so that it can be written again. */
  public void discardRun() {
    replies.takeOutput();
    replies.clearError();
  }

  /** Whether the output or the row images exceed what a shared run may produce. */
  public boolean isLarge() {
    TransactionCapture capture = findCapture();
    return hasLargeOutput || (capture != null && capture.estimateBytes() > MAX_CAPTURE_BYTES);
  }

  /** Must follow each run. Returns whether its output and row images are complete and correct. */
  public boolean verifyRun() {
    return !hasError()
        && !isLarge()
        && !writer.hasTypeMismatch()
        && writer.getEffects().checkCaptureAfterRun()
        && canFinish()
        && writer.getSnapshotCheck().isSnapshotValid(snapshotVersion);
  }

  /** Whether {@link #buildWriteset} needs nothing from a backend. */
  public boolean canFinish() {
    TransactionCapture capture = findCapture();
    return capture == null || !(writer.getEffects().mayHaveEvents() || capture.needsExtraction());
  }

  public byte[] takeOutput() {
    return replies.takeOutput();
  }

  /** Returns the outcome of {@code run}, which has left the transaction open. */
  public Outcome.Open createOpenOutcome(Run run) {
    FinishPreviewer.PrecomputedWriteset preview =
        previewer.buildPreview(run.entries(), writer, snapshotVersion);
    return new Outcome.Open(
        findCapture() != null,
        preview == null ? null : new Outcome.Finished(preview.writeset(), null, false, false));
  }

  /** Returns a future of the writeset, or of null if the transaction has no effect. */
  public CompletableFuture<@Nullable Writeset> buildWriteset() {
    TransactionCapture capture = findCapture();
    return capture == null
        ? CompletableFuture.<@Nullable Writeset>completedFuture(null)
        : CompletableFuture.completedFuture(capture)
            .thenApply(TransactionCapture::collectReturnedRows)
            .<@Nullable Writeset>thenCompose(
                changes -> writer.getTracker().buildWriteset(changes, snapshotVersion));
  }

  /** Must follow the last reply of its last run. */
  public void close() {
    previewer.recordEnd();
    TransactionCapture capture = findCapture();
    if (capture != null) {
      capture.close();
      capture.releaseMemory();
    }
  }

  @Override
  public void onChunk(byte[] messages) {
    hasLargeOutput = true;
  }

  @Override
  public void onCopyDecided(boolean hasStarted) {
    throw new IllegalStateException("a shared statement cannot start a copy");
  }

  private @Nullable TransactionCapture findCapture() {
    return writer.getEffects().getCapture();
  }
}
