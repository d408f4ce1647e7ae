package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one operation on one replica with a session's settings, outside that session's transaction.
 */
public final class DetachedRun implements Attempt.Listener, Watchdog.Watched, Cancellable {
  private final ClusterAccess cluster;
  private final Attempt attempt;
  private final Consumer<Outcome> callback;
  private boolean hasEnded;

  /** {@code replica} must be serving. {@code callback} runs once, unless the run is cancelled. */
  public DetachedRun(ClusterAccess cluster, ReplicaConnection replica, Consumer<Outcome> callback) {
    this.cluster = cluster;
    this.callback = callback;
    // The callback enters the session through Pipeline.endWait, which has the guard.
    attempt = replica.createAttempt(Runnable::run);
  }

  /** The output of {@code operation} is dropped, and no writeset is certified. */
  public void start(SessionContext session, long requiredVersion, Operation operation) {
    cluster.loop().watchdog().add(this);
    TransactionStart start =
        new TransactionStart(
            cluster.ids().createSessionId(0),
            session.getState(),
            requiredVersion,
            false,
            true,
            false,
            TransactionStart.Mode.NORMAL);
    attempt.run(start, 0, List.of(operation), true, null, this);
  }

  @Override
  public void check(long nowNanos) {
    long timeoutNanos = cluster.timeouts().replicaNanos();
    if (attempt.hasTimedOut(nowNanos, timeoutNanos, 0)
        || (attempt.isHeldBack() && nowNanos - attempt.getSentNanos() > timeoutNanos)) {
      complete(attempt.getReplica().createFailure().outcome());
    }
  }

  @Override
  public void onOutput(Attempt source, byte[] messages) {
    source.acknowledge(messages.length);
  }

  @Override
  public void onLockCall(Attempt source, LockCall call) {
    source.cancel();
  }

  @Override
  public void onDone(Attempt source, byte[] messages, Completion completion) {
    complete(completion.outcome());
  }

  @Override
  public void cancel() {
    hasEnded = true;
    cluster.loop().watchdog().remove(this);
    attempt.abort();
  }

  /** Returns the error of a failed or aborted run, or null. */
  public static @Nullable SqlError findError(Outcome outcome) {
    if (outcome instanceof Outcome.Failed failed) {
      return readFields(failed).toSqlError();
    }
    return outcome instanceof Outcome.Aborted aborted ? aborted.error() : null;
  }

  static ErrorFields readFields(Outcome.Failed failed) {
    return ErrorFields.read(
        Unpooled.wrappedBuffer(failed.errorResponse()).skipBytes(WireFormat.HEADER_BYTES));
  }

  private void complete(Outcome outcome) {
    if (!hasEnded) {
      cancel();
      callback.accept(outcome);
    }
  }
}
