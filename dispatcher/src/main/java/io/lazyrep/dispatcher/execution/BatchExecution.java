package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest.LockUse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.dispatcher.commit.Certification;
import io.lazyrep.dispatcher.commit.LocalCommit;
import io.lazyrep.dispatcher.contention.ContentionControl;
import io.lazyrep.dispatcher.execution.ExecutionState.Certifying;
import io.lazyrep.dispatcher.execution.ExecutionState.CommittingLocally;
import io.lazyrep.dispatcher.execution.ExecutionState.Finished;
import io.lazyrep.dispatcher.execution.ExecutionState.Phase;
import io.lazyrep.dispatcher.execution.ExecutionState.Replaying;
import io.lazyrep.dispatcher.execution.ExecutionState.Running;
import io.lazyrep.dispatcher.execution.ExecutionState.Speculating;
import io.lazyrep.dispatcher.execution.ExecutionState.Starting;
import io.lazyrep.dispatcher.execution.ExecutionState.Validating;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.group.QueuedBatch;
import io.lazyrep.dispatcher.group.StatementGroup;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.plan.CacheableRead;
import io.lazyrep.dispatcher.plan.ReadCommitted;
import io.lazyrep.dispatcher.replay.ConflictRecovery;
import io.lazyrep.dispatcher.replay.HedgedExecution;
import io.lazyrep.dispatcher.replay.RetryPolicy;
import io.lazyrep.dispatcher.replay.TransactionReplay;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.HomeRouting;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one batch through fences, admission, the barrier, a replica and certification. The first
 * batch of a transaction runs again after an abort for as long as the client has seen no result.
 * {@link ExecutionState} lists its phases and their transitions.
 */
