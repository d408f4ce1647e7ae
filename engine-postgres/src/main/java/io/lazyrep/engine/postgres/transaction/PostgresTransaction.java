package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.apply.SnapshotGate;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.Borrower;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.replica.engine.TransactionListener;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one attempt of a client transaction: its {@link TransactionState} and its
 * backend. {@link RunExecutor} runs its statements, and a {@link LockProtocol} protects its locks.
 */
public final class PostgresTransaction implements EngineTransaction, Borrower {
  private final TransactionServices services;
  private final TransactionStart start;
  private final RunReporter reporter;
  private final FinishPreviewer previewer;
  private final BiConsumer<List<Operation>, Boolean> restarter;
  private LockProtocol protocol;
  private ClientSettings settings;
  private TransactionState state = TransactionState.IDLE;
  private Run run = Run.NONE;
  private Use use = Use.AUTOCOMMIT;
  private boolean isCancelRequested;

  /** Null before it is acquired, and after its release. */
  private @Nullable PooledBackend backend;

  /** Present from the start of the first run. */
  private @Nullable RunExecutor executor;

  private @Nullable ExportedSnapshot importedSnapshot;

  /** Present once its client has exported a snapshot. */
  private SnapshotExports.@Nullable Exporter exporter;

  /** Present once it has ended by {@link #suspend}. */
  private @Nullable Cancellable suspension;

  /** How the transaction uses its backend. The first run decides that. */
  private enum Use {
    AUTOCOMMIT,
    /** It can wait for its client or, at home, for a lock, and leaves the reserve to others. */
    INTERACTIVE,
    /** One command outside a transaction block. */
    MAINTENANCE
  }

  /** {@code restarter} repeats the first run in a new transaction, after this one has ended. */
  public PostgresTransaction(
      TransactionServices services,
      TransactionStart start,
      TransactionListener listener,
      BiConsumer<List<Operation>, Boolean> restarter) {
    this.services = services;
    this.start = start;
    this.restarter = restarter;
    reporter = new RunReporter(listener);
    previewer = new FinishPreviewer(services.getCommitPredictor());
    settings = services.findSettings(start.state(), start.state().settings());
    protocol = new CertifiedLocks(this, services, start);
  }

  /** Must precede the first run, if that repeats the one of {@code previous}. */
  public void inheritState(PostgresTransaction previous) {

    if (previous.protocol instanceof LeasedLocks leased) {
      protocol = leased.createSuccessor(this);
    }
  }

  /** Must precede the first run, which then cannot start again. */
  public void importSnapshot(ExportedSnapshot snapshot) {
    importedSnapshot = snapshot;
  }

  /** Must precede the first run. It continues the empty transaction block of {@code reserved}. */
  public void adoptBackend(PooledBackend reserved) {
    backend = reserved;
    reserved.borrower = this;
    use = Use.INTERACTIVE;
  }

  @Nullable ExportedSnapshot getImportedSnapshot() {
    return importedSnapshot;
  }

  /** Follows each call of {@code pg_export_snapshot}. */
  void recordExport(String snapshotId) {
    if (exporter == null && !hasEnded()) {
      exporter = services.getSnapshotExports().addExporter(snapshotId);
    }
  }

  /** Returns a future of whether its running statement waits for a lock. */
  public CompletableFuture<Boolean> checkLockWait() {
    if (state != TransactionState.RUNNING) {
      return CompletableFuture.completedFuture(false);
    }
    int processId = getBackend().connection.getProcessId();
    return services
        .getPool()
        .readBlockersByWaiter()
        .handle(
            (blockers, failure) ->
                failure == null && !blockers.getOrDefault(processId, List.of()).isEmpty());
  }

  @Override
  public void run(List<Operation> operations, boolean finish) {
    ProfileCache.@Nullable Entry[] entries = Run.NONE.entries();
    try {
      entries = services.getProfiles().findEntries(operations);
    } catch (SqlErrorException exception) {
      abortWith(exception.getError());
    }
    run(operations, entries, finish);
  }

