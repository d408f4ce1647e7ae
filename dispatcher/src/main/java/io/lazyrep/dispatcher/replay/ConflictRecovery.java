package io.lazyrep.dispatcher.replay;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.contention.ContentionControl;
import io.lazyrep.dispatcher.freshness.RetryLeases;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.plan.ReadCommitted;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.sql.StatementKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction again after one of its batches has lost a conflict. A first batch simply
 * restarts. A later one follows a replay of the earlier batches, which must give the same results.
 * Each {@code tryAfter} method returns false if the client must get the error instead.
 */
public final class ConflictRecovery {

  private static final int ROW_CONFLICTS_BEFORE_HOME = 4;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Batch batch;
  private final boolean finish;
  private final BatchWaits waits;
  private final RetryPolicy retryPolicy;
  private final Repeatability repeatability;

  /** Aborts the attempt until the preconditions report readiness again. */
  private final Runnable suspendCallback;

  private final List<String> retriedTables = new ArrayList<>();
  private int rowConflictCount;

  // These describe the last conflict.
  private String table = "";
  private long rowKey;
  private SqlError error = ClusterErrors.createRowConflict("");

  public ConflictRecovery(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      boolean finish,
      BatchWaits waits,
      RetryPolicy retryPolicy,
      Repeatability repeatability,
      Runnable suspendCallback) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.finish = finish;
    this.waits = waits;
    this.retryPolicy = retryPolicy;
    this.repeatability = repeatability;
    this.suspendCallback = suspendCallback;
  }

  /** The error for the last conflict. */
  public SqlError getError() {
    return error;
  }

  /** Whether the last conflict is known to concern the rows of a table. */
  public boolean hasTable() {
    return !table.isEmpty();
  }

  /** Follows a failure of the batch itself, for which {@link RetryPolicy#isConflict} holds. */
  public boolean tryAfterFailure(Outcome.Failed failure) {
    boolean isDeadlock = !RetryPolicy.isRowConflict(failure);
    transaction.meter.setFailedOperation(batch, failure.operationIndex());
    table = transaction.meter.takeConflictTable(failure.errorResponse(), cluster.versions());
    rowKey = isDeadlock ? 0 : transaction.getFreshness().hashTargetRow(batch);
    error = ClusterErrors.createRowConflict(table);
    if (hasTable()) {
      recordRowConflict();
    }
    // The client of an open transaction must learn of a deadlock, which its next run may repeat.
    return tryRecovery(
        !transaction.hasStarted() || (!isDeadlock && hasTable() && !hasScanned(findBatchTables())),
        null);
  }

  /** Follows the 40001 with which the replica of {@code attempt} has ended the transaction. */
  public boolean tryAfterAbort(Attempt attempt, SqlError abortError) {
    table =
        transaction.meter.takeConflictTable(
            ClusterErrors.encodeError(abortError), cluster.versions());
    rowKey = 0;
    error = abortError;
    boolean hidesCause =
        hasTable()
            || (attempt.isReadCommitted() && attempt.getReplica().isHealthy(cluster.getNanoTime()));
    return tryRecovery(!transaction.hasStarted() || (hidesCause && !hasObservedLoss(null)), null);
  }

  public boolean tryAfterVerdict(Verdict.Aborted abort, @Nullable Writeset writeset) {
    boolean isConflict = abort.cause() == Verdict.Cause.CONFLICT;
    // Without a key, the winner has locked or altered the whole table.
    if (isConflict && abort.key() != 0) {
      recordRowConflict();
    }
    table = abort.table();
    rowKey = abort.key();
    error = ClusterErrors.describeAbort(abort);
    if (writeset != null && ReadLocks.findTable(table) != null) {
      // The client also retries after a replay that differs.
      recordRetryLeases(writeset);
    }
    return tryRecovery(
        transaction.getRevealedId() == null
            && (!transaction.hasStarted()
                || ((isConflict || transaction.runsAtReadCommitted())
                    && !hasObservedLoss(List.of(table)))),
        writeset);
  }

  private void recordRetryLeases(Writeset lostWriteset) {
    if (transaction.runsAtReadCommitted() || !hasExclusiveAccess(lostWriteset)) {
      return;
    }
    List<String> tables =
        lostWriteset.tables().stream()
            .filter(access -> access.mode() == TableAccess.Mode.EXCLUSIVE)
            .map(TableAccess::table)
            .toList();
    Batch firstBatch = transaction.history.listBatches().stream().findFirst().orElse(batch);
    for (RetryLeases retryLeases : session.listRetryLeases(firstBatch)) {
      retryLeases.recordFailure(tables, firstBatch.hashShapes(), cluster.getNanoTime());
    }
  }

  private boolean hasExclusiveAccess(@Nullable Writeset writeset) {
    return writeset != null
        && writeset.tables().stream()
            .anyMatch(
                access ->
                    access.mode() == TableAccess.Mode.EXCLUSIVE && access.table().equals(table));
  }

  /** Follows a conflict of a replay. The transaction keeps the permit that it holds. */
  public boolean tryAfterReplayConflict() {
    return tryRecovery(true, null);
  }

  /** Prepares for the client's own retry, and for the metric of the error. */
  public void recordFailure() {
    cluster.contention().recordFailure(session.getLastFailure(), transaction.contention, rowKey);
    transaction.meter.setReportedTable(table);
    retriedTables.clear();
  }

  /**
   * Follows the end of the batch, when it is known that the retries have hidden these conflicts.
   */
  public void recordHiddenConflicts() {
    retriedTables.forEach(cluster.metrics()::recordRetriedConflict);
  }

  private void recordRowConflict() {
    rowConflictCount++;
    cluster.contention().recordConflict(transaction.contention);
  }

  private boolean tryRecovery(boolean isAllowed, @Nullable Writeset lostWriteset) {
    Duration delay = isAllowed && repeatability.canRunAgain() ? retryPolicy.recordLoss() : null;
    if (delay == null) {
      recordFailure();
      return false;
    }
    retriedTables.add(table);
    cluster.metrics().recordRetry();
    transaction.leaveOptimisticLevel(session);
    if (isAutocommitDdl()) {
      // At snapshot isolation it would lose again to each writer whose lock it waits for.
      transaction.setRunsAtReadCommitted(true);
    }
    if (!transaction.runsAtReadCommitted() && retryPolicy.needsLease(lostWriteset)) {
      waits.addLeasedTables(listWrittenTables(lostWriteset));
      if (ReadLocks.findTable(table) != null) {
        waits.addLeasedTables(List.of(table));
      }
    }
    if (retryPolicy.needsDefinitionsLease()
        && batch.getStatements().stream()
            .anyMatch(statement -> statement.kind() == StatementKind.DDL)) {
      waits.addLeasedTables(List.of(Definitions.TABLE));
    }
    waits.renewStartDeadline();
    if (transaction.hasStarted()) {
      transaction.requestReplay();
    }
    suspendCallback.run();
    ContentionControl control = cluster.contention();
    control.classify(transaction.contention, batch);
    boolean isGroupable = isGroupable();
    if (rowConflictCount >= ROW_CONFLICTS_BEFORE_HOME && !isGroupable) {
      control.markContended(transaction.contention);
    }
    if (!isGroupable
        && needsPermit()
        && control.awaitRow(
            transaction.contention,
            session.getLocks().hasAnyLock(),
            rowKey,
            session.getGuard().wrapCallback(waits::resumeAfterLoss))) {
      return true;
    } else if (transaction.contention.hasPermit() && rowKey != 0) {
      waits.resumeAfterLoss();
    } else {
      waits.awaitAfter(delay);
    }
    return true;
  }

  /** Such a statement then takes its snapshot after its locks, as if it had started later. */
  private boolean isAutocommitDdl() {
    ParsedStatement statement = batch.findOnlyExecution();
    return session.supportsReadCommitted()
        && finish
        && !transaction.hasStarted()
        && !transaction.isExplicit()
        && statement != null
        && (statement.kind() == StatementKind.DDL || statement.kind() == StatementKind.TRUNCATE)
        && !statement.tableLocks().tables().isEmpty();
  }

  /** A replay that will probably differ should fail without a wait. */
  private boolean needsPermit() {
    return !transaction.runsAtReadCommitted()
        && !(transaction.hasStarted() && transaction.contention.expectsFailedMove());
  }

  /** Such statements commit far faster in groups, which they would delay by taking turns. */
  private boolean isGroupable() {
    return finish
        && !transaction.hasStarted()
        && !transaction.isExplicit()
        && batch.isUpdate()
        && ReadCommitted.canRunOptimistically(cluster, session, batch);
  }

  /**
   * Whether an earlier write that has lost in one of {@code tables} stays the loser, even if a
   * replay would give the same results. A null {@code tables} means any.
   */
  private boolean hasObservedLoss(@Nullable List<String> tables) {
    return (transaction.wasIdleAfterWrite() && !transaction.getPlacement().leasesTables())
        || hasScanned(tables);
  }

  /** A scan at snapshot isolation has seen the row before its change, whatever it has returned. */
  private boolean hasScanned(@Nullable List<String> tables) {
    return !transaction.runsAtReadCommitted()
        && transaction.history.listBatches().stream()
            .anyMatch(earlier -> transaction.getFreshness().mayScan(earlier, tables));
  }

  private @Nullable List<String> findBatchTables() {
    return session.getAnalyses().hasKnownTables(batch)
        ? session.getAnalyses().findKnownTables(batch)
        : null;
  }

  private List<String> listWrittenTables(@Nullable Writeset writeset) {
    return writeset == null
        ? session.getAnalyses().findKnownTables(batch)
        : writeset.tables().stream()
            .filter(access -> access.mode() != TableAccess.Mode.REFERENCE)
            .map(TableAccess::table)
            .toList();
  }
}
