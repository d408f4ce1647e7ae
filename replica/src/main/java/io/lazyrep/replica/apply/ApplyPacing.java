package io.lazyrep.replica.apply;

import io.lazyrep.core.certification.message.StreamResponse;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.replica.ReplicaSettings;
import java.time.Duration;

/**
 * How long writesets may wait for a larger batch while no transaction needs them. Each batch wakes
 * the engine with cold caches, so an idle replica waits longer. See journal/batching.md.
 */
public final class ApplyPacing {
  private static final long IDLE_AFTER_NANOS = Duration.ofMillis(50).toNanos();

  private final Scheduler scheduler;
  private final long intervalNanos;
  private final long extraIdleNanos;
  private long lastTransactionNanos;

  public ApplyPacing(Scheduler scheduler, ClusterConfig cluster) {
    this.scheduler = scheduler;
    intervalNanos = cluster.get(ReplicaSettings.APPLY_INTERVAL).toNanos();
    extraIdleNanos =
        Math.max(0, cluster.get(ReplicaSettings.IDLE_APPLY_INTERVAL).toNanos() - intervalNanos);
    lastTransactionNanos = scheduler.getNanoTime();
  }

  public void recordTransaction() {
    lastTransactionNanos = scheduler.getNanoTime();
  }

  boolean isIdle() {
    return scheduler.getNanoTime() - lastTransactionNanos > IDLE_AFTER_NANOS;
  }

  long getIntervalNanos() {
    return isIdle() ? intervalNanos + extraIdleNanos : intervalNanos;
  }

  /** The part of the lag that is due to having no transactions, which also defers the stream. */
  public long getIdleDelayNanos() {
    return isIdle() ? extraIdleNanos + StreamResponse.PROGRESS_INTERVAL.toNanos() : 0;
  }
}
