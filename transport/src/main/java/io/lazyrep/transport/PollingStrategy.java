package io.lazyrep.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Polls for a short time before an event loop sleeps, while events come in quick succession and the
 * machine has spare cores. A wake-up costs both threads more than a statement's own work. See
 * journal/interactive-transaction-cost.md.
 */
final class PollingStrategy implements SelectStrategy {
  static final long POLL_NANOS = 300_000;

  /** After a longer sleep, the next event will probably not arrive during a poll either. */
  static final long MAX_SLEEP_NANOS = 2 * POLL_NANOS;

  private final LongSupplier clock;
  private final BooleanSupplier hasSpareCores;
  private long sleepStartNanos;
  private long deadlineNanos;
  private boolean hasSlept;
  private boolean hasWorked;
  private boolean isBusy;

  PollingStrategy(LongSupplier clock, BooleanSupplier hasSpareCores) {
    this.clock = clock;
    this.hasSpareCores = hasSpareCores;
  }

  @Override
  public int calculateStrategy(IntSupplier selectSupplier, boolean hasTasks) throws Exception {
    long nowNanos = clock.getAsLong();
    if (hasSlept) {
      isBusy = nowNanos - sleepStartNanos < MAX_SLEEP_NANOS;
    }
    if (hasSlept || hasWorked) {
      deadlineNanos = nowNanos + POLL_NANOS;
    }
    hasSlept =
        !hasTasks && !(isBusy && nowNanos - deadlineNanos < 0 && hasSpareCores.getAsBoolean());
    if (hasSlept) {
      sleepStartNanos = nowNanos;
      return SELECT;
    }
    int readyCount = selectSupplier.get();
    hasWorked = hasTasks || readyCount > 0;
    return readyCount;
  }
}
