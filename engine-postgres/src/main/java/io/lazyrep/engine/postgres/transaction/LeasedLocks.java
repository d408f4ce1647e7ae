package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.home.HeldLocks;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import io.lazyrep.engine.postgres.home.LeasedWritesets;
import io.lazyrep.engine.postgres.home.PendingCommit;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.pool.RelationLock;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.sql.StatementKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of a transaction under the lease. No other replica commits in its leased tables, so
 * its native locks hold for the cluster. They last until it has committed in place, or else until a
 * {@link TableClosure} has taken their place. See journal/lease-in-the-engine.md.
 */
final class LeasedLocks implements LockProtocol, PendingCommit.Owner {
  /** A phase changes only to a later one. */
  private enum Phase {
    OPEN,
    /** It has returned a writeset, and has its locks. */
    FINISHED,
    /** The agent relies on its locks, so only the agent or the loss of its backend aborts it. */
    SUBMITTED,
    CERTIFIED,
    /** It is certified, blocks the apply of an earlier version, and closes its tables. */
    CLOSING,
    /** It has committed, has closed its tables, or was aborted by the agent. */
    RELEASED
  }

  /** Above 64 subtransactions in one backend, every snapshot of the server needs pg_subtrans. */
  private static final int MAX_OPTIONAL_SAVEPOINTS = 16;

  private static final int MAX_STALE_STATEMENTS = 3;
  private static final String ACTIVE_SQL_TRANSACTION = "25001";

  /** A statement that ignores its cancellation for this long loses its transaction. */
  private static final Duration UNDO_TIMEOUT = Duration.ofSeconds(1);

  private final PostgresTransaction transaction;
  private final TransactionServices services;
  private final TransactionStart start;
  private final HomeContext home;
  private final InPlaceCommitter committer;
  private Phase phase = Phase.OPEN;

  /** Present at READ COMMITTED, from the start of the first run. */
  private @Nullable FootprintTracker tracker;

  /** The tables whose holders have rolled back during the current run, ahead of their apply. */
  private TableSet closedTables = TableSet.NONE;

  /** The locks that those holders had. */
  private final List<RelationLock> closedLocks = new ArrayList<>(0);

  /** Whether {@link #withholdResult} has read the locks after the current run. */
  private boolean hasVerifiedLocks;

  /** Present if the current run has a {@link RunSavepoint}. It follows the rollback to that. */
  private @Nullable Runnable runUndo;

  /** The time at which it began to undo the current run. */
  private OptionalLong undoStartNanos = OptionalLong.empty();

  /** No rollback restores the {@code currval} of such a sequence. */
  private boolean mayHaveTemporarySequence;

  /** Whether the next run repeats one that has failed in its {@link RunSavepoint}. */
  private boolean omitsNextSavepoint;

  private int savepointCount;
  private int staleStatementCount;

  /** Present once it gives up its locks before its submission. */
  private @Nullable TableClosure closure;

  /** A read-only transaction cannot store its position, and so cannot commit in place. */
  private boolean isReadOnly;

  private TableSet lockedTables = TableSet.NONE;
  private @Nullable PendingCommit offer;

  /** Present once the backend has been told to commit. */
  private @Nullable CompletableFuture<Void> commit;

  LeasedLocks(
      PostgresTransaction transaction,
      TransactionServices services,
      TransactionStart start,
      HomeContext home) {
    this.transaction = transaction;
    this.services = services;
    this.start = start;
    this.home = home;
    committer = services.getInPlaceCommitter();
    isReadOnly = start.isReadOnly();
    mayHaveTemporarySequence = start.isPinned();
    services.getLeaseUsers().add(this);
  }

  /** Returns the protocol of {@code successor}, which repeats the run without passing the gate. */
  LeasedLocks createSuccessor(PostgresTransaction successor) {
    close();
    LeasedLocks next = new LeasedLocks(successor, services, start, home);
    next.addClosedTables(closedTables, closedLocks);
    return next;
  }

  @Override
  public void onSuspended() {
    services.getLeaseUsers().add(this);
  }

  @Override
  public boolean isAtHome() {
    return true;
  }

  @Override
  public boolean leasesAllTables() {
    return home.getLeasedTables().isAll();
  }

  @Override
  public StatementTracker createTracker(PooledBackend backend) {
    tracker =
        new FootprintTracker(
            services, start, home, backend.connection, () -> transaction.getWriter().getEffects());
    return tracker;
  }

