package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.LoopContext;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import org.jspecify.annotations.Nullable;

/**
 * The only permit of a semaphore that all dispatchers find on the same replica, by rendezvous
 * hashing. It only avoids conflicts, so its holder proceeds without it if no replica grants it in
 * time.
 */
public final class Permit implements Watchdog.Watched, Cancellable {
  private static final long MAX_WAIT_NANOS = 2_000_000_000L;

  private final LoopContext loop;
  private final ReplicaPool replicas;
  private final long key;

  private final long deadlineNanos;
  private @Nullable Runnable callback;
  private @Nullable ReplicaConnection replica;
  private Cancellable request = () -> {};
  private long requestId;
  private long version;

  private Permit(LoopContext loop, ReplicaPool replicas, long key, Runnable callback) {
    this.loop = loop;
    this.replicas = replicas;
    this.key = key;
    this.callback = callback;
    deadlineNanos = loop.getNanoTime() + MAX_WAIT_NANOS;
  }

  /** Runs {@code callback} after this call, once no other permit of {@code key} is held. */
  public static Permit acquire(
      LoopContext loop, ReplicaPool replicas, long key, Runnable callback) {
    Permit permit = new Permit(loop, replicas, key, callback);
    permit.sendRequest(loop.getNanoTime());
    loop.watchdog().add(permit);
    return permit;
  }

  boolean isAwaited() {
    return callback != null;
  }

  long getKey() {
    return key;
  }

  /** The highest committed version that holders have recorded, or 0. */
  public long getVersion() {
    return version;
  }

  /** Passes {@code committedVersion} to the next holder. */
  public void recordVersion(long committedVersion) {
    version = Math.max(version, committedVersion);
  }

  @Override
  public void check(long nowNanos) {
    if (callback == null) {
      return;
    }
    if (replica == null || !replica.isHealthy(nowNanos)) {
      sendRelease();
      sendRequest(nowNanos);
    }
    if (replica == null || nowNanos - deadlineNanos >= 0) {
      endWait();
    }
  }

  /** Withdraws the request or releases the permit. Idempotent. */
  @Override
  public void cancel() {
    stopWaiting();
    sendRelease();
  }

  /** Drops the callback, but keeps the permit until {@link #cancel}. */
  public void stopWaiting() {
    callback = null;
    loop.watchdog().remove(this);
  }

  private void sendRequest(long nowNanos) {
    replica = replicas.chooseByHash(key, nowNanos);
    if (replica != null) {
      request =
          replica.lookUp(
              id -> {
                requestId = id;
                return new ReplicaRequest.AcquirePermit(id, key);
              },
              this::onReply);
    }
  }

  private void onReply(ReplicaResponse reply) {
    if (reply instanceof ReplicaResponse.PermitGranted granted) {
      recordVersion(granted.version());
    } else {
      replica = null;
    }
    endWait();
  }

  private void sendRelease() {
    if (replica != null) {
      request.cancel();
      replica.send(new ReplicaRequest.ReleasePermit(requestId, version));
      replica = null;
    }
  }

  private void endWait() {
    Runnable waiter = callback;
    stopWaiting();
    if (waiter != null) {
      waiter.run();
    }
  }
}
