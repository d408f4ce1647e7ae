package io.lazyrep.core.changestream;

/**
 * Maps versions to the log sequence numbers (LSN) of PostgreSQL's replication protocol. Each
 * version has 65,536 of them: its changes, the start of its commit record, and that record's end.
 */
public final class Lsn {
  private static final int VERSION_SHIFT = 16;
  private static final int END_OFFSET = (1 << VERSION_SHIFT) - 1;

  private Lsn() {}

  /**
   * {@code changeIndex} counts from 0. The changes beyond the version's range share its last LSN.
   */
  public static long ofChange(long version, long changeIndex) {
    return Math.min((version << VERSION_SHIFT) + 1 + changeIndex, ofCommit(version) - 1);
  }

  public static long ofCommit(long version) {
    return ofEnd(version) - 1;
  }

  public static long ofEnd(long version) {
    return (version << VERSION_SHIFT) + END_OFFSET;
  }

  /** Returns the last version that ends at or before the unsigned {@code lsn}, or -1. */
  public static long getCompletedVersion(long lsn) {
    return (lsn >>> VERSION_SHIFT) - ((lsn & END_OFFSET) == END_OFFSET ? 0 : 1);
  }

  public static String format(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }
}
