package io.lazyrep.dispatcher.session;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Starts the authenticated sessions of one event loop a few at a time. Each start is a transaction
 * on a replica, and its client sends more at once, so thousands of simultaneous logins would
 * otherwise queue ahead of the running sessions. See journal/connection-costs.md.
 */
final class LoginQueue {
  private static final int MIN_CONCURRENCY = 2;

  /** The concurrency grows by one each time that the oldest login has waited this long. */
  private static final long GROWTH_INTERVAL_NANOS = 1_000_000_000;

  /** A start that takes longer waits for something else than a core, so it no longer counts. */
  private static final Duration MAX_TURN = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private final Set<Login> waiting = new LinkedHashSet<>();
  private int runningCount;

  LoginQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code start} in its turn, possibly during this call. The caller cancels the result once
   * the session has started or ended.
   */
  Cancellable enqueue(Runnable start) {
    Login login = new Login(start, scheduler.getNanoTime());
    waiting.add(login);
    startLogins();
    return login;
  }

  private void startLogins() {
    while (!waiting.isEmpty()) {
      Login oldest = waiting.iterator().next();
      long waitNanos = scheduler.getNanoTime() - oldest.arrivalNanos;
      if (runningCount >= MIN_CONCURRENCY + waitNanos / GROWTH_INTERVAL_NANOS) {
        break;
      }
      oldest.beginTurn();
    }
  }

  private final class Login implements Cancellable {
    private final Runnable start;
    private final long arrivalNanos;
    private Cancellable timer = () -> {};
    private boolean isRunning;

    Login(Runnable start, long arrivalNanos) {
      this.start = start;
      this.arrivalNanos = arrivalNanos;
    }

    void beginTurn() {
      waiting.remove(this);
      isRunning = true;
      runningCount++;
      timer = scheduler.schedule(MAX_TURN, this::cancel);
      start.run();
    }

    @Override
    public void cancel() {
      waiting.remove(this);
      if (isRunning) {
        isRunning = false;
        runningCount--;
        timer.cancel();
        // The caller is inside another session's code.
        scheduler.execute(LoginQueue.this::startLogins);
      }
    }
  }
}
