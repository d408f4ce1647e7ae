package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.dispatcher.barrier.TransactionIds;
import io.lazyrep.dispatcher.contention.ContentionState;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.freshness.StatementFreshness;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.model.LocalState;
import io.lazyrep.dispatcher.model.TransactionHistory;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.ReadAddresses;
import io.lazyrep.dispatcher.statement.RowAddressUse;
import io.lazyrep.dispatcher.statement.TableLockReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The state of one client transaction, which can span several attempts. */
public final class Transaction {
  /** What {@code ROLLBACK TO} restores at the dispatcher. */
  public record Savepoint(
      String name, LocalState localState, int lockCount, int batchCount, boolean isReadOnly) {}

  /** Where it stands with the replicas. */
  private enum State {
    /** No replica has run one of its batches. */
    NOT_STARTED,
    /** It continues in its attempt. */
    STARTED,
    /** Its next batch must first replay the earlier ones in a new attempt. */
    AWAITING_REPLAY,
    /** It has ended for good, with {@link Transaction#abortError}. */
    ABORTED;

    boolean canFollow(State previous) {
      return switch (this) {
        case NOT_STARTED -> false;
        case STARTED -> previous != ABORTED;
        case AWAITING_REPLAY -> previous == STARTED || previous == AWAITING_REPLAY;
        case ABORTED -> true;
      };
    }
  }

  /** The client of a transaction that is idle for this long may rely on the locks of its writes. */
  private static final long IDLE_WRITER_NANOS = 150_000_000;

  /** A request that this many replicas have not survived may be the cause. */
  private static final int MAX_FAILED_REPLICAS = 2;

  private static final int SAVEPOINT_OVERHEAD_BYTES = 256;

  private final List<Savepoint> savepoints = new ArrayList<>();
  private State state = State.NOT_STARTED;
  private long savepointBytes;
  private boolean isExplicit;
  private @Nullable ReadAddresses readAddresses;
  private @Nullable Boolean isReadOnly;
  private @Nullable Boolean inheritedReadOnly;
  private boolean hasImportedSnapshot;
  private @Nullable Boolean isReadCommitted;
  private @Nullable Boolean inheritedReadCommitted;
  private boolean hasExternalResult;
  private boolean hasReportedAbort;
  private DispatcherMetrics.@Nullable TransactionOutcome failure;
  private @Nullable TransactionId revealedId;

  /** The replicas that have failed during the attempts of its current batch. */
  private Set<String> failedReplicaIds = Set.of();

  /** The attempt whose results the client has seen. */
  private @Nullable Attempt attempt;

  /** Present once {@link #attempt} is. */
  private @Nullable Freshness freshness;

  /** The argument of {@link #abort}. */
  private @Nullable SqlError abortError;

  public final TransactionHistory history = new TransactionHistory();
  public final TableLockReferences tableLockReferences = new TableLockReferences();

  /** The context of its first attempt, which a replay needs too. */
  private @Nullable TransactionStart firstStart;

  /** The last commit of a previous holder of its advisory locks, which its queries must see. */
  private long lockHolderVersion;

  /** The level of its next attempt. See {@link ReadCommitted} for why it can be stronger. */
  private boolean runsAtReadCommitted;

  public final StatementFreshness statementFreshness = new StatementFreshness();

  private boolean hasEffects;

  /** When its last batch ended, if it has written rows. */
  private OptionalLong writerIdleSinceNanos = OptionalLong.empty();

  private boolean wasIdleAfterWrite;

  private boolean isAdmitted;

  /** The time that its completed Runs took. */
  private long runNanos;

  /** Present from its first batch on. */
  private @Nullable HomePlacement placement;

  public final ContentionState contention = new ContentionState();
  public final TransactionMeter meter = new TransactionMeter();

  public boolean isExplicit() {
    return isExplicit;
  }

  /** As {@link ReadAddresses#addStatement}. */
  public void checkRowAddresses(ParsedStatement statement, byte[] arguments, boolean startsBatch) {
    if (readAddresses == null && statement.rowAddressUse() != RowAddressUse.NONE) {
      readAddresses = new ReadAddresses();
    }
    if (readAddresses != null) {
      readAddresses.addStatement(statement, arguments, startsBatch);
    }
  }

  /** Null unless a statement has named a {@code ctid}, which is valid on one replica only. */
  public @Nullable ReadAddresses getReadAddresses() {
    return readAddresses;
  }

