package io.lazyrep.dispatcher.barrier;

/**
 * Decides how far apart the barrier rounds and the log entries of one event loop's transactions may
 * be. Both cost CPU on several nodes whatever their size, so a busy cluster should have few.
 *
 * <p>The waits that an interval causes add up to a fixed share of the time that the loop's batches
 * are in progress. By Little's law, a closed loop loses at most that share of its rate. The first
 * few concurrent batches earn no budget, so nothing waits at light load. See journal/pacing.md.
 */
public final class LatencyBudget {
  static final long WINDOW_NANOS = 50_000_000;
  static final long MAX_ROUND_INTERVAL_NANOS = 750_000;
  static final long MAX_ENTRY_INTERVAL_NANOS = 2_000_000;

  /** The share of each of the two kinds of waits. */
  private static final double WAIT_SHARE = 0.4;

  private static final int UNPACED_BATCH_COUNT = 4;

  /** A slow statement is no sign of load. */
  private static final long MAX_STAGE_NANOS = 10_000_000;

  /** An interval that collects fewer commits in the whole cluster saves too little. */
  private static final int MIN_COMMITS_PER_ENTRY = 4;

  private long windowStartNanos;
  private long busyNanos;
  private int barrierCount;
  private int commitCount;
  private long roundIntervalNanos;
  private long entryIntervalNanos;

  LatencyBudget(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Records the time that a batch has spent in a barrier, on a replica or in certification. */
  public void recordStage(long durationNanos) {
    busyNanos += Math.min(durationNanos, MAX_STAGE_NANOS);
  }

  /** Counts a wait for a barrier, and returns the interval that its round may keep. */
  long allotRoundInterval() {
    barrierCount++;
    return roundIntervalNanos;
  }

  /** Counts a commit, and returns the interval that its log entry may keep. */
  public long allotEntryInterval() {
    commitCount++;
    return entryIntervalNanos;
  }

  /** Derives the intervals from the current window if that has ended. */
  void update(long nowNanos, double clusterCommitsPerSecond) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    // A request waits for half of the interval on average.
    double totalNanos =
        2 * WAIT_SHARE * Math.max(0, busyNanos - UNPACED_BATCH_COUNT * elapsedNanos);
    roundIntervalNanos =
        Math.min(MAX_ROUND_INTERVAL_NANOS, (long) (totalNanos / Math.max(1, barrierCount)));
    entryIntervalNanos =
        Math.min(MAX_ENTRY_INTERVAL_NANOS, (long) (totalNanos / Math.max(1, commitCount)));
    if (clusterCommitsPerSecond * entryIntervalNanos / 1e9 < MIN_COMMITS_PER_ENTRY) {
      entryIntervalNanos = 0;
    }
    windowStartNanos = nowNanos;
    busyNanos = 0;
    barrierCount = 0;
    commitCount = 0;
  }
}
