package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.lease.Lease;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * The recent epochs that one event loop has seen, and the minimum term of the current one. A home
 * is <em>contested</em> if it was named after this loop last heard from it. Another loop then
 * reaches it, and may not reach this loop's successor. See journal/lease-epochs.md.
 */
final class HomeTerms {
  private static final long MIN_TERM_NANOS = 1_000_000_000L;

  /** Below the default start timeout, so that both sides of a partition commit in turns. */
  private static final long MAX_TERM_NANOS = 4_000_000_000L;

  private static final long RETENTION_NANOS = 120_000_000_000L;
  private static final int MAX_ENDED_TERM_COUNT = 64;

  private record EndedTerm(String homeId, long endNanos, boolean wasContested) {}

  /** Oldest first. */
  private final Deque<EndedTerm> endedTerms = new ArrayDeque<>();

  private Lease current = Lease.NONE;

  /** When this loop learned of the current epoch. */
  private long observedNanos;

  /** A time at which the current epoch had not begun. */
  private OptionalLong earliestStartNanos = OptionalLong.empty();

  private boolean isContested;

  /** {@code previousBarrierNanos} is the send time of the last barrier without {@code lease}. */
  void recordLease(Lease lease, OptionalLong previousBarrierNanos, long nowNanos) {
    if (lease.epoch() == current.epoch()) {
      return;
    }
    endedTerms.add(new EndedTerm(current.homeId(), nowNanos, isContested));
    if (endedTerms.size() > MAX_ENDED_TERM_COUNT) {
      endedTerms.remove();
    }
    current = lease;
    observedNanos = nowNanos;
    earliestStartNanos = previousBarrierNanos;
    isContested = false;
  }

  /** Records and returns whether {@code home}, which has failed for this loop, is contested. */
  boolean checkContested(ReplicaConnection home, long nowNanos) {
    endedTerms.removeIf(term -> nowNanos - term.endNanos() > RETENTION_NANOS);
    isContested =
        earliestStartNanos.isPresent()
            && home.getLastMessageNanos() - earliestStartNanos.getAsLong() < 0;
    return isContested;
  }

  /** Whether a contested home has had its minimum term, which doubles with each earlier one. */
  boolean hasMinimumTermEnded(long nowNanos) {
    long termNanos = MIN_TERM_NANOS;
    for (EndedTerm term : endedTerms) {
      termNanos = term.wasContested() ? Math.min(MAX_TERM_NANOS, 2 * termNanos) : termNanos;
    }
    return nowNanos - observedNanos >= termNanos;
  }

  /** Returns the time since {@code replica} was last the home, or the maximum if it was not. */
  long getNanosSinceTerm(ReplicaConnection replica, long nowNanos) {
    return endedTerms.stream()
        .filter(term -> term.homeId().equals(replica.getId()))
        .mapToLong(term -> nowNanos - term.endNanos())
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
