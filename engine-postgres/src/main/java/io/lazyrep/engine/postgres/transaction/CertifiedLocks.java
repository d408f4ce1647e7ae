package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.home.EarlyLockReleases;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.RelationLock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of a transaction outside the lease. Certification decides its conflicts, and its
 * home, if it has one, is only a hint. So at READ COMMITTED it must detect each way in which it can
 * have passed a lock before the commit of its holder.
 */
final class CertifiedLocks implements LockProtocol {
  private final PostgresTransaction transaction;
  private final TransactionServices services;
  private final TransactionStart start;
  private final FinishPreviewer previewer;

  /** The early releases of table locks that overlap the current run. */
  private final Set<EarlyLockReleases.Release> tableLockReleases = new HashSet<>(0);

  /** Null unless the transaction is at home. */
  private @Nullable HomeCommit homeCommit;

  private @Nullable ReplacedRowCheck replacedRowCheck;

  /** Whether {@link StaleWaiterDetector} has listed its run, whose results must be discarded. */
  private boolean isStaleWaiter;

  /** Present once it has released row locks at home before its commit. */
  private EarlyLockReleases.@Nullable Release earlyRelease;

  /** Present once the current run has begun to wait for the early releases of others. */
  private @Nullable CompletableFuture<Void> earlyReleaseWait;

  /** The last early release that has ended a lock wait of this transaction. */
  private EarlyLockReleases.@Nullable Release awaitedRelease;

  /**
   * Whether it or an earlier execution of its first run has ended by {@link #tryRepeatAfterApply}.
   */
  private boolean hasRepeatedAfterApply;

  CertifiedLocks(
      PostgresTransaction transaction,
      TransactionServices services,
      TransactionStart start,
      FinishPreviewer previewer) {
    this.transaction = transaction;
    this.services = services;
    this.start = start;
    this.previewer = previewer;
    if (start.isAtHome()) {
      keepLocks();
    }
  }

  void inheritState(CertifiedLocks previous) {
    hasRepeatedAfterApply = previous.hasRepeatedAfterApply;
    if (previous.isAtHome()) {
      keepLocks();
    }
  }

  void keepLocks() {
    if (homeCommit == null) {
      homeCommit =
          new HomeCommit(transaction, services.getInPlaceCommitter(), start.isReadCommitted());
    }
  }

  @Override
  public boolean isAtHome() {
    return homeCommit != null;
  }

  @Override
  public StatementTracker createTracker(AnalysisContext context, PooledBackend backend) {
    VersionTracker tracker = new VersionTracker(services, start, context, backend, true);
    replacedRowCheck = tracker.getReplacedRowCheck();
    return tracker;
  }

  @Override
  public void beginRun() {
    earlyReleaseWait = null;
    if (homeCommit != null) {
      homeCommit.beginRun();
    }
  }

  @Override
  public void onRequestsWritten() {
    recordTableLockReleases();
    watchLockWaits();
  }

  @Override
  public void beginFinish() {
    if (replacedRowCheck != null) {
      replacedRowCheck.addDeferredChecks();
      watchLockWaits();
    }
  }

  private void watchLockWaits() {
    if (replacedRowCheck != null && replacedRowCheck.mayQueryAfterWait()) {
      services.getStaleWaiterDetector().addRun(transaction);
    }
  }

  @Override
  public void onError() {
    // The agent has ordered the start of the run after the earlier commits, except in a COPY.
    if (transaction.getReporter().hasCompletedRun()
        && (transaction.getWriter().isCopying()
            || services.getScheduler().getNanoTime() - transaction.getBackend().busySinceNanos
                > StaleWaiterDetector.SAMPLE_INTERVAL.toNanos())) {
      abortStaleWaiters();
    }
  }

  void abortStaleWaiters() {
    for (PostgresTransaction waiter :
        services
            .getStaleWaiterDetector()
            .listStaleWaiters(transaction, services.getAppliedVersion())) {
      ((CertifiedLocks) waiter.getProtocol()).isStaleWaiter = true;
      // The caller can be iterating over the pool's backends.
      services.getScheduler().execute(() -> waiter.abortWith(ExecutionErrors.STALE_LOCK_WAITER));
    }
  }

