package io.lazyrep.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;

/** Polls for a short time before the event loop sleeps, while events come in quick succession. */
final class BusyPollStrategy implements SelectStrategy {
  private final long pollNanos;
  private long sleepStartNanos;
  private long deadlineNanos;
  private boolean hasSlept;
  private boolean hasWorked;
  private boolean isBusy;

  BusyPollStrategy(long pollNanos) {
    this.pollNanos = pollNanos;
  }

  @Override
  public int calculateStrategy(IntSupplier selectSupplier, boolean hasTasks) throws Exception {
    long nowNanos = System.nanoTime();
    if (hasSlept) {
      isBusy = nowNanos - sleepStartNanos < 4 * pollNanos;
    }
    if (hasSlept || hasWorked) {
      deadlineNanos = nowNanos + pollNanos;
    }
    hasSlept = !hasTasks && !(isBusy && nowNanos - deadlineNanos < 0);
    if (hasSlept) {
      sleepStartNanos = nowNanos;
      return SELECT;
    }
    int readyCount = selectSupplier.get();
    hasWorked = hasTasks || readyCount > 0;
    return readyCount;
  }
}
