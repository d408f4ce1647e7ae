package io.lazyrep.dispatcher.commit;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import org.jspecify.annotations.Nullable;

/**
 * Has a replica commit the temporary tables and held cursors of a finished transaction. Its reply
 * decides the outcome, also after a cancel request. A timeout loses the session, whose state is
 * then unknown.
 */
public final class LocalCommit implements Attempt.Listener {
  /**
   * Gets chunks and lock calls only if the commit is not certified, because a certified one runs in
   * the replica's applier, which must wait neither for a client nor for a lock.
   */
  public interface Listener {
    void onLockCall(Attempt source, LockCall call);

    /** Takes a chunk of notices, and must acknowledge it. */
    void onLocalCommitOutput(Attempt source, byte[] notices);

    /** Called once, with Finished, Aborted or SessionLost. */
    void onLocalCommitEnd(byte[] notices, Completion result);
  }

  private final ClusterAccess cluster;
  private final Attempt attempt;
  private final @Nullable Submission certification;
  private final Listener listener;

  /** {@code certification} has committed, or is null if the transaction needs none. */
  public LocalCommit(
      ClusterAccess cluster,
      Attempt attempt,
      @Nullable Submission certification,
      Listener listener) {
    this.cluster = cluster;
    this.attempt = attempt;
    this.certification = certification;
    this.listener = listener;
  }

  public void start() {
    if (attempt.hasEnded()) {
      listener.onLocalCommitEnd(new byte[0], attempt.getReplica().createFailure());
    } else {
      attempt.resolve(certification == null ? 0 : certification.getCommittedVersion(), this);
    }
  }

  public @Nullable Submission getCertification() {
    return certification;
  }

  public boolean isCertified() {
    return certification != null;
  }

  /** The query of a held cursor can run for any time, but the result of a verdict must not wait. */
  public void check(long nowNanos) {
    long timeoutNanos =
        certification == null ? cluster.timeouts().commitNanos() : certification.getTimeoutNanos();
    if (nowNanos - attempt.getSentNanos() >= timeoutNanos
        && (isCertified() || attempt.hasTimedOut(nowNanos, cluster.timeouts().replicaNanos(), 0))) {
      loseSession("its replica did not commit its temporary tables or cursors in time");
    }
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    if (isCertified()) {
      source.acknowledge(messages.length);
    } else {
      listener.onLocalCommitOutput(source, messages);
    }
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    if (!isCertified()) {
      listener.onLockCall(source, call);
    } else if (call instanceof LockCall.Claim) {
      source.answerLockCall(true);
    } else {
      loseSession("the query of a held cursor called an advisory lock function during the commit");
    }
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    attempt.abort();
    listener.onLocalCommitEnd(messages, completion);
  }

  private void loseSession(String reason) {
    onDone(attempt, new byte[0], Completion.of(new Outcome.SessionLost(reason), 0));
  }
}