  @Override
  public boolean acceptsOutput() {
    return !isStaleWaiter;
  }

  @Override
  public boolean withholdResult(Runnable recheck) {
    StaleWaiterDetector detector = services.getStaleWaiterDetector();
    if (detector.hasWaited(transaction)) {
      // The holder's error has arrived, but this iteration of the event loop can read it later.
      transaction.continueAfter(
          CompletableFuture.runAsync(
              () -> detector.removeRun(transaction), services.getScheduler()),
          removed -> recheck.run());
      return true;
    }
    detector.removeRun(transaction);
    if (isStaleWaiter) {
      transaction.abortWith(ExecutionErrors.STALE_LOCK_WAITER);
      return true;
    }
    if (tryRepeatAfterApply()) {
      return true;
    }
    if (!tableLockReleases.isEmpty()) {
      transaction.continueAfter(
          services.getPool().readRelationLocks(transaction.getBackend()),
          locks -> checkTableLockReleases(locks, recheck));
      return true;
    }
    if (earlyReleaseWait == null && awaitEarlyReleases(recheck)) {
      return true;
    }
    if (replacedRowCheck != null && replacedRowCheck.needsLocks()) {
      transaction.continueAfter(replacedRowCheck.readLocks(), read -> recheck.run());
      return true;
    }
    return false;
  }

  @Override
  public @Nullable SqlError findRunAbort() {
    PostgresException error = getError();
    if (replacedRowCheck == null || !replacedRowCheck.mayHaveSkippedRow(error)) {
      return null;
    }
    return error != null && error.getSqlState().equals(SqlError.QUERY_CANCELED)
        ? error.toSqlError()
        : ExecutionErrors.BLOCKED_APPLIER;
  }

  /**
   * Repeats a first run that has waited for an early release, and has no locks left that would show
   * it. One repetition suffices: a later holder has locked after this run, and can follow it.
   */
  private boolean tryRepeatAfterApply() {
    if (awaitedRelease == null
        || hasRepeatedAfterApply
        || !start.isReadCommitted()
        || transaction.isMaintenance()
        || !transaction.canRepeatRun()
        || transaction.getBackend().connection.getTransactionStatus() == 'T'
        || ReplacedRowCheck.isInterruption(getError())) {
      return false;
    }
    hasRepeatedAfterApply = true;
    CompletableFuture<Void> waitEnd = awaitedRelease.getWaitEnd().copy();
    transaction.suspend(
        restart -> {
          CompletableFuture<Cancellable> timer =
              waitEnd.thenApply(ended -> services.getScheduler().schedule(Duration.ZERO, restart));
          return () -> {
            waitEnd.cancel(false);
            timer.thenAccept(Cancellable::cancel);
          };
        });
    return true;
  }

