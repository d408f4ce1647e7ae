package io.lazyrep.replica.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.replica.ReplicaAgent;
import io.lazyrep.replica.contention.HomeAdmission;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.replica.lease.LeasedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds one transaction attempt back until its version is applied, and relays its results. */
final class AgentAttempt implements TransactionListener {
  private static final SqlError CANCELED =
      SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to user request");

  private static final SqlError NO_LEADER =
      SqlError.of(
          SqlError.SERIALIZATION_FAILURE,
          "the transaction was aborted because its replica cannot reach the certifiers");

  private static final Outcome HOME_LOST =
      new Outcome.SessionLost("its replica is no longer the home");

  private static final long MAX_CHECKS_WITHOUT_LEADER =
      Duration.ofSeconds(3).dividedBy(ReplicaResponse.HEARTBEAT_INTERVAL);

  private final long id;
  private final TransactionStart start;
  private final long startNanos;
  private final ReplicaAgent agent;
  private final DispatcherConnection connection;

  /**
   * The output and lock calls of a COPY since its last Run. The dispatcher has no listener then.
   */
  private final List<ReplicaResponse> deferredResponses = new ArrayList<>(0);

  /** The end of a Run of a COPY, which waits for the result of the pending lock call. */
  private @Nullable Runnable deferredCompletion;

  private @Nullable EngineTransaction transaction;
  private @Nullable LeasedTransaction lease;

  /** The outcome of its finish under the lease, until its Submit. */
  private Outcome.@Nullable Finished finishedOutcome;

  private @Nullable Cancellable holdBack;
  private HomeAdmission.@Nullable Ticket ticket;
  private @Nullable Consumer<Boolean> lockCallback;
  private Cancellable lockResultDelay = () -> {};
  private @Nullable Cancellable cancelDelay;
  private long beginVersion;
  private long checksWithoutLeader;
  private long unacknowledgedBytes;
  private boolean isOutputPaused;
  private boolean isRunning;
  private boolean isFinishing;
  private boolean isResolving;
  private boolean awaitsDecision;
  private boolean isCopying;
  private boolean hasCopyFailed;
  private boolean isCancelRequested;
  private boolean wasQueued;

  /** The engine's abort can be delayed, and its results are discarded meanwhile. */
  private boolean isAborted;

  AgentAttempt(
      long id, TransactionStart start, ReplicaAgent agent, DispatcherConnection connection) {
    this.id = id;
    this.start = start;
    this.agent = agent;
    this.connection = connection;
    startNanos = agent.getScheduler().getNanoTime();
  }

  void run(ReplicaRequest.Run run) {
    setRunning(true);
    isFinishing = run.finish();
    deferredResponses.forEach(this::sendResponse);
    deferredResponses.clear();
    HomeRequest home = run.home();
    if (home == null && lease != null) {
      // A dispatcher of release 0.2.0 can send this after a change of the home.
      fail(DispatcherConnection.ATTEMPT_LOST);
      return;
    }
    if (home != null && lease == null) {
      lease = agent.getHomeRole().createTransaction(home.epoch(), startNanos, new LeaseEvents());
    }
    if (run.start() != null && home != null && !start.isPinned()) {
      ticket = agent.getHomeAdmission().createTicket(() -> isRunning, () -> awaitVersion(run));
      holdBack = ticket;
      ticket.request();
    } else {
      awaitVersion(run);
    }
  }

  private void awaitVersion(ReplicaRequest.Run run) {
    long requiredVersion = Math.max(start.requiredVersion(), run.requiredVersion());
    if (requiredVersion <= agent.getAppliedVersion().get()) {
      awaitDelayedAborts(run);
    } else {
      holdBack = agent.getAppliedVersion().runAt(requiredVersion, () -> awaitDelayedAborts(run));
    }
  }

