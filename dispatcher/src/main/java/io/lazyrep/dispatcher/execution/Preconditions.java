package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.core.execution.TimeoutSettings;
import io.lazyrep.core.execution.TreeMember;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.execution.ExecutionState.Phase;
import io.lazyrep.dispatcher.freshness.RetryLeases;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.SessionGuard;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.plan.LeasePlacement;
import io.lazyrep.dispatcher.replay.BatchWaits;
import io.lazyrep.dispatcher.replay.TransactionReplay;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TableLockRequest;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.LockLimits;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.sql.StatementKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a batch waits for before it is sent: admission, the names of the tables that it locks and,
 * if it can get a new snapshot, the barrier. One wait is pending at a time.
 */
final class Preconditions implements BatchWaits {
  private static final int APPLY_TIME_FACTOR = 4;

  /** No deadlock search sees this wait, during which new writers wait too. */
  private static final long WRITER_TIMEOUT_NANOS = 1_500_000_000L;

  private static final Duration LEASE_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration ANALYSIS_POLL_INTERVAL = Duration.ofMillis(1);

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final SessionGuard guard;
  private final Transaction transaction;
  private final long arrivalNanos;
  private final ExecutionStateMachine machine;
  private final BooleanSupplier queueHook;
  private final @Nullable Runnable barrierSendCallback;
  private final Runnable readyCallback;
  private final Consumer<SqlError> errorCallback;
  private final LeasePlacement lease;
  private final Batch batch;
  private final boolean finish;
  private List<TableReference> unresolvedTables;

  /** Those that the open attempt had before the batch, which a function can have changed. */
  private Map<String, String> attemptSettings = Map.of();

  /** The open attempt on the replica of the last {@link #selectResolver}, or 0. */
  private long resolverAttemptId;

  private Map<String, Long> lockedTableVersions = Map.of();
  private long minimumVersion;
  private long startDeadlineNanos;
  private @Nullable Cancellable pending;
  private Cancellable confirmation = () -> {};
  private @Nullable SqlError timeoutError;
  private long timeoutNanos;
  private boolean hasEarlyBarrier;
  private boolean hasBarrier;
  private boolean hasAwaitedHome;

  /** The last attempt that has waited for a lock without a backend, and since when. */
  private @Nullable Attempt suspendedAttempt;

  private long suspensionNanos;

