package io.lazyrep.certifier.handover;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the round trips from a follower to its leader with those to the other followers. The
 * follower's own delays, and a load on all nodes, lengthen both and so prove nothing.
 */
final class LeaderComparison {
  private static final double MIN_SLOW_SHARE = 0.375;

  /** One pause below the default election timeout affects fewer consecutive rounds. */
  private static final int MIN_SLOW_SPAN_ROUNDS = 23;

  /** The other followers show how noisy the machines are, which needs a longer history. */
  private static final int FOLLOWER_ROUND_COUNT = 256;

  /** The leader must be the slower side this many times as often as the other followers. */
  private static final int MIN_SLOW_RATIO = 5;

  private static final long MIN_EXCESS_NANOS = 5_000_000;

  /** A round is evaluated when this many later ones have started. */
  private static final int OPEN_ROUND_COUNT = 4;

  private record Round(long sendNanos, Map<String, Long> roundTripNanosByPeer) {}

  private final String leaderId;
  private final List<String> otherFollowerIds;
  private final Deque<Round> openRounds = new ArrayDeque<>();

  private final BitSet slowFollowerRounds = new BitSet();
  private int nextFollowerRound;

  /** One bit for each round, the latest being the lowest. */
  private long slowLeaderBits;

  private long meanLeaderNanos;

  LeaderComparison(String leaderId, List<String> peerIds) {
    this.leaderId = leaderId;
    otherFollowerIds = peerIds.stream().filter(id -> !id.equals(leaderId)).toList();
  }

  void startRound(long nowNanos) {
    if (openRounds.size() == OPEN_ROUND_COUNT) {
      evaluateRound(openRounds.remove(), nowNanos);
    }
    openRounds.add(new Round(nowNanos, new HashMap<>()));
  }

  void recordReply(String peerId, long sendNanos, long nowNanos) {
    for (Round round : openRounds) {
      if (round.sendNanos() == sendNanos) {
        round.roundTripNanosByPeer().put(peerId, nowNanos - sendNanos);
      }
    }
  }

  /** The short window detects a steady delay early, and the long one repeated long pauses. */
  boolean isLeaderSlow() {
    return isLeaderSlowInLast(Long.SIZE / 2) || isLeaderSlowInLast(Long.SIZE);
  }

  private boolean isLeaderSlowInLast(int roundCount) {
    long bits = slowLeaderBits << (Long.SIZE - roundCount);
    int spanRounds = Long.SIZE - Long.numberOfLeadingZeros(bits) - Long.numberOfTrailingZeros(bits);
    double followerShare = (double) slowFollowerRounds.cardinality() / FOLLOWER_ROUND_COUNT;
    return spanRounds >= MIN_SLOW_SPAN_ROUNDS
        && Long.bitCount(bits)
            >= roundCount * Math.max(MIN_SLOW_SHARE, MIN_SLOW_RATIO * followerShare);
  }

  long getMeanLeaderNanos() {
    return meanLeaderNanos;
  }

  private void evaluateRound(Round round, long nowNanos) {
    Map<String, Long> roundTrips = round.roundTripNanosByPeer();
    long unansweredNanos = nowNanos - round.sendNanos();
    long leaderNanos = roundTrips.getOrDefault(leaderId, unansweredNanos);
    // The median is the round trip to the last member of a quorum without the leader.
    long followerNanos =
        otherFollowerIds.stream()
            .mapToLong(id -> roundTrips.getOrDefault(id, unansweredNanos))
            .sorted()
            .toArray()[otherFollowerIds.size() / 2];
    slowLeaderBits = slowLeaderBits << 1 | (isSlower(leaderNanos, followerNanos) ? 1 : 0);
    slowFollowerRounds.set(nextFollowerRound, isSlower(followerNanos, leaderNanos));
    nextFollowerRound = (nextFollowerRound + 1) % FOLLOWER_ROUND_COUNT;
    meanLeaderNanos += (leaderNanos - meanLeaderNanos) / 16;
  }

  private static boolean isSlower(long nanos, long referenceNanos) {
    return nanos > MIN_EXCESS_NANOS + 2 * referenceNanos;
  }
}