  /** NOWAIT would see the locks of an aborted attempt, and a pinned session needs its backend. */
  private void awaitDelayedAborts(ReplicaRequest.Run run) {
    CompletableFuture<Void> aborts = agent.getDelayedAborts().getCompletion();
    if (aborts.isDone() || (lease == null && !start.isPinned())) {
      awaitLease(run);
    } else {
      holdBack = runAfter(aborts, () -> awaitLease(run));
    }
  }

  private void awaitLease(ReplicaRequest.Run run) {
    if (lease == null) {
      runInEngine(run);
      return;
    }
    holdBack = lease::withdrawRequest;
    lease.admitRequest(
        Objects.requireNonNull(run.home()), run.operations(), isCopying, () -> runInEngine(run));
  }

  /** Runs {@code task} outside the callbacks of {@code future}, which would hide its exceptions. */
  private Cancellable runAfter(CompletableFuture<Void> future, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    future.whenComplete((result, failure) -> agent.getScheduler().execute(guardedTask));
    return () -> isCancelled.set(true);
  }

  private void runInEngine(ReplicaRequest.Run run) {
    holdBack = null;
    if (transaction == null) {
      beginVersion = agent.getAppliedVersion().get();
      transaction = agent.getEngine().begin(start, this);
    }
    if (lease != null) {
      lease.attach(transaction);
    }
    if (isCopying && isCancelRequested) {
      transaction.run(List.of(new Operation.CopyFail(CANCELED.message())), run.finish());
      // A backend that is still in a trigger reads no CopyFail.
      cancel();
    } else {
      transaction.run(run.operations(), run.finish());
    }
  }

  /** Reports a wait that the previous call has seen too. */
  void reportQueueWait() {
    boolean isQueued =
        transaction == null
            ? awaitsAdmission() && !agent.getHomeAdmission().isPaused()
            : transaction.isSuspended();
    if (isQueued && wasQueued) {
      boolean awaitsLock = transaction != null && !transaction.needsBackendForLockTimeout();
      sendResponse(new ReplicaResponse.Queued(id, awaitsLock));
    }
    wasQueued = isQueued;
  }

  void admit() {
    if (ticket != null) {
      ticket.admitOutOfOrder();
    }
  }

  /** Whether it can hold locks that a change of the home would void. */
  boolean isOpenAtHome() {
    return lease != null && (transaction == null ? !awaitsAdmission() : !transaction.hasEnded());
  }

  private boolean awaitsAdmission() {
    return ticket != null && ticket.isWaiting();
  }

  boolean canWrite() {
    return !start.isReadOnly();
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
    Objects.requireNonNull(transaction).commitLocalState(version);
  }

  @Nullable EngineTransaction getTransaction() {
    return transaction;
  }

  void submit(ReplicaRequest.Submit request) {
    Writeset writeset = Objects.requireNonNull(Objects.requireNonNull(finishedOutcome).writeset());
    setRunning(true);
    Objects.requireNonNull(lease)
        .submit(
            new Command.Certify(
                request.transactionId(), writeset, start.session(), request.advisoryLocks()));
  }

  /** The reply tells whether the client's locks have lasted until its {@code ROLLBACK}. */
  void rollBack() {
    CompletableFuture<Void> confirmed =
        transaction == null ? CompletableFuture.completedFuture(null) : transaction.confirmLocks();
    Outcome lost = new Outcome.Aborted(DispatcherConnection.ATTEMPT_LOST);
    Futures.continueOn(
        agent.getScheduler(),
        confirmed,
        () -> abortAndReply(isAborted ? lost : new Outcome.RolledBack()),
        cause -> abortAndReply(lost));
  }

  private void abortAndReply(Outcome outcome) {
    if (!isAborted) {
      abort();
    }
    runAfter(agent.getDelayedAborts().getCompletion(), () -> connection.sendOutcome(id, outcome));
  }