  public void makeExplicit() {
    isExplicit = true;
  }

  /** The access mode that the client chose, or null for the session's default. */
  public @Nullable Boolean getReadOnly() {
    return isReadOnly;
  }

  public void setReadOnly(boolean readOnly) {
    isReadOnly = readOnly;
  }

  /** Makes it read-only, without changing the access mode that {@code AND CHAIN} passes on. */
  public void recordSnapshotImport(SessionContext session) {
    isReadOnly = isDeclaredReadOnly(session);
    hasImportedSnapshot = true;
  }

  public boolean isReadOnly(SessionContext session) {
    return hasImportedSnapshot || isDeclaredReadOnly(session);
  }

  /** A change of the session's default does not affect a transaction that has started. */
  public boolean isDeclaredReadOnly(SessionContext session) {
    if (isReadOnly != null) {
      return isReadOnly;
    }
    return (hasStarted() && firstStart != null)
        ? firstStart.isReadOnly()
        : isReadOnlyByDefault(session);
  }

  /** Sets the access mode with which {@code AND CHAIN} starts it. */
  public void inheritReadOnly(boolean readOnly) {
    isReadOnly = readOnly;
    inheritedReadOnly = readOnly;
  }

  /**
   * The access mode for {@code ROLLBACK AND CHAIN}. PostgreSQL first undoes the changes since the
   * oldest savepoint. An error outside a savepoint undoes all of them, even that of {@code BEGIN}.
   */
  public boolean isReadOnlyAfterRollback(SessionContext session) {
    if (!savepoints.isEmpty()) {
      return savepoints.get(0).isReadOnly();
    }
    if (!isFailed()) {
      return isDeclaredReadOnly(session);
    }
    return inheritedReadOnly == null ? isReadOnlyByDefault(session) : inheritedReadOnly;
  }

  private static boolean isReadOnlyByDefault(SessionContext session) {
    return session.getParameters().get("default_transaction_read_only").equals("on");
  }

  /** Whether its attempt is read-only, and the client may still choose read-write mode. */
  public boolean canBecomeReadWrite() {
    return firstStart != null
        && firstStart.isReadOnly()
        && !hasQueried()
        && savepoints.isEmpty()
        && !history.hasTableLocks();
  }

  /** Has the next batch replay it as read-write. {@link #canBecomeReadWrite} must hold. */
  public void restartAsReadWrite() {
    firstStart = Objects.requireNonNull(firstStart).toReadWrite();
    isReadOnly = false;
    requestReplay();
  }

  /** The isolation level that the client chose, or null for the session's default. */
  public @Nullable Boolean getReadCommitted() {
    return isReadCommitted;
  }

  public void setReadCommitted(boolean readCommitted) {
    isReadCommitted = readCommitted;
  }

  /** Whether the client gets READ COMMITTED. */
  public boolean isReadCommitted(SessionContext session) {
    return session.supportsReadCommitted()
        && (isReadCommitted == null ? session.isReadCommittedByDefault() : isReadCommitted);
  }

  /** Sets the isolation level with which {@code AND CHAIN} starts it. */
  public void inheritReadCommitted(boolean readCommitted) {
    isReadCommitted = readCommitted;
    inheritedReadCommitted = readCommitted;
  }

  /**
   * The isolation level for {@code AND CHAIN}, where {@code wasReadCommitted} is that before its
   * end. In PostgreSQL, an error outside a savepoint undoes even the level of {@code BEGIN}.
   */
  public boolean chainsAtReadCommitted(SessionContext session, boolean wasReadCommitted) {
    if (!isFailed() || !savepoints.isEmpty()) {
      return wasReadCommitted;
    }
    return inheritedReadCommitted == null
        ? session.isReadCommittedByDefault()
        : inheritedReadCommitted;
  }

  public boolean runsAtReadCommitted() {
    return runsAtReadCommitted;
  }

  /** Whether the client gets READ COMMITTED from an attempt at snapshot isolation. */
  public boolean isOptimistic(SessionContext session) {
    return !runsAtReadCommitted && isReadCommitted(session);
  }

  /** Returns whether the next attempt runs at READ COMMITTED, and the last one did not. */
  public boolean leaveOptimisticLevel(SessionContext session) {
    boolean wasOptimistic = isOptimistic(session);
    runsAtReadCommitted |= wasOptimistic;
    return wasOptimistic;
  }

