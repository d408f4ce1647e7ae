package io.lazyrep.bench.driver;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToDoubleFunction;

/**
 * A Poisson process that idle workers share. Each claims the next arrival and sleeps until it is
 * due, so there is no generator thread, no queue and no wake-up of one thread by another. Arrivals
 * that are overdue when claimed are the backlog.
 */
final class ArrivalSchedule {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final IntToDoubleFunction rate;
  private final AtomicLong lastArrivalNanos;

  /** Times are relative to the start of the measurement. {@code rate} must be positive. */
  ArrivalSchedule(IntToDoubleFunction rate, long startNanos) {
    this.rate = rate;
    this.lastArrivalNanos = new AtomicLong(startNanos);
  }

  long claimArrival() {
    double unitInterval = ThreadLocalRandom.current().nextExponential() * NANOS_PER_SECOND;
    int second = (int) Math.floorDiv(lastArrivalNanos.get(), NANOS_PER_SECOND);
    return lastArrivalNanos.addAndGet(Math.round(unitInterval / rate.applyAsDouble(second)));
  }
}
