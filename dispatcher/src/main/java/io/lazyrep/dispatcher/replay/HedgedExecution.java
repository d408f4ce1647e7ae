package io.lazyrep.dispatcher.replay;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.freshness.ShapeProfile;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.routing.ResendPolicy;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the first Run of a transaction, and sends it to a second replica if the first is silent,
 * behind or slow. Nothing has an effect before certification, so the attempt that replies first
 * wins and the other one is aborted.
 */
public final class HedgedExecution implements Attempt.Listener {
  /** A report that arrives sooner after a Run may have been sent before the Run arrived. */
  private static final long REPORT_MARGIN_NANOS = 1_000_000;

  /** A replica that is silent for longer has stopped, so its attempts move without a permit. */
  private static final long STOPPED_NANOS = 50_000_000;

  /** Two attempts that run for longer would keep old snapshots on two replicas. */
  private static final long MAX_HEDGE_NANOS = 1_000_000_000;

  /** The older attempt is given up only if its head start is this small a part of their overlap. */
  private static final int HEDGE_TO_HEAD_START_RATIO = 4;

  /** A replica is slow if a ping takes this many times the age at which attempts are resent. */
  private static final int SLOW_ROUND_TRIP_FACTOR = 2;

  private static final long NANOS_PER_BYTE = 50;
  private static final int MAX_DELAY_DOUBLINGS = 8;
  private static final int SHORT_ROUND_TRIPS = 4;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Freshness freshness;
  private final Batch batch;
  private final boolean finish;
  private final long minimumVersion;
  private final Attempt.Listener listener;
  private final @Nullable ShapeProfile profile;
  private long requiredVersion = Long.MAX_VALUE;
  private @Nullable Attempt newer;
  private @Nullable Attempt older;
  private @Nullable ReplicaConnection home;
  private int resendCount;
  private boolean isDecided;
  private boolean hasEndedLongHedge;