  public void run(
      List<Operation> operations, ProfileCache.@Nullable Entry[] entries, boolean finish) {
    if (!reporter.beginRequest(getSnapshotVersion())) {
      return;
    }
    if (!operations.isEmpty()) {
      previewer.recordContinuation();
    }
    run = new Run(operations, entries, finish);
    if (!delayRun(protocol.beginRun(), this::awaitRollbacks)) {
      awaitRollbacks();
    }
  }

  private void awaitRollbacks() {
    CompletableFuture<Void> rollbacks =
        isAtHome() && !run.operations().isEmpty() && !isCopying()
            ? services.getPool().getLockReleases().findPendingRollbacks()
            : null;
    if (!delayRun(rollbacks, this::startRun)) {
      startRun();
    }
  }

  private void startRun() {
    if (executor == null && backend != null) {
      changeState(TransactionState.ACQUIRING);
      beginTransaction();
    } else if (executor == null) {
      acquireBackend();
    } else if (!executor.mayTakeSnapshot() || !delayRun(findGateOpening(), this::startRun)) {
      executor.sendRun();
    }
  }

  /** Returns null if the snapshot gate is open. */
  private @Nullable CompletableFuture<Void> findGateOpening() {
    SnapshotGate gate = services.getDatabase().getSnapshotGate();
    return start.isReadCommitted() ? gate.getParallelBatchEnd() : gate.getOpening();
  }

  /** Returns false, and does not run {@code continuation}, if {@code event} is null. */
  private boolean delayRun(@Nullable CompletableFuture<Void> event, Runnable continuation) {
    if (event != null) {
      changeState(TransactionState.ACQUIRING);
      continueAfter(event, completed -> continuation.run());
    }
    return event != null;
  }

  private void acquireBackend() {
    changeState(TransactionState.ACQUIRING);
    use = !run.finishes() || isAtHome() ? Use.INTERACTIVE : Use.AUTOCOMMIT;
    if (run.finishes()
        && !start.isExplicit()
        && ProfileCache.isOneMaintenanceCommand(run.entries())) {
      use = Use.MAINTENANCE;
      settings = settings.toReadOnly();
    } else if ((run.finishes() && ProfileCache.isOneRoleChange(run.entries()))
        || (settings.hasDroppedRole()
            && ProfileCache.startsWithRoleChange(run.operations(), run.entries()))) {
      // The session may have lost the right to its current role.
      settings = settings.removeRole();
    }
    BackendPool pool = services.getPool();
    if (!start.isPinned()) {
      // An attempt whose outcome the dispatcher discarded may have pinned the session.
      pool.unpinSession(start.session());
      pool.acquire(this);
    } else if (!pool.acquirePinned(start.session(), this)) {
      abortWith(ExecutionErrors.ENGINE_FAILED);
    }
  }

  @Override
  public void onAcquired(PooledBackend acquired) {
    backend = acquired;
    if (acquired.settings == settings) {
      beginTransaction();
    } else {
      continueAfter(acquired.applySettings(settings), applied -> beginTransaction());
    }
  }

  private void beginTransaction() {
    if (!delayRun(findSchemaChangeEnd(), this::beginTransaction)
        && !delayRun(findGateOpening(), this::beginTransaction)) {
      executor = new RunExecutor(this, services, start, getBackend());
      executor.sendRun();
    }
  }

  /**
   * Returns null unless the first run can wait for a lock of the schema change in progress, and its
   * snapshot would then be too old. At home, the lease delays it.
   */
  private @Nullable CompletableFuture<Void> findSchemaChangeEnd() {
    if (!services.isSchemaChanging()
        || start.isReadCommitted()
        || isAtHome()
        || importedSnapshot != null) {
      return null;
    }
    AnalysisContext context = new AnalysisContext(settings, services.getPool());
    for (ProfileCache.Entry entry : run.entries()) {
      if (entry != null
          && SnapshotCheck.isOpaqueRead(
              entry.profile, services.getAnalyzer().findFacts(entry.profile, context))) {
        return services.getDefinitionChanges().getChangeEnd();
      }
    }
    return null;
  }

