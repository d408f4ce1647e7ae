package io.lazyrep.replica.apply;

import io.lazyrep.core.runtime.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Measures the time from learning that a version is committed until it is applied. */
public final class ApplyLag {
  /** While apply is stalled, later reports are not sampled. */
  private static final int MAX_SAMPLES = 100_000;

  private record Sample(long version, long nanoTime) {}

  private final Scheduler scheduler;
  private final Timer timer;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long latestVersion;

  public ApplyLag(Scheduler scheduler, MeterRegistry metrics) {
    this.scheduler = scheduler;
    timer =
        Timer.builder("lazyrep.replica.apply_lag")
            .serviceLevelObjectives(
                LongStream.of(1, 2, 5, 10, 15, 25, 50, 100, 250, 1000, 10_000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(metrics);
  }

  /** Starts again from the version that a restarted engine holds. */
  public void reset(long appliedVersion) {
    samples.clear();
    latestVersion = appliedVersion;
  }

  public void recordCommitted(long version) {
    if (version > latestVersion && samples.size() < MAX_SAMPLES) {
      latestVersion = version;
      samples.add(new Sample(version, scheduler.getNanoTime()));
    }
  }

  public void recordApplied(long version) {
    long nowNanos = scheduler.getNanoTime();
    while (!samples.isEmpty() && samples.element().version() <= version) {
      timer.record(nowNanos - samples.remove().nanoTime(), TimeUnit.NANOSECONDS);
    }
  }
}