  public void recordReplicaFailure(String replicaId) {
    failedReplicaIds = new TreeSet<>(failedReplicaIds);
    failedReplicaIds.add(replicaId);
  }

  /** Returns the error of the current batch if it must not reach a further replica, or null. */
  public @Nullable SqlError findRepeatedFailure() {
    return failedReplicaIds.size() < MAX_FAILED_REPLICAS
        ? null
        : ClusterErrors.createConflict(
            "the failure of " + String.join(" and ", failedReplicaIds),
            "Each of them ran this request, which may be the cause.");
  }

  public void recordBatchArrival(long nowNanos) {
    failedReplicaIds = Set.of();
    wasIdleAfterWrite |= nowNanos - writerIdleSinceNanos.orElse(nowNanos) > IDLE_WRITER_NANOS;
  }

  public void recordBatchSuccess(Batch batch, long nowNanos) {
    if (batch.isUpdate() || writerIdleSinceNanos.isPresent()) {
      writerIdleSinceNanos = OptionalLong.of(nowNanos);
    }
  }

  /** Whether its client has paused after a write. */
  public boolean wasIdleAfterWrite() {
    return wasIdleAfterWrite;
  }

  /** Whether a result has depended on a snapshot, which fixes the isolation level. */
  public boolean hasQueried() {
    return hasExternalResult || !history.isBeforeSnapshot();
  }

  /** Records that a group has run its statement. */
  public void markExternalResult() {
    hasExternalResult = true;
  }

  /** Whether it refuses all statements until a rollback. */
  public boolean isFailed() {
    return failure != null;
  }

  /** The kind of the error that made it fail. */
  public DispatcherMetrics.@Nullable TransactionOutcome getFailure() {
    return failure;
  }

  public void setFailure(DispatcherMetrics.@Nullable TransactionOutcome newFailure) {
    failure = newFailure;
  }

  /** Whether a replica has run one of its batches. */
  public boolean hasStarted() {
    return attempt != null;
  }

  /** Whether a commit differs from a rollback. The status of a revealed id must match the reply. */
  public boolean needsCommit() {
    return hasEffects || (isExplicit && revealedId != null);
  }

  /** Whether it has started, and its next batch must fail because the attempt has ended. */
  public boolean hasLostAttempt() {
    return attempt != null && attempt.hasEnded();
  }

  /** Whether {@code ROLLBACK TO} could end the failed state. */
  public boolean canRecover() {
    return !savepoints.isEmpty() && attempt != null && !attempt.hasEnded();
  }

  /** Returns the id for the client. From now on the transaction is submitted under no other. */
  public TransactionId revealId(TransactionIds ids) {
    if (revealedId == null) {
      revealedId = ids.createTransactionId();
    }
    return revealedId;
  }

  /** The attempt whose results the client has seen, or null before the first. */
  public @Nullable Attempt findAttempt() {
    return attempt;
  }

  /** {@link #hasStarted} must hold. */
  public Attempt getAttempt() {
    return Objects.requireNonNull(attempt);
  }

  /** Records that the client sees the results of {@code source}. */
  public void adoptAttempt(Attempt source) {
    attempt = source;
    if (state != State.ABORTED) {
      transitionTo(State.STARTED);
    }
  }

  /** Has the next batch replace the attempt, after a lost conflict or on the way to the home. */
  public void requestReplay() {
    transitionTo(State.AWAITING_REPLAY);
  }

  public boolean awaitsReplay() {
    return state == State.AWAITING_REPLAY;
  }

  /** Replaces the attempt with {@code replacement}, which has repeated its results. */
  public void completeReplay(Attempt replacement, Freshness newFreshness) {
    transitionTo(State.STARTED);
    getAttempt().abort();
    attempt = replacement;
    freshness = newFreshness;
  }

  /** Returns null before its first batch. */
  public @Nullable HomePlacement findPlacement() {
    return placement;
  }

  public HomePlacement getPlacement() {
    return Objects.requireNonNull(placement);
  }

  public void setPlacement(HomePlacement newPlacement) {
    placement = newPlacement;
  }

  /** See {@link HomePlacement#needsRollback}. */
  public boolean needsRollback() {
    return placement != null && placement.needsRollback();
  }

  /** Returns the replica that it, or else {@code session}, would have to leave for a new home. */
  public @Nullable ReplicaConnection findCurrentReplica(SessionContext session) {
    if (attempt != null) {
      return attempt.getReplica();
    }
    ReplicaConnection fixed = session.findFixedReplica();
    return fixed != null ? fixed : session.getPreferredReplica();
  }

