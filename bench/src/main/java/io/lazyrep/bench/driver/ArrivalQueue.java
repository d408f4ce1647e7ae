package io.lazyrep.bench.driver;

import java.util.OptionalLong;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Distributes the arrivals of an open loop to workers with few wake-ups.
 *
 * <p>A worker that ends a transaction takes a due arrival without sleeping. A pacer thread wakes an
 * idle worker only for an arrival that no worker took within a short slack. The slack counts as
 * latency, so it shrinks with the rate: at a low rate no worker would come. See
 * journal/load-driver.md.
 */
final class ArrivalQueue {
  private static final double MAX_SLACK_NANOS = 500_000;

  /** The rate, per second, at which the slack reaches its maximum. */
  private static final double FULL_SLACK_RATE = 20_000;

  private static final long POLL_TIMEOUT_MS = 200;

  private final ArrivalSchedule schedule;
  private final Step step;
  private final long endNanos;
  private final SynchronousQueue<Long> handoff = new SynchronousQueue<>();
  private volatile boolean drained;

  ArrivalQueue(ArrivalSchedule schedule, Step step, long endNanos) {
    this.schedule = schedule;
    this.step = step;
    this.endNanos = endNanos;
  }

  /** Returns whether every arrival before the end has been given to a worker. */
  boolean isDrained() {
    return drained;
  }

  /** Returns the time of a due arrival, or null if none came within a short timeout. */
  @Nullable Long pollArrival() throws InterruptedException {
    Long overdue = handoff.poll();
    if (overdue != null) {
      return overdue;
    }
    OptionalLong due = schedule.claimArrivalBefore(Math.min(step.readClock(), endNanos));
    if (due.isPresent()) {
      return due.getAsLong();
    }
    return handoff.poll(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  void runPacer() throws InterruptedException {
    for (long next = schedule.peekArrival();
        next < endNanos && step.isActive();
        next = schedule.peekArrival()) {
      step.sleepUntil(
          next + (long) (MAX_SLACK_NANOS * Math.min(1, schedule.getRate(next) / FULL_SLACK_RATE)));
      boolean isPending = schedule.claimArrivalBefore(next + 1).isPresent();
      while (isPending && step.isActive()) {
        isPending = !handoff.offer(next, POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      }
    }
    drained = true;
  }
}