  /** No statement has read a row, so the client has seen nothing of the snapshot. */
  void onPartialSnapshot(boolean isRepeatable) {
    if (isCancelRequested || !isRepeatable || reporter.hasStreamedOutput()) {
      abortWith(isCancelRequested ? ExecutionErrors.CANCELED : ExecutionErrors.BLOCKED_APPLIER);
    } else {
      end();
      restarter.accept(run.operations(), run.finishes());
    }
  }

  /** Whether this is the first run, and its client would not notice a repetition. */
  boolean canRepeatRun() {
    return !reporter.hasCompletedRun()
        && importedSnapshot == null
        && reporter.isRunRepeatable()
        && !isCancelRequested
        && !start.isPinned();
  }

  @Override
  public boolean trySuspend() {
    if (state != TransactionState.RUNNING || !canRepeatRun() || isMaintenance() || isCopying()) {
      return false;
    }
    suspend(services.getPool().getLockWaiters()::add);
    return true;
  }

  /** Ends, and passes the task that repeats the first run to {@code scheduler}. */
  void suspend(Function<Runnable, Cancellable> scheduler) {
    end();
    protocol.onSuspended();
    Cancellable restart = scheduler.apply(() -> restarter.accept(run.operations(), run.finishes()));
    suspension =
        () -> {
          restart.cancel();
          protocol.close();
        };
  }

  void completeRun(Outcome outcome) {
    completeRun(outcome, getBackend().connection.getReportedParameters());
  }

  /** Reports {@code outcome}, and those of {@code parameters} that the session does not know. */
  void completeRun(Outcome outcome, Map<String, String> parameters) {
    byte[] output = getExecutor().takeOutput();
    Completion completion = getExecutor().takeCompletion(outcome, parameters);
    boolean finishes = run.finishes();
    if (exporter != null && outcome instanceof Outcome.Finished) {
      exporter.recordEnd(true);
    }
    run = new Run(List.of(), Run.NONE.entries(), finishes);
    if (!finishes) {
      isCancelRequested = false;
      changeState(TransactionState.IDLE);
    } else if (protocol.awaitsCommit(outcome)
        || (outcome instanceof Outcome.Finished finished && finished.awaitsVerdict())) {
      changeState(TransactionState.AWAITING_VERDICT);
    } else {
      end();
    }
    reporter.reportCompletion(output, completion);
  }

  /** Reports a run that a {@link RunSavepoint} has undone, so that the dispatcher repeats it. */
  void completeUndoneRun() {
    run = new Run(run.operations(), run.entries(), false);
    getExecutor().discardRun();
    completeRun(new Outcome.LeaseRefused(Outcome.LeaseRefused.Reason.OUTDATED_ANALYSIS));
  }

  @Override
  public boolean tryUndoRun() {
    return protocol.tryUndoRun();
  }

  @Override
  public void enterLease(HomeContext context) {
    protocol = new LeasedLocks(this, services, start, context);
    if (hasEnded()) {
      protocol.close();
    }
  }

  @Override
  public TableSet listLockedTables() {
    return protocol.listLockedTables();
  }

  @Override
  public CompletableFuture<Void> confirmLocks() {
    return protocol.confirmLocks();
  }

  @Override
  public CompletableFuture<Void> confirmFinish() {
    return protocol.confirmFinish();
  }

  @Override
  public boolean hasLostLocks() {
    return protocol.hasLostLocks();
  }

  @Override
  public void prepareCommit() {
    protocol.prepareCommit();
  }

  @Override
  public boolean isCommitPending() {
    return protocol.isCommitPending();
  }

  /** Nothing but {@link #end} interrupts the transaction from now on. */
  void beginCommitInPlace() {
    changeState(TransactionState.COMMITTING);
    if (getWriter().getEffects().hasSessionEffects()) {
      // The commit keeps the session-level settings that a rollback would undo.
      getBackend().settings = null;
    }
  }

  @Override
  public void commitInPlace(long version) {
    reporter.detachListener();
    protocol.onCertified(version);
  }

  @Override
  public void commitLocalState(long version) {
    if (reporter.beginRequest(getSnapshotVersion()) && state == TransactionState.AWAITING_VERDICT) {
      protocol.onCertified(version);
      services.getApplyCoordinator().resolvePendingCommit(this, version);
    }
  }

