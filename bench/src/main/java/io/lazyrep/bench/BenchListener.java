package io.lazyrep.bench;

/** Follows a running benchmark. Calls come from any thread and must return quickly. */
@FunctionalInterface
public interface BenchListener {
  void onProgress(String line);

  /** Called when a step's warm-up ends. */
  default void onMeasurementStart() {}
}