  /** {@code listener} gets the replies of the winner only. */
  public HedgedExecution(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Freshness freshness,
      Batch batch,
      boolean finish,
      long minimumVersion,
      Attempt.Listener listener) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.freshness = freshness;
    this.batch = batch;
    this.finish = finish;
    this.minimumVersion = minimumVersion;
    this.listener = listener;
    profile =
        batch.getStatements().size() == 1
            ? session.getAnalyses().findProfile(batch.getStatements().get(0))
            : null;
  }

  /** Starts the first attempt, on {@code avoided} only if no other replica serves. */
  public void start(@Nullable ReplicaConnection avoided) {
    updateRequiredVersion();
    home = transaction.getPlacement().findReplica();
    if (hasLostHome()) {
      return;
    }
    if (home != null) {
      launch(home.isServing() || home.keepsHome() ? home : null);
      return;
    }
    ReplicaConnection preferred = session.getPreferredReplica();
    if (preferred != null
        && session.getPinnedReplica() == null
        && session.getSetting(TrackedSetting.REPLICA).isEmpty()
        && preferred.isServing()) {
      launch(preferred);
      return;
    }
    ReplicaConnection replica = chooseReplica(avoided);
    launch(replica == null ? chooseReplica(null) : replica);
  }

  /** Starts the first attempt on {@code replica}. */
  public void startOn(ReplicaConnection replica) {
    updateRequiredVersion();
    launch(replica);
  }

  /** Starts another attempt if one is needed. */
  public void check(long nowNanos) {
    if (isDecided) {
      return;
    }
    Attempt current = newer;
    if (current == null) {
      start(null);
      return;
    }
    ReplicaConnection replica = current.getReplica();
    // A second attempt would evade the lock that the first one waits for.
    if (replica == home
        && (home.isHealthy(nowNanos)
            || ((transaction.getPlacement().needsHome() || home.keepsHome())
                && cluster.leases().findHome() == home))) {
      return;
    }
    endLongHedge(current, nowNanos);

    boolean isBehind =
        current.isHeldBack()
            && replica.getLastMessageNanos() - current.getSentNanos() > REPORT_MARGIN_NANOS;
    if (isBehind) {
      updateRequiredVersion();
      if (requiredVersion <= replica.getAppliedVersion()) {
        // An analysis has shown that this replica is fresh enough after all.
        abort();
        start(null);
        return;
      }
    }
    long ageNanos = nowNanos - current.getSentNanos();
    ResendPolicy policy = cluster.replicas().getResendPolicy();
    // Receiving a large batch can itself silence a replica, and so can every one that follows.
    if (ageNanos
        < (policy.getDelayNanos(0) + batch.getByteCount() * NANOS_PER_BYTE)
            << Math.min(resendCount, MAX_DELAY_DOUBLINGS)) {
      return;
    }
    long overdueNanos = replica.getOverdueNanos(nowNanos);
    // The longer an attempt has run, the more a short silence is worth waiting for.
    boolean isSilent = overdueNanos > 0 && overdueNanos >= (ageNanos - overdueNanos) / 4;
    long usualNanos = getUsualNanos();
    boolean isSlow =
        older == null
            && !hasEndedLongHedge
            && usualNanos > 0
            && ageNanos > policy.getDelayNanos(usualNanos);
    if (isBehind || isSilent || isSlow) {
      replica.probeRoundTrips(SLOW_ROUND_TRIP_FACTOR * policy.getDelayNanos(0));
    }
    // A session with object ids keeps its replica, which will abort an idle transaction for it.
    if (!finish
        && older == null
        && replica.isFull()
        && replica != session.getPreferredReplica()
        && resendIfOtherHasCapacity(replica, nowNanos)) {
      return;
    }
    if (replica == session.getPreferredReplica()) {
      // Only a statement with object ids can get another result elsewhere.
      long timeoutNanos =
          batch.getStatements().stream().anyMatch(ParsedStatement::usesObjectIds)
              ? cluster.timeouts().replicaNanos()
              : STOPPED_NANOS;
      if ((isBehind && ageNanos > timeoutNanos) || (isSilent && overdueNanos > timeoutNanos)) {
        resend(chooseReplica(replica), nowNanos, true);
      }
    } else if (isBehind || isSilent || isSlow) {
      resend(
          chooseReplica(replica),
          nowNanos,
          (isSilent && overdueNanos > STOPPED_NANOS) || (isBehind && ageNanos > STOPPED_NANOS));
    }
  }

  /** Whether an attempt is executing on a replica that answers. */
  public boolean isProgressing(long nowNanos) {
    return isProgressing(newer, nowNanos) || isProgressing(older, nowNanos);
  }

  /** The version that the replica of the latest attempt must have applied. */
  public long getRequiredVersion() {
    return requiredVersion;
  }

  /** Whether it needs a home replica that has failed or been replaced. */
  public boolean hasLostHome() {
    return transaction.getPlacement().hasLostHome(home);
  }

  /** Aborts the attempts, none of which has replied. */
  public void abort() {
    discard(newer);
    discard(older);
    newer = null;
    older = null;
  }

  @Override
  public void onOutput(Attempt attempt, byte[] messages) {
    declareWinner(attempt);
    listener.onOutput(attempt, messages);
  }

  @Override
  public void onQueued(Attempt attempt, boolean awaitsLock) {
    listener.onQueued(attempt, awaitsLock);
  }

  @Override
  public void onLockCall(Attempt attempt, LockCall call) {
    declareWinner(attempt);
    listener.onLockCall(attempt, call);
  }

  @Override
  public void onDone(Attempt attempt, byte[] messages, Completion completion) {
    if (!isDecided && completion.outcome() instanceof Outcome.Aborted aborted) {
      if (aborted.error().equals(Outcome.Aborted.REPLICA_FAILED)
          || aborted.error().equals(attempt.getReplica().createFailureError())) {
        transaction.recordReplicaFailure(attempt.getReplica().getId());
      }
      if (older != null) {
        newer = attempt == newer ? older : newer;
        older = null;
        return;
      }
    } else if (!isDecided) {
      long latencyNanos = attempt.getReplica().getLastMessageNanos() - attempt.getSentNanos();
      cluster.replicas().getResendPolicy().recordLatency(latencyNanos);
      if (profile != null) {
        profile.recordLatency(latencyNanos);
      }
    }
    declareWinner(attempt);
    listener.onDone(attempt, messages, completion);
  }

  private boolean isProgressing(@Nullable Attempt attempt, long nowNanos) {
    return attempt != null
        && !attempt.isHeldBack()
        && !attempt.hasTimedOut(nowNanos, cluster.timeouts().replicaNanos(), 0);
  }

  /** Keeps one of two attempts that are both slow, because then the statement is the cause. */
  private void endLongHedge(Attempt current, long nowNanos) {
    if (older != null
        && nowNanos - current.getSentNanos()
            > Math.max(
                MAX_HEDGE_NANOS,
                HEDGE_TO_HEAD_START_RATIO * (current.getSentNanos() - older.getSentNanos()))
        && current.getReplica().isHealthy(nowNanos)
        && !current.getReplica().isFull()
        && !current.isHeldBack()) {
      discard(older);
      older = null;
      hasEndedLongHedge = true;
    }
  }

  /** Returns whether another replica has a free connection. */
  private boolean resendIfOtherHasCapacity(ReplicaConnection full, long nowNanos) {
    ReplicaConnection candidate = chooseReplica(full);
    boolean hasCapacity = candidate != null && !candidate.isFull();
    if (hasCapacity) {
      resend(candidate, nowNanos, true);
    }
    return hasCapacity;
  }

  private void resend(@Nullable ReplicaConnection candidate, long nowNanos, boolean needsNoPermit) {
    if (candidate == null
        || transaction.findRepeatedFailure() != null
        || (older != null && candidate == older.getReplica())
        || candidate.getOverdueNanos(nowNanos) > 0
        || !canCatchUp(candidate, nowNanos)) {
      return;
    }
    if (needsNoPermit || cluster.replicas().getResendPolicy().tryAcquirePermit()) {
      cluster.metrics().recordResend();
      resendCount++;
      discard(older);
      older = newer;
      launch(candidate);
    }
  }

  /**
   * Whether {@code candidate} has the required version, or would apply it in less than half of the
   * time that the attempt has waited. An idle replica applies on demand.
   */
  private boolean canCatchUp(ReplicaConnection candidate, long nowNanos) {
    return candidate.getAppliedVersion() >= requiredVersion
        || (newer != null
            && candidate.estimateApplyNanos(requiredVersion)
                < (nowNanos - newer.getSentNanos()) / 2);
  }

  private void updateRequiredVersion() {
    requiredVersion =
        Math.max(
            minimumVersion, Math.min(requiredVersion, freshness.computeRequiredVersion(batch)));
  }

  private @Nullable ReplicaConnection chooseReplica(@Nullable ReplicaConnection excluded) {
    ReplicaConnection fixed = session.getPinnedReplica();
    if (fixed == null) {
      String forcedId = session.getSetting(TrackedSetting.REPLICA);
      if (forcedId.isEmpty()) {
        return cluster.replicas().choose(requiredVersion, excluded, isShort(), getUsualNanos());
      }
      fixed = cluster.replicas().find(forcedId);
    }
    return fixed != null && fixed != excluded && fixed.isServing() ? fixed : null;
  }

  /** Returns the usual latency of the statement, or 0 if that is unknown. */
  private long getUsualNanos() {
    return profile == null ? 0 : profile.getUsualLatencyNanos();
  }

  /** Whether the network accounts for much of the statement's usual latency. */
  private boolean isShort() {
    long usualNanos = getUsualNanos();
    return usualNanos > 0
        && usualNanos <= SHORT_ROUND_TRIPS * cluster.barriers().getRoundTripNanos();
  }

  private void launch(@Nullable ReplicaConnection replica) {
    if (replica == null || transaction.findRepeatedFailure() != null) {
      return;
    }
    TransactionStart first = transaction.hasStarted() ? transaction.findFirstStart() : null;
    TransactionStart start =
        new TransactionStart(
            session.getId(),
            first == null ? session.getState() : first.state(),
            requiredVersion,
            transaction.isExplicit(),
            first == null ? transaction.isReadOnly(session) : first.isReadOnly(),
            session.getPinnedReplica() != null,
            transaction.contention.getMode(),
            transaction.runsAtReadCommitted(),
            !session.getLocks().getAdvisoryLocks().isEmpty(),
            session.getAddresses());
    if (!finish && transaction.findFirstStart() == null) {
      cluster.metrics().recordInteractiveStart(replica.getAppliedVersion() < requiredVersion);
    }
    transaction.setFirstStart(start);
    newer = replica.createAttempt(session.getGuard());
    newer.run(
        start,
        0,
        batch.getOperations(),
        finish,
        transaction.getPlacement().prepareRun(replica, transaction.hasStarted()),
        this);
  }

  private void declareWinner(Attempt winner) {
    if (isDecided) {
      return;
    }
    isDecided = true;

    if (older != null) {
      if (winner == newer) {
        older.getReplica().addPenalty(cluster.getNanoTime() - older.getSentNanos());
      }
      discard(winner == newer ? older : newer);
      newer = winner;
      older = null;
    }
  }

  private void discard(@Nullable Attempt attempt) {
    if (attempt != null) {
      session.discardAttempt(attempt);
    }
  }
}
