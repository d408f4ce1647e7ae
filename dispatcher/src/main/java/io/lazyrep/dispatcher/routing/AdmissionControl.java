package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.freshness.BarrierBatcher;
import io.lazyrep.dispatcher.freshness.VersionVector;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the rate of updates while the replicas that serve traffic cannot apply them in time,
 * because apply lag is read latency. Reads are never limited.
 *
 * <p>The limit falls, faster for a larger excess, while the lag exceeds its target and does not
 * shrink, rises while the lag is within the target, and is removed once it no longer delays
 * anything.
 */
public final class AdmissionControl {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(2);
  private static final long ADJUSTMENT_INTERVAL_NANOS = 20_000_000;
  private static final double NANOS_PER_SECOND = 1e9;

  /** Commits continue at this rate per second even if no replica applies anything. */
  private static final double MIN_RATE = 250;

  /** A shorter backlog comes from a few large writesets, which a lower rate would not help. */
  private static final long MIN_BACKLOG_VERSIONS = 16;

  /**
   * The measured lag includes the stream's and the heartbeat's way through the network, and commits
   * arrive in batches of one round trip. A lower rate would shorten none of that.
   */
  private static final int ROUND_TRIPS_OF_LAG = 5;

  /** An admitted update shows in the lag after its barrier, execution, commit and apply. */
  private static final int ROUND_TRIPS_OF_FEEDBACK = 6;

  private static final double MIN_DECREASE_FACTOR = 0.7;
  private static final double MAX_DECREASE_FACTOR = 0.95;
  private static final double INCREASE_FACTOR = 1.1;
  private static final double BURST_SECONDS = 0.01;

  private final Scheduler scheduler;
  private final ReplicaPool replicas;
  private final VersionVector versions;
  private final BarrierBatcher barriers;
  private final long targetLagNanos;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private double rate = Double.POSITIVE_INFINITY;
  private double permits;
  private boolean isTickScheduled;
  private long refillNanos;
  private long adjustmentNanos;
  private long previousLagNanos;
  private int admittedCount;

  public AdmissionControl(
      Scheduler scheduler,
      ReplicaPool replicas,
      VersionVector versions,
      BarrierBatcher barriers,
      Duration targetLag) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.versions = versions;
    this.barriers = barriers;
    targetLagNanos = targetLag.toNanos();
    adjustmentNanos = scheduler.getNanoTime();
  }

  /** Admits an update at once, if the limit allows it and none is waiting. */
  public boolean tryAdmit() {
    update();
    return waiters.isEmpty() && tryTakePermit();
  }

  /** Runs {@code callback} when an update that {@link #tryAdmit} refused is admitted. */
  public Cancellable await(Runnable callback) {
    waiters.add(callback);
    scheduleTick();
    return () -> waiters.remove(callback);
  }

  private boolean tryTakePermit() {
    if (Double.isFinite(rate)) {
      if (permits < 1) {
        return false;
      }
      permits--;
    }
    admittedCount++;
    return true;
  }

  private void scheduleTick() {
    if (!isTickScheduled && !waiters.isEmpty()) {
      isTickScheduled = true;
      scheduler.schedule(TICK_INTERVAL, this::admitWaiters);
    }
  }

  private void admitWaiters() {
    update();
    while (!waiters.isEmpty() && tryTakePermit()) {
      Runnable waiter = waiters.iterator().next();
      waiters.remove(waiter);
      waiter.run();
    }
    isTickScheduled = false;
    scheduleTick();
  }

  private void update() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - adjustmentNanos
        >= ADJUSTMENT_INTERVAL_NANOS + ROUND_TRIPS_OF_FEEDBACK * barriers.getRoundTripNanos()) {
      adjustRate(admittedCount * NANOS_PER_SECOND / (nowNanos - adjustmentNanos));
      adjustmentNanos = nowNanos;
      admittedCount = 0;
    }
    if (Double.isFinite(rate)) {
      permits =
          Math.min(
              1 + rate * BURST_SECONDS,
              permits + rate * (nowNanos - refillNanos) / NANOS_PER_SECOND);
    }
    refillNanos = nowNanos;
  }

  private void adjustRate(double admittedRate) {
    ReplicaConnection reference = replicas.findLagReference();
    boolean hasBacklog =
        reference != null
            && versions.getCommittedVersion() - reference.getAppliedVersion()
                >= MIN_BACKLOG_VERSIONS;
    long lagNanos = reference != null && hasBacklog ? reference.getLagNanos() : 0;
    long allowedNanos = Math.max(targetLagNanos, ROUND_TRIPS_OF_LAG * barriers.getRoundTripNanos());
    if (lagNanos <= allowedNanos) {
      rate =
          waiters.isEmpty() && rate > 2 * admittedRate
              ? Double.POSITIVE_INFINITY
              : rate * INCREASE_FACTOR + MIN_RATE / 4;
    } else if (lagNanos >= previousLagNanos) {
      double factor =
          Math.min(
              MAX_DECREASE_FACTOR,
              Math.max(MIN_DECREASE_FACTOR, Math.sqrt((double) allowedNanos / lagNanos)));
      rate = Math.max(MIN_RATE, Math.min(rate, admittedRate) * factor);
    }
    previousLagNanos = lagNanos;
  }
}
