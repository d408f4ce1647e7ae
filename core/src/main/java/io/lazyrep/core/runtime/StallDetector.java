package io.lazyrep.core.runtime;

import java.time.Duration;

/** Detects that a position in a log is behind its target and does not advance. */
public final class StallDetector {
  private final long maxCheckCount;
  private long lastPosition;
  private long checksWithoutProgress;
  private volatile boolean isStalled;

  public StallDetector(Duration timeout, Duration checkInterval) {
    maxCheckCount = timeout.dividedBy(checkInterval);
  }

  /** Must be called once per {@code checkInterval}: a pause of this process then counts as one. */
  public void recordCheck(long position, long targetPosition) {
    boolean isWaiting = position == lastPosition && position < targetPosition;
    checksWithoutProgress = isWaiting ? checksWithoutProgress + 1 : 0;
    lastPosition = position;
    isStalled = checksWithoutProgress >= maxCheckCount;
  }

  /** May be called from any thread. */
  public boolean isStalled() {
    return isStalled;
  }
}