  @Override
  public @Nullable CompletableFuture<Void> beginRun() {
    hasVerifiedLocks = false;
    runUndo = null;
    undoStartNanos = OptionalLong.empty();
    boolean hasDdl = false;
    for (ProfileCache.Entry entry : transaction.getRun().entries()) {
      if (entry != null && mayChangeSchema(entry)) {
        hasDdl = true;
        mayHaveTemporarySequence |=
            entry.profile.statement().text().toLowerCase(Locale.ROOT).contains("temp");
      }
    }
    return hasDdl ? services.getLeaseUsers().addSchemaChanger(this) : null;
  }

  private static boolean mayChangeSchema(ProfileCache.Entry entry) {
    return entry.profile.kind() == StatementKind.DDL
        || (entry.profile.kind() == StatementKind.PROCEDURAL
            && entry.profile.effects().affectsParsing());
  }

  /** The dispatcher can repeat a first run as a new attempt. */
  @Override
  public boolean needsSavepoint() {
    if (omitsNextSavepoint) {
      omitsNextSavepoint = false;
      return false;
    }
    if (tracker == null
        || !transaction.getReporter().hasCompletedRun()
        || getConnection().getTransactionStatus() != 'T'
        || transaction.isCopying()
        || tracker.mayHaveOpenedCursor()
        || mayHaveTemporarySequence
        || !RunSavepoint.canUndo(transaction.getRun())
        || (transaction.getRun().operations().isEmpty()
            && !transaction.getWriter().getEffects().needsExtraction())
        || !services.getLeaseUsers().grantSavepoint(this, acceptsOptionalSavepoint(tracker))) {
      return false;
    }
    savepointCount++;
    runUndo = tracker.createRunUndo();
    return true;
  }

  /** A row lock of a released savepoint blocks its waiter beyond the client's ROLLBACK TO. */
  private boolean acceptsOptionalSavepoint(FootprintTracker footprint) {
    return savepointCount < MAX_OPTIONAL_SAVEPOINTS && !footprint.hasClientSavepoint();
  }

  /** Whether a closure would now cost it the locks of its earlier runs. */
  boolean runsWithoutSavepoint() {
    return tracker != null
        && runUndo == null
        && transaction.getState() == TransactionState.RUNNING
        && transaction.getReporter().hasCompletedRun();
  }

  /** Ends the lock wait of the current run, which is then undone. */
  void interruptRun() {
    if (!canUndoRun()) {
      transaction.abortWith(ExecutionErrors.BLOCKED_APPLIER);
    } else if (undoStartNanos.isEmpty()) {
      undoStartNanos = OptionalLong.of(services.getScheduler().getNanoTime());
      transaction.getBackend().startCancelling();
    }
  }

  @Override
  public boolean tryUndoRun() {
    if (transaction.getState() == TransactionState.RUNNING
        && getRunTables().overlaps(closedTables)
        && canUndoRun()) {
      interruptRun();
    }
    return undoStartNanos.isPresent()
        && services.getScheduler().getNanoTime() - undoStartNanos.getAsLong()
            < UNDO_TIMEOUT.toNanos();
  }

  private boolean canUndoRun() {
    if (runUndo == null || transaction.isCancelRequested()) {
      return false;
    }
    TransactionCapture capture = transaction.getWriter().getEffects().getCapture();
    return transaction.getReporter().isRunRepeatable()
        && (capture == null || !capture.hasExtractedEvents());
  }

  /** Discards a run that has ended, and may have used a closed table. */
  private void undoRun() {
    RunSavepoint savepoint = transaction.getExecutor().getSavepoint();
    if (savepoint == null || !savepoint.isDefined() || !canUndoRun()) {
      transaction.abortWith(
          transaction.isCancelRequested()
              ? ExecutionErrors.CANCELED
              : ExecutionErrors.BLOCKED_APPLIER);
      return;
    }
    undoStartNanos = OptionalLong.of(services.getScheduler().getNanoTime());
    transaction.continueAfter(
        savepoint.rollBack(),
        rolledBack -> {
          Objects.requireNonNull(runUndo).run();
          undoStartNanos = OptionalLong.empty();
          clearClosedTables();
          transaction.completeUndoneRun();
        });
  }

