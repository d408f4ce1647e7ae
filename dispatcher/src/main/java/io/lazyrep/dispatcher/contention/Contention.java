package io.lazyrep.dispatcher.contention;

/**
 * The conflict history of the transactions that begin with one statement shape.
 *
 * <p>A shape is contended once a quarter of its recent attempts have lost. The countermeasures hide
 * the conflicts, so that state expires, after a period that doubles each time it is needed again.
 */
public final class Contention {
  private static final double CONTENDED_LOSS_RATIO = 0.25;
  private static final double FUTILE_MOVE_RATIO = 0.75;
  private static final long MIN_PERIOD_NANOS = 1_000_000_000L;
  private static final long MAX_PERIOD_NANOS = 16_000_000_000L;
  private static final long GROUPING_SUSPENSION_NANOS = 500_000_000;

  private final MovingAverage lossRatio = new MovingAverage(32);
  private final MovingAverage failedMoveRatio = new MovingAverage(32);
  private long periodNanos;
  private long expiryNanos;
  private long groupingResumeNanos;

  Contention(long nowNanos) {
    expiryNanos = nowNanos;
    groupingResumeNanos = nowNanos;
  }

  boolean isContended(long nowNanos) {
    return nowNanos - expiryNanos < 0;
  }

  boolean isGroupable(long nowNanos) {
    return nowNanos - groupingResumeNanos >= 0;
  }

  /** Keeps its statements out of groups for a short time, since the cause may be transient. */
  public void suspendGrouping(long nowNanos) {
    groupingResumeNanos = nowNanos + GROUPING_SUSPENSION_NANOS;
  }

  void recordMove(boolean hasFailed) {
    failedMoveRatio.add(hasFailed);
  }

  /** Whether most replays after a conflict have had other results. */
  boolean hasFutileMoves() {
    return failedMoveRatio.get() >= FUTILE_MOVE_RATIO;
  }

  void recordAttempt(boolean hasLost, long nowNanos) {
    if (isContended(nowNanos)) {
      return;
    }
    lossRatio.add(hasLost);
    if (lossRatio.get() >= CONTENDED_LOSS_RATIO) {
      boolean isRenewal = nowNanos - expiryNanos < periodNanos;
      periodNanos = isRenewal ? Math.min(MAX_PERIOD_NANOS, 2 * periodNanos) : MIN_PERIOD_NANOS;
      expiryNanos = nowNanos + periodNanos;
      lossRatio.set(CONTENDED_LOSS_RATIO / 2);
    }
  }
}