  /** Whether its attempt has written, locked or changed anything. */
  public boolean hasEffects() {
    return hasEffects;
  }

  /** Whether the client has got 40001 for it. */
  public boolean hasReportedAbort() {
    return hasReportedAbort;
  }

  public void markAbortReported() {
    hasReportedAbort = true;
  }

  /** The argument of {@link #abort}, or null. */
  public @Nullable SqlError findAbortError() {
    return abortError;
  }

  /** Present once its first batch has been routed. */
  public Freshness getFreshness() {
    return Objects.requireNonNull(freshness);
  }

  public void setFreshness(Freshness newFreshness) {
    freshness = newFreshness;
  }

  public @Nullable TransactionStart findFirstStart() {
    return firstStart;
  }

  public void setFirstStart(TransactionStart start) {
    firstStart = start;
  }

  public long getLockHolderVersion() {
    return lockHolderVersion;
  }

  public void raiseLockHolderVersion(long version) {
    lockHolderVersion = Math.max(lockHolderVersion, version);
  }

  public void setHasEffects(boolean value) {
    hasEffects = value;
  }

  /** Whether admission control has counted it as an update. */
  public boolean isAdmitted() {
    return isAdmitted;
  }

  public void markAdmitted() {
    isAdmitted = true;
  }

  public long getRunNanos() {
    return runNanos;
  }

  public void addRunNanos(long durationNanos) {
    runNanos += durationNanos;
  }

  public void setRunsAtReadCommitted(boolean value) {
    runsAtReadCommitted = value;
  }

  /** Ends it for good: no replay follows, and later batches get {@code error}. */
  public void abort(SqlError error) {
    transitionTo(State.ABORTED);
    abortError = error;
    abortAttempt();
  }

  /** Must precede the release of a failed transaction's locks, which a replay would not retake. */
  public void forbidRecovery() {
    if (abortError == null && attempt != null) {
      abort(attempt.getReplica().createFailureError());
    } else {
      abortAttempt();
    }
  }

  /** Throws the error that has ended the transaction for good, if there is one. */
  public void checkNotAborted() {
    if (abortError != null) {
      throw new SqlErrorException(abortError);
    }
  }

  public void abortAttempt() {
    if (attempt != null) {
      attempt.abort();
    }
    if (placement != null) {
      placement.release();
    }
    if (freshness != null) {
      freshness.recordEnd();
    }
    contention.release();
  }

  public void addSavepoint(Savepoint savepoint) {
    savepoints.add(savepoint);
    savepointBytes += estimateBytes(savepoint);
  }

  public boolean hasSavepoints() {
    return !savepoints.isEmpty();
  }

  /** The estimated memory of its savepoints. */
  public long getSavepointBytes() {
    return savepointBytes;
  }

  private static long estimateBytes(Savepoint savepoint) {
    return (long) SAVEPOINT_OVERHEAD_BYTES + savepoint.name().length();
  }

  /** Returns the index of the newest savepoint called {@code name}, or throws 3B001. */
  public int findSavepoint(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new SqlErrorException(
        "3B001", "savepoint " + Identifiers.quote(name) + " does not exist");
  }

  /** The number of batches that a replay would repeat. */
  public int getBatchCount() {
    return history.getBatchCount();
  }

  /** Follows a rollback to {@code savepoint}. */
  public void recordRollbackTo(Savepoint savepoint) {
    history.markRolledBack(savepoint.batchCount());
  }

  @Nullable Savepoint findLastSavepoint() {
    return savepoints.isEmpty() ? null : savepoints.get(savepoints.size() - 1);
  }

  public Savepoint getSavepoint(int index) {
    return savepoints.get(index);
  }

  public void removeSavepointsFrom(int index) {
    List<Savepoint> removed = savepoints.subList(index, savepoints.size());
    savepointBytes -= removed.stream().mapToLong(Transaction::estimateBytes).sum();
    removed.clear();
  }

  /** A lower bound of the version of its snapshot. */
  public long getSnapshotVersion() {
    return freshness == null ? 0 : freshness.getSnapshotVersion();
  }

  public @Nullable TransactionId getRevealedId() {
    return revealedId;
  }

  private void transitionTo(State next) {
    if (!next.canFollow(state)) {
      throw new IllegalStateException(
          "illegal transition of a transaction from " + state + " to " + next);
    }
    state = next;
  }
}
