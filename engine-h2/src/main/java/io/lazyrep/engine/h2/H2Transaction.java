package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.replica.apply.AppliedVersion;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Schedules one transaction. A run starts on the event loop, because a typical statement takes less
 * time than a hand-off between threads, and moves to a worker when it needs longer. A transaction
 * that is idle, paused or waiting for a table lock holds no thread. All fields belong to the event
 * loop.
 */
final class H2Transaction implements EngineTransaction {
  private static final SqlError LOCK_TIMEOUT =
      SqlError.of("55P03", "canceling statement due to lock timeout");

  private final ExecutionServices services;
  private final AppliedVersion publishedVersion;
  private final TransactionListener listener;
  private final SequenceDrawer sequences;
  private final TransactionState state;
  private final OperationRunner runner;
  private Cancellable lockTimer = () -> {};
  private boolean isUnderLease;
  private boolean isFinishing;
  private boolean isAborted;
  private boolean isOutputPaused;
  private boolean isWaitingToResume;

  /** {@code publishedVersion} is the version of a new snapshot. */
  H2Transaction(
      ExecutionServices services,
      AppliedVersion publishedVersion,
      TransactionStart start,
      TransactionListener listener) {
    this.services = services;
    this.publishedVersion = publishedVersion;
    this.listener = listener;
    sequences =
        new SequenceDrawer(
            services.eventLoop(),
            new TransactionSequences(
                services.sequences(),
                start.session(),
                (claim, next) -> listener.onLockCall(claim, result -> next.run())));
    state =
        new TransactionState(
            services,
            start.state(),
            start.isReadOnly(),
            sequences,
            () -> services.eventLoop().execute(this::resumeUnlessWaiting));
    runner = new OperationRunner(state);
  }

  @Override
  public void run(List<Operation> operations, boolean finish) {
    isFinishing = finish;
    runner.beginRun(operations, finish);
    reportLater(runner.advance(true));
  }

  @Override
  public void enterLease(HomeContext context) {
    isUnderLease = true;
    runner.enterLease();
  }

  /** The applier writes the rows. The next holder of a table lock must see them. */
  @Override
  public void commitInPlace(long version) {
    publishedVersion.runAt(version, this::abort);
  }

  @Override
  public void commitLocalState(long version) {
    throw new IllegalStateException("no transaction of the embedded engine awaits its verdict");
  }

  @Override
  public CompletableFuture<Map<String, String>> readLockSettings() {
    String searchPath = state.getSettings().findRawValue("search_path");
    return CompletableFuture.completedFuture(
        searchPath == null ? Map.of() : Map.of("search_path", searchPath));
  }

  @Override
  public void cancel() {
    state.requestCancel();
    resume();
  }

  @Override
  public void abort() {
    isAborted = true;
    sequences.close();
    lockTimer.cancel();
    state.releaseRowLocks();
    state.getTableLocks().close();
    state.requestCancel();
  }

  @Override
  public void setOutputPaused(boolean paused) {
    isOutputPaused = paused;
    resumeUnlessWaiting();
  }

  private void reportLater(OperationRunner.Progress progress) {
    services.eventLoop().execute(() -> reportProgress(progress));
  }

  private void reportProgress(OperationRunner.Progress progress) {
    if (isAborted) {
      return;
    }
    if (progress instanceof OperationRunner.Progress.Completed completed) {
      sequences.releaseLeases().thenRun(() -> reportCompletion(completed));
      return;
    }
    byte[] messages = ((OperationRunner.Progress.Suspended) progress).messages();
    if (messages.length > 0) {
      listener.onOutput(messages);
    }
    isWaitingToResume = true;
    if (state.getTableLocks().isBlocked()) {
      startLockTimer();
    }
    resumeUnlessWaiting();
  }

  private void startLockTimer() {
    long lockMillis = state.getTimeoutMillis("lock_timeout");
    long statementMillis = state.getTimeoutMillis("statement_timeout");
    boolean isLockTimeout =
        lockMillis > 0 && (statementMillis == 0 || lockMillis < statementMillis);
    if (isLockTimeout || statementMillis > 0) {
      lockTimer =
          services
              .eventLoop()
              .schedule(
                  Duration.ofMillis(isLockTimeout ? lockMillis : statementMillis),
                  () -> {
                    state.interrupt(
                        isLockTimeout ? LOCK_TIMEOUT : TransactionState.STATEMENT_TIMEOUT);
                    resume();
                  });
    }
  }

  private void resumeUnlessWaiting() {
    if (!isOutputPaused && !state.getTableLocks().isBlocked()) {
      resume();
    }
  }

  private void reportCompletion(OperationRunner.Progress.Completed completed) {
    if (isAborted) {
      return;
    }
    Outcome outcome = completed.completion().outcome();
    state.getTableLocks().cancelWait();
    if (endsLocks(outcome)) {
      state.releaseRowLocks();
      if (!(isUnderLease
          && outcome instanceof Outcome.Finished finished
          && finished.writeset() != null)) {
        state.getTableLocks().close();
      }
    }
    listener.onComplete(completed.messages(), completed.completion());
  }

  private boolean endsLocks(Outcome outcome) {
    return outcome instanceof Outcome.Finished
        || (outcome instanceof Outcome.Failed && (isFinishing || !state.hasSavepoints()));
  }

  private void resume() {
    if (isWaitingToResume && !isAborted) {
      isWaitingToResume = false;
      lockTimer.cancel();
      services
          .workers()
          .execute(
              () ->
                  reportLater(services.heapGuard().runGuarded(state, () -> runner.advance(false))));
    }
  }
}
