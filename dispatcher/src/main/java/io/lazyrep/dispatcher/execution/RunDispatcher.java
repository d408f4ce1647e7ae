package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.dispatcher.execution.ExecutionState.Phase;
import io.lazyrep.dispatcher.execution.ExecutionState.Replaying;
import io.lazyrep.dispatcher.execution.ExecutionState.Running;
import io.lazyrep.dispatcher.execution.ExecutionState.Speculating;
import io.lazyrep.dispatcher.execution.ExecutionState.Starting;
import io.lazyrep.dispatcher.execution.ExecutionState.Validating;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.plan.CacheableRead;
import io.lazyrep.dispatcher.replay.ConflictRecovery;
import io.lazyrep.dispatcher.replay.HedgedExecution;
import io.lazyrep.dispatcher.replay.Repeatability;
import io.lazyrep.dispatcher.replay.TransactionReplay;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.HomePlacement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one batch to a replica once its preconditions hold: as a speculation, in a new attempt,
 * after a replay, or to the open attempt.
 */
final class RunDispatcher {
  /**
   * An analysis can wait for a backend or a table lock that the transaction itself holds. After
   * this time, a statement without one counts for all tables, and a {@code LockProbe} routes it.
   */
  private static final long MAX_ANALYSIS_WAIT_NANOS = 200_000_000;

  private final BatchExecution execution;
  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Batch batch;
  private final boolean finish;
  private final boolean isFirstBatch;
  private final long arrivalNanos;
  private final ResultListener listener;
  private final Preconditions preconditions;
  private final Repeatability repeatability;
  private final ExecutionStateMachine machine;
  private boolean hasRouted;
  private @Nullable CacheableRead cacheableRead;
  private @Nullable ReplicaConnection avoidedReplica;

  RunDispatcher(BatchExecution execution) {
    this.execution = execution;
    cluster = execution.cluster;
    session = execution.session;
    transaction = execution.transaction;
    batch = execution.batch;
    finish = execution.finish;
    isFirstBatch = execution.isFirstBatch;
    arrivalNanos = execution.arrivalNanos;
    listener = execution.listener;
    preconditions = execution.preconditions;
    repeatability = execution.repeatability;
    machine = execution.machine;
  }

  /** Continues once the preconditions hold, and sends the batch home if it must run there. */
  void route() {
    hasRouted = true;
    ReplicaConnection pinned = session.getPinnedReplica();
    if (isFirstBatch && pinned != null && !pinned.isServing()) {
      execution.loseSession(
          pinned.getId() + ", which holds its temporary tables or cursors, has failed");
      return;
    }
    HomePlacement placement = transaction.getPlacement();
    long nowNanos = cluster.getNanoTime();
    HomePlacement.Requirement requirement;
    try {
      requirement =
          placement.plan(
              batch,
              finish,
              new HomePlacement.Options(
                  nowNanos - arrivalNanos < MAX_ANALYSIS_WAIT_NANOS,
                  canAwaitProbe(),
                  repeatability::canMove,
                  preconditions.hasBarrier()));
    } catch (SqlErrorException refusal) {
      execution.fail(refusal.getError());
      return;
    }
    if (machine.getState() instanceof Speculating speculating
        && (requirement != HomePlacement.Requirement.NONE || placement.isAtHome())) {
      speculating.speculation().cancel();
      machine.transitionTo(Phase.AWAITING_BARRIER);
    }
    switch (requirement) {
      case ANALYSIS -> preconditions.awaitAnalysis();
      case BARRIER -> preconditions.awaitBarrier();
      case HOME -> preconditions.awaitHome();
      case LEASE_RELEASE -> preconditions.awaitLeaseRelease();
      case NONE -> {
        if (isFirstBatch) {
          startTransaction();
        } else {
          renewSnapshot();
        }
      }
    }
  }

  /** A probe needs the newest schema, for which an open transaction does not wait. */
  private boolean canAwaitProbe() {
    Attempt open = transaction.findAttempt();
    return !preconditions.isLate(cluster.getNanoTime())
        && (open == null
            || (!open.hasEnded()
                && open.getReplica().getSchemaVersion() >= cluster.versions().getSchemaVersion()));
  }

  private void recordStatements() {
    transaction.statementFreshness.addBatch(
        session.getAnalyses(),
        batch,
        cluster.versions().getSchemaVersion(),
        transaction.runsAtReadCommitted());
  }

