package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.StreamResponse;
import java.time.Duration;

/**
 * Decides when a replica takes the writeset stream from a follower. A follower learns of a commit
 * one entry later, but a heavy stream delays every barrier and commit in the leader's network
 * queue. See journal/designs-measured-alone.md.
 */
final class StreamOffload {
  /** The leader's uncompressed output per second above which the followers take over. */
  static final long MAX_LEADER_BYTES = 80 << 20;

  /** Below this, only a large transaction reaches the limit, and too briefly to matter. */
  private static final int MIN_REPLICA_COUNT = 8;

  private static final int TICKS_PER_SECOND =
      (int) Duration.ofSeconds(1).dividedBy(StreamResponse.PROGRESS_INTERVAL);

  /** A follower that trails by more ticks is not used. */
  static final int MAX_LAG_TICKS = 5;

  private final int replicaCount;
  private final long clientId;
  private final long[] recentVersions = new long[MAX_LAG_TICKS];
  private long tick;
  private long byteCount;
  private boolean isActive;

  /** {@code replicaCount} counts replicas on different hosts. {@code clientId} is random. */
  StreamOffload(int replicaCount, long clientId) {
    this.replicaCount = replicaCount;
    this.clientId = clientId;
  }

  void addBytes(long count) {
    byteCount += count;
  }

  /** {@code committedVersion} is the highest that any certifier has reported. */
  void onTick(long committedVersion) {
    recentVersions[(int) (tick++ % MAX_LAG_TICKS)] = committedVersion;
    if (tick % TICKS_PER_SECOND == 0) {
      long limit = isActive ? MAX_LEADER_BYTES / 2 : MAX_LEADER_BYTES;
      isActive = replicaCount >= MIN_REPLICA_COUNT && byteCount * replicaCount > limit;
      byteCount = 0;
    }
  }

  /** Whether a follower that has reported {@code committedVersion} should serve the stream. */
  boolean acceptsFollower(long committedVersion) {
    return isActive && committedVersion >= recentVersions[(int) (tick % MAX_LAG_TICKS)];
  }

  /** Spreads the replicas over the followers. */
  int chooseFollower(int followerCount) {
    return Math.floorMod(clientId, followerCount);
  }
}
