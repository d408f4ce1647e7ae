package io.lazyrep.core.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * One event loop and its monotonic clock. Protocol classes use no other thread or clock, so a
 * seeded simulation can run them. {@link #execute} may be called from any thread. An exception that
 * escapes a task or a handler is a bug and stops the process.
 */
public interface Scheduler extends Executor {
  long getNanoTime();

  /** Runs {@code task} once after {@code delay}. */
  Cancellable schedule(Duration delay, Runnable task);

  /** Runs {@code task} repeatedly, with {@code interval} before each run. */
  Cancellable scheduleRepeating(Duration interval, Runnable task);
}
