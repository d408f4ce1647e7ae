package io.lazyrep.engine.h2;

import io.lazyrep.core.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the embedded engine. */
public final class H2Settings {
  public static final Setting<Duration> CHECKPOINT_INTERVAL =
      Setting.ofMillis(
          "embedded.checkpoint_interval_ms",
          60_000,
          "The interval between checkpoints. A restart replays the writesets since the last one.");

  public static final Setting<Integer> WORKER_THREADS =
      Setting.ofInt(
          "embedded.worker_threads",
          8,
          1,
          "The number of long statements that a replica runs at once. Short ones need no thread.");

  public static final List<Setting<?>> ALL = List.of(CHECKPOINT_INTERVAL, WORKER_THREADS);

  private H2Settings() {}
}
