package io.lazyrep.dispatcher.model;

import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Checks all waiting work of an event loop from one timer, so that a transaction needs no timer of
 * its own. The timer runs only while something is watched.
 */
public final class Watchdog {
  /** Work with deadlines. */
  public interface Watched {
    /** May be called once more after the work was removed. */
    void check(long nowNanos);
  }

  private static final Duration INTERVAL = Duration.ofMillis(2);
  private static final long PAUSE_THRESHOLD_NANOS = 12_000_000;

  private final Scheduler scheduler;
  private final Set<Watched> watched = new LinkedHashSet<>();
  private boolean isScheduled;
  private boolean skippedLastTick;
  private long scheduledNanos;

  public Watchdog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void add(Watched work) {
    watched.add(work);
    scheduleTick();
  }

  public void remove(Watched work) {
    watched.remove(work);
  }

  private void scheduleTick() {
    if (!isScheduled && !watched.isEmpty()) {
      isScheduled = true;
      scheduledNanos = scheduler.getNanoTime();
      scheduler.schedule(INTERVAL, this::tick);
    }
  }

  private void tick() {
    long nowNanos = scheduler.getNanoTime();
    // After a pause of this process every peer looks silent until its socket has been read.
    skippedLastTick = !skippedLastTick && nowNanos - scheduledNanos > PAUSE_THRESHOLD_NANOS;
    if (!skippedLastTick) {
      for (Watched work : watched.toArray(new Watched[0])) {
        work.check(nowNanos);
      }
    }
    isScheduled = false;
    scheduleTick();
  }
}
