package io.lazyrep.core.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a task that polls for a deadline, which can move. It belongs to one scheduler. */
public final class DeadlineTimer {
  private final Scheduler scheduler;
  private final Runnable task;
  private @Nullable Cancellable timer;
  private long timerDeadlineNanos;

  public DeadlineTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /**
   * Returns true if {@code deadlineNanos} has passed. Otherwise the task will run at that time or
   * earlier.
   */
  public boolean checkDeadline(long deadlineNanos) {
    long delayNanos = deadlineNanos - scheduler.getNanoTime();
    if (timer != null && (delayNanos <= 0 || deadlineNanos - timerDeadlineNanos < 0)) {
      timer.cancel();
      timer = null;
    }
    if (delayNanos > 0 && timer == null) {
      timerDeadlineNanos = deadlineNanos;
      timer =
          scheduler.schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                timer = null;
                task.run();
              });
    }
    return delayNanos <= 0;
  }
}
