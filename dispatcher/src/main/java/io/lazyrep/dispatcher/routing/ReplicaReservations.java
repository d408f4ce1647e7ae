package io.lazyrep.dispatcher.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps traffic away from old snapshots. An old snapshot stops the pruning of row versions, which
 * slows both apply and reads, so its replica is <em>reserved</em>: it gets transactions only if the
 * remaining replicas are saturated. In a large cluster, so is a replica that a backup or a rebuild
 * reads.
 *
 * <p>Ages are counted in versions, because a snapshot does no harm while nothing is updated. See
 * journal/old-snapshots.md.
 */
final class ReplicaReservations {
  /** A shorter transaction is never long, so that a busy cluster does not classify all as such. */
  private static final long MIN_LONG_NANOS = 1_000_000_000;

  /** At most one in this many replicas is reserved, or one of two or three. */
  private static final int REPLICAS_PER_RESERVED = 4;

  /** A copy can take hours, for which a smaller cluster would lose too much capacity. */
  private static final int MIN_REPLICAS_TO_SPARE_SOURCE = 8;

  private static final long RATE_INTERVAL_NANOS = 1_000_000_000;

  private final long oldAgeVersions;
  private long rateSampleNanos;
  private long rateSampleVersion;
  private double versionsPerNano;

  /** An {@code oldAgeVersions} of 0 disables the policy. */
  ReplicaReservations(long oldAgeVersions, long nowNanos) {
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

    updateCommitRate(serving, nowNanos);
  }

  /** Whether a snapshot would be old after {@code durationNanos} at the current commit rate. */
  boolean isLong(long durationNanos) {
    return durationNanos >= MIN_LONG_NANOS
        && oldAgeVersions > 0
        && durationNanos * versionsPerNano >= oldAgeVersions;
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