public final class BatchExecution
    implements Watchdog.Watched,
        Attempt.Listener,
        Certification.Listener,
        LocalCommit.Listener,
        LockCallHandler.Caller,
        ConflictRecovery.Caller {
  /** The result of an update is held up to this size, so that the update can be retried. */
  private static final int HELD_UPDATE_BYTES = 1 << 20;

  private static final long BLOCKER_REQUEST_INTERVAL_NANOS = 250_000_000;

  /**
   * An analysis can wait for a backend or a table lock that the transaction itself holds. After
   * this time, a statement without one counts for all tables, and a {@code LockProbe} routes it.
   */
  private static final long MAX_ANALYSIS_WAIT_NANOS = 200_000_000;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Batch batch;
  private final boolean finish;
  private final ResultListener listener;
  private final boolean isFirstBatch;
  private final long arrivalNanos;
  private final long previousSubmissionNumber;
  private final Preconditions preconditions;
  private final HeldOutput output;
  private final RetryPolicy retryPolicy;
  private final ExecutionStateMachine machine;

  private long lastBlockerRequestNanos;
  private boolean isRetryAllowed;
  private boolean hasRetried;
  private boolean hasIrreversibleCall;
  private boolean hasClaimed;
  private boolean hasRouted;

  /** Present once the batch has lost a conflict. */
  private @Nullable ConflictRecovery recovery;

  private @Nullable CacheableRead cacheableRead;
  private @Nullable ReplicaConnection avoidedReplica;
  private @Nullable LockCallHandler lockCalls;
  private Cancellable writesetMemory = () -> {};

  /** {@code finish} commits the transaction after the batch. */
  public BatchExecution(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      boolean finish,
      ResultListener listener) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.finish = finish;
    this.listener = listener;
    isFirstBatch = !transaction.hasStarted();
    isRetryAllowed = isFirstBatch && !session.hasUnrepeatableState();
    transaction.runsAtReadCommitted =
        transaction.isReadCommitted(session)
            && !(isFirstBatch
                && finish
                && !transaction.isExplicit()
                && session.canChangeReplica()
                && ReadCommitted.canRunOptimistically(cluster, session, batch));
    arrivalNanos = cluster.getNanoTime();
    previousSubmissionNumber = session.getCommits().getLastNumber();
    lastBlockerRequestNanos = arrivalNanos;
    transaction.recordBatchArrival(arrivalNanos);
    machine = new ExecutionStateMachine(cluster.scheduler(), cluster.metrics());
    preconditions =
        new Preconditions(
            cluster,
            session,
            transaction,
            batch,
            finish,
            arrivalNanos,
            machine,
            this::tryQueue,
            isFirstBatch ? this::startSpeculation : null,
            this::route,
            this::fail);
    output = new HeldOutput(listener, finish && batch.isUpdate() ? HELD_UPDATE_BYTES : 0);
    retryPolicy = new RetryPolicy(cluster, arrivalNanos);
  }

  /** The listener can be called inside this call. */
  public void start() {
    cluster.watchdog().add(this);
    session.getLocks().stopFenceTimer();
    if (isRetryAllowed && finish && !transaction.isExplicit() && batch.onlyAddsColumns()) {
      // Its replica delays apply meanwhile, and the other replicas continue to commit.
      preconditions.deferFences();
      avoidedReplica = cluster.homes().findHome();
    }
    session.getContention().classify(transaction, batch);
    if (batch.continuesCopy()) {
      continueAttempt();
    } else if (isFirstBatch && (batch.isUpdate() || batch.locksRows())) {
      machine.transitionTo(Phase.AWAITING_ADMISSION);
      preconditions.awaitAdmission(preconditions::await);
    } else {
      preconditions.await();
    }
  }

  public WaitEvent getWaitEvent() {
    return WaitEvent.of(machine.getState());
  }

  /** Handles a CancelRequest. A submitted writeset still gets its verdict. */
  public void cancel() {
    if (transaction.contention.cancelInQueue(transaction)) {
      return;
    }
    if (machine.getState() instanceof Certifying certifying) {
      certifying.certification().cancel();
    } else if (machine.getState() instanceof Running running && !isFirstBatch) {
      stopWaiting();
      running.attempt().cancel();
    } else if (machine.getState() instanceof CommittingLocally committing) {
      if (!committing.commit().isCertified()) {
        forbidRetry();
        stopWaiting();
        committing.findAttempt().cancel();
      }
    } else {
      fail(ClusterErrors.CANCELED);
    }
  }

  /** Ends the execution without a result, because the client has gone. */
  public void abandon() {
    transaction.contention.abandonQueue(transaction);
    if (machine.getState() instanceof Certifying certifying) {
      certifying.certification().abandon();
    }
    discardWork(machine.getState());
    end();
  }

  @Override
  public void check(long nowNanos) {
    session.getGuard().execute(() -> checkDeadlines(nowNanos));
  }

  private void checkDeadlines(long nowNanos) {
    ExecutionState state = machine.getState();
    if (state.phase() == Phase.ENDED) {
      return;
    }
    limitLockWait(nowNanos);
    SqlError timeout =
        transaction.contention.awaitsPermit()
            ? retryPolicy.findExpiredTimeout(session)
            : preconditions.findTimeout(nowNanos);
    boolean isLate = preconditions.isLate(nowNanos);
    if (timeout != null) {
      fail(timeout);
    } else if (state instanceof Certifying certifying) {
      certifying.certification().check(nowNanos);
    } else if (state instanceof CommittingLocally committing) {
      committing.commit().check(nowNanos);
    } else if (hasLostHome(state)) {
      retryAtHome();
    } else if (state instanceof Replaying replaying) {
      replaying.replay().check(nowNanos);
    } else if (state instanceof Speculating speculating) {
      speculating.speculation().check(nowNanos);
    } else if (state instanceof Validating validating) {
      if (isLate && !validating.speculation().isProgressing(nowNanos)) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      } else {
        validating.speculation().check(nowNanos);
      }
    } else if (state instanceof Starting starting) {
      starting.hedgedExecution().check(nowNanos);
      if (isLate && !starting.hedgedExecution().isProgressing(nowNanos)) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      }
    } else if (state.phase() == Phase.AWAITING_ANALYSIS) {
      if (isLate) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      } else {
        continueAttempt();
      }
    } else if (state instanceof Running running) {
      Attempt attempt = running.attempt();
      if (attempt.hasTimedOut(nowNanos, cluster.timeouts().replicaNanos(), transaction.runNanos)) {
        attempt.abort();
        onDone(attempt, new byte[0], attempt.getReplica().createFailure());
      } else if (isLate && attempt.isHeldBack()) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      }
    }
  }

  /**
   * The writers of its fenced tables must not wait for a transaction that blocks it. A schema
   * change without a fence must not either: those on its replica wait behind its lock request.
   */
  private void limitLockWait(long nowNanos) {
    if (nowNanos - arrivalNanos < cluster.timeouts().fenceIdle().toNanos()
        || nowNanos - lastBlockerRequestNanos < BLOCKER_REQUEST_INTERVAL_NANOS) {
      return;
    }
    lastBlockerRequestNanos = nowNanos;
    if (!session.getLocks().hasFences()
        && !preconditions.hasDeferredFences()
        && !batch.dropsOrAltersObject()) {
      return;
    }
    ExecutionState state = machine.getState();
    Attempt attempt = state.findAttempt();
    if (state instanceof Starting starting) {
      starting.hedgedExecution().abortBlockers();
    } else if (state instanceof Replaying replaying
        && replaying.replay().getHedgedExecution() != null) {
      replaying.replay().getHedgedExecution().abortBlockers();
    } else if (attempt != null) {
      attempt.abortBlockers();
    }
  }

  private void retryAtHome() {
    transaction.needsReplay = !isFirstBatch;
    preconditions.renewStartDeadline();
    retry(Duration.ZERO);
  }

  private static boolean hasLostHome(ExecutionState state) {
    HedgedExecution hedgedExecution =
        state instanceof Starting starting
            ? starting.hedgedExecution()
            : state instanceof Replaying replaying ? replaying.replay().getHedgedExecution() : null;
    return hedgedExecution != null && hedgedExecution.hasLostHome();
  }

  private boolean tryQueue() {
    ContentionControl control = session.getContention();
    return control.mayQueue(session, transaction)
        && control.tryQueue(
            new QueuedBatch(
                session,
                transaction,
                batch,
                finish,
                listener,
                session.getGuard().wrapCallback(preconditions::resumeAfterQueue),
                this::end));
  }

  /** Continues once the preconditions hold, and sends the batch home if it must run there. */
  private void route() {
    hasRouted = true;
    HomeRouting.Requirement requirement =
        transaction.home.plan(
            cluster,
            session,
            transaction,
            batch,
            finish,
            cluster.getNanoTime() - arrivalNanos < MAX_ANALYSIS_WAIT_NANOS,
            canAwaitProbe());
    if (machine.getState() instanceof Speculating speculating
        && (requirement != HomeRouting.Requirement.NONE || transaction.home.isAtHome())) {
      speculating.speculation().cancel();
      machine.transitionTo(Phase.AWAITING_BARRIER);
    }
    if (requirement == HomeRouting.Requirement.ANALYSIS) {
      preconditions.awaitAnalysis();
    } else if (requirement == HomeRouting.Requirement.CLAIM && !hasClaimed) {
      hasClaimed = true;
      preconditions.awaitClaim();
    } else if (isFirstBatch) {
      startTransaction();
    } else {
      renewSnapshot();
    }
  }

  /** A probe needs the newest schema, for which an open transaction does not wait. */
  private boolean canAwaitProbe() {
    Attempt open = transaction.attempt;
    return !preconditions.isLate(cluster.getNanoTime())
        && (open == null
            || (!open.hasEnded()
                && open.getReplica().getSchemaVersion() >= cluster.versions().getSchemaVersion()));
  }

  private void recordStatements(Freshness freshness) {
    transaction.statementFreshness.addBatch(
        freshness, batch, cluster.versions().getSchemaVersion(), transaction.runsAtReadCommitted());
  }

  private void startSpeculation() {
    Speculation speculation =
        hasRetried || hasRouted
            ? null
            : Speculation.tryCreate(
                cluster, session, transaction, batch, finish, this, this::onSpeculationRejected);
    if (speculation != null) {
      machine.transitionTo(new Speculating(speculation));
      speculation.start();
    }
  }

  private void onSpeculationRejected() {
    if (machine.getPhase() == Phase.SPECULATING) {
      machine.transitionTo(Phase.AWAITING_BARRIER);
    } else {
      startHedgedExecution();
    }
  }

  /** Continues the first batch after its barrier. */
  private void startTransaction() {
    if (!hasRetried) {
      cluster.metrics().recordStartDelay(cluster.getNanoTime() - arrivalNanos);
    }
    ReplicaConnection pinned = session.getPinnedReplica();
    if (pinned != null && !pinned.isServing()) {
      loseSession(pinned.getId() + ", which holds its temporary tables or cursors, has failed");
      return;
    }
    if (transaction.home.needsHome()) {
      // It can wait for LOCK TABLE there, and snapshot isolation takes its snapshot before that.
      transaction.leaveOptimisticLevel(session);
    }
    Freshness freshness =
        new Freshness(cluster, session, finish || transaction.runsAtReadCommitted());
    recordStatements(freshness);
    if (transaction.isDetachedRead()) {
      List<String> tables =
          freshness.hasKnownTables(batch)
              ? freshness.findKnownTables(batch)
              : List.of(Homing.ALL_TABLES);
      long version = cluster.versions().getCommittedVersion();
      tables.forEach(table -> transaction.detachedReadVersions.putIfAbsent(table, version));
    } else if (!finish && transaction.runsAtReadCommitted()) {
      // DDL in a later batch conflicts with the schema changes that the first batch has not seen.
      preconditions.raiseMinimumVersion(cluster.versions().getSchemaVersion());
    }
    // Contended transactions would often have to move, and their moves would fail.
    freshness.planSnapshot(
        batch,
        isRetryAllowed
            && !hasRetried
            && !transaction.contention.hasPermit()
            && !transaction.home.isAtHome()
            && !transaction.runsAtReadCommitted()
            && transaction.getRevealedId() == null);
    transaction.freshness = freshness;
    cacheableRead =
        finish && !transaction.isExplicit()
            ? CacheableRead.find(cluster, session, freshness, batch)
            : null;
    if (machine.getState() instanceof Speculating speculating) {
      machine.transitionTo(new Validating(speculating.speculation()));
      speculating
          .speculation()
          .validate(
              Math.max(preconditions.getMinimumVersion(), freshness.computeRequiredVersion(batch)));
    } else {
      startHedgedExecution();
    }
  }

  private void startHedgedExecution() {
    byte[] cachedResult = cacheableRead == null ? null : cacheableRead.findResult();
    if (cachedResult != null) {
      cluster.metrics().recordCachedRead();
      transaction.meter.markCachedRead();
      end();
      listener.onOutput(cachedResult);
      listener.onCommitted(false);
      return;
    }
    HedgedExecution hedgedExecution =
        new HedgedExecution(
            cluster,
            session,
            transaction,
            getFreshness(),
            batch,
            finish,
            preconditions.getMinimumVersion(),
            this);
    machine.transitionTo(new Starting(hedgedExecution));
    hedgedExecution.start(avoidedReplica);
  }

  private void renewSnapshot() {
    Attempt open = Objects.requireNonNull(transaction.attempt);
    if (transaction.needsReplay
        || transaction.home.mustReplace(
            cluster, session, transaction, batch, open, canRunAgain())) {
      replaceAttempt();
    } else if (TransactionReplay.isApplicable(transaction, batch)) {
      createReplay().start(batch);
    } else {
      continueAttempt();
    }
  }

  /** Continues the transaction in a new attempt, after a conflict or on the home replica. */
  private void replaceAttempt() {
    SqlError error =
        recovery != null
            ? recovery.getError()
            : ClusterErrors.createFailedMoveHome(
                String.join(", ", getFreshness().findKnownTables(batch)));
    if (!canRunAgain() && !transaction.history.isBeforeSnapshot()) {
      failReplay(error);
      return;
    }
    transaction.needsReplay = true;
    createReplay(this::failReplay)
        .startReplacement(
            error,
            () -> {
              if (!getRecovery().tryAfterReplayConflict()) {
                failReplay(error);
              }
            });
  }

  private void failReplay(SqlError error) {
    if (recovery != null) {
      recovery.recordFailure();
    } else {
      transaction.home.recordFailedMove(session);
    }
    fail(error);
  }

  private ConflictRecovery getRecovery() {
    if (recovery == null) {
      recovery =
          new ConflictRecovery(
              cluster, session, transaction, batch, finish, preconditions, retryPolicy, this);
    }
    return recovery;
  }

  private TransactionReplay createReplay() {
    return createReplay(this::fail);
  }

  private TransactionReplay createReplay(Consumer<SqlError> abortCallback) {
    TransactionReplay replay =
        new TransactionReplay(
            cluster, session, transaction, preconditions, this::continueAttempt, abortCallback);
    machine.transitionTo(new Replaying(replay));
    return replay;
  }

  /** Discards the run of the batch, and repeats it on a snapshot that is not early. */
  private void repeatAtBarrier() {
    if (isFirstBatch) {
      retry(Duration.ZERO);
    } else {
      suspend();
      createReplay().startMove();
    }
  }

  /** Whether a later batch has shown nothing, and its transaction can leave an early snapshot. */
  private boolean canMove() {
    return !isFirstBatch
        && !output.isStreaming()
        && getFreshness().isEarly()
        && TransactionReplay.canReplay(session, transaction);
  }

  private void continueAttempt() {
    Attempt open = Objects.requireNonNull(transaction.attempt);
    if (open.hasEnded()) {
      fail(
          transaction.abortError == null
              ? open.getReplica().createFailureError()
              : transaction.abortError);
      return;
    }
    if (batch.continuesCopy()) {
      // The statement has started, so no barrier, claim or move applies.
      machine.transitionTo(new Running(open));
      LockUse lockUse = new LockUse(0, transaction.mayWaitForLocks(true));
      open.run(null, 0, batch.getOperations(), finish, lockUse, this);
      return;
    }
    if (transaction.home.isAtHome()) {
      open.enterHome();
    }
    recordStatements(getFreshness());
    if (open.isReadCommitted()) {
      runStatement(open);
      return;
    }
    Freshness freshness = getFreshness();
    Freshness.Requirement requirement =
        freshness.checkLaterBatch(batch, transaction.history.hasRows());
    // A revealed id is certified only once, so no move can follow an abort.
    if ((finish && transaction.getRevealedId() != null && freshness.recordUnrepeatableStep())
        || requirement == Freshness.Requirement.MOVE) {
      createReplay().startMove();
    } else if (requirement == Freshness.Requirement.NONE) {
      sendLaterRun(open, preconditions.getMinimumVersion());
    } else {
      machine.transitionTo(Phase.AWAITING_ANALYSIS);
    }
  }

  /** Runs a later batch at READ COMMITTED, once the replica has what its barrier requires. */
  private void runStatement(Attempt open) {
    long version = Math.max(preconditions.getMinimumVersion(), transaction.lockHolderVersion);
    if (preconditions.needsStatementBarrier()) {
      Freshness freshness = new Freshness(cluster, session, true);
      transaction.freshness = freshness;
      version =
          Math.max(
              version,
              transaction.statementFreshness.needsAllTables(finish)
                  ? cluster.versions().getCommittedVersion()
                  : freshness.computeRequiredVersion(batch));
    }
    sendLaterRun(open, version > open.getStartVersion() ? version : 0);
  }

  private void sendLaterRun(Attempt open, long requiredVersion) {
    LockUse lockUse =
        new LockUse(
            transaction.findLockHolder() == null ? 0 : cluster.versions().getCommittedVersion(),
            preconditions.needsStatementBarrier() && transaction.mayWaitForLocks(finish));
    machine.transitionTo(new Running(open));
    open.run(null, requiredVersion, batch.getOperations(), finish, lockUse, this);
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    adoptAttempt(source);
    if (canRetry() && transaction.leaveOptimisticLevel(session)) {
      // Neither a conflict nor a schema change could be hidden once the result streams.
      retry(Duration.ZERO);
      return;
    }
    if (getFreshness().recordUnrepeatableStep()) {
      repeatAtBarrier();
      return;
    }
    output.addPart(source, messages);
    if (output.isStreaming()) {
      transaction.history.discard();
    }
  }

  @Override
  public void onQueued(Attempt source, boolean awaitsLock) {
    preconditions.limitQueueWait(source, awaitsLock);
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    adoptAttempt(source);
    if (lockCalls == null) {
      lockCalls = new LockCallHandler(cluster, session, transaction, batch, this);
    }
    lockCalls.handleCall(source, call);
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion result) {
    adoptAttempt(source);
    stopWaiting();
    output.addLastPart(messages);
    transaction.runNanos += cluster.getNanoTime() - source.getSentNanos();
    Outcome outcome = result.outcome();
    if (outcome instanceof Outcome.Aborted aborted) {
      onReplicaAbort(source, aborted.error());
    } else if (outcome instanceof Outcome.SessionLost lost) {
      loseSession(lost.reason());
    } else if (batch.needsSnapshot()
        && (isFirstBatch || !source.isReadCommitted() || preconditions.needsStatementBarrier())
        && !getFreshness().checkResult(source, batch, result.snapshotVersion())
        // READ COMMITTED takes its snapshot after it has resolved names. So a statement that uses a
        // definition from after its barrier also sees all commits before that definition.
        && (isFirstBatch || !source.isReadCommitted())) {
      if (canMove()) {
        repeatAtBarrier();
      } else {
        onReplicaAbort(source, ClusterErrors.SCHEMA_CHANGED);
      }
    } else if (transaction.isOptimistic(session)
        && !getFreshness().hasSnapshotDefinitions(source, batch)) {
      onReplicaAbort(source, ClusterErrors.SCHEMA_CHANGED);
    } else if (outcome instanceof Outcome.Open
        && !transaction.history.hasCapacity(batch, messages)
        && getFreshness().recordUnrepeatableStep()) {
      repeatAtBarrier();
    } else if (transaction.contention.isUngroupable(result, source.getReplica().getSchemaVersion())
        || (transaction.isDetachedRead() && StatementGroup.hasEffects(result))) {
      session.discardAttempt(source);
      fail(ClusterErrors.SCHEMA_CHANGED);
    } else if (outcome instanceof Outcome.Finished) {
      if (cacheableRead != null && !output.isStreaming()) {
        cacheableRead.putResult(source, messages, result);
      }
      commit(new Finished(source, result));
    } else if (outcome instanceof Outcome.Failed failure) {
      onOperationFailed(source, result, failure);
    } else {
      transaction.hasEffects = !(outcome instanceof Outcome.Open open) || open.hasEffects();
      if (outcome instanceof Outcome.Open) {
        transaction.history.addBatch(
            batch, messages, lockCalls == null ? List.of() : lockCalls.getResults(source));
        transaction.hasExplicitLock |=
            session.supportsReadCommitted() && (batch.locksRows() || batch.onlyFencesForLocks());
        transaction.recordBatchSuccess(batch, cluster.getNanoTime());
      } else {
        transaction.history.discard();
      }
      acceptResult(source, result);
      listener.onOpen(outcome instanceof Outcome.CopyIn);
    }
  }

  private void onOperationFailed(Attempt source, Completion result, Outcome.Failed failure) {
    if (RetryPolicy.isConflict(failure) && getRecovery().tryAfterFailure(failure)) {
      return;
    }
    if (getFreshness().isFailureDoubtful(failure.sqlState())) {
      onReplicaAbort(source, ClusterErrors.REPLAY_DIFFERS);
      return;
    }
    List<Operation> operations = batch.getOperations();
    boolean isCommitFailure = finish && failure.operationIndex() >= operations.size();
    if (isCommitFailure
        && !transaction.isExplicit()
        && !operations.isEmpty()
        && operations.get(operations.size() - 1) instanceof Operation.Query) {
      output.removeFinalCommandComplete();
    }
    // The operations before the failed one can outlive it through a savepoint.
    transaction.hasEffects = true;
    // A replay omits the batch, but ROLLBACK TO does not restore a portal that it has moved or
    // closed.
    if ((batch.closesPortal() && !transaction.history.isBeforeSnapshot())
        || batch.takesSnapshot()
        || batch.resumesPortal()
        || batch.getStatementCount() == 0) {
      transaction.history.discard();
    }
    if (batch.isSavepointCommand(failure.operationIndex())
        && !failure.sqlState().equals(SyntaxCheck.SYNTAX_ERROR)) {
      // ROLLBACK TO could reach an older savepoint of the same name, and undo acknowledged
      // statements. A command with a syntax error names no savepoint.
      transaction.abort(DetachedRun.readFields(failure).toSqlError());
    }
    acceptResult(source, result);
    SqlError waitError = source.takeCancelCause();
    if (waitError != null && failure.sqlState().equals(SqlError.QUERY_CANCELED)) {
      reportError(waitError, isCommitFailure);
    } else if (RetryPolicy.isRowConflict(failure) && getRecovery().hasTable()) {
      reportError(getRecovery().getError(), isCommitFailure);
    } else {
      listener.onFailure(failure.sqlState(), failure.errorResponse(), isCommitFailure);
    }
  }

  private void onReplicaAbort(Attempt source, SqlError error) {
    avoidedReplica = source.getReplica();
    if (error.sqlState().equals(SqlError.SERIALIZATION_FAILURE)
        && getRecovery().tryAfterAbort(source, error)) {
      return;
    }
    if (canRetry()
        && error.sqlState().equals(SqlError.CANNOT_CONNECT_NOW)
        && !preconditions.isLate(cluster.getNanoTime())) {
      retry(retryPolicy.recordWait());
    } else {
      fail(error);
    }
  }

  private void commit(Finished state) {
    Attempt source = state.attempt();
    Outcome.Finished finished = state.getOutcome();
    TransactionId revealedId = transaction.getRevealedId();
    if (finished.writeset() == null && (revealedId == null || !transaction.isExplicit())) {
      completeCommit(state, null);
      return;
    }
    writesetMemory = source.takeOfferedMemory();
    if (finished.writeset() != null
        && finished.writeset().changes().length > 0
        && !source.isReadCommitted()
        && transaction.lockHolderVersion > transaction.getSnapshotVersion()) {
      // A deferred trigger may have read under the lock, in a batch that only seemed to lock.
      machine.transitionTo(state);
      fail(ClusterErrors.STALE_LOCK_HOLDER);
      return;
    }
    if (!transaction.isAdmitted) {
      machine.transitionTo(state);
    }
    preconditions.awaitAdmission(
        () -> {
          Certification certification =
              new Certification(
                  cluster,
                  session,
                  source,
                  revealedId,
                  finished,
                  yieldsToHome(source, finished),
                  retryPolicy,
                  this);
          machine.transitionTo(new Certifying(state, certification));
          certification.submit();
        });
  }

  /** Whether the writeset ran away from home, and its transaction may be able to run there. */
  private boolean yieldsToHome(Attempt source, Outcome.Finished finished) {
    return cluster.homes().isEnabled()
        && (!source.isAtHome() || transaction.home.isAwayFromHome(cluster, session, source))
        && session.canChangeReplica()
        && !finished.awaitsVerdict()
        && transaction.getRevealedId() == null
        && finished.writeset() != null
        && !finished.writeset().changesSchema()
        && !session.getLocks().hasFences()
        && transaction.history.isRepeatable();
  }

  @Override
  public boolean tryMoveHome(long requiredVersion) {
    if (!canRunAgain() || transaction.history.hasVolatileResult()) {
      return false;
    }
    preconditions.raiseMinimumVersion(requiredVersion);
    transaction.home.requireHome();
    retryAtHome();
    return true;
  }

  @Override
  public void onCommitted() {
    Certifying certifying = (Certifying) machine.getState();
    completeCommit(certifying.finished(), certifying.certification());
  }

  /** {@code certification} has committed, or is null if the transaction needs none. */
  private void completeCommit(Finished state, @Nullable Certification certification) {
    if (!state.getOutcome().awaitsVerdict()) {
      reportCommit(state, certification, null);
      return;
    }
    LocalCommit commit = new LocalCommit(cluster, state.attempt(), certification, this);
    machine.transitionTo(new CommittingLocally(state, commit));
    commit.start();
  }

  @Override
  public void onLocalCommitOutput(Attempt source, byte[] notices) {
    // The notices precede the held result, which the client must not see before the commit.
    forbidRetry();
    transaction.history.discard();
    listener.onOutput(notices);
    listener.awaitClient(() -> source.acknowledge(notices.length));
  }

  @Override
  public void onLocalCommitEnd(byte[] notices, Completion result) {
    CommittingLocally committing = (CommittingLocally) machine.getState();
    Finished state = committing.finished();
    Certification certification = committing.commit().getCertification();
    stopWaiting();
    output.addLastPart(notices);
    if (result.outcome() instanceof Outcome.Finished) {
      reportCommit(state, certification, result);
    } else if (certification != null) {
      session.recordMissedCommit(state.attempt().getReplica());
      reportCommit(state, certification, null);
    } else if (result.outcome() instanceof Outcome.Aborted aborted) {
      onReplicaAbort(
          state.attempt(),
          Objects.requireNonNullElse(state.attempt().takeCancelCause(), aborted.error()));
    } else {
      loseSession(((Outcome.SessionLost) result.outcome()).reason());
    }
  }

  /** {@code localResult} is that of a successful {@link LocalCommit}. */
  private void reportCommit(
      Finished state, @Nullable Certification certification, @Nullable Completion localResult) {
    Outcome.Finished finished = state.getOutcome();
    if (finished.writeset() != null) {
      session.setLastUpdateNanos(transaction.runNanos);
      session
          .getContention()
          .recordCommit(transaction, Objects.requireNonNull(certification).getCommittedVersion());
    }
    acceptResult(state.attempt(), state.completion());
    boolean isPinned = finished.isPinned();
    if (localResult != null) {
      session.applyCompletion(state.attempt().getReplica(), localResult);
      isPinned = ((Outcome.Finished) localResult.outcome()).isPinned();
    }
    session.applyCommit(isPinned ? state.attempt().getReplica() : null, finished);
    listener.onCommitted(certification != null);
  }

  @Override
  public void onAborted(Verdict.Aborted abort) {
    preconditions.raiseMinimumVersion(abort.retryVersion());

    if (canMove() && transaction.getRevealedId() == null && getFreshness().isAvoidable(abort)) {
      repeatAtBarrier();
      return;
    }
    SqlError error = ClusterErrors.describeAbort(abort);
    if (abort.cause() == Verdict.Cause.LOCK_LOST
        || abort.cause() == Verdict.Cause.REFUSED
        || abort.cause() == Verdict.Cause.TOO_LARGE) {
      fail(error);
    } else if (abort.cause() == Verdict.Cause.FENCED
        && canRetry()
        && transaction.getRevealedId() == null) {
      preconditions.renewStartDeadline();
      retry(retryPolicy.recordWait());
    } else if (!getRecovery().tryAfterVerdict(abort, getFinished().writeset())) {
      fail(error);
    }
  }

  @Override
  public void onUnresolved(SqlError error) {
    fail(error);
  }

  @Override
  public boolean canRunAgain() {
    if (isFirstBatch) {
      return canRetry();
    }
    return (batch.needsSnapshot() || finish)
        && !output.isStreaming()
        && !hasIrreversibleCall
        && session.canChangeReplica()
        && TransactionReplay.canReplay(session, transaction)
        && !transaction.history.hasTableLocks();
  }

  private void retry(Duration delay) {
    cluster.metrics().recordRetry();
    suspend();
    preconditions.awaitAfter(delay);
  }

  @Override
  public boolean canRetry() {
    return isRetryAllowed && !output.isStreaming();
  }

  @Override
  public boolean canRenewSnapshot() {
    return !output.isStreaming()
        && !session.hasUnrepeatableState()
        && transaction.history.isRepeatable()
        && (isFirstBatch || TransactionReplay.canReplay(session, transaction));
  }

  @Override
  public void forbidRetry() {
    hasIrreversibleCall = true;
    isRetryAllowed = false;
  }

  @Override
  public void suspend() {
    hasClaimed = false;
    preconditions.restoreFences();
    discardWork(machine.getState());
    hasRetried = true;
    machine.transitionTo(Phase.SUSPENDED);
  }

  /** Ends every wait and attempt of {@code state}, and drops the output that is held. */
  private void discardWork(ExecutionState state) {
    stopWaiting();
    Attempt attempt = state.findAttempt();
    if (state instanceof Starting starting) {
      starting.hedgedExecution().abort();
    } else if (state instanceof Speculating speculating) {
      speculating.speculation().cancel();
    } else if (state instanceof Validating validating) {
      validating.speculation().cancel();
    } else if (state instanceof Replaying replaying) {
      replaying.replay().cancel();
    } else if (attempt != null && !attempt.hasEnded()) {
      session.discardAttempt(attempt);
    }
    output.discard();
    writesetMemory.cancel();
  }

  @Override
  public void restart() {
    preconditions.raiseMinimumVersion(transaction.lockHolderVersion);
    preconditions.renewStartDeadline();
    preconditions.await();
  }

  /**
   * Ends with an error that the backend has not seen. That ends the whole transaction, because the
   * state to which {@code ROLLBACK TO} would return is unknown.
   */
  @Override
  public void fail(SqlError error) {
    if (!awaitsOwnFence()) {
      transaction.abort(error);
    }
    ExecutionState state = machine.getState();
    Finished finished = state.findFinished();
    if (finished != null) {
      // The result of an autocommit statement is shown only if it commits.
      if (!transaction.isExplicit()) {
        output.discard();
      }
      acceptResult(finished.attempt(), finished.completion());
    }
    discardWork(state);
    end();
    reportError(error, finished != null || (finish && batch.isEmpty()));
  }

  /** Clients retry {@code LOCK TABLE NOWAIT}, or DDL with a lock timeout, inside a savepoint. */
  private boolean awaitsOwnFence() {
    return machine.getPhase() == Phase.AWAITING_FENCE
        && !batch.getFences().tables().isEmpty()
        && !hasRouted;
  }

  private void loseSession(String reason) {
    SqlError error = SessionContext.createLossError(reason);
    session.setFatalError(error);
    fail(ClusterErrors.createConflict("the loss of the session's state", error.message()));
  }

  /** Makes {@code attempt} the one that the client sees. */
  private void acceptResult(Attempt attempt, Completion accepted) {
    transaction.attempt = attempt;
    session.applyCompletion(attempt.getReplica(), accepted);
    output.release();
    end();
  }

  private void adoptAttempt(Attempt winner) {
    if (machine.getPhase() != Phase.RUNNING && machine.getPhase() != Phase.COMMITTING_LOCALLY) {
      machine.transitionTo(new Running(winner));
    }
  }

  private void reportError(SqlError cause, boolean isCommitFailure) {
    SqlError error = session.getCommits().selectError(cause, previousSubmissionNumber);
    listener.onFailure(error.sqlState(), ClusterErrors.encodeError(error), isCommitFailure);
  }

  private void stopWaiting() {
    preconditions.stopWaiting();
    if (lockCalls != null) {
      lockCalls.cancel();
    }
  }

  private void end() {
    if (machine.getPhase() == Phase.ENDED) {
      return;
    }
    transaction.contention.stopWaiting();
    writesetMemory.cancel();
    machine.transitionTo(Phase.ENDED);
    if (recovery != null) {
      recovery.recordHiddenConflicts();
    }
    cluster.watchdog().remove(this);
    session.getLocks().startFenceTimer();
  }

  private Freshness getFreshness() {
    return Objects.requireNonNull(transaction.freshness);
  }

  private Outcome.Finished getFinished() {
    return Objects.requireNonNull(machine.getState().findFinished()).getOutcome();
  }
}
