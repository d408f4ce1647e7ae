package io.lazyrep.dispatcher.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Confines old snapshots to a few replicas. An old snapshot stops the pruning of row versions,
 * which slows both apply and reads, so its replica is <em>reserved</em>: it gets the transactions
 * that are expected to be long, and others only if the remaining replicas are saturated. In a large
 * cluster, so is a replica that a backup or a rebuild reads.
 *
 * <p>Ages are counted in versions, because a snapshot does no harm while nothing is updated. See
 * journal/old-snapshots.md.
 */
final class LongTransactionRouting {
  /** A shorter transaction is never long, so that a busy cluster does not classify all as such. */
  private static final long MIN_LONG_NANOS = 1_000_000_000;

  /** At most one in this many replicas is reserved, or one of two or three. */
  private static final int REPLICAS_PER_RESERVED = 4;

  /** A copy can take hours, for which a smaller cluster would lose too much capacity. */
  private static final int MIN_REPLICAS_TO_SPARE_SOURCE = 8;

  /** The expected wait that it is worth not to reserve a further replica. */
  private static final long UNRESERVED_BIAS_NANOS = 3_000_000;

  private static final long RATE_INTERVAL_NANOS = 1_000_000_000;

  private final long oldAgeVersions;
  private List<ReplicaConnection> targets = List.of();
  private long rateSampleNanos;
  private long rateSampleVersion;
  private double versionsPerNano;

  /** An {@code oldAgeVersions} of 0 disables the policy. */
  LongTransactionRouting(long oldAgeVersions, long nowNanos) {
    this.oldAgeVersions = oldAgeVersions;
    rateSampleNanos = nowNanos;
  }

  /** Must be called periodically. Event loops agree, because they get the same heartbeats. */
  void update(ReplicaConnection[] members, long nowNanos) {
    if (oldAgeVersions == 0) {
      return;
    }
    List<ReplicaConnection> serving = new ArrayList<>(Arrays.asList(members));
    serving.removeIf(member -> !member.isServing());
    int limit = serving.size() < 2 ? 0 : Math.max(1, serving.size() / REPLICAS_PER_RESERVED);
    List<ReplicaConnection> reserved =
        serving.stream()
            .filter(
                member ->
                    needsReservation(member, nowNanos)
                        || (member.hasOpenImage()
                            && serving.size() >= MIN_REPLICAS_TO_SPARE_SOURCE))
            .sorted(Comparator.comparingLong(ReplicaConnection::getOldestSnapshotVersion))
            .limit(limit)
            .toList();
    for (ReplicaConnection member : members) {
      member.setReserved(reserved.contains(member));
    }
    // Packing uses the last replicas of a host least.
    Collections.reverse(serving);
    serving.sort(Comparator.comparing(member -> !member.isReserved()));
    targets = List.copyOf(serving.subList(0, limit));
    updateCommitRate(serving, nowNanos);
  }

  /** Whether a snapshot would be old after {@code durationNanos} at the current commit rate. */
  boolean isLong(long durationNanos) {
    return durationNanos >= MIN_LONG_NANOS
        && oldAgeVersions > 0
        && durationNanos * versionsPerNano >= oldAgeVersions;
  }

  /** Returns null if none of the replicas for long transactions can take one. */
  @Nullable ReplicaConnection chooseReplica(
      long requiredVersion, @Nullable ReplicaConnection excluded, long nowNanos) {
    ReplicaConnection best = null;
    long bestWaitNanos = Long.MAX_VALUE;
    for (ReplicaConnection target : targets) {
      long waitNanos =
          target.estimateWaitNanos(requiredVersion, nowNanos)
              + (target.isReserved() ? 0 : UNRESERVED_BIAS_NANOS);
      if (target != excluded && target.canStartLong(nowNanos) && waitNanos < bestWaitNanos) {
        best = target;
        bestWaitNanos = waitNanos;
      }
    }
    return best;
  }

  /** A reservation outlasts its snapshot until the replica has applied its backlog. */
  private boolean needsReservation(ReplicaConnection member, long nowNanos) {
    return member.getAppliedVersion() - member.getOldestSnapshotVersion() >= oldAgeVersions
        || (member.isReserved() && !member.isHealthy(nowNanos));
  }

  private void updateCommitRate(List<ReplicaConnection> serving, long nowNanos) {
    if (nowNanos - rateSampleNanos >= RATE_INTERVAL_NANOS) {
      long version =
          serving.stream().mapToLong(ReplicaConnection::getAppliedVersion).max().orElse(0);
      versionsPerNano =
          rateSampleVersion == 0
              ? 0
              : (double) (version - rateSampleVersion) / (nowNanos - rateSampleNanos);
      rateSampleVersion = version;
      rateSampleNanos = nowNanos;
    }
  }
}