  /** See {@link TransactionFinisher#commit}. */
  CompletableFuture<Void> commit(Function<BackendConnection, CompletableFuture<Void>> action) {
    return Objects.requireNonNull(getExecutor().getFinisher()).commit(action);
  }

  @Override
  public void cancel() {
    isCancelRequested = true;
    if (suspension != null) {
      suspension.cancel();
      reporter.reportAbort(new Outcome.Aborted(ExecutionErrors.CANCELED), getSnapshotVersion());
    } else if (state == TransactionState.ACQUIRING
        || (state == TransactionState.FINISHING && hasLongFinish())) {
      abortWith(ExecutionErrors.CANCELED);
    } else if (state == TransactionState.RUNNING) {
      getBackend().startCancelling();
    } else if (state == TransactionState.COMMITTING) {
      cancelCommit(ExecutionErrors.CANCELED);
    }
  }

  private boolean hasLongFinish() {
    TransactionCapture capture = findCapture();
    return (capture != null && capture.isLarge()) || getWriter().getHeldCursors().isStoring();
  }

  @Override
  public void abort() {
    reporter.detachListener();
    protocol.onAgentAbort();
    if (suspension != null) {
      suspension.cancel();
    }
    if (state == TransactionState.COMMITTING) {
      // The backend may wait for the result of a lock call, and the applier for the backend.
      cancelCommit(ExecutionErrors.CANCELED);
    } else {
      end();
    }
  }

  @Override
  public void interruptWith(SqlError error) {
    if (state == TransactionState.COMMITTING) {
      cancelCommit(error);
    } else {
      abortWith(error);
    }
  }

  @Override
  public boolean isBuildingWithLocks() {
    TransactionFinisher finisher = hasBackend() ? getExecutor().getFinisher() : null;
    return finisher != null && finisher.isBuildingWithLocks();
  }

  private void cancelCommit(SqlError error) {
    TransactionFinisher finisher = getExecutor().getFinisher();
    if (finisher != null) {
      finisher.cancelCommit(error);
    }
  }

  @Override
  public void abortWith(SqlError error) {
    if (hasEnded() || state == TransactionState.COMMITTING || protocol.deferAbort(error)) {
      return;
    }
    boolean losesSession = start.isPinned() && !services.getPool().isPinned(start.session());
    if (state == TransactionState.RUNNING) {
      getExecutor().recordCost();
    }

    endWith(losesSession ? new Outcome.SessionLost(error.message()) : new Outcome.Aborted(error));
  }

  /** Ends an attempt that must run again with more leased tables. */
  void refuseLease() {
    endWith(
        isCancelRequested
            ? new Outcome.Aborted(ExecutionErrors.CANCELED)
            : new Outcome.LeaseRefused(Outcome.LeaseRefused.Reason.FOOTPRINT_MISS));
  }

  /** Rolls back, and reports {@code outcome} to the current or next run. */
  void endWith(Outcome outcome) {
    end();
    reporter.reportAbort(outcome, getSnapshotVersion());
  }

  void end() {
    TransactionState previous = state;
    if (previous == TransactionState.ENDED) {
      return;
    }
    changeState(TransactionState.ENDED);
    if (exporter != null) {
      exporter.recordEnd(false);
    }
    protocol.close();
    if (executor != null) {
      executor.close();
    }
    if (backend != null && previous != TransactionState.RUNNING && mayHoldAwaitedLocks()) {
      // Nobody waits for a running statement, whose cancellation can take long.
      services.getPool().getLockReleases().addRollback(backend.expectRollback());
    }
    previewer.recordEnd();
    if (previous == TransactionState.ACQUIRING && backend == null) {
      services.getPool().withdraw(this);
    } else if (previous == TransactionState.AWAITING_VERDICT) {
      services.getApplyCoordinator().removePendingCommit(this);
    }
    releaseBackend();
  }

  void releaseBackend() {
    PooledBackend released = backend;
    backend = null;
    if (released != null) {
      if (executor != null) {
        executor.detachBackend();
      }
      released.release();
    }
  }

