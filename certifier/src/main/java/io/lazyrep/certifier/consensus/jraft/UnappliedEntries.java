package io.lazyrep.certifier.consensus.jraft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the entries that a follower has accepted and not applied, which JRaft holds in memory. A
 * follower that replays its log has a full {@link DeliveryQueue}, and should count toward the
 * quorum nevertheless. JRaft's own limit also counts uncommitted entries, and so could refuse
 * forever the entry that would commit them. Confined to the data reactor.
 */
final class UnappliedEntries {
  private static final long MAX_BYTES = 64 << 20;

  private record Append(long lastIndex, int byteCount) {}

  private final DeliveryQueue deliveries;
  private final Deque<Append> appends = new ArrayDeque<>();
  private long totalBytes;

  UnappliedEntries(DeliveryQueue deliveries) {
    this.deliveries = deliveries;
  }

  /**
   * Returns whether the follower may accept {@code byteCount} bytes that end at {@code lastIndex}.
   */
  boolean tryAdd(long lastIndex, int byteCount) {
    while (!appends.isEmpty() && appends.getFirst().lastIndex() <= deliveries.getQueuedIndex()) {
      totalBytes -= appends.removeFirst().byteCount();
    }
    // A repeated or conflicting request replaces the earlier ones.
    while (!appends.isEmpty() && appends.getLast().lastIndex() >= lastIndex) {
      totalBytes -= appends.removeLast().byteCount();
    }
    if (totalBytes >= MAX_BYTES && deliveries.isFull()) {
      return false;
    }
    appends.addLast(new Append(lastIndex, byteCount));
    totalBytes += byteCount;
    return true;
  }
}
