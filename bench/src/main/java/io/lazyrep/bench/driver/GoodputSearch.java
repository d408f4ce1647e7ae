package io.lazyrep.bench.driver;

/** Chooses the offered rates of a goodput search: it brackets the limit, then bisects. */
public final class GoodputSearch {
  private static final double FIRST_SHARE_OF_PEAK = 0.8;
  private static final double GROWTH_FACTOR = 1.2;
  private static final double REDUCTION_FACTOR = 0.6;
  private static final double PRECISION = 1.04;
  private static final int MAX_STEPS = 12;

  private double highestPassed;
  private double lowestFailed = Double.POSITIVE_INFINITY;
  private double rate;
  private int stepCount;

  public GoodputSearch(double closedLoopRate) {
    rate = closedLoopRate * FIRST_SHARE_OF_PEAK;
  }

  public boolean isFinished() {
    return stepCount == MAX_STEPS || rate < 1 || lowestFailed <= highestPassed * PRECISION;
  }

  /** Returns the rate to offer next. It is above every rate that has passed. */
  public double getRate() {
    return rate;
  }

  public void recordResult(boolean passed) {
    stepCount++;
    if (passed) {
      highestPassed = rate;
    } else {
      lowestFailed = rate;
    }
    if (Double.isInfinite(lowestFailed)) {
      rate *= GROWTH_FACTOR;
    } else if (highestPassed == 0) {
      rate *= REDUCTION_FACTOR;
    } else {
      rate = (highestPassed + lowestFailed) / 2;
    }
  }
}
