package io.lazyrep.core.backup;

import java.time.Duration;

/** Estimates when a long operation ends, from its mean rate so far. */
public final class TimeLeft {
  private TimeLeft() {}

  /** Returns the end of a progress line, which is empty while there is no rate. */
  public static String describeTimeLeft(long doneCount, long remainingCount, Duration elapsed) {
    if (doneCount <= 0 || remainingCount <= 0) {
      return "";
    }
    long seconds = elapsed.multipliedBy(remainingCount).dividedBy(doneCount).toSeconds() + 1;
    return ", about " + (seconds < 120 ? seconds + " s" : seconds / 60 + " min") + " left";
  }
}
