package io.lazyrep.bench;

/** Follows a running benchmark. Calls come from any thread and must return quickly. */
@FunctionalInterface
public interface BenchListener {
  void onProgress(String line);

  /** Called when a step's warm-up ends. */
  default void onMeasurementStart() {}

  /** Returns a listener that ignores progress, and runs {@code action} when a warm-up ends. */
  static BenchListener runAtStart(Runnable action) {
    return new BenchListener() {
      @Override
      public void onProgress(String line) {}

      @Override
      public void onMeasurementStart() {
        action.run();
      }
    };
  }
}
