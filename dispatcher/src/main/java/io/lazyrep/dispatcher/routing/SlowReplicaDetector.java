package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a replica is slow but alive, from the round trips of pings. A slow attempt starts
 * them, and they continue for as long as the replica is avoided, so that no transaction has to test
 * it. Hedging cannot do that job, because it covers only the first statement of a transaction. See
 * journal/slow-replicas.md.
 */
final class SlowReplicaDetector {
  private static final Duration PING_INTERVAL = Duration.ofMillis(10);

  /** A replica whose engine does not respond drops its pings. */
  private static final Duration PING_TIMEOUT = Duration.ofMillis(100);

  private static final long MAX_AVOIDANCE_NANOS = 2_000_000_000;

  /** A single pause, as for a garbage collection, leads to a shorter avoidance. */
  private static final long MIN_LASTING_AVOIDANCE_NANOS = 100_000_000;

  /**
   * Each fast ping shortens the avoidance by this part, so it grows only if more than one ping in
   * 12 is slow. On a saturated host, one in 100 is slow on every replica.
   */
  private static final int AVOIDANCE_DECAY_DIVISOR = 16;

  private final ReplicaConnection replica;
  private final Scheduler scheduler;
  private @Nullable Cancellable ping;
  private Cancellable timer = () -> {};
  private boolean isProbing;
  private long limitNanos;
  private long sentNanos;
  private long slowReplyNanos;
  private long avoidanceNanos;

  SlowReplicaDetector(ReplicaConnection replica, Scheduler scheduler) {
    this.replica = replica;
    this.scheduler = scheduler;
  }

  /** Sends pings until the round trips have stayed within {@code roundTripLimitNanos}. */
  void startProbing(long roundTripLimitNanos) {
    if (!isProbing && replica.isServing()) {
      isProbing = true;
      limitNanos = roundTripLimitNanos;
      sendPing();
    }
  }

  boolean isSlow(long nowNanos) {
    return isProbing
        && (nowNanos - slowReplyNanos < avoidanceNanos
            || (ping != null && nowNanos - sentNanos > limitNanos));
  }

  /** Whether it has been slow repeatedly or for long, so that another should replace it. */
  boolean isLastinglySlow(long nowNanos) {
    return avoidanceNanos >= MIN_LASTING_AVOIDANCE_NANOS && isSlow(nowNanos);
  }

  void stopProbing() {
    cancelPing();
    isProbing = false;
    avoidanceNanos = 0;
  }

  private void sendPing() {
    sentNanos = scheduler.getNanoTime();
    ping = replica.lookUp(ReplicaRequest.Ping::new, pong -> finishPing());
    timer = scheduler.schedule(PING_TIMEOUT, this::finishPing);
  }

  private void finishPing() {
    cancelPing();
    long nowNanos = scheduler.getNanoTime();
    long roundTripNanos = nowNanos - sentNanos;
    if (roundTripNanos > limitNanos) {
      slowReplyNanos = nowNanos;
      avoidanceNanos = Math.min(MAX_AVOIDANCE_NANOS, 2 * Math.max(roundTripNanos, avoidanceNanos));
    } else {
      avoidanceNanos -= avoidanceNanos / AVOIDANCE_DECAY_DIVISOR;
    }
    timer = scheduler.schedule(PING_INTERVAL, this::continueProbing);
  }

  private void continueProbing() {
    if (isSlow(scheduler.getNanoTime())) {
      sendPing();
    } else {
      stopProbing();
    }
  }

  private void cancelPing() {
    timer.cancel();
    if (ping != null) {
      ping.cancel();
      ping = null;
    }
  }
}
