package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Warms the replica that would get traffic next with <i>mirrors</i>: copies of real attempts. They
 * make it compile its code, open backends, plan the statements and read the hot pages before any
 * client waits for that. A mirror leaves no trace, because its statement is discardable and it is
 * aborted at its first reply, which nothing reads. See journal/cold-nodes.md.
 */
public final class ReplicaWarmer {
  /** The attempts of one event loop after which a replica counts as warm. */
  static final int WARM_ATTEMPT_COUNT = 3000;

  /** A replica that has returned is left to the mirrors for at most this long. */
  private static final long MAX_WARMING_NANOS = 30_000_000_000L;

  /** The mirrors of a window follow each other closely, so that they need several backends. */
  private static final long WINDOW_NANOS = 16_000_000;

  private static final int MIRRORS_PER_WINDOW = 8;
  private static final long MIRROR_TIMEOUT_NANOS = 500_000_000;

  private final Scheduler scheduler;
  private final List<Attempt> mirrors = new ArrayList<>();
  private final Attempt.Listener listener = new MirrorListener();
  private @Nullable ReplicaConnection target;
  private long windowStartNanos;
  private int windowMirrorCount;
  private long mirrorCount;

  ReplicaWarmer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Whether an attempt that has just started on {@code origin} should be mirrored. */
  public boolean needsMirror(ReplicaConnection origin) {
    if (target == null || target == origin || !target.isServing()) {
      return false;
    }
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowMirrorCount = 0;
    }
    return windowMirrorCount < MIRRORS_PER_WINDOW && mirrors.size() < MIRRORS_PER_WINDOW;
  }

  /** Follows {@link #needsMirror}. {@code operations} must be discardable, and need no lease. */
  public void sendMirror(TransactionStart start, List<Operation> operations, boolean finish) {
    if (target == null) {
      return;
    }
    windowMirrorCount++;
    // Its number is that of no client, so it appears in no listing of sessions.
    SessionId session = new SessionId(start.session().issuer(), - ++mirrorCount << Integer.SIZE);
    Attempt mirror = target.createAttempt(Runnable::run);
    mirrors.add(mirror);
    mirror.run(
        new TransactionStart(
            session,
            start.state(),
            start.requiredVersion(),
            start.isExplicit(),
            start.isReadOnly(),
            false,
            TransactionStart.Mode.NORMAL),
        0,
        operations,
        finish,
        null,
        listener);
  }

  /** Marks the replicas that have returned beside a warm one, and chooses whom to warm. */
  void update(List<ActiveSet.Member> members, long nowNanos) {
    List<ReplicaConnection> replicas = members.stream().map(ActiveSet.Member::connection).toList();
    List<ReplicaConnection> warmReplicas =
        replicas.stream().filter(other -> other.isWarm() && other.isHealthy(nowNanos)).toList();
    target = null;
    for (ReplicaConnection replica : replicas) {
      boolean isCold = !warmReplicas.isEmpty() && replica.isServing() && !replica.isWarm();
      replica.setWarming(
          isCold
              && !replica.hasServedSince(nowNanos - MAX_WARMING_NANOS)
              && warmReplicas.stream().anyMatch(other -> other.wasWarmBefore(replica)));
      if (isCold
          && target == null
          && replica.getTier() == ActiveSet.Tier.STANDBY
          && replica.isHealthy(nowNanos)
          && !replica.isReserved()
          && !replica.isFull()) {
        target = replica;
      }
    }
    List.copyOf(mirrors).stream()
        .filter(mirror -> nowNanos - mirror.getSentNanos() > MIRROR_TIMEOUT_NANOS)
        .forEach(this::abortMirror);
  }

  private void abortMirror(Attempt mirror) {
    mirrors.remove(mirror);
    mirror.abort();
  }

  private final class MirrorListener implements Attempt.Listener {
    @Override
    public void onOutput(Attempt attempt, byte[] messages) {
      abortMirror(attempt);
    }

    @Override
    public void onLockCall(Attempt attempt, LockCall call) {
      abortMirror(attempt);
    }

    @Override
    public void onDone(Attempt attempt, byte[] messages, Completion completion) {
      abortMirror(attempt);
    }
  }
}
