package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.contention.ContentionControl;
import io.lazyrep.dispatcher.contention.QueuedBatch;
import io.lazyrep.dispatcher.contention.StatementGroup;
import io.lazyrep.dispatcher.freshness.CacheableRead;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.HedgedExecution;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ExecutionState.Certifying;
import io.lazyrep.dispatcher.transaction.ExecutionState.Finished;
import io.lazyrep.dispatcher.transaction.ExecutionState.Phase;
import io.lazyrep.dispatcher.transaction.ExecutionState.Renewing;
import io.lazyrep.dispatcher.transaction.ExecutionState.Running;
import io.lazyrep.dispatcher.transaction.ExecutionState.Speculating;
import io.lazyrep.dispatcher.transaction.ExecutionState.Starting;
import io.lazyrep.dispatcher.transaction.ExecutionState.Validating;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one batch through fences, admission, the barrier, a replica and certification. The first
 * batch of a transaction runs again after an abort for as long as the client has seen no result.
 * {@link ExecutionState} lists its phases and their transitions.
 */
public final class BatchExecution
    implements Watchdog.Watched, Attempt.Listener, Certification.Listener, LockCallHandler.Caller {
  /** The result of an update is held up to this size, so that the update can be retried. */
  private static final int HELD_UPDATE_BYTES = 1 << 20;

  private static final long BLOCKER_REQUEST_INTERVAL_NANOS = 250_000_000;

  /** After this time, a statement without an analysis counts for all tables. */
  private static final long MAX_ANALYSIS_WAIT_NANOS = 200_000_000;

  /**
   * A lost conflict.
   *
   * @param rowKey stands for the row, or is 0
   * @param error what the client gets if the transaction cannot run again
   */
  private record Loss(String table, long rowKey, SqlError error) {}

  /** The client of a transaction that is idle for this long may rely on the locks of its writes. */
  private static final long IDLE_WRITER_NANOS = 150_000_000;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Batch batch;
  private final boolean finish;
  private final ResultListener listener;
  private final boolean isFirstBatch;
  private final long arrivalNanos;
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

  /** The last conflict that the batch has lost. */
  private @Nullable Loss loss;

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
                && ReadCommitted.canRunOptimistically(cluster, session, batch));
    arrivalNanos = cluster.getNanoTime();
    lastBlockerRequestNanos = arrivalNanos;
    transaction.wasIdleAfterWrite |=
        arrivalNanos - transaction.writerIdleSinceNanos.orElse(arrivalNanos) > IDLE_WRITER_NANOS;
    machine = new ExecutionStateMachine(cluster.scheduler(), cluster.metrics());
    preconditions =
        new Preconditions(
            cluster,
            session,
            transaction,
            batch,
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
    session.getContention().classify(transaction, batch);
    if (isFirstBatch && (batch.isUpdate() || batch.locksRows())) {
      machine.transitionTo(Phase.AWAITING_ADMISSION);
      preconditions.awaitAdmission(preconditions::await);

    } else {
      preconditions.await();
    }
  }

  public WaitEvent getWaitEvent() {
    return WaitEvent.of(machine.getState());
  }

  /** Handles a CancelRequest. A commit that has begun completes. */
  public void cancel() {
    if (transaction.contention.cancelInQueue(transaction)) {
      return;
    }
    if (machine.getState() instanceof Certifying certifying) {
      certifying.certification().cancel();
    } else if (machine.getState() instanceof Running running && !isFirstBatch) {
      stopWaiting();
      running.attempt().cancel();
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
    ExecutionState state = machine.getState();
    if (state.phase() == Phase.ENDED) {
      return;
    }
    if (session.getLocks().hasFences()) {
      limitFenceHolderWait(nowNanos);
    }
    SqlError timeout = preconditions.findTimeout(nowNanos);
    boolean isLate = preconditions.isLate(nowNanos);
    if (timeout != null) {
      fail(timeout);
    } else if (state instanceof Certifying certifying) {
      certifying.certification().check(nowNanos);
    } else if (hasLostHome(state) && !isLate) {
      hasClaimed = false;
      transaction.needsReplay = !isFirstBatch;
      retry(Duration.ZERO);
    } else if (state instanceof Renewing renewing) {
      renewing.renewal().check(nowNanos);
    } else if (state instanceof Speculating speculating) {
      speculating.speculation().check(nowNanos);
    } else if (state instanceof Validating validating) {
      if (isLate && !validating.speculation().isProgressing(nowNanos)) {
        fail(ClusterErrors.NO_FRESH_REPLICA);
      } else {
        validating.speculation().check(nowNanos);
      }
    } else if (state instanceof Starting starting) {
      starting.race().check(nowNanos);
      if (isLate && !starting.race().isProgressing(nowNanos)) {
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
        abortTransaction(ClusterErrors.NO_FRESH_REPLICA);
      }
    }
  }

  /** The writers of its fenced tables must not wait for a transaction that blocks it. */
  private void limitFenceHolderWait(long nowNanos) {
    if (nowNanos - arrivalNanos < cluster.timeouts().fenceIdle().toNanos()
        || nowNanos - lastBlockerRequestNanos < BLOCKER_REQUEST_INTERVAL_NANOS) {
      return;
    }
    lastBlockerRequestNanos = nowNanos;
    ExecutionState state = machine.getState();
    Attempt attempt = state.findAttempt();
    if (state instanceof Starting starting) {
      starting.race().abortBlockers();
    } else if (state instanceof Renewing renewing && renewing.renewal().getRace() != null) {
      renewing.renewal().getRace().abortBlockers();
    } else if (attempt != null) {
      attempt.abortBlockers();
    }
  }

  private static boolean hasLostHome(ExecutionState state) {
    HedgedExecution race =
        state instanceof Starting starting
            ? starting.race()
            : state instanceof Renewing renewing ? renewing.renewal().getRace() : null;
    return race != null && race.hasLostHome();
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
                preconditions::resumeAfterQueue,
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
            cluster.getNanoTime() - arrivalNanos < MAX_ANALYSIS_WAIT_NANOS);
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
      startRace();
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
    Freshness freshness =
        new Freshness(cluster, session, finish || transaction.runsAtReadCommitted());
    recordTables(freshness);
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
      startRace();
    }
  }

  private void startRace() {
    byte[] cachedResult = cacheableRead == null ? null : cacheableRead.findResult();
    if (cachedResult != null) {
      cluster.metrics().recordCachedRead();
      transaction.meter.markCachedRead();
      end();
      listener.onOutput(cachedResult);
      listener.onCommitted(false);
      return;
    }
    HedgedExecution race =
        new HedgedExecution(
            cluster,
            session,
            transaction,
            getFreshness(),
            batch,
            finish,
            preconditions.getMinimumVersion(),
            this);
    machine.transitionTo(new Starting(race));
    race.start(avoidedReplica);
  }

  private void recordTables(Freshness freshness) {
    if (transaction.runsAtReadCommitted()) {
      transaction.hasUnknownTables |= batch.resumesPortal() || !freshness.hasKnownTables(batch);
    }
  }

  private void renewSnapshot() {
    Attempt open = Objects.requireNonNull(transaction.attempt);
    boolean isUsable = !open.hasEnded() && !batch.isEmpty() && !batch.continuesCopy();
    boolean isAway = isUsable && transaction.home.isAwayFromHome(cluster, session, open);
    boolean hasOtherMode =
        isUsable
            && (open.isReadCommitted() != transaction.runsAtReadCommitted()
                || (transaction.home.isAtHome()
                    && !open.isAtHome()
                    && transaction.history.isBeforeSnapshot()));
    if (transaction.needsReplay
        || hasOtherMode
        || (isAway
            && canReplay()
            && (batch.locksRows() || !transaction.history.hasVolatileResult()))) {
      transaction.needsReplay = true;
      createRenewal(this::failReplay)
          .startReplacement(
              loss == null ? createFailedMoveError() : loss.error(), () -> retryOrFail(null));
    } else if (isAway && batch.locksRows()) {
      failReplay(createFailedMoveError());
    } else if (SnapshotRenewal.isApplicable(transaction, batch)) {
      createRenewal().start(batch);
    } else {
      continueAttempt();
    }
  }

  private SqlError createFailedMoveError() {
    return ClusterErrors.createFailedMoveHome(
        String.join(", ", new Freshness(cluster, session, true).findKnownTables(batch)));
  }

  /** Ends a transaction that could not move, and prepares for the client's retry. */
  private void failReplay(SqlError error) {
    if (loss != null) {
      recordFailure(loss);
    }
    if (transaction.home.isAtHome()) {
      session.setHomePreference();
    }
    abortTransaction(error);
  }

  private void recordFailure(Loss finalLoss) {
    session.getContention().recordFailure(session, transaction, finalLoss.rowKey());
    transaction.meter.setReportedTable(finalLoss.table());
  }

  private SnapshotRenewal createRenewal() {
    return createRenewal(this::abortTransaction);
  }

  private SnapshotRenewal createRenewal(Consumer<SqlError> abortCallback) {
    SnapshotRenewal renewal =
        new SnapshotRenewal(
            cluster, session, transaction, preconditions, this::continueAttempt, abortCallback);
    machine.transitionTo(new Renewing(renewal));
    return renewal;
  }

  /** Discards the run of the batch, and repeats it on a snapshot that is not early. */
  private void repeatAtBarrier() {
    if (isFirstBatch) {
      retry(Duration.ZERO);
    } else {
      suspend();
      createRenewal().startMove();
    }
  }

  /** Whether a later batch has shown nothing, and its transaction can leave an early snapshot. */
  private boolean canMove() {
    return !isFirstBatch
        && !output.isStreaming()
        && getFreshness().isEarly()
        && SnapshotRenewal.canReplay(session, transaction);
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
    if (transaction.home.isAtHome()) {
      open.enterHome();
    }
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
      createRenewal().startMove();
    } else if (requirement == Freshness.Requirement.NONE) {
      machine.transitionTo(new Running(open));
      open.run(null, preconditions.getMinimumVersion(), batch.getOperations(), finish, this);
    } else {
      machine.transitionTo(Phase.AWAITING_ANALYSIS);
    }
  }

  /** Runs a later batch at READ COMMITTED, once the replica has what its barrier requires. */
  private void runStatement(Attempt open) {
    long version = Math.max(preconditions.getMinimumVersion(), transaction.lockHolderVersion);
    Freshness freshness = new Freshness(cluster, session, true);
    recordTables(freshness);
    if (preconditions.needsStatementBarrier()) {
      transaction.freshness = freshness;
      version =
          Math.max(
              version,
              transaction.hasUnknownTables
                  ? cluster.versions().getCommittedVersion()
                  : freshness.computeRequiredVersion(batch));
    }
    machine.transitionTo(new Running(open));
    open.run(
        null, version > open.getStartVersion() ? version : 0, batch.getOperations(), finish, this);
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    adoptAttempt(source);
    if (batch.isUpdate() && canRetry() && leaveOptimisticLevel()) {
      // A conflict could not be hidden once the result streams.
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
        && !getFreshness().checkResult(source, batch, result.snapshotVersion())) {
      if (canMove()) {
        repeatAtBarrier();
      } else {
        onReplicaAbort(source, ClusterErrors.SCHEMA_CHANGED);
      }
    } else if (outcome instanceof Outcome.Open
        && !transaction.history.hasCapacity(batch, messages)
        && getFreshness().recordUnrepeatableStep()) {
      repeatAtBarrier();
    } else if (transaction.contention.isUngroupable(result, source.getReplica().getSchemaVersion())
        || (transaction.isDetachedRead() && StatementGroup.hasEffects(result))) {
      session.discardAttempt(source);
      abortTransaction(ClusterErrors.SCHEMA_CHANGED);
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
        if (batch.isUpdate() || transaction.writerIdleSinceNanos.isPresent()) {
          transaction.writerIdleSinceNanos = OptionalLong.of(cluster.getNanoTime());
        }
      } else {
        transaction.history.discard();
      }
      acceptResult(source, result);
      listener.onOpen(outcome instanceof Outcome.CopyIn);
    }
  }

  private void onOperationFailed(Attempt source, Completion result, Outcome.Failed failure) {
    if (RetryPolicy.isConflict(failure)) {
      transaction.meter.setFailedOperation(batch, failure.operationIndex());
      boolean isDeadlock = !failure.sqlState().equals(SqlError.SERIALIZATION_FAILURE);
      Loss lost =
          recordLoss(
              failure.errorResponse(), isDeadlock ? 0 : getFreshness().hashTargetRow(batch), null);
      // The client of an open transaction must learn of a deadlock, which its next run may repeat.
      if ((isFirstBatch
              || (!isDeadlock && !lost.table().isEmpty() && !hasScanned(findBatchTables())))
          && retryAfterLoss(null)) {
        return;
      }
      recordFailure(lost);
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
    if (batch.takesSnapshot() || batch.getStatementCount() == 0) {
      transaction.history.discard();
    }
    acceptResult(source, result);
    SqlError waitError = lockCalls == null ? null : lockCalls.getWaitError();
    if (waitError != null && failure.sqlState().equals(SqlError.QUERY_CANCELED)) {
      reportError(waitError, isCommitFailure);
    } else if (loss != null && !loss.table().isEmpty() && RetryPolicy.isRowConflict(failure)) {
      reportError(loss.error(), isCommitFailure);
    } else {
      listener.onFailure(failure.sqlState(), failure.errorResponse(), isCommitFailure);
    }
  }

  private void onReplicaAbort(Attempt source, SqlError error) {
    avoidedReplica = source.getReplica();
    if (error.sqlState().equals(SqlError.SERIALIZATION_FAILURE)) {
      String table = transaction.meter.takeConflictTable(encodeError(error), cluster.versions());
      loss = new Loss(table, 0, error);
      boolean isRepeatable =
          isFirstBatch
              || !table.isEmpty()
              || (source.isReadCommitted() && source.getReplica().isHealthy(cluster.getNanoTime()));
      if (isRepeatable && !mustRemainLoser(null) && retryAfterLoss(null)) {
        return;
      }
    }
    if (canRetry()
        && error.sqlState().equals(SqlError.CANNOT_CONNECT_NOW)
        && !preconditions.isLate(cluster.getNanoTime())) {
      retry(retryPolicy.recordWait());
    } else {
      abortTransaction(error);
    }
  }

  private void commit(Finished state) {
    Attempt source = state.attempt();
    Outcome.Finished finished = state.getOutcome();
    TransactionId revealedId = transaction.getRevealedId();
    if (finished.writeset() == null && (revealedId == null || !transaction.isExplicit())) {
      source.abort();
      reportCommit(state, null);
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

  /** Whether the writeset ran away from home, and a run at home would probably give it again. */
  private boolean yieldsToHome(Attempt source, Outcome.Finished finished) {
    return cluster.homes().isEnabled()
        && (!source.isAtHome() || transaction.home.isAwayFromHome(cluster, session, source))
        && session.canChangeReplica()
        && !finished.awaitsVerdict()
        && transaction.getRevealedId() == null
        && finished.writeset() != null
        && !finished.writeset().changesSchema()
        && !session.getLocks().hasFences()
        && (isFirstBatch ? canRetry() : canReplay() && !transaction.history.hasVolatileResult());
  }

  @Override
  public void onCommitted() {
    Certifying certifying = (Certifying) machine.getState();
    reportCommit(certifying.finished(), certifying.certification());
  }

  private void reportCommit(Finished state, @Nullable Certification certification) {
    Outcome.Finished finished = state.getOutcome();
    if (finished.writeset() != null) {
      session.setLastUpdateNanos(transaction.runNanos);
      session
          .getContention()
          .recordCommit(transaction, Objects.requireNonNull(certification).getCommittedVersion());
    }
    acceptResult(state.attempt(), state.completion());
    boolean isPinned =
        finished.isPinned() && (certification == null || !certification.hasUnpinned());
    session.applyCommit(isPinned ? state.attempt().getReplica() : null, finished);
    listener.onCommitted(certification != null);
  }

  @Override
  public void onAborted(Verdict.Aborted abort) {
    preconditions.raiseMinimumVersion(abort.retryVersion());
    if (((Certifying) machine.getState()).certification().isRefusal(abort)) {
      transaction.home.requireHome();
      transaction.needsReplay = !isFirstBatch;
      hasClaimed = false;
      preconditions.renewStartDeadline();
      retry(Duration.ZERO);
      return;
    }
    if (canMove() && transaction.getRevealedId() == null && getFreshness().isAvoidable(abort)) {
      repeatAtBarrier();
      return;
    }
    SqlError error = ClusterErrors.describeAbort(abort);
    transaction.meter.setReportedTable(abort.table());
    boolean isConflict = abort.cause() == Verdict.Cause.CONFLICT;
    loss =
        isConflict
            ? recordLoss(encodeError(error), abort.key(), error)
            : new Loss(abort.table(), 0, error);
    if (transaction.getRevealedId() != null
        || abort.cause() == Verdict.Cause.LOCK_LOST
        || abort.cause() == Verdict.Cause.REFUSED
        || !(canRetry() || isConflict || transaction.runsAtReadCommitted())) {
      fail(error);
    } else if (abort.cause() == Verdict.Cause.FENCED && canRetry()) {
      preconditions.renewStartDeadline();
      retry(retryPolicy.recordWait());
    } else if (mustRemainLoser(List.of(abort.table()))) {
      recordFailure(loss);
      fail(error);
    } else {
      retryOrFail(getFinished().writeset());
    }
  }

  @Override
  public void onUnresolved(SqlError error) {
    fail(error);
  }

  /** Makes a conflict the current {@link #loss}. A null {@code error} stands for the engine's. */
  private Loss recordLoss(byte[] errorResponse, long rowKey, @Nullable SqlError error) {
    session.getContention().recordConflict(transaction);
    String table = transaction.meter.takeConflictTable(errorResponse, cluster.versions());
    loss = new Loss(table, rowKey, error == null ? ClusterErrors.createRowConflict(table) : error);
    return loss;
  }

  private void retryOrFail(@Nullable Writeset lostWriteset) {
    if (loss == null) {
      loss = new Loss("", 0, ClusterErrors.createRowConflict(""));
    }
    if (!retryAfterLoss(lostWriteset)) {
      failReplay(loss.error());
    }
  }

  /**
   * Runs the transaction again after the current {@link #loss}. Returns false if it cannot, or has
   * lost too often.
   */
  private boolean retryAfterLoss(@Nullable Writeset lostWriteset) {
    Loss lost = Objects.requireNonNull(loss);
    Duration delay = (isFirstBatch ? canRetry() : canReplay()) ? retryPolicy.recordLoss() : null;
    if (delay == null) {
      return false;
    }
    cluster.metrics().recordRetriedConflict(lost.table());
    leaveOptimisticLevel();
    if (!transaction.runsAtReadCommitted() && retryPolicy.needsFences(lostWriteset)) {
      List<String> tables =
          lostWriteset == null
              ? getFreshness().findKnownTables(batch)
              : lostWriteset.tables().stream()
                  .filter(access -> access.mode() != TableAccess.Mode.REFERENCE)
                  .map(TableAccess::table)
                  .toList();
      preconditions.addFences(tables);
    }
    preconditions.renewStartDeadline();
    transaction.needsReplay = !isFirstBatch;
    hasClaimed = false;
    cluster.metrics().recordRetry();
    suspend();
    ContentionControl control = session.getContention();
    control.classify(transaction, batch);
    // A replay that will probably differ should fail without a wait. A group needs no permit.
    boolean awaitsRow =
        !transaction.runsAtReadCommitted()
            && (isFirstBatch
                ? !(finish
                    && batch.isUpdate()
                    && transaction.contention.isContended()
                    && ReadCommitted.canRunOptimistically(cluster, session, batch))
                : !transaction.contention.expectsFailedMove());
    if (awaitsRow
        && control.awaitRow(session, transaction, lost.rowKey(), preconditions::resumeAfterLoss)) {
      return true;
    } else if (transaction.contention.hasPermit() && lost.rowKey() != 0) {
      preconditions.resumeAfterLoss();
    } else {
      preconditions.awaitAfter(delay);
    }
    return true;
  }

  /**
   * Whether an open transaction whose earlier write has lost in one of {@code tables} gets 40001
   * even if a replay would give the same results. A null {@code tables} means any.
   */
  private boolean mustRemainLoser(@Nullable List<String> tables) {
    return !isFirstBatch
        && ((transaction.wasIdleAfterWrite && !transaction.home.hasClaims()) || hasScanned(tables));
  }

  /** A scan at snapshot isolation has seen the row before its change, whatever it has returned. */
  private boolean hasScanned(@Nullable List<String> tables) {
    return !transaction.runsAtReadCommitted()
        && transaction.history.listBatches().stream()
            .anyMatch(earlier -> getFreshness().mayScan(earlier, tables));
  }

  private @Nullable List<String> findBatchTables() {
    return getFreshness().hasKnownTables(batch) ? getFreshness().findKnownTables(batch) : null;
  }

  /** Returns whether the next attempt runs at READ COMMITTED, and the last one did not. */
  private boolean leaveOptimisticLevel() {
    boolean wasOptimistic =
        !transaction.runsAtReadCommitted() && transaction.isReadCommitted(session);
    transaction.runsAtReadCommitted |= wasOptimistic;
    return wasOptimistic;
  }

  /** Whether the earlier batches and this later one can run again in another attempt. */
  private boolean canReplay() {
    return !output.isStreaming()
        && !hasIrreversibleCall
        && session.canChangeReplica()
        && SnapshotRenewal.canReplay(session, transaction)
        && transaction.history.listFencedTables().isEmpty();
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
        && (isFirstBatch || SnapshotRenewal.canReplay(session, transaction));
  }

  @Override
  public void forbidRetry() {
    hasIrreversibleCall = true;
    isRetryAllowed = false;
  }

  @Override
  public void suspend() {
    discardWork(machine.getState());
    hasRetried = true;
    machine.transitionTo(Phase.SUSPENDED);
  }

  /** Ends every wait and attempt of {@code state}, and drops the output that is held. */
  private void discardWork(ExecutionState state) {
    stopWaiting();
    Attempt attempt = state.findAttempt();
    if (state instanceof Starting starting) {
      starting.race().abort();
    } else if (state instanceof Speculating speculating) {
      speculating.speculation().cancel();
    } else if (state instanceof Validating validating) {
      validating.speculation().cancel();
    } else if (state instanceof Renewing renewing) {
      renewing.renewal().cancel();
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

  /** Ends with an error of the dispatcher. An attempt that ran this batch is aborted. */
  @Override
  public void fail(SqlError error) {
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

  /** Ends the whole transaction, so that no savepoint can revive it. */
  @Override
  public void abortTransaction(SqlError error) {
    transaction.abortError = error;
    transaction.abortAttempt();
    fail(error);
  }

  private void loseSession(String reason) {
    SqlError error = SessionContext.createLossError(reason);
    session.setFatalError(error);
    abortTransaction(
        ClusterErrors.createConflict("the loss of the session's state", error.message()));
  }

  /** Makes {@code attempt} the one that the client sees. */
  private void acceptResult(Attempt attempt, Completion accepted) {
    transaction.attempt = attempt;
    session.applyCompletion(attempt.getReplica(), accepted);
    output.release();
    end();
  }

  private void adoptAttempt(Attempt winner) {
    if (machine.getPhase() != Phase.RUNNING) {
      machine.transitionTo(new Running(winner));
    }
  }

  private void reportError(SqlError error, boolean isCommitFailure) {
    listener.onFailure(error.sqlState(), encodeError(error), isCommitFailure);
  }

  private static byte[] encodeError(SqlError error) {
    return WireFormat.toBytes(buffer -> BackendMessages.writeError(buffer, error));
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
