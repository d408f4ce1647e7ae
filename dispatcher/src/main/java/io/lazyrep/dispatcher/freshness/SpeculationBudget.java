package io.lazyrep.dispatcher.freshness;

/**
 * Decides whether the statements of one shape run during their barrier. They always do while fewer
 * than one in four fail validation. If all fail, one in 25 does, which detects a change of the
 * traffic.
 */
public final class SpeculationBudget {
  private static final int SUCCESS_CREDIT = 8;
  private static final int FAILURE_COST = 24;
  private static final int MAX_CREDIT = 8 * FAILURE_COST;

  private int credit = MAX_CREDIT;

  /** Returns whether the next statement may speculate. Each refusal adds one unit of credit. */
  public boolean tryAcquire() {
    if (credit > 0) {
      return true;
    }
    credit++;
    return false;
  }

  public void recordSuccess() {
    credit = Math.min(MAX_CREDIT, credit + SUCCESS_CREDIT);
  }

  public void recordFailure() {
    credit = Math.max(-MAX_CREDIT, credit - FAILURE_COST);
  }
}
