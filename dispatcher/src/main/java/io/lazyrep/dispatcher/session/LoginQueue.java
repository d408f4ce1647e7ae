package io.lazyrep.dispatcher.session;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Starts the authenticated sessions of one event loop a few at a time, and more slowly while starts
 * are delayed by other work. Each start is a transaction on a replica, and its client sends more at
 * once, so thousands of simultaneous logins would otherwise queue ahead of the running sessions.
 * See journal/connection-costs.md.
 */
final class LoginQueue {
  private static final int MIN_CONCURRENCY = 2;

  /** Once the oldest login has waited this long, the concurrency grows by one per interval. */
  private static final long GROWTH_DELAY_NANOS = 6_000_000_000L;

  private static final long GROWTH_INTERVAL_NANOS = 250_000_000;

  /** A start that takes longer waits for something else than a core, so it no longer counts. */
  private static final Duration MAX_TURN = Duration.ofMillis(30);

  /** A turn lasts this multiple of the time by which its start exceeded twice the fastest one. */
  private static final int BACKOFF_FACTOR = 6;

  private final Scheduler scheduler;
  private final Set<Login> waiting = new LinkedHashSet<>();
  private int runningCount;
  private long fastestStartNanos = MAX_TURN.toNanos();

  LoginQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code start} in its turn, possibly during this call. */
  Login enqueue(Runnable start) {
    Login login = new Login(start, scheduler.getNanoTime());
    waiting.add(login);
    startLogins();
    return login;
  }

  private void startLogins() {
    while (!waiting.isEmpty()) {
      Login oldest = waiting.iterator().next();
      long overdueNanos = scheduler.getNanoTime() - oldest.arrivalNanos - GROWTH_DELAY_NANOS;
      if (runningCount >= MIN_CONCURRENCY + Math.max(0, overdueNanos) / GROWTH_INTERVAL_NANOS) {
        break;
      }
      oldest.beginTurn();
    }
  }

  /** The entry of one session, which cancels it when it ends. */
  final class Login implements Cancellable {
    private final Runnable start;
    private final long arrivalNanos;
    private long startNanos;
    private Cancellable timer = () -> {};
    private boolean isRunning;

    private Login(Runnable start, long arrivalNanos) {
      this.start = start;
      this.arrivalNanos = arrivalNanos;
    }

    /** The session is ready for its first query. */
    void onStarted() {
      long durationNanos = scheduler.getNanoTime() - startNanos;
      // It rises slowly, so that it follows a longer round trip.
      fastestStartNanos = Math.min(durationNanos, fastestStartNanos + fastestStartNanos / 1024);
      long turnNanos = BACKOFF_FACTOR * (durationNanos - 2 * fastestStartNanos);
      if (waiting.isEmpty() || turnNanos <= durationNanos) {
        cancel();
      } else if (turnNanos < MAX_TURN.toNanos()) {
        timer.cancel();
        timer = scheduler.schedule(Duration.ofNanos(turnNanos - durationNanos), this::cancel);
      }
    }

    @Override
    public void cancel() {
      waiting.remove(this);
      if (isRunning) {
        isRunning = false;
        runningCount--;
        timer.cancel();
        // The caller can be inside another session's code.
        scheduler.execute(LoginQueue.this::startLogins);
      }
    }

    private void beginTurn() {
      waiting.remove(this);
      isRunning = true;
      runningCount++;
      startNanos = scheduler.getNanoTime();
      timer = scheduler.schedule(MAX_TURN, this::cancel);
      start.run();
    }
  }
}
