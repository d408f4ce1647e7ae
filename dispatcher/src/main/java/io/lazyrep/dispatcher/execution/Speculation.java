package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.freshness.ShapeProfile;
import io.lazyrep.dispatcher.freshness.SpeculationBudget;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.replay.HedgedExecution;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.HomePlacement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the first statement of a transaction during its barrier, on the required version of the
 * previous barrier. A reply passes only if its snapshot has the required version of the statement's
 * own barrier, so that it equals the reply to an execution after that barrier. See
 * journal/execution-during-the-barrier.md.
 */
final class Speculation implements Attempt.Listener {
  /** The value of {@link #requiredVersion} until the barrier returns. No snapshot has it. */
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  private record HeldResult(Attempt attempt, byte[] messages, Completion completion) {}

  private final ClusterAccess cluster;
  private final SpeculationBudget budget;
  private final Attempt.Listener listener;
  private final Runnable rejectionCallback;
  private final HedgedExecution hedgedExecution;
  private final long analyzedSchemaVersion;
  private long requiredVersion = UNKNOWN_VERSION;
  private long barrierNanos;
  private boolean isAccepted;
  private @Nullable HeldResult heldResult;

  private Speculation(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      boolean finish,
      Freshness freshness,
      SpeculationBudget budget,
      Attempt.Listener listener,
      Runnable rejectionCallback) {
    this.cluster = cluster;
    this.budget = budget;
    this.listener = listener;
    this.rejectionCallback = rejectionCallback;
    analyzedSchemaVersion = cluster.versions().getSchemaVersion();
    hedgedExecution =
        new HedgedExecution(cluster, session, transaction, freshness, batch, finish, 0, this);
  }

  /**
   * Returns null unless {@code batch}, which starts a transaction, is safe and worth speculation.
   *
   * @param listener gets the replies that have passed validation
   * @param rejectionCallback runs instead, before or after the barrier, once the attempt is aborted
   */
  static @Nullable Speculation tryCreate(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      boolean finish,
      Attempt.Listener listener,
      Runnable rejectionCallback) {
    ParsedStatement statement = batch.findOnlyExecution();
    if (statement == null
        || transaction.contention.hasPermit()
        || transaction.contention.isContended()
        || transaction.runsAtReadCommitted()
        || batch.locksRows()
        || transaction.contention.getMode() != TransactionStart.Mode.NORMAL
        || !batch.getTableLocks().tables().isEmpty()) {
      return null;
    }
    Freshness freshness = session.createFreshness(finish);
    ShapeProfile profile = session.getAnalyses().findProfile(statement);
    Analysis analysis = session.getAnalyses().findAnalysis(statement);
    if (profile == null || analysis == null || !analysis.isDiscardable()) {
      return null;
    }
    if (!cluster.leases().getHomeId().isEmpty() && session.canChangeReplica()) {
      HomePlacement placement = transaction.getPlacement();
      if (placement.plan(batch, finish, new HomePlacement.Options(false, false, () -> true, false))
              != HomePlacement.Requirement.NONE
          || placement.isAtHome()) {
        return null;
      }
    }
    freshness.planSnapshot(batch, transaction.getRevealedId() == null);
    SpeculationBudget budget = profile.getSpeculationBudget(finish);
    return !budget.tryAcquire()
        ? null
        : new Speculation(
            cluster,
            session,
            transaction,
            batch,
            finish,
            freshness,
            budget,
            listener,
            rejectionCallback);
  }

  void start() {
    hedgedExecution.start(null);
  }

  /** Takes the version that the barrier requires. A callback can run inside this call. */
  void validate(long barrierRequiredVersion) {
    requiredVersion = InjectedFault.SKIP_VALIDATION.isEnabled() ? 0 : barrierRequiredVersion;
    barrierNanos = cluster.getNanoTime();
    HeldResult result = heldResult;
    if (result == null) {
      return;
    }
    heldResult = null;
    Attempt attempt = result.attempt();
    // The object ids in the result belong to the database that the replica had then.
    if (attempt.getReplica().hasServedSince(attempt.getSentNanos())
        && (attempt.isFinishing() || !attempt.hasEnded())) {
      onDone(attempt, result.messages(), result.completion());
    } else {
      reject();
    }
  }

  /**
   * Hedges a slow attempt. One that may be stale gets only one more round trip after the barrier,
   * so that a long statement does not run to its end twice.
   */
  void check(long nowNanos) {
    if (heldResult != null) {
      return;
    }
    if (requiredVersion != UNKNOWN_VERSION
        && requiredVersion > hedgedExecution.getRequiredVersion()
        && nowNanos - barrierNanos > cluster.barriers().getRoundTripNanos()) {
      reject();
    } else {
      hedgedExecution.check(nowNanos);
    }
  }

  boolean isProgressing(long nowNanos) {
    return hedgedExecution.isProgressing(nowNanos);
  }

  /** Aborts the attempts. No callback follows. */
  void cancel() {
    heldResult = null;
    hedgedExecution.abort();
  }

  @Override
  public void onOutput(Attempt attempt, byte[] messages) {
    if (acceptSnapshot(attempt.getStartVersion())) {
      listener.onOutput(attempt, messages);
    }
  }

  @Override
  public void onLockCall(Attempt attempt, LockCall call) {
    if (acceptSnapshot(attempt.getStartVersion())) {
      listener.onLockCall(attempt, call);
    }
  }

  @Override
  public void onDone(Attempt attempt, byte[] messages, Completion completion) {
    if (requiredVersion == UNKNOWN_VERSION && canHold(attempt, completion)) {
      heldResult = new HeldResult(attempt, messages, completion);
    } else if (acceptSnapshot(Math.max(attempt.getStartVersion(), completion.snapshotVersion()))) {
      listener.onDone(attempt, messages, completion);
    }
  }

  /** The memory of an offered response is reserved only during its delivery. */
  private boolean canHold(Attempt attempt, Completion completion) {
    ReplicaConnection replica = attempt.getReplica();
    Outcome outcome = completion.outcome();
    return (outcome instanceof Outcome.Finished
            || outcome instanceof Outcome.Open
            || outcome instanceof Outcome.Failed)
        && !attempt.hasOfferedMemory()
        && replica.getSchemaVersion() <= analyzedSchemaVersion;
  }

  /** Returns whether a reply may pass, and rejects the speculation otherwise. */
  private boolean acceptSnapshot(long snapshotVersion) {
    if (isAccepted) {
      return true;
    }
    if (snapshotVersion < requiredVersion) {
      reject();
      return false;
    }
    isAccepted = true;
    budget.recordSuccess();
    cluster.metrics().recordSpeculation(true);
    return true;
  }

  private void reject() {
    cancel();
    budget.recordFailure();
    cluster.metrics().recordSpeculation(false);
    rejectionCallback.run();
  }
}
