package io.lazyrep.replica.contention;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Limits the open transactions at home. Each waiter in a lock queue makes the hand-over slower, so
 * further transactions wait here, in order and without a lock. The limit rises while few statements
 * run, and while no transaction ends. See journal/commit-in-place.md.
 */
public final class HomeAdmission {
  static final int MIN_LIMIT = 32;
  static final Duration TICK = Duration.ofMillis(10);

  /** With fewer running statements, the open transactions mostly wait for their clients. */
  private static final int LOW_RUNNING_COUNT = 16;

  private static final int HIGH_RUNNING_COUNT = 24;
  private static final int LIMIT_STEP = 4;

  /** Without an end for this many ticks, all may wait for one holder, which others do not need. */
  private static final int STALL_TICKS = 5;

  /** After this many, waiters pass on to a full engine, whose own timeout then applies. */
  private static final int LONG_STALL_TICKS = 100;

  private final Scheduler scheduler;
  private final BooleanSupplier isEngineFull;
  private final Set<Ticket> waiting = new LinkedHashSet<>();
  private final Set<Ticket> admitted = new LinkedHashSet<>();
  private int limit = MIN_LIMIT;
  private int ticksSinceEnd;
  private boolean isTickScheduled;
  private boolean isAdmitting;
  private boolean isPaused;

  public HomeAdmission(Scheduler scheduler, BooleanSupplier isEngineFull) {
    this.scheduler = scheduler;
    this.isEngineFull = isEngineFull;
  }

  /** The request of one transaction. Cancel it when that ends. */
  public final class Ticket implements Cancellable {
    private final BooleanSupplier isRunning;
    private final Runnable task;

    private Ticket(BooleanSupplier isRunning, Runnable task) {
      this.isRunning = isRunning;
      this.task = task;
    }

    /** Runs the task once the transaction is admitted, which may be inside this call. */
    public void request() {
      waiting.add(this);
      admitWaiters();
    }

    /** Ignores the order and the limit, but neither a pause nor a full engine. */
    public void admitOutOfOrder() {
      if (isWaiting() && !isPaused && hasConnection()) {
        admit(this);
      }
    }

    public boolean isWaiting() {
      return waiting.contains(this);
    }

    @Override
    public void cancel() {
      waiting.remove(this);
      if (admitted.remove(this)) {
        ticksSinceEnd = 0;
        if (!waiting.isEmpty()) {
          // The caller may be ending all transactions of a link.
          scheduler.execute(HomeAdmission.this::admitWaiters);
        }
      }
    }
  }

  /** {@code isRunning} tells whether a statement of the transaction is in progress. */
  public Ticket createTicket(BooleanSupplier isRunning, Runnable task) {
    return new Ticket(isRunning, task);
  }

  public boolean isPaused() {
    return isPaused;
  }

  void setPaused(boolean paused) {
    isPaused = paused;
    admitWaiters();
  }

  private void admitWaiters() {
    if (isAdmitting || isPaused) {
      return;
    }
    isAdmitting = true;
    while (!waiting.isEmpty() && admitted.size() < limit && hasConnection()) {
      admit(waiting.iterator().next());
    }
    isAdmitting = false;
    if (!waiting.isEmpty() && !isTickScheduled) {
      isTickScheduled = true;
      scheduler.schedule(TICK, this::adjustLimit);
    }
  }

  private void admit(Ticket ticket) {
    waiting.remove(ticket);
    admitted.add(ticket);
    ticket.task.run();
  }

  private boolean hasConnection() {
    return admitted.size() < MIN_LIMIT
        || ticksSinceEnd >= LONG_STALL_TICKS
        || !isEngineFull.getAsBoolean();
  }

  private void adjustLimit() {
    isTickScheduled = false;
    long runningCount = admitted.stream().filter(ticket -> ticket.isRunning.getAsBoolean()).count();
    if (++ticksSinceEnd >= STALL_TICKS || runningCount < LOW_RUNNING_COUNT) {
      limit = Math.max(MIN_LIMIT, admitted.size() + LIMIT_STEP);
    } else if (runningCount > HIGH_RUNNING_COUNT) {
      limit = Math.max(MIN_LIMIT, Math.min(limit, admitted.size()) - LIMIT_STEP);
    }
    admitWaiters();
  }
}
