package io.lazyrep.engine.h2;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Schedules one transaction. A run starts on the event loop, because a typical statement takes less
 * time than a hand-off between threads, and moves to a worker when it needs longer. A transaction
 * that is idle or paused holds no thread. All fields belong to the event loop.
 */
final class H2Transaction implements EngineTransaction {
  private final ExecutionServices services;
  private final TransactionListener listener;
  private final SequenceDrawer sequences;
  private final TransactionState state;
  private final OperationRunner runner;
  private boolean isFinishing;
  private boolean isAborted;
  private boolean isOutputPaused;
  private boolean isWaitingToResume;

  H2Transaction(ExecutionServices services, TransactionStart start, TransactionListener listener) {
    this.services = services;
    this.listener = listener;
    sequences =
        new SequenceDrawer(
            services.eventLoop(),
            new TransactionSequences(
                services.sequences(),
                start.session(),
                (claim, next) -> listener.onLockCall(claim, result -> next.run())));
    state = new TransactionState(services, start.state(), start.isReadOnly(), sequences);
    runner = new OperationRunner(state);
  }

  @Override
  public void run(List<Operation> operations, boolean finish) {
    isFinishing = finish;
    runner.beginRun(operations, finish);
    reportLater(runner.advance(true));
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
    state.releaseRowLocks();
    state.requestCancel();
  }

  @Override
  public void setOutputPaused(boolean paused) {
    isOutputPaused = paused;
    if (!paused) {
      resume();
    }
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
    if (!isOutputPaused) {
      resume();
    }
  }

  private void reportCompletion(OperationRunner.Progress.Completed completed) {
    if (isAborted) {
      return;
    }
    if (endsLocks(completed.completion().outcome())) {
      state.releaseRowLocks();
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
      services
          .workers()
          .execute(
              () ->
                  reportLater(services.heapGuard().runGuarded(state, () -> runner.advance(false))));
    }
  }
}
