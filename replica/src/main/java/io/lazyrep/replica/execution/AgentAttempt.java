package io.lazyrep.replica.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.replica.ReplicaAgent;
import io.lazyrep.replica.contention.RetainedLocks;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds one transaction attempt back until its version is applied, and relays its results. */
final class AgentAttempt implements TransactionListener {
  private static final SqlError CANCELED =
      SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to user request");

  private final long id;
  private final TransactionStart start;
  private final ReplicaAgent agent;
  private final DispatcherConnection connection;
  private @Nullable EngineTransaction transaction;
  private @Nullable Cancellable holdBack;
  private RetainedLocks.@Nullable Run lockingRun;
  private @Nullable Consumer<Boolean> lockCallback;
  private long beginVersion;
  private long unacknowledgedBytes;
  private boolean isOutputPaused;
  private boolean isRunning;
  private boolean isFinishing;
  private boolean isResolving;

  AgentAttempt(
      long id, TransactionStart start, ReplicaAgent agent, DispatcherConnection connection) {
    this.id = id;
    this.start = start;
    this.agent = agent;
    this.connection = connection;
  }

  void run(ReplicaRequest.Run run) {
    setRunning(true);
    isFinishing = run.finish();
    long requiredVersion = Math.max(start.requiredVersion(), run.requiredVersion());
    if (requiredVersion <= agent.getAppliedVersion().get()) {
      runInEngine(run);
    } else {
      holdBack = agent.getAppliedVersion().runAt(requiredVersion, () -> runInEngine(run));
    }
  }

  private void runInEngine(ReplicaRequest.Run run) {
    if (start.mode() == TransactionStart.Mode.RETAIN_LOCKS && lockingRun == null) {
      lockingRun = agent.getRetainedLocks().createRun(() -> runInEngine(run));
      holdBack = lockingRun;
      lockingRun.start();
      return;
    }
    holdBack = null;
    if (transaction == null) {
      beginVersion = agent.getAppliedVersion().get();
      transaction = agent.getEngine().begin(start, this);
    }
    transaction.run(run.operations(), run.finish());
  }

  boolean hasSnapshot() {
    return transaction != null && !transaction.hasEnded();
  }

  /** The applied version when the engine began the transaction. */
  long getBeginVersion() {
    return beginVersion;
  }

  void resolve(long version) {
    setRunning(true);
    isResolving = true;
    Objects.requireNonNull(transaction).resolve(version);
  }

  void cancel() {
    if (holdBack != null) {
      fail(CANCELED);
    } else if (isRunning && transaction != null) {
      lockCallback = null;
      transaction.cancel();
    }
  }

  void abortBlockers() {
    if (isRunning && transaction != null) {
      transaction.abortBlockers();
    }
  }

  /** Aborts, and reports {@code error} if the dispatcher waits for a reply. */
  void fail(SqlError error) {
    if (isRunning) {
      connection.sendOutcome(
          id, isResolving ? new Outcome.SessionLost(error.message()) : new Outcome.Aborted(error));
    }
    abort();
  }

  void abort() {
    setRunning(false);
    connection.removeAttempt(id);
    if (lockingRun != null) {
      lockingRun.cancel();
    }
    if (holdBack != null) {
      holdBack.cancel();
    }
    if (transaction != null) {
      transaction.abort();
    }
  }

  void acknowledge(int byteCount) {
    unacknowledgedBytes -= byteCount;
    updateFlowControl();
  }

  void returnLockResult(boolean result) {
    Consumer<Boolean> callback = lockCallback;
    lockCallback = null;
    if (callback != null) {
      callback.accept(result);
    }
  }

  @Override
  public void onOutput(byte[] messages) {
    connection.sendForAttempt(id, new ReplicaResponse.Output(id, messages));
    unacknowledgedBytes += messages.length;
    updateFlowControl();
  }

  @Override
  public void onComplete(byte[] messages, Completion completion) {
    setRunning(false);
    lockCallback = null;
    if (completion.outcome() instanceof Outcome.Finished finished && finished.isPinned()) {
      connection.addPinnedSession(start.session());
    }
    if (lockingRun != null) {
      lockingRun.cancel();
      if (completion.outcome() instanceof Outcome.Finished finished
          && finished.writeset() != null
          && !finished.awaitsVerdict()) {
        agent
            .getRetainedLocks()
            .retain(Objects.requireNonNull(transaction)::abort, finished.writeset().changes());
      }
    }
    if (endsAttempt(completion.outcome())) {
      connection.removeAttempt(id);
    }
    connection.sendForAttempt(
        id,
        new ReplicaResponse.Done(
            id, messages, completion, agent.getAppliedVersion().get(), agent.getSchemaVersion()));
  }

  @Override
  public void onLockCall(LockCall call, Consumer<Boolean> resultCallback) {
    lockCallback = resultCallback;
    connection.sendForAttempt(id, new ReplicaResponse.LockCalled(id, call));
  }

  private boolean endsAttempt(Outcome outcome) {
    if (outcome instanceof Outcome.Finished finished) {
      return isResolving || !finished.awaitsVerdict();
    }
    return isFinishing
        || outcome instanceof Outcome.Aborted
        || outcome instanceof Outcome.SessionLost;
  }

  private void updateFlowControl() {
    if (transaction != null
        && isOutputPaused != unacknowledgedBytes > ReplicaRequest.OUTPUT_WINDOW_BYTES) {
      isOutputPaused = !isOutputPaused;
      transaction.setOutputPaused(isOutputPaused);
    }
  }

  private void setRunning(boolean running) {
    if (isRunning != running) {
      isRunning = running;
      connection.changeQueueLength(running ? 1 : -1);
    }
  }
}
