package io.lazyrep.core.certification.message;

/**
 * The two parts of a Raft term. The high bits identify the history: the order of commits in which a
 * version has one meaning. A cluster starts in history 0, and moves to a higher one when an
 * operator accepts a loss of commits. Raft then spreads that id as it does any higher term.
 */
public final class Terms {
  private static final int ELECTION_BITS = 30;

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

  /**
   * Returns the number of {@code term} within its history. A negative term is returned as it is.
   */
  public static long getElectionCount(long term) {
    return term % (1L << ELECTION_BITS);
  }
}
