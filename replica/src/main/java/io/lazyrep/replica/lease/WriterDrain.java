package io.lazyrep.replica.lease;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import java.time.Duration;

/**
 * Lets the home's own writers of some tables finish before a migration takes its snapshot. That
 * precedes its table locks, so it would lose to each writer that it waited for. Like {@link
 * TableDrains}, it only prevents aborts. See journal/migrations-under-the-lease.md.
 */
final class WriterDrain implements Cancellable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** The time in which the migration takes the native locks that replace the entry at the gate. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(1);

  private final HomeServices services;
  private final TableSet tables;
  private final long deadlineNanos;
  private final Runnable task;
  private final Cancellable gateEntry;
  private Cancellable timer = () -> {};
  private boolean isCancelled;

  /** {@code task} runs once {@code tables} have no writer, or after {@code timeoutNanos}. */
  WriterDrain(
      HomeServices services, RequestGate gate, TableSet tables, long timeoutNanos, Runnable task) {
    this.services = services;
    this.tables = tables;
    this.task = task;
    long nowNanos = services.scheduler().getNanoTime();
    deadlineNanos = nowNanos + timeoutNanos;
    gateEntry = gate.addDrain(nowNanos, tables);
  }

  void poll() {
    services
        .hasWriters()
        .apply(tables)
        .whenComplete(
            (hasWriters, failure) ->
                services.scheduler().execute(() -> onPolled(failure == null && hasWriters)));
  }

  private void onPolled(boolean hasWriters) {
    if (isCancelled) {
      return;
    }
    if (hasWriters && services.scheduler().getNanoTime() - deadlineNanos < 0) {
      timer = services.scheduler().schedule(POLL_INTERVAL, this::poll);
    } else {
      timer = services.scheduler().schedule(LOCK_TIMEOUT, gateEntry::cancel);
      task.run();
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    timer.cancel();
    gateEntry.cancel();
  }
}