  void changeState(TransactionState next) {
    if (!state.canChangeTo(next)) {
      throw new IllegalStateException(
          "a transaction cannot change from state=" + state + " to next=" + next);
    }
    state = next;
  }

  /** Continues with the result of {@code future}, unless the transaction has ended by then. */
  <T> void continueAfter(CompletableFuture<T> future, Consumer<T> continuation) {
    future
        .thenAccept(
            result -> {
              if (!hasEnded()) {
                continuation.accept(result);
              }
            })
        .exceptionally(
            failure -> {
              if (!hasEnded()) {
                SqlError error = ExecutionErrors.convertFailure(failure);
                // A rewrite makes an unfinished index valid, which the trial drops instead.
                boolean isTransient =
                    Applier.isTrialRefusal(error) && executor != null && executor.overlapsReindex();
                abortWith(isTransient ? ExecutionErrors.SCHEMA_CHANGED : error);
              }
              return null;
            });
  }

  @Override
  public void setOutputPaused(boolean paused) {

    if (backend != null) {
      backend.connection.setReadingPaused(paused && !protocol.isPrepared());
    }
  }

  @Override
  public CompletableFuture<Map<String, String>> readLockSettings() {
    return state == TransactionState.IDLE
            && backend != null
            && backend.connection.getTransactionStatus() == 'T'
            && !isCopying()
        ? TableLookup.readSettings(backend.connection)
        : EngineTransaction.super.readLockSettings();
  }

  @Override
  public boolean isAtHome() {
    return protocol.isAtHome();
  }

  @Override
  public boolean hasEnded() {
    return state == TransactionState.ENDED;
  }

  @Override
  public boolean isSuspended() {
    return suspension != null;
  }

  /** pg_dump turns both timeouts off, to say that its transaction may take any time. */
  @Override
  public boolean hasAgeLimit() {
    Map<String, String> assigned = start.state().settings();
    boolean isUnlimitedRead =
        start.isReadOnly()
            && "0".equals(assigned.get("statement_timeout"))
            && "0".equals(assigned.get("idle_in_transaction_session_timeout"));
    return !isMaintenance() && !isUnlimitedRead;
  }

  @Override
  public boolean hasAdvisoryLocks() {
    return start.hasAdvisoryLocks();
  }

  @Override
  public boolean needsBackendForLockTimeout() {
    return executor != null && getWriter().getEffects().getLockTimeoutUse().needsBackend();
  }

  @Override
  public boolean mayHoldAwaitedLocks() {
    return isAtHome() && findCapture() != null;
  }

  @Override
  public boolean isInteractive() {
    return use == Use.INTERACTIVE;
  }

  @Override
  public boolean acceptsCustomSetting(String name) {
    return SettingTracker.hasDefined(start.state(), name);
  }

  @Override
  public ClientSettings getSettings() {
    return settings;
  }

  @Override
  public SessionId getSession() {
    return start.session();
  }

  boolean isMaintenance() {
    return use == Use.MAINTENANCE;
  }

  boolean isCancelRequested() {
    return isCancelRequested;
  }

  boolean isCopying() {
    return executor != null && getWriter().isCopying();
  }

  boolean hasBackend() {
    return backend != null;
  }

  private @Nullable TransactionCapture findCapture() {
    return executor == null ? null : getWriter().getEffects().getCapture();
  }

  private long getSnapshotVersion() {
    return executor == null ? services.getAppliedVersion() : executor.getSnapshotVersion();
  }

  TransactionState getState() {
    return state;
  }

  Run getRun() {
    return run;
  }

  LockProtocol getProtocol() {
    return protocol;
  }

  RunReporter getReporter() {
    return reporter;
  }

  FinishPreviewer getPreviewer() {
    return previewer;
  }

  PooledBackend getBackend() {
    return Objects.requireNonNull(backend);
  }

  RunExecutor getExecutor() {
    return Objects.requireNonNull(executor);
  }

  OperationWriter getWriter() {
    return getExecutor().getWriter();
  }
}