  void startSpeculation() {
    Speculation speculation =
        repeatability.hasRunAgain() || hasRouted
            ? null
            : Speculation.tryCreate(
                cluster,
                session,
                transaction,
                batch,
                finish,
                execution.replies,
                this::onSpeculationRejected);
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
    if (!repeatability.hasRunAgain()) {
      cluster.metrics().recordStartDelay(cluster.getNanoTime() - arrivalNanos);
    }
    if (transaction.getPlacement().needsHome()) {
      // It can wait for LOCK TABLE there, and snapshot isolation takes its snapshot before that.
      transaction.leaveOptimisticLevel(session);
    }
    Freshness freshness = session.createFreshness(finish || transaction.runsAtReadCommitted());
    recordStatements();
    if (!finish && transaction.runsAtReadCommitted()) {
      // DDL in a later batch conflicts with the schema changes that the first batch has not seen.
      preconditions.raiseMinimumVersion(cluster.versions().getSchemaVersion());
    }
    // Contended transactions would often have to move, and their moves would fail.
    freshness.planSnapshot(
        batch,
        repeatability.canRetry()
            && !repeatability.hasRunAgain()
            && !transaction.contention.hasPermit()
            && !transaction.getPlacement().isAtHome()
            && !transaction.runsAtReadCommitted()
            && transaction.getRevealedId() == null);
    transaction.setFreshness(freshness);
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
      execution.end();
      CachedExecution.reportResult(cluster, transaction, listener, cachedResult);
      return;
    }
    HedgedExecution hedgedExecution =
        new HedgedExecution(
            cluster,
            session,
            transaction,
            transaction.getFreshness(),
            batch,
            finish,
            preconditions.getMinimumVersion(),
            execution.replies);
    machine.transitionTo(new Starting(hedgedExecution));
    hedgedExecution.start(avoidedReplica);
  }

  private void renewSnapshot() {
    Attempt open = transaction.getAttempt();
    if (transaction.awaitsReplay()
        || transaction.getPlacement().mustReplace(batch, open, repeatability::canMove)) {
      replaceAttempt();
    } else if (TransactionReplay.isApplicable(transaction, batch)) {
      createReplay().start(batch);
    } else {
      continueAttempt();
    }
  }

  /** Continues the transaction in a new attempt, after a conflict or on the home replica. */
  private void replaceAttempt() {
    ConflictRecovery recovery = execution.findRecovery();
    SqlError error =
        recovery != null
            ? recovery.getError()
            : ClusterErrors.createFailedMoveHome(
                String.join(", ", session.getAnalyses().findKnownTables(batch)));
    if (!repeatability.canReplaceAttempt()) {
      failReplay(error);
      return;
    }
    transaction.requestReplay();
    createReplay(this::failReplay)
        .startReplacement(
            error,
            () -> {
              if (!execution.getRecovery().tryAfterReplayConflict()) {
                failReplay(error);
              }
            });
  }

  private void failReplay(SqlError error) {
    ConflictRecovery recovery = execution.findRecovery();
    if (recovery != null) {
      recovery.recordFailure();
    } else {
      transaction.getPlacement().recordFailedMove();
    }
    execution.fail(error);
  }

  private TransactionReplay createReplay() {
    return createReplay(execution::fail);
  }

  private TransactionReplay createReplay(Consumer<SqlError> abortCallback) {
    TransactionReplay replay =
        new TransactionReplay(
            cluster, session, transaction, preconditions, this::continueAttempt, abortCallback);
    machine.transitionTo(new Replaying(replay));
    return replay;
  }

  /** Discards the run of the batch, and repeats it on a snapshot that is not early. */
  void repeatAtBarrier() {
    if (isFirstBatch) {
      execution.retry(Duration.ZERO);
    } else {
      execution.suspend();
      createReplay().startMove();
    }
  }

  void continueAttempt() {
    Attempt open = transaction.getAttempt();
    if (open.hasEnded()) {
      execution.fail(
          Objects.requireNonNullElseGet(
              transaction.findAbortError(), open.getReplica()::createFailureError));
      return;
    }
    if (batch.continuesCopy()) {
      // The statement has started, so no barrier or move applies.
      machine.transitionTo(new Running(open));
      HomeRequest home =
          transaction.getPlacement().prepareRun(open.getReplica(), open.isUnderLease());
      open.run(null, 0, batch.getOperations(), finish, home, execution.replies);
      return;
    }
    recordStatements();
    if (open.isReadCommitted()) {
      runStatement(open);
      return;
    }
    Freshness freshness = transaction.getFreshness();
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
    long version = Math.max(preconditions.getMinimumVersion(), transaction.getLockHolderVersion());
    if (preconditions.needsStatementBarrier()) {
      Freshness freshness = session.createFreshness(true);
      transaction.setFreshness(freshness);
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
    machine.transitionTo(new Running(open));
    if (execution.lease.needsConfirmation(open, finish)) {
      preconditions.confirmBeforeReplies(open);
    }
    HomeRequest home = transaction.getPlacement().prepareRun(open.getReplica(), false);
    open.run(null, requiredVersion, batch.getOperations(), finish, home, execution.replies);
  }

  void retryAtHome() {
    if (!isFirstBatch) {
      transaction.requestReplay();
    }
    preconditions.renewStartDeadline();
    execution.retry(Duration.ZERO);
  }

  /** Makes the next attempt use another replica than {@code replica}, if one serves. */
  void avoidReplica(@Nullable ReplicaConnection replica) {
    avoidedReplica = replica;
  }

  boolean hasRouted() {
    return hasRouted;
  }

  @Nullable CacheableRead findCacheableRead() {
    return cacheableRead;
  }
}
