package io.lazyrep.dispatcher.contention;

/** The exponentially weighted share of true samples. It starts at 0. */
final class MovingAverage {
  private final int windowSize;
  private double value;

  /** Each sample has the weight {@code 1 / windowSize}. */
  MovingAverage(int windowSize) {
    this.windowSize = windowSize;
  }

  void add(boolean sample) {
    value += ((sample ? 1 : 0) - value) / windowSize;
  }

  double get() {
    return value;
  }

  void set(double newValue) {
    value = newValue;
  }
}
