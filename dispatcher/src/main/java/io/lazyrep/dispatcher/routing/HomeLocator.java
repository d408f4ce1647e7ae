package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.model.LoopContext;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells one event loop which replica is the home, and whether that has failed. */
public abstract sealed class HomeLocator permits HomeTracker, LeaseTracker {
  /** A home that trails the commits by more than this gives way to a healthy replica. */
  private static final long MAX_LAG_NANOS = 2_000_000_000L;

  /** The limit for a home that applies nothing. Its writers then commit elsewhere within 2 s. */
  private static final long MAX_APPLY_STALL_NANOS = 1_400_000_000L;

  final Scheduler scheduler;
  final ReplicaPool replicas;
  final long replicaTimeoutNanos;
  private final boolean hasRowLocks;
  private final long startNanos;

  HomeLocator(LoopContext loop, ReplicaPool replicas, boolean hasRowLocks) {
    scheduler = loop.scheduler();
    this.replicas = replicas;
    this.hasRowLocks = hasRowLocks;
    replicaTimeoutNanos = loop.timeouts().replicaNanos();
    startNanos = scheduler.getNanoTime();
  }

  /** The home that the latest barrier has reported, or empty. */
  public abstract String getHomeId();

  /** Whether the engine has row locks and READ COMMITTED. */
  public boolean isEnabled() {
    return hasRowLocks;
  }

  /** Returns null if there is no home, or if it has failed. */
  public @Nullable ReplicaConnection findHome() {
    ReplicaConnection home = replicas.find(getHomeId());
    return home == null || hasFailed(home) ? null : home;
  }

  /**
   * Returns the home, or if there is none and {@code expectsClaim} the one that a claim would name.
   */
  public Optional<String> findLikelyHomeId(boolean expectsClaim) {
    ReplicaConnection home = findHome();
    return Optional.ofNullable(home == null && expectsClaim ? findHealthy() : home)
        .map(ReplicaConnection::getId);
  }

  /**
   * Prefers {@code currentReplica}, and then the first healthy replica, which routing prefers too.
   */
  @Nullable ReplicaConnection chooseSuccessor(@Nullable ReplicaConnection currentReplica) {
    if (currentReplica != null && !hasFailed(currentReplica)) {
      return currentReplica;
    }
    ReplicaConnection healthy = findHealthy();
    return healthy != null
        ? healthy
        : replicas.listServing().stream()
            .filter(replica -> !hasFailed(replica))
            .findFirst()
            .orElse(null);
  }

  /** A change of the home aborts lock holders, so a short silence or lag is no failure. */
  boolean hasFailed(ReplicaConnection replica) {
    long nowNanos = scheduler.getNanoTime();
    if (!replica.isServing() && !replica.keepsHome()) {
      // The links of a new loop may not be open yet.
      return nowNanos - startNanos > replicaTimeoutNanos;
    }
    boolean isBehind =
        replica.getLagNanos() > MAX_LAG_NANOS
            || replica.getApplyStallNanos() > MAX_APPLY_STALL_NANOS;
    return replica.getOverdueNanos(nowNanos) > replicaTimeoutNanos
        || ((isBehind || !replica.hasLeaderContact()) && findHealthy() != null);
  }

  private @Nullable ReplicaConnection findHealthy() {
    long nowNanos = scheduler.getNanoTime();
    return replicas.listServing().stream()
        .filter(replica -> replica.isHealthy(nowNanos) && !replica.isReserved())
        .findFirst()
        .orElse(null);
  }
}