  @Override
  public void endFinish() {
    TransactionEffects effects = transaction.getWriter().getEffects();
    if (effects.hasSessionEffects()) {
      getConnection()
          .enqueue("SHOW transaction_read_only")
          .thenAccept(result -> isReadOnly = result.getOnlyRow().getString(0).equals("on"));
    }
    transaction.getWriter().getTracker().enqueueFinalLocks();
  }

  boolean isReadCommitted() {
    return start.isReadCommitted();
  }

  /** Whether it has a request in progress that can use {@code tables}. */
  boolean mayRunOn(TableSet tables) {
    TransactionState state = transaction.getState();
    return !tables.isEmpty()
        && (state == TransactionState.ACQUIRING
            || ((state == TransactionState.RUNNING
                    || transaction.isSuspended()
                    || transaction.isCopying())
                && (transaction.getWriter().isPaused() || getRunTables().overlaps(tables))));
  }

  boolean mayHaveLockingCursor() {
    return phase == Phase.OPEN
        && tracker != null
        && tracker.mayHaveLockingCursor()
        && transaction.hasBackend()
        && !transaction.getRun().finishes();
  }

  void addClosedTables(TableSet tables, List<RelationLock> locks) {
    closedTables = closedTables.union(tables);
    closedLocks.addAll(locks);
  }

  private void clearClosedTables() {
    closedTables = TableSet.NONE;
    closedLocks.clear();
  }

  private TableSet getRunTables() {
    return tracker == null ? TableSet.ALL : tracker.getRunTables();
  }

  @Override
  public boolean acceptsOutput() {
    if (tracker != null && tracker.getRunTables().overlaps(closedTables)) {
      interruptRun();
    }
    return !transaction.hasEnded() && undoStartNanos.isEmpty();
  }

  @Override
  public boolean withholdResult(Runnable recheck) {
    if (undoStartNanos.isPresent()) {
      undoRun();
      return true;
    } else if (!hasVerifiedLocks
        && (tracker == null ? checkSnapshotRun(recheck) : checkRun(tracker, recheck))) {
      return true;
    }
    hasVerifiedLocks = true;
    clearClosedTables();
    RunSavepoint savepoint = transaction.getExecutor().getSavepoint();
    if (savepoint == null || !savepoint.isDefined()) {
      return false;
    }
    transaction.continueAfter(endSavepoint(savepoint), ended -> recheck.run());
    return true;
  }

  private CompletableFuture<Void> endSavepoint(RunSavepoint savepoint) {
    if (transaction.getExecutor().getError() != null) {
      return savepoint.propagateError();
    }
    return transaction.getWriter().getEffects().hasSessionEffects()
            && !transaction.getRun().finishes()
        ? savepoint.releaseKeepingReadOnly()
        : savepoint.release();
  }

  /**
   * The closing transaction is not certified against this one, so this one must not commit first.
   * Returns whether the result is withheld.
   */
  private boolean checkSnapshotRun(Runnable recheck) {
    if (closedTables.isEmpty() || getConnection().getTransactionStatus() == 'I') {
      return false;
    }
    // A query in its backend could take the snapshot.
    transaction.continueAfter(
        services.getPool().readRelationLocks(transaction.getBackend()),
        locks -> {
          Catalog catalog = services.getDatabase().getCatalog();
          if (HeldLocks.of(locks, catalog).usesAnyOf(closedLocks, catalog, false)) {
            undoRun();
          } else {
            hasVerifiedLocks = true;
            recheck.run();
          }
        });
    return true;
  }

  /** Returns whether the result of a run at READ COMMITTED is withheld. */
  private boolean checkRun(FootprintTracker footprint, Runnable recheck) {
    TableSet runTables = footprint.getRunTables();
    boolean mayUseClosedTable = runTables.overlaps(closedTables);
    boolean hasLockList =
        runTables.isAll()
            && transaction.getExecutor().getError() == null
            && getConnection().getTransactionStatus() == 'T';
    omitsNextSavepoint = canUndoRun() && mayHaveFailedInSubtransaction();
    if (omitsNextSavepoint
        || (mayUseClosedTable && (!hasLockList || footprint.mayRunReleaseLocks()))
        || ((canUndoRun() || transaction.canRepeatRun()) && hasOutdatedStatement())) {
      undoRun();
      return true;
    }
    // A schema change that begins during the remaining checks cannot affect the run.
    transaction.getWriter().getEffects().checkCaptureAfterRun();
    if (!hasLockList || (!mayUseClosedTable && home.getLeasedTables().isAll())) {
      return false;
    }
    transaction.continueAfter(readLocks(footprint), locks -> verifyLocks(locks, recheck));
    return true;
  }

