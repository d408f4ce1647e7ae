package io.lazyrep.dispatcher.contention;

/**
 * The conflict history of the transactions that begin with one statement shape.
 *
 * <p>A shape is contended once a quarter of its recent attempts have lost. The countermeasures hide
 * the conflicts, so that state expires, after a period that doubles each time it is needed again.
 */
public final class Contention {
  private static final double CONTENDED_LOSS_RATIO = 0.25;
  private static final double CONTENDED_WAIT_RATIO = 0.125;
  private static final long MIN_PERIOD_NANOS = 1_000_000_000L;
  private static final long MAX_PERIOD_NANOS = 16_000_000_000L;
  private static final long GROUPING_SUSPENSION_NANOS = 500_000_000;
  private static final double INITIAL_CAPACITY = 32;
  private static final double MAX_CAPACITY = 128;
  private static final double MAX_SKIPPING_CAPACITY = 48;
  private static final double CAPACITY_STEP = 0.25;

  /** Optimistic transactions commit most per second while most of their attempts still lose. */
  private static final double TARGET_LOSS_RATIO = 0.75;

  private static final double TARGET_SKIPPING_LOSS_RATIO = 0.2;

  private final boolean skipsLockedRows;
  private final RowPredictor predictor = new RowPredictor();
  private final MovingAverage lossRatio = new MovingAverage(32);
  private final MovingAverage waitRatio = new MovingAverage(32);
  private double capacity = INITIAL_CAPACITY;
  private long periodNanos;
  private long expiryNanos;
  private long groupingResumeNanos;

  Contention(String shape, long nowNanos) {
    skipsLockedRows = shape.contains(" skip locked");
    expiryNanos = nowNanos;
    groupingResumeNanos = nowNanos;
  }

  boolean isContended(long nowNanos) {
    return nowNanos - expiryNanos < 0;
  }

  /** Whether its transactions avoid each other if they run on one replica and keep their locks. */
  boolean skipsLockedRows() {
    return skipsLockedRows;
  }

  /** How many of its transactions the cluster should run at once. */
  int getCapacity() {
    return (int) capacity;
  }

  RowPredictor getPredictor() {
    return predictor;
  }

  /** A wait for a row's permit stands for a conflict, so frequent waits postpone the expiry. */
  void recordRowPermit(boolean wasBusy, long nowNanos) {
    waitRatio.add(wasBusy);
    if (waitRatio.get() >= CONTENDED_WAIT_RATIO && expiryNanos - nowNanos < MIN_PERIOD_NANOS) {
      expiryNanos = nowNanos + MIN_PERIOD_NANOS;
    }
  }

  boolean isGroupable(long nowNanos) {
    return nowNanos - groupingResumeNanos >= 0;
  }

  /** Keeps its statements out of groups for a short time, since the cause may be transient. */
  void suspendGrouping(long nowNanos) {
    groupingResumeNanos = nowNanos + GROUPING_SUSPENSION_NANOS;
  }

  /** Records a verdict. Only an attempt that held a permit tells whether the capacity is right. */
  void recordAttempt(boolean hasLost, boolean heldPermit, long nowNanos) {
    double loss = hasLost ? 1 : 0;
    if (heldPermit) {
      double target = skipsLockedRows ? TARGET_SKIPPING_LOSS_RATIO : TARGET_LOSS_RATIO;
      double limit = skipsLockedRows ? MAX_SKIPPING_CAPACITY : MAX_CAPACITY;
      capacity = Math.max(1, Math.min(limit, capacity + CAPACITY_STEP * (target - loss)));
    }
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
