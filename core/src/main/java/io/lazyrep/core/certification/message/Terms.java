package io.lazyrep.core.certification.message;

/**
 * The two parts of a Raft term. The high bits identify the history: the order of commits in which a
 * version has one meaning. A cluster starts in history 0, and moves to one above those of the
 * remaining certifiers when an operator accepts a loss of commits. Raft then spreads that id as it
 * does any higher term.
 */
public final class Terms {
  private static final int ELECTION_BITS = 30;

  /** Of the 33 bits of a history id. The others allow for 400 accepted losses. */
  private static final long TAG_COUNT = 1 << 24;

  private Terms() {}

  public static long getHistoryId(long term) {
    return term >> ELECTION_BITS;
  }

  public static long getFirstTerm(long historyId) {
    return historyId << ELECTION_BITS;
  }

  public static long getFirstTermOfNextHistory(long term) {
    return getFirstTerm(getHistoryId(term) + 1);
  }

  /** Selects the lowest history from that of {@code term} on whose id ends like {@code tag}. */
  public static long getFirstTermOfTaggedHistory(long term, long tag) {
    long historyId = getHistoryId(term);
    return getFirstTerm(historyId + Math.floorMod(tag - historyId, TAG_COUNT));
  }

  /**
   * Returns the number of {@code term} within its history. A negative term is returned as it is.
   */
  public static long getElectionCount(long term) {
    return term % (1L << ELECTION_BITS);
  }
}