  /** PostgreSQL refuses some calls in a subtransaction, such as {@code pg_export_snapshot}. */
  private boolean mayHaveFailedInSubtransaction() {
    PostgresException error = transaction.getExecutor().getError();
    return error != null && error.getSqlState().equals(ACTIVE_SQL_TRANSACTION);
  }

  /** Whether a schema change during the run would otherwise abort the whole transaction. */
  private boolean hasOutdatedStatement() {
    PostgresException error = transaction.getExecutor().getError();
    if (error != null && ExecutionErrors.isStaleStatement(error, getConnection())) {
      getConnection().clearStatementCache();
      // The error of a client's own PREPARE would occur again.
      return staleStatementCount++ < MAX_STALE_STATEMENTS;
    }
    return transaction.getWriter().getEffects().mayRunMissRows();
  }

  private CompletableFuture<HeldLocks> readLocks(FootprintTracker footprint) {
    if (transaction.getRun().finishes()) {
      return CompletableFuture.completedFuture(footprint.getFinalLocks());
    }
    CompletableFuture<HeldLocks> locks =
        HeldLocks.enqueueQuery(getConnection(), services.getDatabase()::getCatalog);
    return getConnection().sync().thenCompose(replied -> locks);
  }

  private void verifyLocks(HeldLocks locks, Runnable recheck) {
    if (locks.usesAnyOf(closedLocks, services.getDatabase().getCatalog(), true)) {
      undoRun();
    } else if (!home.getLeasedTables().containsAll(locks.modified())) {
      transaction.refuseLease();
    } else {
      hasVerifiedLocks = true;
      recheck.run();
    }
  }

  @Override
  public void beginBuild(CapturedChanges changes) {
    changes.setLease(
        home.getLeasedTables(), part -> home.wrap(part, findLockedTables(part.writeset())));
  }

  @Override
  public CompletableFuture<@Nullable Writeset> finishWriteset(@Nullable Writeset writeset) {
    // At READ COMMITTED, locks that have guarded no write leave nothing to certify.
    if (writeset != null && (!start.isReadCommitted() || LeasedWritesets.hasEffect(writeset))) {
      lockedTables = findLockedTables(writeset);
      return CompletableFuture.completedFuture(
          LeasedWritesets.addInvalidations(writeset, listProtectedTables(writeset)));
    }
    // No submission will tell the client that it has lost its locks.
    return confirmLocks().<@Nullable Writeset>thenApply(confirmed -> null);
  }

  /** A confined schema change renames no table without locking it. */
  private TableSet listProtectedTables(Writeset writeset) {
    return closure == null || !writeset.changesSchema()
        ? TableSet.NONE
        : closure
            .listProtectedTables(Definitions.isConfined(writeset.tables()))
            .filter(
                name ->
                    home.getLeasedTables()
                        .contains(services.getDatabase().getCatalog().getRootName(name)));
  }

  private TableSet findLockedTables(Writeset writeset) {
    return tracker != null
        ? tracker.listLockedTables(writeset)
        : transaction
            .getWriter()
            .getTracker()
            .listLeadingLocks()
            .filter(home.getLeasedTables().names()::contains);
  }

  @Override
  public TableSet listLockedTables() {
    return lockedTables;
  }

  @Override
  public boolean canCommitInPlace(CapturedChanges changes) {
    return !changes.changesSchema() && (!isReadOnly || changes.isEmpty());
  }

  @Override
  public void beginBuildWithLocks(CapturedChanges changes) {
    if (changes.isLarge()) {
      committer.prepareEarly(this);
    }
  }

  @Override
  public Writeset offerWriteset(CapturedChanges changes, Writeset writeset) {
    boolean hasOnlyRows = changes.hasOnlyRows();
    // DDL that replicas skip can leave the session's temporary schema in the backend.
    transaction.getBackend().isRetired |= !hasOnlyRows;
    offer = committer.add(this, writeset, changes.listSequenceBounds(), !hasOnlyRows);
    return offer.getWriteset();
  }

  @Override
  public void releaseLocksEarly(Runnable rollback) {
    closure =
        new TableClosure(
            transaction,
            services,
            () -> {
              advancePhase(Phase.RELEASED);
              rollback.run();
            });
    closure.closeTables(home);
  }

