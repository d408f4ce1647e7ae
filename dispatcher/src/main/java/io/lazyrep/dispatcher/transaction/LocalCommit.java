package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.dispatcher.routing.Attempt;
import java.util.function.Consumer;

/**
 * Has a replica commit the temporary tables and held cursors of a finished transaction. No cancel
 * request interrupts it, and a timeout loses the session, whose state is then unknown.
 */
final class LocalCommit implements Attempt.Listener {
  private final ClusterAccess cluster;
  private final Attempt attempt;
  private final Consumer<Completion> callback;
  private long version;
  private long timeoutNanos;

  /** {@code callback} gets one Finished, Aborted or SessionLost. */
  LocalCommit(ClusterAccess cluster, Attempt attempt, Consumer<Completion> callback) {
    this.cluster = cluster;
    this.attempt = attempt;
    this.callback = callback;
  }

  /** {@code committedVersion} is 0 if the transaction needed no certification. */
  void start(long committedVersion, long commitTimeoutNanos) {
    version = committedVersion;
    timeoutNanos = commitTimeoutNanos;
    if (attempt.hasEnded()) {
      callback.accept(attempt.getReplica().createFailure());
    } else {
      attempt.resolve(version, this);
    }
  }

  /** The query of a held cursor can run for any time, but the result of a verdict must not wait. */
  void check(long nowNanos) {
    if (nowNanos - attempt.getSentNanos() >= timeoutNanos
        && (version != 0 || attempt.hasTimedOut(nowNanos, cluster.timeouts().replicaNanos(), 0))) {
      loseSession("its replica did not commit its temporary tables or cursors in time");
    }
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    source.acknowledge(messages.length);
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    if (call instanceof LockCall.Claim) {
      source.answerLockCall(true);
    } else {
      loseSession("the query of a held cursor called an advisory lock function during the commit");
    }
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    attempt.abort();
    callback.accept(completion);
  }

  private void loseSession(String reason) {
    onDone(attempt, new byte[0], Completion.of(new Outcome.SessionLost(reason), 0));
  }
}
