package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.apply.SnapshotGate;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.home.EarlyLockReleases;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import io.lazyrep.engine.postgres.home.LockConflicts;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.BackendPool;
import io.lazyrep.engine.postgres.pool.Borrower;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.RelationLock;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.server.ReloadMonitor;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.ParameterChanges;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a client transaction. Each run is one write to the backend and one reply.
 *
 * <p>{@code VACUUM} runs without {@code BEGIN}. All else runs in a transaction block, which {@link
 * TransactionFinisher} ends.
 */
public final class PostgresTransaction
    implements EngineTransaction, Borrower, ReplyCollector.Listener {
  private enum State {
    /** Waits for the next run. */
    IDLE,
    /** Waits for a backend and its settings. */
    ACQUIRING,
    RUNNING,
    /** Has run its last statement, and builds its outcome. */
    FINISHING,
    AWAITING_VERDICT,
    /** The backend commits, and only its reply decides the outcome. */
    COMMITTING,
    ENDED
  }

  private final TransactionServices services;
  private final TransactionStart start;
  private final ReplyCollector replies = new ReplyCollector(this);
  private final SessionVariables variables;
  private final FinishPreviewer previewer;
  private final BiConsumer<List<Operation>, Boolean> restarter;
  private @Nullable SnapshotGuard snapshotGuard;
  private boolean isCancelRequested;
  private @Nullable TransactionListener listener;
  private ClientSettings settings;
  private State state = State.IDLE;
  private @Nullable PooledBackend backend;
  private @Nullable OperationWriter writer;
  private @Nullable NoticeHandler notices;
  private long snapshotVersion;
  private boolean isInteractive;
  private boolean isMaintenance;
  private boolean hasStreamedOutput;

  /** Whether the backend has run nothing since {@link #checkConfiguration}. */
  private boolean isConfigurationChecked;

  /** False once a run has ended, or has made a call that must not be repeated. */
  private boolean isRestartable = true;

  /** Present once it has ended by {@link #trySuspend} or {@link #tryRepeatAfterApply}. */
  private @Nullable Cancellable suspension;

  /** Whether {@link StaleWaiterDetector} has listed its run, whose results must be discarded. */
  private boolean isStaleWaiter;

  /** Whether a run has ended, so that its client can rely on a lock. */
  private boolean hasCompletedRun;

  /** Whether the agent waits for a completion. */
  private boolean isCompletionPending;

  /** The outcome of an abort between two runs. */
  private @Nullable Outcome pendingOutcome;

  private @Nullable ParameterChanges parameterChanges;
  private List<Operation> operations = List.of();
  private ProfileCache.@Nullable Entry[] entries = new ProfileCache.Entry[0];
  private boolean finishes;
  private @Nullable TransactionFinisher finisher;

  /** Present once it has released row locks at home before its commit. */
  private EarlyLockReleases.@Nullable Release earlyRelease;

  /** Present once the current run has begun to wait for the early releases of others. */
  private @Nullable CompletableFuture<Void> earlyReleaseWait;

  /** The early releases of table locks that overlap the current run. */
  private final Set<EarlyLockReleases.Release> tableLockReleases = new HashSet<>(0);

  /** The last early release that has ended a lock wait of this transaction. */
  private EarlyLockReleases.@Nullable Release awaitedRelease;

  /**
   * Whether it or an earlier execution of its first run has ended by {@link #tryRepeatAfterApply}.
   */
  private boolean hasRepeatedAfterApply;

  /** Null unless the transaction is at home. */
  private @Nullable HomeCommit homeCommit;

  /** {@code restarter} repeats the first run in a new transaction, after this one has ended. */
  public PostgresTransaction(
      TransactionServices services,
      TransactionStart start,
      TransactionListener listener,
      BiConsumer<List<Operation>, Boolean> restarter) {
    this.restarter = restarter;
    this.services = services;
    this.start = start;
    this.listener = listener;
    previewer = new FinishPreviewer(services.getCommitPredictor());
    variables = new SessionVariables(start.state().variables());
    settings = services.findSettings(start.state(), start.state().settings());
    snapshotVersion = services.getAppliedVersion();
    if (start.isAtHome()) {
      keepLocks();
    }
  }

  /** Must precede the first run, if that repeats the one of {@code previous}. */
  public void inheritState(PostgresTransaction previous) {
    hasRepeatedAfterApply = previous.hasRepeatedAfterApply;
    if (previous.isAtHome()) {
      keepLocks();
    }
  }

  @Override
  public void run(List<Operation> runOperations, boolean finish) {
    ProfileCache.@Nullable Entry[] runEntries = new ProfileCache.Entry[0];
    try {
      runEntries = services.getProfiles().findEntries(runOperations);
    } catch (SqlErrorException exception) {
      abortWith(exception.getError());
    }
    run(runOperations, runEntries, finish);
  }

  public void run(
      List<Operation> runOperations, ProfileCache.@Nullable Entry[] runEntries, boolean finish) {
    isCompletionPending = true;
    if (pendingOutcome != null) {
      reportAbort(pendingOutcome);
      return;
    }
    if (!runOperations.isEmpty()) {
      previewer.recordContinuation();
    }
    if (homeCommit != null) {
      homeCommit.beginRun();
    }
    operations = runOperations;
    entries = runEntries;
    finishes = finish;
    earlyReleaseWait = null;
    CompletableFuture<Void> rollbacks =
        isAtHome() && !runOperations.isEmpty() && (writer == null || !writer.isCopying())
            ? services.getPool().getLockReleases().findPendingRollbacks()
            : null;
    if (rollbacks == null) {
      startRun();
    } else {
      state = State.ACQUIRING;
      continueAfter(rollbacks, rolledBack -> startRun());
    }
  }

  private void startRun() {
    if (writer == null) {
      acquireBackend();
    } else if (snapshotGuard == null
        || !(snapshotGuard.isUnused() || start.isReadCommitted())
        || !awaitGate(this::startRun)) {
      sendOperations();
    }
  }

  /** Returns false, and does not run {@code continuation}, if the snapshot gate is open. */
  private boolean awaitGate(Runnable continuation) {
    SnapshotGate gate = services.getDatabase().getSnapshotGate();
    CompletableFuture<Void> opening =
        start.isReadCommitted() ? gate.getParallelBatchEnd() : gate.getOpening();
    if (opening != null) {
      state = State.ACQUIRING;
      continueAfter(opening, opened -> continuation.run());
    }
    return opening != null;
  }

  private void acquireBackend() {
    state = State.ACQUIRING;
    // A statement at home can wait for a lock, and must leave the reserve to others.
    isInteractive = !finishes || isAtHome();
    isMaintenance =
        finishes && !start.isExplicit() && ProfileCache.isOneMaintenanceCommand(entries);
    if (isMaintenance) {
      settings = settings.toReadOnly();
    } else if (finishes && ProfileCache.isOneRoleChange(entries)) {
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
      beginTransaction(acquired);
    } else {
      continueAfter(acquired.applySettings(settings), ignored -> beginTransaction(acquired));
    }
  }

  private void beginTransaction(PooledBackend acquired) {
    if (awaitGate(() -> beginTransaction(acquired))) {
      return;
    }
    AnalysisContext context = new AnalysisContext(settings, services.getPool());
    writer = new OperationWriter(services, start, context, acquired, replies, variables);
    // The server takes the snapshot later, so it includes at least this version.
    snapshotVersion = services.getAppliedVersion();
    parameterChanges = new ParameterChanges(acquired.connection.getReportedParameters());
    notices =
        new NoticeHandler(
            this,
            services.getAgentCalls(),
            acquired.connection.getProcessId(),
            start.session(),
            writer.getEffects(),
            replies,
            variables);
    acquired.connection.setNoticeListener(notices::onNotice);
    if (!isMaintenance) {
      snapshotGuard =
          new SnapshotGuard(
              services.getDatabase().getSnapshotGate(), acquired.connection, snapshotVersion);
      writer.writeBegin(snapshotGuard);
      if (start.mode() == TransactionStart.Mode.GROUP
          && services.getDatabase().getCatalog().hasDeferrableTriggers()) {
        writer.writeCommand("SET CONSTRAINTS ALL IMMEDIATE", 0);
      }
    }
    sendOperations();
  }

  private void sendOperations() {
    state = State.RUNNING;
    isConfigurationChecked = false;
    recordTableLockReleases();
    getBackend().busySinceNanos = services.getScheduler().getNanoTime();
    boolean wasCopying = getWriter().isCopying();
    if (replies.getError() != null) {
      // The copy failed between two runs.
      onCopyDecided(false);
      return;
    }
    if (snapshotGuard != null && start.isReadCommitted()) {
      snapshotVersion = services.getAppliedVersion();
      snapshotGuard.beginRunWithoutParallelBatches();
    } else if (snapshotGuard != null) {
      snapshotGuard.beginRun();
    }
    getWriter().writeOperations(operations, entries);
    sendRequests(wasCopying);
  }

  private void sendRequests(boolean wasCopying) {
    BackendConnection connection = getBackend().connection;
    watchLockWaits();
    if (getWriter().isPaused()) {
      connection.writeSync(
          replies.createSyncHandler(
              operations.size() - 1,
              () -> {
                if (state == State.RUNNING) {
                  getWriter().resume();
                  sendRequests(false);
                }
              }));
      connection.flush();
    } else if (!getWriter().isCopying()) {
      endSegment();
    } else if (wasCopying && !replies.awaitsCopyStart()) {
      connection.flushAndThen(() -> onCopyDecided(replies.getError() == null));
    } else {
      // A backend that copies ignores Sync, so the segment stays open until the copy ends.
      connection.writeWithoutReply(FrontendMessages::writeFlush);
      connection.flush();
    }
  }

  private void watchLockWaits() {
    ReplacedRowCheck replacedRowCheck = getWriter().getReplacedRowCheck();
    if (replacedRowCheck != null && replacedRowCheck.mayQueryAfterWait()) {
      services.getStaleWaiterDetector().addRun(this);
    }
  }

  @Override
  public void onError() {
    // The agent has ordered the start of the run after the earlier commits, except in a COPY.
    if (backend != null
        && hasCompletedRun
        && (getWriter().isCopying()
            || services.getScheduler().getNanoTime() - backend.busySinceNanos
                > StaleWaiterDetector.SAMPLE_INTERVAL.toNanos())) {
      abortStaleWaiters();
    }
  }

  @Override
  public void abortStaleWaiters() {
    for (PostgresTransaction waiter :
        services.getStaleWaiterDetector().listStaleWaiters(this, services.getAppliedVersion())) {
      waiter.isStaleWaiter = true;
      // The caller can be iterating over the pool's backends.
      services.getScheduler().execute(() -> waiter.abortWith(ExecutionErrors.STALE_LOCK_WAITER));
    }
  }

  @Override
  public void onCopyDecided(boolean hasStarted) {
    if (state != State.RUNNING) {
      return;
    }
    if (hasStarted) {
      continueWhenUncancelled(
          () -> {
            if (replies.getError() == null) {
              completeRun(new Outcome.CopyIn());
            } else {
              state = State.RUNNING;
              onCopyDecided(false);
            }
          });
    } else {
      getWriter().failCopy("the copy has failed");
      endSegment();
    }
  }

  private void recordCost() {
    ProfileCache.recordRun(
        entries,
        services.getScheduler().getNanoTime() - getBackend().busySinceNanos,
        hasStreamedOutput);
  }

  private void endSegment() {
    BackendConnection connection = getBackend().connection;
    if (finishes && !isMaintenance) {
      finisher =
          new TransactionFinisher(
              this, services, start, getBackend(), getWriter(), snapshotVersion);
      if (connection.isIdle()
          && connection.getTransactionStatus() == 'T'
          && !getWriter().getEffects().needsExtraction()) {
        // The agent already has everything that a round trip could tell.

        continueWhenUncancelled(this::onSegmentEnd);
        return;
      }
      ReplacedRowCheck replacedRowCheck = getWriter().getReplacedRowCheck();
      if (replacedRowCheck != null) {
        replacedRowCheck.addDeferredChecks();
        watchLockWaits();
      }
      finisher.writeStatements(operations.size());
    }
    connection.writeSync(
        replies.createSyncHandler(
            finishes ? operations.size() : Math.max(0, operations.size() - 1),
            () -> {
              if (state == State.RUNNING) {
                continueWhenUncancelled(this::onSegmentEnd);
              }
            }));
    connection.flush();
  }

  private void continueWhenUncancelled(Runnable continuation) {
    state = State.FINISHING;
    getBackend()
        .stopCancelling(
            () -> {
              if (state == State.FINISHING) {
                continuation.run();
              }
            });
  }

  /** No statement has read a row, so the client has seen nothing of the snapshot. */
  private void onPartialSnapshot(boolean isRepeatable) {
    if (isCancelRequested || !isRepeatable || hasStreamedOutput) {
      abortWith(isCancelRequested ? ExecutionErrors.CANCELED : ExecutionErrors.BLOCKED_APPLIER);
    } else {
      end();
      restarter.accept(operations, finishes);
    }
  }

  private void onSegmentEnd() {
    if (snapshotGuard != null) {
      snapshotGuard.endRun(replies.getError() != null);
      if (snapshotGuard.isPartial()) {
        onPartialSnapshot(snapshotGuard.isRepeatable());
        return;
      }
    }
    StaleWaiterDetector detector = services.getStaleWaiterDetector();
    if (detector.hasWaited(this)) {
      // The holder's error has arrived, but this iteration of the event loop can read it later.
      continueAfter(
          CompletableFuture.runAsync(() -> detector.removeRun(this), services.getScheduler()),
          removed -> onSegmentEnd());
      return;
    }
    detector.removeRun(this);
    if (isStaleWaiter) {
      abortWith(ExecutionErrors.STALE_LOCK_WAITER);
      return;
    }
    CompletableFuture<Void> release = Objects.requireNonNull(notices).releaseSequenceLeases();
    if (release != null) {
      continueAfter(release, released -> onSegmentEnd());
      return;
    }
    if (tryRepeatAfterApply()) {
      return;
    }
    if (!tableLockReleases.isEmpty()) {
      continueAfter(
          services.getPool().readRelationLocks(getBackend()), this::checkTableLockReleases);
      return;
    }
    if (earlyReleaseWait == null && awaitEarlyReleases()) {
      return;
    }
    if (getWriter().getSnapshotCheck().needsAnalyses(snapshotVersion)) {
      continueAfter(getWriter().getSnapshotCheck().completeAnalyses(), analyzed -> onSegmentEnd());
      return;
    }
    if (replies.getError() == null && getWriter().getSnapshotCheck().needsLocks(snapshotVersion)) {
      continueAfter(
          getWriter().getSnapshotCheck().readLocks(start.isPinned()), read -> onSegmentEnd());
      return;
    }
    ReplacedRowCheck replacedRowCheck = getWriter().getReplacedRowCheck();
    if (replacedRowCheck != null && replacedRowCheck.needsLocks()) {
      continueAfter(replacedRowCheck.readLocks(), read -> onSegmentEnd());
      return;
    }
    ReloadMonitor reloadMonitor = services.getReloadMonitor();
    if (reloadMonitor != null && needsConfigurationCheck()) {
      checkConfiguration(reloadMonitor);
      return;
    }
    BackendConnection connection = getBackend().connection;
    recordCost();
    PostgresException error = replies.getError();
    if (!getWriter().getEffects().checkCaptureAfterRun()
        || !getWriter().getSnapshotCheck().isSnapshotValid(snapshotVersion)) {
      abortWith(ExecutionErrors.SCHEMA_CHANGED);
    } else if (replacedRowCheck != null && replacedRowCheck.mayHaveSkippedRow(error)) {
      abortWith(
          error != null && error.getSqlState().equals(SqlError.QUERY_CANCELED)
              ? error.toSqlError()
              : ExecutionErrors.BLOCKED_APPLIER);
    } else if (error != null && ExecutionErrors.isStaleStatement(error, connection)) {
      connection.clearStatementCache();
      abortWith(ExecutionErrors.SCHEMA_CHANGED);
    } else if (error != null && ExecutionErrors.isStorageFailure(error)) {
      abortWith(ExecutionErrors.createStorageFailure(error));
    } else if (error != null && !finishes && connection.getTransactionStatus() == 'I') {
      // BEGIN itself has failed, so a later run would be outside any transaction.
      abortWith(error.toSqlError());
    } else if (error != null) {
      int index = Math.min(replies.getErrorIndex(), operations.size() - (finishes ? 0 : 1));
      variables.undoFrom(index);
      completeRun(ExecutionErrors.createFailed(Math.max(0, index), error, start.isExplicit()));
    } else if (finisher != null) {
      finisher.finish();
    } else if (finishes) {
      completeRun(new Outcome.Finished(null, null, start.isPinned(), false));
    } else {
      TransactionEffects effects = getWriter().getEffects();
      if (connection.getTransactionStatus() == 'T'
          && effects.hasSessionEffects()
          && effects.getSettingTracker().mayHaveSetIdleTimeout()) {
        continueAfter(effects.getSettingTracker().readIdleTimeout(), this::completeOpenRun);
      } else {
        completeOpenRun(null);
      }
    }
  }

  /** Returns whether the result of the run is withheld. See {@link EarlyLockReleases}. */
  private boolean awaitEarlyReleases() {
    ReplacedRowCheck locks = getWriter().getReplacedRowCheck();
    EarlyLockReleases releases = services.getEarlyLockReleases();
    if (locks == null
        || replies.getError() != null
        || releases.findPendingEnd(locks::mayHaveLockedRow) == null) {
      return false;
    }
    boolean mustRepeat = locks.mayQueryAfterWait() && canRepeatRun();
    CompletableFuture<Void> wait = new CompletableFuture<>();
    earlyReleaseWait = wait;
    continueAfter(wait, ended -> onSegmentEnd());
    continueAfter(
        locks.canReadLocks() ? locks.readLocks() : CompletableFuture.<Void>completedFuture(null),
        read -> {
          CompletableFuture<Void> end = releases.findPendingEnd(locks::mayHaveLockedRow);
          if (end == null) {
            wait.complete(null);
            return;
          }
          end.thenRunAsync(
              () -> {
                isStaleWaiter |= mustRepeat && !wait.isDone();
                wait.complete(null);
              },
              services.getScheduler());
        });
    return true;
  }

  /** Runs {@code rollback}, after which its writeset is submitted, once the waiters know of it. */
  void announceEarlyRelease(Set<String> rowLockTables, Runnable rollback) {
    int processId = getBackend().connection.getProcessId();
    CompletableFuture<Map<Integer, List<Integer>>> blockersByWaiter =
        services.getPool().readBlockersByWaiter().exceptionally(failure -> Map.of());
    continueAfter(
        services
            .getPool()
            .readRelationLocks(getBackend())
            .thenCombine(blockersByWaiter, (locks, blockers) -> locks),
        locks -> {
          earlyRelease =
              services
                  .getEarlyLockReleases()
                  .addRelease(rowLockTables, locks, services.getDatabase().getCatalog());
          for (PooledBackend other : services.getPool().getBackends()) {
            if (other.borrower instanceof PostgresTransaction waiter
                && waiter.state == State.RUNNING) {
              waiter.recordTableLockReleases();
              List<Integer> blockerIds =
                  blockersByWaiter.join().get(other.connection.getProcessId());
              if (blockerIds != null && blockerIds.contains(processId)) {
                waiter.awaitedRelease = earlyRelease;
              }
            }
          }
          rollback.run();
        });
  }

  private void recordTableLockReleases() {
    if (start.isReadCommitted()) {
      tableLockReleases.addAll(services.getEarlyLockReleases().listTableLockReleases());
    }
  }

  /** Aborts a run that can have passed a table lock before the commit of its holder. */
  private void checkTableLockReleases(List<RelationLock> locks) {
    ReplacedRowCheck check = getWriter().getReplacedRowCheck();
    boolean isIncomplete = check != null && check.mayHaveReleasedTableLock();
    EarlyLockReleases.Release passed =
        tableLockReleases.stream()
            .filter(
                release ->
                    release.blocksAny(locks) || (isIncomplete && release.locksExistingTable()))
            .findAny()
            .orElse(null);
    tableLockReleases.clear();
    if (passed == null) {
      onSegmentEnd();
    } else {
      // An earlier retry would be aborted again.
      continueAfter(
          passed.getWaitEnd().thenRunAsync(() -> {}, services.getScheduler()),
          ended ->
              abortWith(
                  isCancelRequested
                      ? ExecutionErrors.CANCELED
                      : ExecutionErrors.STALE_LOCK_WAITER));
    }
  }

  /**
   * Repeats a first run that has waited for an early release, and has no locks left that would show
   * it. One repetition suffices: a later holder has locked after this run, and can follow it.
   */
  private boolean tryRepeatAfterApply() {
    if (awaitedRelease == null
        || hasRepeatedAfterApply
        || !start.isReadCommitted()
        || isMaintenance
        || !canRepeatRun()
        || getBackend().connection.getTransactionStatus() == 'T'
        || ReplacedRowCheck.isInterruption(replies.getError())) {
      return false;
    }
    hasRepeatedAfterApply = true;
    end();
    CompletableFuture<Void> waitEnd = awaitedRelease.getWaitEnd().copy();
    Runnable restart = () -> restarter.accept(operations, finishes);
    suspension = () -> waitEnd.cancel(false);
    waitEnd.thenRun(() -> suspension = services.getScheduler().schedule(Duration.ZERO, restart));
    return true;
  }

  private void closeEarlyRelease() {
    if (earlyRelease != null) {
      earlyRelease.close();
    }
  }

  /** Whether this is the first run, and its client would not notice a repetition. */
  private boolean canRepeatRun() {
    return isRestartable && !hasStreamedOutput && !isCancelRequested && !start.isPinned();
  }

  /** Returns the error of {@link LockConflicts} for the current run, or null. */
  private @Nullable SqlError findLockConflict() {
    InPlaceCommitter committer = services.getInPlaceCommitter();
    LockConflicts conflicts = committer.getLockConflicts();
    if (!isAtHome()
        || start.isReadCommitted()
        || !canRepeatRun()
        || (committer.getReleasedVersion() <= snapshotVersion && !conflicts.expectsRetry())) {
      return null;
    }
    Writeset writeset = previewer.findWriteset(getWriter(), snapshotVersion);
    String table = writeset == null ? null : conflicts.checkRun(start.session(), writeset);
    return table == null ? null : ExecutionErrors.createRowConflict(table);
  }

  private boolean needsConfigurationCheck() {
    return !isConfigurationChecked
        && replies.getError() == null
        && getBackend().connection.getTransactionStatus() != 'E'
        && (finishes || (snapshotGuard != null && snapshotGuard.hasTakenSnapshot()));
  }

  /** Withholds the outcome of the run until the configuration that it has used is checked. */
  private void checkConfiguration(ReloadMonitor monitor) {
    isConfigurationChecked = true;
    continueAfter(
        getBackend()
            .connection
            .query(ReloadMonitor.LOAD_TIME_QUERY)
            .thenCompose(monitor::checkLoadTime)
            .handle((checked, failure) -> failure == null),
        isAccepted -> {
          if (isAccepted) {
            onSegmentEnd();
          } else {
            abortWith(ExecutionErrors.ENGINE_FAILED);
          }
        });
  }

  private void completeOpenRun(@Nullable String idleTimeout) {
    SqlError conflict = findLockConflict();
    if (conflict != null) {
      pendingOutcome = new Outcome.Aborted(conflict);
      end();
      // As a failure of the statement, it makes the losers of the row take turns.
      reportAbort(ExecutionErrors.createFailed(0, conflict));
      return;
    }
    boolean hasEffects = getWriter().getEffects().getCapture() != null;
    completeRun(new Outcome.Open(hasEffects, buildPreview(), idleTimeout));
  }

  private Outcome.@Nullable Finished buildPreview() {
    FinishPreviewer.PrecomputedWriteset preview =
        start.mode() == TransactionStart.Mode.NORMAL && !start.isPinned() && !hasChangedParameters()
            ? previewer.buildPreview(entries, getWriter(), snapshotVersion)
            : null;
    if (preview == null) {
      return null;
    }
    Writeset writeset = preview.writeset();
    if (homeCommit == null || writeset == null) {
      return new Outcome.Finished(writeset, null, false, false);
    }
    if (homeCommit.needsQueue(writeset)) {
      return null;
    }
    Writeset filtered = homeCommit.createHolderFilter().assignVersions(writeset).getNow(null);
    return filtered == null
        ? null
        : new Outcome.Finished(
            homeCommit.offerWriteset(preview.changes(), filtered), null, false, false);
  }

  @Override
  public void keepLocks() {
    if (homeCommit == null) {
      homeCommit = new HomeCommit(this, services.getInPlaceCommitter(), start.isReadCommitted());
    }
  }

  @Override
  public void submitPreview() {
    if (state == State.IDLE && (homeCommit == null || !homeCommit.prepareOffer())) {
      end();
    }
  }

  @Override
  public void commitInPlace(long version) {
    listener = null;
    if (earlyRelease != null) {
      earlyRelease.recordCommit(version, services.getAppliedVersion());
    }
    submitPreview();
  }

  @Override
  public boolean isAtHome() {
    return homeCommit != null;
  }

  HomeCommit getHomeCommit() {
    return Objects.requireNonNull(homeCommit);
  }

  @Override
  public void commitLocalState(long version) {
    isCompletionPending = true;
    if (pendingOutcome != null) {
      reportAbort(pendingOutcome);
    } else if (state == State.AWAITING_VERDICT) {
      services.getApplyCoordinator().resolvePendingCommit(this, version);
    }
  }

  /** See {@link TransactionFinisher#commit}. */
  public CompletableFuture<Void> commit(
      Function<BackendConnection, CompletableFuture<Void>> action) {
    return getFinisher().commit(action);
  }

  /** Defers aborts until the result is called, which returns false if the agent has aborted. */
  BooleanSupplier beginCommit() {
    State previous = state;
    state = State.COMMITTING;
    return () -> {
      state = previous;
      return listener != null;
    };
  }

  /** See {@link SessionState#UNREPEATABLE_KEY}. */
  void setUnrepeatable(boolean isUnrepeatable) {
    variables.update(
        -1,
        map ->
            map.compute(SessionState.UNREPEATABLE_KEY, (key, old) -> isUnrepeatable ? "" : null));
  }

  Map<String, String> getInitialParameters() {
    return Objects.requireNonNull(parameterChanges).getInitial();
  }

  /** Whether the backend has reported a parameter since the transaction began. */
  boolean hasChangedParameters() {
    return !Objects.requireNonNull(parameterChanges)
        .isInitial(getBackend().connection.getReportedParameters());
  }

  /** Continues with the result of {@code future}, unless the transaction has ended by then. */
  <T> void continueAfter(CompletableFuture<T> future, Consumer<T> continuation) {
    future
        .thenAccept(
            result -> {
              if (state != State.ENDED) {
                continuation.accept(result);
              }
            })
        .exceptionally(
            failure -> {
              if (state != State.ENDED) {
                abortWith(ExecutionErrors.convertFailure(failure));
              }
              return null;
            });
  }

  void completeRun(Outcome outcome) {
    completeRun(outcome, getBackend().connection.getReportedParameters());
  }

  /** Reports {@code outcome}, and those of {@code parameters} that the session does not know. */
  void completeRun(Outcome outcome, Map<String, String> parameters) {
    Map<String, String> changedParameters =
        Objects.requireNonNull(parameterChanges)
            .takeChanges(parameters, getWriter().reportsAllParameters());
    byte[] output = replies.takeOutput();
    isRestartable = false;
    hasCompletedRun = true;
    replies.clearError();
    Objects.requireNonNull(notices).endRun(operations.size());
    operations = List.of();
    if (outcome instanceof Outcome.Finished finished && finished.writeset() == null) {
      closeEarlyRelease();
    }
    if (outcome instanceof Outcome.Finished finished && finished.awaitsVerdict()) {
      state = State.AWAITING_VERDICT;
    } else if (finishes && (homeCommit == null || !homeCommit.prepareOffer())) {
      end();
    } else {
      state = State.IDLE;
    }
    isCompletionPending = false;
    if (listener != null) {
      listener.onComplete(
          output,
          new Completion(outcome, snapshotVersion, changedParameters, variables.takeChanges()));
    }
  }

  void onLockCall(LockCall call, Consumer<Boolean> resultCallback) {
    isRestartable &= call instanceof LockCall.Claim claim && !claim.isIrreversible();
    if (listener != null) {
      listener.onLockCall(call, resultCallback);
    }
  }

  @Override
  public void onChunk(byte[] messages) {
    if (state == State.ENDED || listener == null || isStaleWaiter) {
      return;
    }
    if (getWriter().getSnapshotCheck().isSnapshotValid(snapshotVersion)) {
      hasStreamedOutput = true;
      listener.onOutput(messages);
    } else {
      abortWith(ExecutionErrors.SCHEMA_CHANGED);
    }
  }

  @Override
  public void setOutputPaused(boolean paused) {
    if (homeCommit != null) {
      homeCommit.setOutputPaused(paused);
    }
    if (backend != null) {
      backend.connection.setReadingPaused(
          paused && (homeCommit == null || !homeCommit.isSubmitted()));
    }
  }

  @Override
  public CompletableFuture<Map<String, String>> readLockSettings() {
    return state == State.IDLE
            && backend != null
            && backend.connection.getTransactionStatus() == 'T'
            && !getWriter().isCopying()
        ? TableLookup.readSettings(backend.connection)
        : EngineTransaction.super.readLockSettings();
  }

  @Override
  public void cancel() {
    isCancelRequested = true;
    if (suspension != null) {
      suspension.cancel();
      reportAbort(new Outcome.Aborted(ExecutionErrors.CANCELED));
      return;
    }
    TransactionCapture capture = writer == null ? null : writer.getEffects().getCapture();
    if (state == State.ACQUIRING
        || (state == State.FINISHING && capture != null && capture.isLarge())) {
      abortWith(ExecutionErrors.CANCELED);
    } else if (state == State.RUNNING) {
      getBackend().startCancelling();
    } else if (state == State.FINISHING && earlyReleaseWait != null) {
      earlyReleaseWait.complete(null);
    } else if (state == State.COMMITTING) {
      getFinisher().cancelCommit(ExecutionErrors.CANCELED);
    }
  }

  @Override
  public void abort() {
    listener = null;
    closeEarlyRelease();
    if (suspension != null) {
      suspension.cancel();
    }
    if (state == State.COMMITTING) {
      // The backend may wait for the result of a lock call, and the applier for the backend.
      getFinisher().cancelCommit(ExecutionErrors.CANCELED);
    } else {
      end();
    }
  }

  @Override
  public void interruptWith(SqlError error) {
    if (state == State.COMMITTING) {
      getFinisher().cancelCommit(error);
    } else {
      abortWith(error);
    }
  }

  @Override
  public void abortWith(SqlError error) {
    if (state == State.ENDED || state == State.COMMITTING) {
      return;
    }
    boolean losesSession = start.isPinned() && !services.getPool().isPinned(start.session());
    if (state == State.RUNNING) {
      recordCost();
    }
    abortStaleWaiters();
    closeEarlyRelease();
    pendingOutcome =
        losesSession ? new Outcome.SessionLost(error.message()) : new Outcome.Aborted(error);
    end();
    if (isCompletionPending) {
      reportAbort(pendingOutcome);
    }
  }

  @Override
  public boolean hasEnded() {
    return state == State.ENDED;
  }

  @Override
  public boolean hasAdvisoryLocks() {
    return start.hasAdvisoryLocks();
  }

  @Override
  public boolean needsBackendForLockTimeout() {
    return writer != null && writer.getEffects().getLockTimeoutUse().needsBackend();
  }

  @Override
  public boolean trySuspend() {
    if (state != State.RUNNING || !canRepeatRun() || isMaintenance || getWriter().isCopying()) {
      return false;
    }
    end();
    suspension =
        services.getPool().getLockWaiters().add(() -> restarter.accept(operations, finishes));
    return true;
  }

  @Override
  public boolean isSuspended() {
    return suspension != null;
  }

  private void reportAbort(Outcome outcome) {
    isCompletionPending = false;
    if (listener != null) {
      listener.onComplete(ReplyCollector.NO_MESSAGES, Completion.of(outcome, snapshotVersion));
    }
  }

  void end() {
    State previous = state;
    if (previous == State.ENDED) {
      return;
    }
    state = State.ENDED;
    services.getStaleWaiterDetector().removeRun(this);
    if (homeCommit != null) {
      homeCommit.close();
    }
    if (snapshotGuard != null) {
      snapshotGuard.close();
    }
    TransactionCapture capture = writer == null ? null : writer.getEffects().getCapture();
    if (capture != null) {
      capture.releaseMemory();
    }
    if (backend != null && previous != State.RUNNING && mayHoldAwaitedLocks()) {
      // Nobody waits for a running statement, whose cancellation can take long.
      services.getPool().getLockReleases().addRollback(backend.expectRollback());
    }
    previewer.recordEnd();
    if (previous == State.ACQUIRING && backend == null) {
      services.getPool().withdraw(this);
    } else if (previous == State.AWAITING_VERDICT) {
      services.getApplyCoordinator().removePendingCommit(this);
    }
    releaseBackend();
  }

  void releaseBackend() {
    PooledBackend released = backend;
    backend = null;
    if (released != null) {
      if (writer != null) {
        writer.cleanUp();
      }
      if (notices != null) {
        notices.close();
      }
      released.release();
    }
  }

  @Override
  public ClientSettings getSettings() {
    return settings;
  }

  @Override
  public SessionId getSession() {
    return start.session();
  }

  @Override
  public boolean mayHoldAwaitedLocks() {
    return isAtHome() && writer != null && writer.getEffects().getCapture() != null;
  }

  @Override
  public boolean isInteractive() {
    return isInteractive;
  }

  @Override
  public boolean acceptsCustomSetting(String name) {
    return SettingTracker.hasDefined(start.state(), name);
  }

  PooledBackend getBackend() {
    return Objects.requireNonNull(backend);
  }

  private TransactionFinisher getFinisher() {
    return Objects.requireNonNull(finisher);
  }

  OperationWriter getWriter() {
    return Objects.requireNonNull(writer);
  }
}