  @Override
  public boolean awaitsCommit(Outcome outcome) {
    if (!(outcome instanceof Outcome.Finished finished) || finished.writeset() == null) {
      return false;
    }
    advancePhase(Phase.FINISHED);
    if (offer != null) {
      // It precedes the agent's confirmation, so its failure aborts only this transaction.
      committer.prepare(offer);
    }
    return true;
  }

  @Override
  public CompletableFuture<Void> confirmLocks() {
    if (phase == Phase.RELEASED) {
      return CompletableFuture.completedFuture(null);
    } else if (commit != null) {
      return commit;
    } else if (transaction.hasEnded()) {
      return CompletableFuture.failedFuture(new SqlErrorException(ExecutionErrors.ENGINE_FAILED));
    } else if (!transaction.hasBackend() || transaction.isCopying()) {
      // A backend that copies ignores Sync.
      return CompletableFuture.completedFuture(null);
    }
    BackendConnection connection = getConnection();
    connection.setReadingPaused(false);
    return connection
        .sync()
        .thenRun(
            () -> {
              // After an error, an open transaction keeps the locks from before its savepoint.
              byte status = connection.getTransactionStatus();
              if (status != 'T' && (status != 'E' || phase != Phase.OPEN)) {
                throw new SqlErrorException(ExecutionErrors.ENGINE_FAILED);
              }
            });
  }

  /** The preparation of its commit has followed the writeset, and needs an open transaction. */
  @Override
  public CompletableFuture<Void> confirmFinish() {
    if (offer == null || hasLostLocks()) {
      return confirmLocks();
    }
    return committer
        .prepare(offer)
        .thenRun(
            () -> {
              if (hasLostLocks()) {
                throw new SqlErrorException(ExecutionErrors.ENGINE_FAILED);
              }
            });
  }

  @Override
  public boolean hasLostLocks() {
    return phase != Phase.RELEASED && transaction.hasEnded();
  }

  @Override
  public void prepareCommit() {
    advancePhase(Phase.SUBMITTED);
    if (transaction.hasEnded()) {
      reportLocksIfLost();
    }
  }

  @Override
  public void onCertified(long version) {
    if (phase != Phase.OPEN) {
      advancePhase(Phase.CERTIFIED);
    }
    if (!transaction.hasBackend()) {
      // The applier has its writeset.
      transaction.end();
    }
  }

  @Override
  public CompletableFuture<Void> watchCommit(CompletableFuture<Void> result) {
    commit =
        result.whenComplete(
            (committed, failure) -> {
              if (failure == null) {
                advancePhase(Phase.RELEASED);
              }
              reportLocksIfLost();
            });
    return commit;
  }

  @Override
  public boolean isCommitPending() {
    return phase.compareTo(Phase.SUBMITTED) >= 0 && phase != Phase.RELEASED;
  }

  /** The callers that need its locks ask again, so it first awaits its verdict. */
  @Override
  public boolean deferAbort(SqlError error) {
    if (!isCommitPending() || !getConnection().isOpen()) {
      return false;
    }
    if (phase == Phase.CERTIFIED) {
      advancePhase(Phase.CLOSING);
      new TableClosure(
              transaction,
              services,
              () -> {
                if (commit == null) {
                  advancePhase(Phase.RELEASED);
                  transaction.abortWith(error);
                }
              })
          .closeTables(home);
    }
    return true;
  }

  @Override
  public void onAgentAbort() {
    advancePhase(Phase.RELEASED);
  }

  @Override
  public boolean isPrepared() {
    return phase != Phase.OPEN;
  }

  @Override
  public void close() {
    services.getLeaseUsers().remove(this);
    if (offer != null) {
      committer.remove(offer);
    }
    reportLocksIfLost();
  }

  private void reportLocksIfLost() {
    if (isCommitPending()) {
      home.reportLostLocks();
    }
  }

  private void advancePhase(Phase next) {
    phase = Collections.max(List.of(phase, next));
  }

  PostgresTransaction getTransaction() {
    return transaction;
  }

  @Override
  public BackendConnection getConnection() {
    return transaction.getBackend().connection;
  }

  @Override
  public void beginPreparation() {
    getConnection().setReadingPaused(false);
  }

  @Override
  public boolean hasEvents() {
    return transaction.getWriter().getEffects().mayHaveEvents();
  }

  @Override
  public void beginCommitInPlace() {
    transaction.beginCommitInPlace();
  }

  @Override
  public void endCommitInPlace() {
    transaction.end();
  }
}
