package io.lazyrep.replica.apply;

import io.lazyrep.core.runtime.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Measures the time from learning that a version is committed until it is applied, without the time
 * for which {@link ApplyPacing} has deferred it.
 */
public final class ApplyLag {
  /** While apply is stalled, later reports are not sampled. */
  private static final int MAX_SAMPLES = 100_000;

  private record Sample(long version, long nanoTime) {}

  private final Scheduler scheduler;
  private final Timer timer;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long latestVersion;
  private long deferralEndNanos;
  private volatile boolean isDeferring;

  public ApplyLag(Scheduler scheduler, MeterRegistry metrics) {
    this.scheduler = scheduler;
    deferralEndNanos = scheduler.getNanoTime();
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

  /** {@code deferring} is whether the engine is idle although writesets are queued. */
  public void setDeferring(boolean deferring) {
    if (isDeferring && !deferring) {
      deferralEndNanos = scheduler.getNanoTime();
    }
    isDeferring = deferring;
  }

  /** May be called from any thread. */
  public boolean isDeferring() {
    return isDeferring;
  }

  /** The time for which the oldest version that is not applied has been deferred. */
  public long getDeferredNanos() {
    long endNanos = isDeferring ? scheduler.getNanoTime() : deferralEndNanos;
    return samples.isEmpty() ? 0 : Math.max(0, endNanos - samples.element().nanoTime());
  }

  public void recordApplied(long version) {
    long nowNanos = scheduler.getNanoTime();
    while (!samples.isEmpty() && samples.element().version() <= version) {
      long ageNanos = nowNanos - samples.remove().nanoTime();
      timer.record(Math.min(ageNanos, nowNanos - deferralEndNanos), TimeUnit.NANOSECONDS);
    }
  }
}
