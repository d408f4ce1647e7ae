package io.lazyrep.engine.postgres.analysis;

import java.time.Duration;

/**
 * Whether the statements of one shape are short enough to delay a group. A busy machine makes many
 * short runs look slow, so only a very slow run counts against it.
 */
public final class ShapeSpeed {
  private static final long SHORT_NANOS = Duration.ofMillis(1).toNanos();
  private static final long SLOW_NANOS = Duration.ofMillis(20).toNanos();
  private static final long LONG_NANOS = Duration.ofMillis(100).toNanos();
  private static final int REQUIRED_SHORT_RUNS = 8;

  private int shortRunCount;
  private boolean wasLastRunLong = true;

  public void recordRun(long durationNanos, boolean isOutputLarge) {
    wasLastRunLong = isOutputLarge || durationNanos > LONG_NANOS;
    if (isOutputLarge || durationNanos > SLOW_NANOS) {
      reset();
    } else if (durationNanos < SHORT_NANOS && !isShort()) {
      shortRunCount++;
    }
  }

  public void reset() {
    shortRunCount = 0;
  }

  /** Whether the next run can take too long to delay parallel apply, or there has been none. */
  public boolean mayRunLong() {
    return wasLastRunLong;
  }

  public boolean isShort() {
    return shortRunCount >= REQUIRED_SHORT_RUNS;
  }
}
