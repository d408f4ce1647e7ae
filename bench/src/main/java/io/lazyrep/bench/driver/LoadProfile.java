package io.lazyrep.bench.driver;

import java.util.function.IntToDoubleFunction;

/** The load of one step. */
public sealed interface LoadProfile {
  /** Every connection starts its next transaction when the previous one has ended. */
  record ClosedLoop(double updateShare) implements LoadProfile {}

  /**
   * Poisson arrivals, whatever the database's speed.
   *
   * @param updateRate updates per second as a function of the second, which is negative in the
   *     warm-up
   */
  record OpenLoop(double readRate, IntToDoubleFunction updateRate) implements LoadProfile {
    public static OpenLoop createSteady(double rate, double updateShare) {
      return new OpenLoop(rate * (1 - updateShare), second -> rate * updateShare);
    }
  }
}
