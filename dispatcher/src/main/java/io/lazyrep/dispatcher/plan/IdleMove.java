package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves an idle transaction to the home, so that a drain need not abort it and lockers see its
 * locks. The old attempt keeps its locks until the replay has them, and stays if the replay
 * differs. See journal/drains.md.
 */
final class IdleMove implements Attempt.Listener, Watchdog.Watched {
  /** It changes only to a later one. */
  private enum Phase {
    /** The home lacks a commit that the transaction can have seen. */
    AWAITING_HOME,
    REPLAYING,
    /** The old replica lacks a commit of the new snapshot, whose apply could abort the attempt. */
    AWAITING_ORIGIN,
    /** A request asks whether the old attempt is still open. If not, it has lost a conflict. */
    PROBING,
    ENDED
  }

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final ReplicaConnection home;
  private final long epoch;
  private final Consumer<SqlError> lossCallback;
  private final Attempt origin;
  private final Freshness freshness;
  private final ReplayResults results;
  private Phase phase = Phase.AWAITING_HOME;

  /** The version that the current phase awaits. */
  private long requiredVersion;

  private @Nullable Attempt replay;
  private @Nullable Completion replayCompletion;

  /** {@link #isPossible} must hold. {@code lossCallback} gets the abort of the old attempt. */
  IdleMove(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      ReplicaConnection home,
      Consumer<SqlError> lossCallback) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.home = home;
    epoch = cluster.leases().getLease().epoch();
    this.lossCallback = lossCallback;
    origin = transaction.getAttempt();
    freshness = session.createFreshness(false);
    results = new ReplayResults(transaction.history);
    requiredVersion =
        Math.max(cluster.versions().getCommittedVersion(), transaction.getSnapshotVersion());
    cluster.loop().watchdog().add(this);
  }

  static boolean isPossible(SessionContext session, Transaction transaction) {
    return transaction.hasStarted()
        && !transaction.hasLostAttempt()
        && !transaction.getAttempt().isUnderLease()
        && !transaction.isFailed()
        && !transaction.awaitsReplay()
        && !transaction.runsAtReadCommitted()
        && session.getPinnedReplica() == null
        && transaction.history.isRepeatable()
        && !transaction.history.hasTableLocks();
  }

  /** Whether the old attempt has a request in flight, so that the next batch must wait. */
  boolean isProbing() {
    return phase == Phase.PROBING;
  }

  boolean hasEnded() {
    return phase == Phase.ENDED;
  }

  /** The epoch of the home to which it moves. */
  long getEpoch() {
    return epoch;
  }

  /** As {@link #cancel}, but a probe still awaits its reply, because the old attempt continues. */
  void cancelReplay() {
    if (isProbing()) {
      Objects.requireNonNull(replay).abort();
    } else {
      cancel();
    }
  }

  /** Ends it, and rolls the replay back. Idempotent. */
  void cancel() {
    if (phase != Phase.ENDED && replay != null) {
      replay.abort();
    }
    end();
  }

  private void end() {
    phase = Phase.ENDED;
    cluster.loop().watchdog().remove(this);
  }

  @Override
  public void check(long nowNanos) {
    session.getGuard().execute(() -> advancePhase(nowNanos));
  }

  private void advancePhase(long nowNanos) {
    if (origin.hasEnded() || (phase == Phase.AWAITING_HOME && !home.isServing())) {
      cancel();
    } else if (phase == Phase.AWAITING_HOME && home.getAppliedVersion() >= requiredVersion) {
      phase = Phase.REPLAYING;
      cluster.metrics().recordMove();
      replay = home.createAttempt(session.getGuard());
      replay.run(
          Objects.requireNonNull(transaction.findFirstStart()),
          0,
          transaction.history.createReplay().getOperations(),
          false,
          null,
          this);
    } else if (phase == Phase.AWAITING_ORIGIN
        && origin.getReplica().getAppliedVersion() >= requiredVersion) {
      phase = Phase.PROBING;
      origin.run(null, 0, List.of(), false, null, this);
    } else if (isProbing() && origin.hasTimedOut(nowNanos, cluster.timeouts().replicaNanos(), 0)) {
      origin.fail(origin.getReplica().createFailureError());
    }
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    if (!results.addOutput(source, messages)) {
      rejectReplay();
    }
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    if (!results.answerLockCall(source, call)) {
      rejectReplay();
    }
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    if (source == origin) {
      onProbeDone(completion.outcome());
    } else if (completion.outcome() instanceof Outcome.Open
        && results.matchesHistory(messages)
        && freshness.checkResult(
            source, transaction.history.createReplay(), completion.snapshotVersion())) {
      phase = Phase.AWAITING_ORIGIN;
      replayCompletion = completion;
      // Certification covers the later commits.
      requiredVersion = completion.snapshotVersion();
    } else {
      rejectReplay();
    }
  }

  private void onProbeDone(Outcome outcome) {
    Attempt replacement = Objects.requireNonNull(replay);
    if (outcome instanceof Outcome.Open && !replacement.hasEnded()) {
      end();
      transaction.completeReplay(replacement, freshness);
      session.applyCompletion(home, Objects.requireNonNull(replayCompletion));
      return;
    }
    cancel();
    if (outcome instanceof Outcome.Aborted aborted) {
      lossCallback.accept(aborted.error());
    }
  }

  private void rejectReplay() {
    cluster.metrics().recordFailedMove();
    cancel();
  }
}
