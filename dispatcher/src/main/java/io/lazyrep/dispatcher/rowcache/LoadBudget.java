package io.lazyrep.dispatcher.rowcache;

/**
 * Limits the loads of one event loop, each of which is a further query. Hits pay for them, and so
 * to a small degree do repeated misses of a scope. Traffic without either only uses up the initial
 * credit.
 */
final class LoadBudget {
  private static final int LOAD_COST = 16;
  private static final int FAILURE_COST = 8 * LOAD_COST;
  private static final int HIT_CREDIT = 8;
  private static final int REPEATED_MISS_CREDIT = 2;
  private static final int MAX_CREDIT = 1024 * LOAD_COST;
  private static final int MAX_RUNNING_COUNT = 32;

  private int credit = MAX_CREDIT;
  private int runningCount;

  void recordHit() {
    credit = Math.min(MAX_CREDIT, credit + HIT_CREDIT);
  }

  /** Returns whether the scope may be loaded. */
  boolean recordRepeatedMiss() {
    credit = Math.min(MAX_CREDIT, credit + REPEATED_MISS_CREDIT);
    return credit >= LOAD_COST && runningCount < MAX_RUNNING_COUNT;
  }

  /** Whether a scope may be loaded at its first miss. */
  boolean hasSurplus() {
    return credit >= MAX_CREDIT / 8 && runningCount < MAX_RUNNING_COUNT;
  }

  /** Each scope beyond the first costs one credit, because it needs no query of its own. */
  void recordStart(int scopeCount) {
    credit -= LOAD_COST + scopeCount - 1;
    runningCount++;
  }

  /** {@code isFailure} includes a scope that is too large. */
  void recordEnd(boolean isFailure) {
    credit -= isFailure ? FAILURE_COST : 0;
    runningCount--;
  }
}