  @Override
  public Outcome.@Nullable Finished buildPreview() {
    RunExecutor executor = transaction.getExecutor();
    FinishPreviewer.PrecomputedWriteset preview =
        start.mode() == TransactionStart.Mode.NORMAL
                && !start.isPinned()
                && !executor.hasChangedParameters()
            ? previewer.buildPreview(
                transaction.getRun().entries(), executor.getWriter(), executor.getSnapshotVersion())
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

  void submitPreview() {
    if (transaction.getState() == TransactionState.IDLE && !prepareOffer()) {
      transaction.end();
    }
  }

  private boolean prepareOffer() {
    return homeCommit != null && homeCommit.prepareOffer();
  }

  @Override
  public CapturedChanges.VersionAssigner createVersionAssigner() {
    return homeCommit == null
        ? CapturedChanges.VersionAssigner.NONE
        : homeCommit.createHolderFilter();
  }

  @Override
  public boolean canCommitInPlace(CapturedChanges changes) {
    return isAtHome() && changes.canCommitInPlace();
  }

  @Override
  public CapturedChanges.VersionAssigner beginBuildWithLocks(
      CapturedChanges changes, CapturedChanges.VersionAssigner assigner) {
    HomeCommit commit = Objects.requireNonNull(homeCommit);
    if (!changes.isLarge()) {
      return commit.addQueueWait(assigner);
    }
    services.getInPlaceCommitter().prepareEarly(commit);
    return assigner;
  }

  @Override
  public Writeset offerWriteset(CapturedChanges changes, Writeset writeset) {
    return Objects.requireNonNull(homeCommit).offerWriteset(changes, writeset);
  }

  @Override
  public void releaseLocksEarly(CapturedChanges changes, Runnable rollback) {
    if (!isAtHome()) {
      rollback.run();
      return;
    }
    Set<String> rowLockTables = changes.listRowLockTables();
    int processId = transaction.getBackend().connection.getProcessId();
    CompletableFuture<Map<Integer, List<Integer>>> blockersByWaiter =
        services.getPool().readBlockersByWaiter().exceptionally(failure -> Map.of());
    transaction.continueAfter(
        services
            .getPool()
            .readRelationLocks(transaction.getBackend())
            .thenCombine(blockersByWaiter, (locks, blockers) -> locks),
        locks -> {
          earlyRelease =
              services
                  .getEarlyLockReleases()
                  .addRelease(rowLockTables, locks, services.getDatabase().getCatalog());
          for (PooledBackend other : services.getPool().getBackends()) {
            if (other.borrower instanceof PostgresTransaction borrower
                && borrower.getState() == TransactionState.RUNNING
                && borrower.getProtocol() instanceof CertifiedLocks waiter) {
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

  @Override
  public boolean awaitsCommit(Outcome outcome) {
    if (outcome instanceof Outcome.Finished finished && finished.writeset() == null) {
      closeEarlyRelease();
    }
    return prepareOffer();
  }

  @Override
  public void onCertified(long version) {
    if (earlyRelease != null) {
      earlyRelease.recordCommit(version, services.getAppliedVersion());
    }
    submitPreview();
  }

  @Override
  public void onCancel() {
    if (transaction.getState() == TransactionState.FINISHING && earlyReleaseWait != null) {
      earlyReleaseWait.complete(null);
    }
  }

  @Override
  public void onEngineAbort() {
    abortStaleWaiters();
    closeEarlyRelease();
  }

  @Override
  public void onAgentAbort() {
    closeEarlyRelease();
  }

  @Override
  public void setOutputPaused(boolean isPaused) {
    if (homeCommit != null) {
      homeCommit.setOutputPaused(isPaused);
    }
  }

  @Override
  public boolean isPrepared() {
    return homeCommit != null && homeCommit.isSubmitted();
  }

  @Override
  public void close() {
    services.getStaleWaiterDetector().removeRun(transaction);
    if (homeCommit != null) {
      homeCommit.close();
    }
  }

  /** Returns whether the result of the run is withheld. See {@link EarlyLockReleases}. */
  private boolean awaitEarlyReleases(Runnable recheck) {
    ReplacedRowCheck locks = replacedRowCheck;
    EarlyLockReleases releases = services.getEarlyLockReleases();
    if (locks == null
        || getError() != null
        || releases.findPendingEnd(locks::mayHaveLockedRow) == null) {
      return false;
    }
    boolean mustRepeat = locks.mayQueryAfterWait() && transaction.canRepeatRun();
    CompletableFuture<Void> wait = new CompletableFuture<>();
    earlyReleaseWait = wait;
    transaction.continueAfter(wait, ended -> recheck.run());
    transaction.continueAfter(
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

  private void recordTableLockReleases() {
    if (start.isReadCommitted()) {
      tableLockReleases.addAll(services.getEarlyLockReleases().listTableLockReleases());
    }
  }

  /** Aborts a run that can have passed a table lock before the commit of its holder. */
  private void checkTableLockReleases(List<RelationLock> locks, Runnable recheck) {
    ReplacedRowCheck check = replacedRowCheck;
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
      recheck.run();
    } else {
      // An earlier retry would be aborted again.
      transaction.continueAfter(
          passed.getWaitEnd().thenRunAsync(() -> {}, services.getScheduler()),
          ended ->
              transaction.abortWith(
                  transaction.isCancelRequested()
                      ? ExecutionErrors.CANCELED
                      : ExecutionErrors.STALE_LOCK_WAITER));
    }
  }

  private void closeEarlyRelease() {
    if (earlyRelease != null) {
      earlyRelease.close();
    }
  }

  private @Nullable PostgresException getError() {
    return transaction.getExecutor().getError();
  }
}
