package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.model.LoopContext;
import java.util.Comparator;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Decides whether a replica can be the home, and chooses the successor of one that cannot. */
final class HomeHealth {
  /** A home that trails the commits by more than this gives way to a healthy replica. */
  private static final long MAX_LAG_NANOS = 2_000_000_000L;

  /** The limit for a home that applies nothing. Its writers then commit elsewhere within 2 s. */
  private static final long MAX_APPLY_STALL_NANOS = 1_400_000_000L;

  /** After a partition, the links of a loop recover one by one within about this time. */
  private static final long RECONNECTION_NANOS = 1_000_000_000L;

  private final HomeTerms terms = new HomeTerms();
  private final Scheduler scheduler;
  private final ReplicaPool replicas;
  private final long replicaTimeoutNanos;
  private final long startNanos;

  HomeHealth(LoopContext loop, ReplicaPool replicas) {
    scheduler = loop.scheduler();
    this.replicas = replicas;
    replicaTimeoutNanos = loop.timeouts().replicaNanos();
    startNanos = scheduler.getNanoTime();
  }

  /** As {@link HomeTerms#recordLease}. */
  void recordLease(Lease lease, OptionalLong previousBarrierNanos) {
    terms.recordLease(lease, previousBarrierNanos, scheduler.getNanoTime());
  }

  /**
   * Returns null if no replica may replace {@code failedHome} yet. That is null if no member is the
   * home.
   */
  @Nullable ReplicaConnection chooseSuccessor(
      @Nullable ReplicaConnection failedHome, @Nullable ReplicaConnection currentReplica) {
    if (failedHome == null) {
      return findPreferred(currentReplica);
    }
    long nowNanos = scheduler.getNanoTime();
    ReplicaConnection successor;
    if (terms.checkContested(failedHome, nowNanos)) {
      successor = terms.hasMinimumTermEnded(nowNanos) ? findLeastRecentHome(nowNanos) : null;
    } else {
      successor = findPreferred(currentReplica);
    }
    long stableNanos = nowNanos - RECONNECTION_NANOS;
    boolean isReconnecting =
        (successor != null && !successor.hasContactSince(stableNanos))
            // Its delayed heartbeats can report a lag that has ended.
            || (failedHome.isServing() && !failedHome.hasContactSince(stableNanos));
    return isReconnecting ? null : successor;
  }

  /** A recent home is one that another loop may have replaced because it does not reach it. */
  private @Nullable ReplicaConnection findLeastRecentHome(long nowNanos) {
    return replicas.listServing().stream()
        .filter(replica -> !hasFailed(replica))
        .max(Comparator.comparingLong(replica -> terms.getNanosSinceTerm(replica, nowNanos)))
        .orElse(null);
  }

  /**
   * Prefers {@code currentReplica}, and then the first healthy replica, which routing prefers too.
   */
  private @Nullable ReplicaConnection findPreferred(@Nullable ReplicaConnection currentReplica) {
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

  @Nullable ReplicaConnection findHealthy() {
    long nowNanos = scheduler.getNanoTime();
    return replicas.listServing().stream()
        .filter(replica -> replica.isHealthy(nowNanos) && !replica.isReserved())
        .findFirst()
        .orElse(null);
  }
}
