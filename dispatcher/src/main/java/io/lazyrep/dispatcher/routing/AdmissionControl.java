package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.BarrierBatcher;
import io.lazyrep.dispatcher.barrier.VersionVector;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the rate of updates while the replicas that serve traffic cannot apply them in time,
 * because apply lag is read latency. Reads are never limited.
 */
public final class AdmissionControl {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(2);
  private static final long UPDATE_INTERVAL_NANOS = 1_500_000;

  /** A shorter backlog comes from a few large writesets, which a lower rate would not help. */
  private static final long MIN_BACKLOG_VERSIONS = 16;

  /**
   * The measured lag includes the stream's and the heartbeat's way through the network, and commits
   * arrive in batches of one round trip. A lower rate would shorten none of that.
   */
  private static final int ROUND_TRIPS_OF_LAG = 5;

  /**
   * Between hosts the target is this many round trips, up to a limit. The limit makes it equal for
   * dispatchers at different distances, of which the nearest would otherwise starve. See
   * journal/admission-control.md.
   */
  private static final int ROUND_TRIPS_OF_LAG_BETWEEN_HOSTS = 20;

  private static final long MAX_LAG_BETWEEN_HOSTS_NANOS = 60_000_000;

  private final boolean spansHosts;
  private final Scheduler scheduler;
  private final ReplicaPool replicas;
  private final VersionVector versions;
  private final BarrierBatcher barriers;
  private final long targetLagNanos;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private final UpdateRateLimit limit;
  private boolean isTickScheduled;
  private long updateNanos;

  public AdmissionControl(
      Scheduler scheduler,
      ReplicaPool replicas,
      VersionVector versions,
      BarrierBatcher barriers,
      Duration targetLag,
      boolean spansHosts) {
    this.spansHosts = spansHosts;
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.versions = versions;
    this.barriers = barriers;
    targetLagNanos = targetLag.toNanos();
    updateNanos = scheduler.getNanoTime();
    limit = new UpdateRateLimit(updateNanos);
  }

  /** Admits an update at once, if the limit allows it and none is waiting. */
  public boolean tryAdmit() {
    update();
    return waiters.isEmpty() && limit.tryAcquirePermit();
  }

  /** Runs {@code callback} when an update that {@link #tryAdmit} refused is admitted. */
  public Cancellable await(Runnable callback) {
    waiters.add(callback);
    scheduleTick();
    return () -> waiters.remove(callback);
  }

  private void scheduleTick() {
    if (!isTickScheduled && !waiters.isEmpty()) {
      isTickScheduled = true;
      scheduler.schedule(TICK_INTERVAL, this::admitWaiters);
    }
  }

  private void admitWaiters() {
    update();
    while (!waiters.isEmpty() && limit.tryAcquirePermit()) {
      Runnable waiter = waiters.iterator().next();
      waiters.remove(waiter);
      waiter.run();
    }
    isTickScheduled = false;
    scheduleTick();
  }

  private void update() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - updateNanos >= UPDATE_INTERVAL_NANOS) {
      updateNanos = nowNanos;
      limit.update(nowNanos, computeLagRatio());
    }
  }

  private double computeLagRatio() {
    ReplicaConnection reference = replicas.findLagReference();
    if (reference == null
        || versions.getCommittedVersion() - reference.getAppliedVersion() < MIN_BACKLOG_VERSIONS) {
      return 0;
    }
    long roundTripNanos = barriers.getRoundTripNanos();
    long allowedNanos = Math.max(targetLagNanos, ROUND_TRIPS_OF_LAG * roundTripNanos);
    if (spansHosts) {
      allowedNanos =
          Math.max(
              allowedNanos,
              Math.min(
                  MAX_LAG_BETWEEN_HOSTS_NANOS, ROUND_TRIPS_OF_LAG_BETWEEN_HOSTS * roundTripNanos));
    }
    return (double) reference.getLagNanos() / Math.max(1, allowedNanos);
  }
}
