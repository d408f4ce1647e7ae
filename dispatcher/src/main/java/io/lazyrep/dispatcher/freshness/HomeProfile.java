package io.lazyrep.dispatcher.freshness;

/**
 * How often the interactive transactions with one statement went on to need the home replica. It
 * only predicts. Its clock is the count of ended transactions.
 */
public final class HomeProfile {
  private static final int WARM_UP_COUNT = 8;
  private static final int NEED_RETENTION_COUNT = 1000;
  private static final int FAILED_MOVE_RETENTION_COUNT = 100_000;
  private static final int RATIO_WINDOW = 64;

  private long endedCount;
  private long needExpiry = WARM_UP_COUNT;
  private long failedMoveExpiry;
  private double needRatio = 1;

  /** Whether one of the recent transactions has needed the home, or few have ended. */
  public boolean mayNeedHome() {
    return endedCount < needExpiry;
  }

  /** Whether to start at home, instead of moving there after the first reads. */
  public boolean startsAtHome() {
    return mayNeedHome() && (needRatio >= 0.5 || endedCount < failedMoveExpiry);
  }

  public void recordEnd(boolean neededHome) {
    endedCount++;
    needRatio += ((neededHome ? 1 : 0) - needRatio) / RATIO_WINDOW;
    needExpiry = neededHome ? endedCount + NEED_RETENTION_COUNT : needExpiry;
  }

  public void recordFailedMove() {
    failedMoveExpiry = endedCount + FAILED_MOVE_RETENTION_COUNT;
    needExpiry = endedCount + NEED_RETENTION_COUNT;
  }
}
