package io.lazyrep.replica.lease;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets the home's own writers of some tables finish before a migration takes its snapshot. That
 * precedes its table locks, so it would lose to each writer that it waited for. It does the same
 * with other schema changes for one that keeps losing to them. Like {@link TableDrains}, it only
 * prevents aborts. See journal/migrations-under-the-lease.md.
 */
final class WriterDrain implements Cancellable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** The time in which the migration takes the native locks that replace the entry at the gate. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(1);

  /**
   * No lock replaces the entry that stops schema changes. It ends before the default start timeout.
   */
  private static final Duration SCHEMA_CHANGE_TIMEOUT = Duration.ofSeconds(3);

  private final HomeServices services;
  private final Duration entryTimeout;
  private final Supplier<CompletableFuture<Boolean>> hasWriters;
  private final long deadlineNanos;
  private final Runnable task;
  private final Cancellable gateEntry;
  private Cancellable timer = () -> {};
  private boolean isCancelled;

  /**
   * {@code task} runs once {@code hasWriters} gives false for {@code tables}, or after {@code
   * timeoutNanos}.
   */
  WriterDrain(
      HomeServices services,
      RequestGate gate,
      TableSet tables,
      Supplier<CompletableFuture<Boolean>> hasWriters,
      long timeoutNanos,
      Runnable task) {
    this.services = services;
    this.hasWriters = hasWriters;
    this.task = task;
    entryTimeout = tables.isAll() ? SCHEMA_CHANGE_TIMEOUT : LOCK_TIMEOUT;
    long nowNanos = services.scheduler().getNanoTime();
    deadlineNanos = nowNanos + timeoutNanos;
    gateEntry = gate.addDrain(nowNanos, tables);
  }

  void poll() {
    hasWriters
        .get()
        .whenComplete(
            (isWritten, failure) ->
                services.scheduler().execute(() -> onPolled(failure == null && isWritten)));
  }

  private void onPolled(boolean isWritten) {
    if (isCancelled) {
      return;
    }
    if (isWritten && services.scheduler().getNanoTime() - deadlineNanos < 0) {
      timer = services.scheduler().schedule(POLL_INTERVAL, this::poll);
    } else {
      timer = services.scheduler().schedule(entryTimeout, gateEntry::cancel);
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