  /** {@code queueHook} precedes the barrier, and returns true if it has taken the batch over. */
  Preconditions(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      boolean finish,
      LeasePlacement lease,
      long arrivalNanos,
      ExecutionStateMachine machine,
      BooleanSupplier queueHook,
      @Nullable Runnable barrierSendCallback,
      Runnable readyCallback,
      Consumer<SqlError> errorCallback) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.finish = finish;
    this.lease = lease;
    unresolvedTables =
        transaction.tableLockReferences.addBatch(
            batch.getStatements(), !batch.getTableLocks().tables().isEmpty(), session::decodeText);
    if (!transaction.hasStarted()
        && !finish
        && !transaction.isReadCommitted(session)
        && !transaction.isReadOnly(session)) {
      for (RetryLeases retryLeases : session.listRetryLeases(batch)) {
        addLeasedTables(retryLeases.takeTables(batch.hashShapes(), cluster.getNanoTime()));
      }
    }
    this.arrivalNanos = arrivalNanos;
    session.updateTransactionTimer(arrivalNanos);
    this.machine = machine;
    this.queueHook = queueHook;
    guard = session.getGuard();
    this.barrierSendCallback =
        barrierSendCallback == null ? null : guard.wrapCallback(barrierSendCallback);
    this.readyCallback = readyCallback;
    this.errorCallback = errorCallback;
    renewStartDeadline();
  }

  /** Runs {@code next} once the transaction is admitted as an update, which it needs only once. */
  void awaitAdmission(Runnable next) {
    boolean isAdmitted = transaction.isAdmitted() || cluster.admission().tryAdmit();
    transaction.markAdmitted();
    if (isAdmitted) {
      next.run();
    } else {
      cluster.metrics().recordDelayedUpdate();
      setTimedWait(
          cluster.admission().await(() -> proceed(next)),
          cluster.timeouts().admissionNanos(),
          ClusterErrors.OVERLOADED);
    }
  }

  /**
   * Resolves the names of its tables, awaits the barrier if one is needed, and reports readiness.
   */
  void await() {
    if (!unresolvedTables.isEmpty()) {
      machine.transitionTo(Phase.AWAITING_TABLE_NAMES);
      setTimedWait(
          cluster.barriers().await(guard.wrapCallback(this::resolveTables)),
          cluster.timeouts().startNanos(),
          ClusterErrors.NO_QUORUM);
    } else if (transaction.hasStarted()
        && !TransactionReplay.isApplicable(transaction, batch)
        && !needsStatementBarrier()) {
      proceed(readyCallback);
    } else if (transaction.hasStarted() || !queueHook.getAsBoolean()) {
      awaitBarrier();
    } else {
      machine.transitionTo(Phase.QUEUED);
      if (transaction.contention.hasPermit()) {
        pending = cluster.barriers().await(() -> hasEarlyBarrier = true);
      }
    }
  }

  /** Continues after the queue hook. */
  void resumeAfterQueue() {
    renewStartDeadline();
    stopWaiting();
    // The barrier of its arrival makes it fresh, and the permit gives its predecessors' version.
    if (hasEarlyBarrier && transaction.contention.hasPermit()) {
      raiseMinimumVersion(transaction.contention.getPermitVersion());
      proceed(readyCallback);
    } else {
      awaitBarrier();
    }
  }

  @Override
  public void resumeAfterLoss() {
    renewStartDeadline();
    raiseMinimumVersion(transaction.contention.getPermitVersion());
    if (unresolvedTables.isEmpty()) {
      proceed(readyCallback);
    } else {
      await();
    }
  }

  /** Asks for a home, and then awaits a barrier that reports it. */
  void awaitHome() {
    if (hasAwaitedHome && isLate(cluster.getNanoTime())) {
      errorCallback.accept(ClusterErrors.NO_FRESH_REPLICA);
      return;
    }
    hasAwaitedHome = true;
    machine.transitionTo(Phase.AWAITING_HOME);
    setTimedWait(
        transaction.getPlacement().awaitHome(guard.wrapCallback(this::awaitBarrier)),
        cluster.timeouts().startNanos(),
        ClusterErrors.NO_QUORUM);
  }

  /** Reports readiness again after a short delay. The session's timeouts limit the whole wait. */
  void awaitLeaseRelease() {
    WaitLimit limit = LockLimits.create(session, getTimeoutSettings(), arrivalNanos);
    if (limit != null && limit.hasExpired(cluster.getNanoTime())) {
      errorCallback.accept(limit.error());
      return;
    }
    renewStartDeadline();
    machine.transitionTo(Phase.AWAITING_HOME);
    pending =
        cluster.scheduler().schedule(LEASE_POLL_INTERVAL, guard.wrapCallback(this::awaitBarrier));
  }

  /** Whether a barrier has followed the arrival of the batch. */
  boolean hasBarrier() {
    return hasBarrier;
  }

  /** Holds the replies of {@code attempt} until {@link #hasBarrier}, which can abort it instead. */
  void confirmBeforeReplies(Attempt attempt) {
    if (hasBarrier) {
      return;
    }
    attempt.holdReplies();
    confirmation =
        cluster
            .barriers()
            .awaitWithin(
                !attempt.isUnderLease() && !lease.needsHome() && !hasPossibleWaiters(),
                Duration.ofNanos(cluster.timeouts().startNanos()),
                () -> {
                  hasBarrier = true;
                  attempt.releaseReplies();
                },
                guard.wrapCallback(() -> errorCallback.accept(ClusterErrors.NO_QUORUM)));
  }

  /** Follows the end of the run for which {@link #confirmBeforeReplies} was called. */
  void cancelConfirmation() {
    confirmation.cancel();
  }

  /** Reports readiness again after a short delay, in which an analysis can arrive. */
  void awaitAnalysis() {
    machine.transitionTo(Phase.AWAITING_HOME);
    pending =
        cluster
            .scheduler()
            .schedule(ANALYSIS_POLL_INTERVAL, guard.wrapCallback(this::awaitBarrier));
  }

  /**
   * Whether a later batch must see the commits that precede it. At READ COMMITTED it must, unless
   * it can run neither a query nor a trigger. A commit runs deferred triggers.
   */
  boolean needsStatementBarrier() {
    if (!transaction.runsAtReadCommitted()) {
      return false;
    }
    if (lease.needsHome()) {
      return lease.needsBarrier();
    }
    return finish
        || batch.getStatementCount() == 0
        || batch.resumesPortal()
        || !batch.getStatements().stream().allMatch(ParsedStatement::touchesNoTable);
  }

  /** Whether a delay of the transaction can delay others, although it holds no row lock at home. */
  boolean hasPossibleWaiters() {
    return transaction.contention.hasPermit()
        || transaction.contention.isContended()
        || session.getLocks().hasAnyLock();
  }

  void awaitBarrier() {
    hasEarlyBarrier = false;
    machine.transitionTo(Phase.AWAITING_BARRIER);
    setTimedWait(
        cluster
            .barriers()
            .await(
                !transaction.hasStarted() && !hasPossibleWaiters(),
                barrierSendCallback,
                this::onBarrier),
        cluster.timeouts().startNanos(),
        ClusterErrors.NO_QUORUM);
  }

  private void onBarrier() {
    hasBarrier = true;
    if (!batch.getTableLocks().tables().isEmpty()) {
      // DDL must see the latest rows of its tables, and can lock more of them than it names.
      raiseMinimumVersion(cluster.versions().getCommittedVersion());
    }
    proceed(readyCallback);
  }

  @Override
  public Map<String, Long> getLockedTableVersions() {
    return lockedTableVersions;
  }

  @Override
  public void awaitAfter(Duration delay) {
    if (delay.isZero()) {
      await();
    } else {
      pending = cluster.scheduler().schedule(delay, guard.wrapCallback(this::await));
    }
  }

  @Override
  public void addLeasedTables(List<String> tables) {
    lease.addLeasedTables(TableSet.copyOf(tables), true);
  }

  @Override
  public long getMinimumVersion() {
    return minimumVersion;
  }

  @Override
  public void raiseMinimumVersion(long version) {
    minimumVersion = Math.max(minimumVersion, version);
  }

  @Override
  public boolean isLate(long nowNanos) {
    return nowNanos - startDeadlineNanos >= 0;
  }

  @Override
  public void renewStartDeadline() {
    startDeadlineNanos =
        cluster.getNanoTime()
            + cluster.timeouts().startNanos()
            + APPLY_TIME_FACTOR * session.getLastUpdateNanos();
  }

  @Override
  public void limitQueueWait(Attempt attempt, boolean awaitsLock) {
    long nowNanos = cluster.getNanoTime();
    TimeoutSettings timeouts = session.getTimeoutSettings();
    if (awaitsLock && attempt != suspendedAttempt) {
      suspendedAttempt = attempt;
      suspensionNanos = nowNanos;
    }
    WaitLimit lockLimit =
        LockLimits.findLockLimit(timeouts, awaitsLock ? suspensionNanos : arrivalNanos);
    WaitLimit executionLimit = LockLimits.findExecutionLimit(session, timeouts, arrivalNanos);
    WaitLimit limit = WaitLimit.findEarlier(awaitsLock ? lockLimit : null, executionLimit);
    if (limit != null && limit.hasExpired(nowNanos)) {
      errorCallback.accept(limit.error());
      return;
    }
    if (lockLimit != null && lockLimit.hasExpired(nowNanos)) {
      // Only the backend can tell whether the batch would wait for a lock.
      attempt.requestAdmission();
    }
    if (executionLimit != null && !transaction.hasStarted() && batch.findOnlyExecution() != null) {
      // The timers of the backend will start late.
      timeoutNanos = executionLimit.deadlineNanos();
      timeoutError = executionLimit.error();
    }
  }

  /** Returns the error of a wait that has expired. */
  @Nullable SqlError findTimeout(long nowNanos) {
    return nowNanos - timeoutNanos >= 0 ? timeoutError : null;
  }

  void stopWaiting() {
    if (pending != null) {
      pending.cancel();
    }
    pending = null;
    timeoutError = null;
  }

  /** A replica that cannot start the batch does not reply, so no table is leased in vain. */
  private void resolveTables() {
    long version = cluster.versions().getCommittedVersion();
    renewStartDeadline();
    setTimedWait(
        cluster
            .replicas()
            .lookUp(
                previous -> selectResolver(version, previous),
                requestId ->
                    new ReplicaRequest.ResolveTables(
                        requestId,
                        version,
                        resolverAttemptId,
                        session.getStateWithoutVariables(),
                        session.getPinnedReplica() != null,
                        unresolvedTables),
                ReplicaResponse.TablesResolved.class,
                reply -> proceed(() -> onTablesResolved(reply))),
        startDeadlineNanos - cluster.getNanoTime(),
        ClusterErrors.NO_FRESH_REPLICA);
  }

  private @Nullable ReplicaConnection selectResolver(
      long version, @Nullable ReplicaConnection previous) {
    Attempt open = findResponsiveAttempt();
    resolverAttemptId = open == null ? 0 : open.getId();
    ReplicaConnection pinned = session.getPinnedReplica();
    if (open != null) {
      return open.getReplica();
    } else if (pinned != null && pinned.isServing()) {
      return pinned;
    }
    String fixedId = session.getSetting(TrackedSetting.REPLICA);
    if (fixedId.isEmpty()) {
      return cluster.replicas().choose(version, previous);
    }
    ReplicaConnection fixed = cluster.replicas().find(fixedId);
    return fixed != null && fixed.isServing() ? fixed : null;
  }

  private @Nullable Attempt findResponsiveAttempt() {
    Attempt open = transaction.findAttempt();
    return open == null
            || open.hasEnded()
            || open.getReplica().getOverdueNanos(cluster.getNanoTime())
                > cluster.timeouts().replicaNanos()
        ? null
        : open;
  }

  private void onTablesResolved(ReplicaResponse.TablesResolved reply) {
    unresolvedTables = List.of();
    // Analyses and writesets name a partition by its root.
    List<String> tables =
        batch
            .getTableLocks()
            .selectLockedTables(
                Stream.concat(
                        reply.tables().stream(),
                        reply.treeMembers().stream().map(TreeMember::rootName))
                    .toList(),
                session::decodeText);
    lockedTableVersions =
        batch.getTableLocks().selectLockedTables(reply.tables(), session::decodeText).stream()
            .distinct()
            .collect(Collectors.toMap(table -> table, cluster.versions()::getTableVersion));
    if (batch.getStatements().stream()
        .noneMatch(statement -> statement.kind() == StatementKind.SET)) {
      attemptSettings = reply.settings();
    }
    WaitLimit limit = tables.isEmpty() ? null : findWriterLimit();
    Runnable next =
        () -> {
          lease.addLeasedTables(
              TableSet.copyOf(batch.addReadLocks(tables)), needsIdleTables(reply));
          if (needsIdleTables(reply) && !(finish && batch.getStatementCount() == 1)) {
            // A single statement runs again after a conflict, with its snapshot behind its locks.
            long remainingNanos =
                limit == null ? Long.MAX_VALUE : limit.deadlineNanos() - cluster.getNanoTime();
            lease.setWriterTimeout(Math.min(WRITER_TIMEOUT_NANOS, remainingNanos));
          }
          renewStartDeadline();
          await();
        };
    if (limit == null) {
      next.run();
      return;
    }
    WriterWait wait =
        new WriterWait(
            cluster, session, transaction, TableSet.copyOf(tables), limit, next, errorCallback);
    pending = wait;
    wait.start();
  }

  /**
   * Returns the limit for a {@link WriterWait}, if the batch certainly waits for the writers of its
   * tables on one server. A block can skip its statements, or catch their errors.
   */
  private @Nullable WaitLimit findWriterLimit() {
    TableLockRequest request = batch.getTableLocks();
    if (request.purpose() == TableLockRequest.Purpose.MAINTENANCE_OPTIONS
        || batch.getStatements().stream()
            .anyMatch(statement -> statement.kind() == StatementKind.PROCEDURAL)) {
      return null;
    } else if (!request.waits()) {
      return WaitLimit.ofNoWait(arrivalNanos);
    }
    TimeoutSettings timeouts = getTimeoutSettings();
    return LockLimits.findLockLimit(timeouts, arrivalNanos) == null
        ? null
        : LockLimits.create(session, timeouts, arrivalNanos);
  }

  /**
   * Whether its snapshot precedes its locks, so that it would lose to each writer that it waits
   * for. The writers that those locks would not stop must not wait either.
   */
  private boolean needsIdleTables(ReplicaResponse.TablesResolved reply) {
    TableLockRequest.Purpose purpose = batch.getTableLocks().purpose();
    return !(batch.onlyLocksExplicitly() && transaction.history.isBeforeSnapshot())
        && purpose != TableLockRequest.Purpose.MAINTENANCE_OPTIONS
        && (purpose == TableLockRequest.Purpose.OTHER
            || purpose == TableLockRequest.Purpose.VIEW_DEFINITION
            || reply.treeMembers().isEmpty())
        && reply.treeMembers().stream().filter(TreeMember::isLeafPartition).count()
            < reply.tables().size();
  }

  private TimeoutSettings getTimeoutSettings() {
    TimeoutSettings tracked = session.getTimeoutSettings();
    return new TimeoutSettings(
        attemptSettings.getOrDefault(TrackedSetting.LOCK_TIMEOUT.getKey(), tracked.lock()),
        attemptSettings.getOrDefault(
            TrackedSetting.STATEMENT_TIMEOUT.getKey(), tracked.statement()),
        tracked.transaction());
  }

  private void setTimedWait(Cancellable wait, long durationNanos, SqlError error) {
    pending = wait;
    timeoutNanos = cluster.getNanoTime() + durationNanos;
    timeoutError = error;
  }

  private void proceed(Runnable next) {
    stopWaiting();
    guard.execute(next);
  }
}
