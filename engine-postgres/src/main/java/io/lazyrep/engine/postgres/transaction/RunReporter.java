package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.replica.engine.TransactionListener;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the results of one transaction to the agent, and knows what the agent has seen. */
final class RunReporter {

  /** Null once the agent expects no further call. */
  private @Nullable TransactionListener listener;

  /** The outcome of every run after an abort. */
  private @Nullable Outcome abortOutcome;

  private boolean hasCompletedRun;
  private boolean isCompletionPending;
  private boolean hasStreamedOutput;

  /** Whether the current run has had an effect that no rollback undoes. */
  private boolean isRunIrreversible;

  RunReporter(TransactionListener listener) {
    this.listener = listener;
  }

  /** The agent awaits a completion. Returns false after it has reported an earlier abort. */
  boolean beginRequest(long snapshotVersion) {
    isCompletionPending = true;
    isRunIrreversible = false;
    if (abortOutcome != null) {
      reportAbort(abortOutcome, snapshotVersion);
    }
    return abortOutcome == null;
  }

  /** Reports {@code outcome} now if a completion is pending, and to each later request. */
  void reportAbort(Outcome outcome, long snapshotVersion) {
    abortOutcome = outcome;
    if (isCompletionPending) {
      reportCompletion(ReplyCollector.NO_MESSAGES, Completion.of(outcome, snapshotVersion));
    } else {
      reportFailureBetweenRuns();
    }
  }

  /** Does nothing during a run, whose completion has the error. */
  void reportFailureBetweenRuns() {
    if (!isCompletionPending && listener != null) {
      listener.onCopyFailure();
    }
  }

  /** Like {@link #reportAbort}, but the pending completion is a failure of the first operation. */
  void reportStatementConflict(SqlError conflict, long snapshotVersion) {
    abortOutcome = new Outcome.Aborted(conflict);
    reportCompletion(
        ReplyCollector.NO_MESSAGES,
        Completion.of(ExecutionErrors.createFailed(0, conflict), snapshotVersion));
  }

  void reportCompletion(byte[] messages, Completion completion) {
    hasCompletedRun = true;
    isCompletionPending = false;
    if (listener != null) {
      listener.onComplete(messages, completion);
    }
  }

  void reportOutput(byte[] messages) {
    hasStreamedOutput = true;
    isRunIrreversible = true;
    if (listener != null) {
      listener.onOutput(messages);
    }
  }

  void reportLockCall(LockCall call, Consumer<Boolean> resultCallback) {
    isRunIrreversible |= !(call instanceof LockCall.Claim claim && !claim.isIrreversible());
    if (listener != null) {
      listener.onLockCall(call, resultCallback);
    }
  }

  void detachListener() {
    listener = null;
  }

  boolean hasListener() {
    return listener != null;
  }

  /** Whether its client would not notice a repetition of the current run. */
  boolean isRunRepeatable() {
    return !isRunIrreversible;
  }

  /** Whether its client can rely on a lock. */
  boolean hasCompletedRun() {
    return hasCompletedRun;
  }

  boolean hasStreamedOutput() {
    return hasStreamedOutput;
  }
}
