package io.lazyrep.bench.driver;

import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToDoubleFunction;

/**
 * A Poisson process whose arrivals are generated as they are claimed, so that a backlog takes no
 * memory. Times are relative to the start of the measurement. Thread-safe.
 */
final class ArrivalSchedule {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final IntToDoubleFunction rate;
  private final AtomicLong nextArrivalNanos;

  /** {@code rate} gives the arrivals of each second, and must be positive. */
  ArrivalSchedule(IntToDoubleFunction rate, long startNanos) {
    this.rate = rate;
    this.nextArrivalNanos = new AtomicLong(startNanos + drawInterval(startNanos));
  }

  long peekArrival() {
    return nextArrivalNanos.get();
  }

  /** Claims the oldest unclaimed arrival, if it is earlier than {@code limitNanos}. */
  OptionalLong claimArrivalBefore(long limitNanos) {
    for (long arrival = peekArrival(); arrival < limitNanos; arrival = peekArrival()) {
      if (nextArrivalNanos.compareAndSet(arrival, arrival + drawInterval(arrival))) {
        return OptionalLong.of(arrival);
      }
    }
    return OptionalLong.empty();
  }

  double getRate(long timeNanos) {
    return rate.applyAsDouble((int) Math.floorDiv(timeNanos, NANOS_PER_SECOND));
  }

  private long drawInterval(long timeNanos) {
    return 1
        + (long)
            (ThreadLocalRandom.current().nextExponential() * NANOS_PER_SECOND / getRate(timeNanos));
  }
}