  /** A COPY whose Run does not fail, or that is between two Runs, fails in the next one. */
  void cancel() {
    if (holdBack != null) {
      fail(CANCELED);
    } else if ((isRunning || isCopying) && transaction != null) {
      isCancelRequested = true;
      lockCallback = null;
      deferredResponses.removeIf(ReplicaResponse.LockCalled.class::isInstance);
      if (deferredCompletion != null) {
        sendDeferredCompletion();
      } else if (isRunning) {
        cancelInEngine(transaction);
      } else {
        reportPendingCopy();
      }
    }
  }

  private void cancelInEngine(EngineTransaction running) {
    if (cancelDelay != null) {
      return;
    }
    CompletableFuture<Void> passage = lease == null ? null : lease.passGate();
    if (passage == null || passage.isDone()) {
      running.cancel();
    } else {
      cancelDelay =
          runAfter(
              passage,
              () -> {
                cancelDelay = null;
                running.cancel();
              });
    }
  }

  /**
   * Must be called once per heartbeat interval while no certifier leader answers. It ends a Run
   * that may be waiting for a sequence value, a version or an upload.
   */
  void checkWithoutLeader() {
    if (isRunning && ++checksWithoutLeader >= MAX_CHECKS_WITHOUT_LEADER) {
      fail(NO_LEADER);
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
    isAborted = true;
    setRunning(false);
    deferredCompletion = null;
    end();
    lockResultDelay.cancel();
    if (holdBack != null) {
      holdBack.cancel();
    }
    if (lease != null) {
      abortLeased(lease);
    } else if (transaction != null) {
      transaction.abort();
    }
  }

  private void abortLeased(LeasedTransaction leased) {
    leased.withdrawSubmission();
    EngineTransaction open = transaction;
    if (open == null) {
      leased.close();
    } else {
      agent
          .getDelayedAborts()
          .abortAfter(
              leased.passGate(),
              () -> {
                open.abort();
                leased.close();
              });
    }
  }

  void acknowledge(int byteCount) {
    unacknowledgedBytes -= byteCount;
    updateFlowControl();
  }

  void returnLockResult(boolean result, long requiredVersion) {
    lockResultDelay =
        agent.getAppliedVersion().runAt(requiredVersion, () -> returnAfterGate(result));
  }

  private void returnAfterGate(boolean result) {
    if (lease == null) {
      returnLockResult(result);
      return;
    }
    Consumer<Boolean> callback = lockCallback;
    runAfter(
        lease.passGate(),
        () -> {
          // The statement can have ended meanwhile.
          if (!isAborted && lockCallback == callback) {
            returnLockResult(result);
          }
        });
  }

  private void returnLockResult(boolean result) {
    Consumer<Boolean> callback = lockCallback;
    lockCallback = null;
    sendDeferredCompletion();
    if (callback != null) {
      callback.accept(result);
    }
  }

  @Override
  public void onOutput(byte[] messages) {
    if (isAborted) {
      return;
    }
    sendResponse(new ReplicaResponse.Output(id, messages));
    unacknowledgedBytes += messages.length;
    updateFlowControl();
  }

  @Override
  public void onComplete(byte[] messages, Completion completion) {
    if (isAborted) {
      return;
    }
    isCopying = completion.outcome() instanceof Outcome.CopyIn;
    if (awaitsDecision || (isCopying && lockCallback != null)) {
      deferredCompletion = () -> onComplete(messages, completion);
      return;
    }
    isCancelRequested &= isCopying;
    hasCopyFailed &= isCopying;
    setRunning(false);
    lockCallback = null;
    if (completion.outcome() instanceof Outcome.Finished finished && finished.isPinned()) {
      connection.addPinnedSession(start.session());
    }
    lockResultDelay.cancel();
    if (lease != null) {
      agent.expectCommit();
    }
    if (endsAttempt(completion.outcome())) {
      end();
      if (lease != null) {
        lease.close();
      }
    } else if (lease != null && !isCopying) {
      finishedOutcome = completion.outcome() instanceof Outcome.Finished finished ? finished : null;
      lease.endRequest();
      if (finishedOutcome != null && finishedOutcome.writeset() != null) {
        lease.finish(finishedOutcome.writeset());
      }
    }
    connection.sendForAttempt(
        id,
        new ReplicaResponse.Done(
            id, messages, completion, agent.getAppliedVersion().get(), agent.getSchemaVersion()));
    if (hasCopyFailed || isCancelRequested) {
      reportPendingCopy();
    }
  }

  @Override
  public void onCopyFailure() {
    hasCopyFailed = isCopying;
    reportPendingCopy();
  }

  private void reportPendingCopy() {
    if (isCopying && !isRunning && !isAborted) {
      connection.sendForAttempt(id, new ReplicaResponse.CopyPending(id));
    }
  }

  @Override
  public void onLockCall(LockCall call, Consumer<Boolean> resultCallback) {
    if (isAborted) {
      return;
    }
    lockCallback = resultCallback;
    sendResponse(new ReplicaResponse.LockCalled(id, call));
  }

  private void sendResponse(ReplicaResponse response) {
    if (isCopying && !isRunning) {
      deferredResponses.add(response);
      reportPendingCopy();
    } else {
      connection.sendForAttempt(id, response);
    }
  }

  private void sendDeferredCompletion() {
    Runnable completion = deferredCompletion;
    deferredCompletion = null;
    if (completion != null) {
      completion.run();
    }
  }

  private void end() {
    connection.removeAttempt(id);
    if (ticket != null) {
      ticket.cancel();
    }
  }

  private boolean endsAttempt(Outcome outcome) {
    if (outcome instanceof Outcome.Finished finished) {
      boolean keepsLocks = lease != null && finished.writeset() != null;
      return isResolving || !(finished.awaitsVerdict() || keepsLocks);
    }
    if (outcome instanceof Outcome.LeaseRefused refused) {
      return refused.reason() != Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS;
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
    if (cancelDelay != null) {
      cancelDelay.cancel();
      cancelDelay = null;
    }
    if (isRunning != running) {
      isRunning = running;
      checksWithoutLeader = 0;
      connection.changeQueueLength(running ? 1 : -1);
    }
  }

  private final class LeaseEvents implements LeasedTransaction.Listener {
    @Override
    public void onRefused(Outcome.LeaseRefused.Reason reason) {
      if (isAborted) {
        return;
      }
      if (isRunning) {
        connection.sendOutcome(id, isResolving ? HOME_LOST : new Outcome.LeaseRefused(reason));
      }
      if (reason == Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS) {
        holdBack = null;
        setRunning(false);
      } else {
        abort();
      }
    }

    @Override
    public void onLocksLost() {
      if (!isAborted) {
        fail(DispatcherConnection.ATTEMPT_LOST);
      }
    }

    @Override
    public void onSubmitted() {
      awaitsDecision = true;
      setRunning(false);
      end();
      agent.expectCommit();
    }

    @Override
    public void onCertified(long version) {
      EngineTransaction certified = Objects.requireNonNull(transaction);
      if (awaitsVerdict()) {
        isResolving = true;
        certified.commitLocalState(version);
      } else {
        certified.commitInPlace(version);
      }
    }

    @Override
    public void onDecided(Verdict verdict, boolean wasRolledBack) {
      awaitsDecision = false;
      connection.sendForAttempt(id, new ReplicaResponse.Decided(id, verdict));
      if (deferredCompletion != null) {
        sendDeferredCompletion();
      } else if (wasRolledBack && awaitsVerdict() && verdict instanceof Verdict.Committed) {
        connection.sendOutcome(id, HOME_LOST);
      }
    }

    private boolean awaitsVerdict() {
      return Objects.requireNonNull(finishedOutcome).awaitsVerdict();
    }
  }
}
