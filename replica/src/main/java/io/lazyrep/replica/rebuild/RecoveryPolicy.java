package io.lazyrep.replica.rebuild;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Decides when a failed engine is restarted, and when its data is rebuilt instead. */
public final class RecoveryPolicy {
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(5);

  /** After this many failures without progress, the data is assumed to be damaged. */
  private static final int FAILURES_BEFORE_REBUILD = 4;

  /** A copy may contain the same corrupt page, which must not cause one rebuild after another. */
  private static final Duration REPAIR_INTERVAL = Duration.ofHours(1);

  /** The next step after a failure. */
  public record Restart(Duration delay, boolean suspectsData) {}

  private Duration restartDelay = MIN_RESTART_DELAY;
  private int failureCount;
  private long failureVersion;
  private long nextRepairNanoTime;
  private boolean isFreshlyRebuilt;

  public RecoveryPolicy(long nowNanos) {
    nextRepairNanoTime = nowNanos;
  }

  public Restart recordFailure(long appliedVersion) {
    if (appliedVersion > failureVersion) {
      failureVersion = appliedVersion;
      failureCount = 0;
    }
    Restart restart =
        new Restart(restartDelay, ++failureCount >= FAILURES_BEFORE_REBUILD && !isFreshlyRebuilt);
    restartDelay = Collections.min(List.of(restartDelay.multipliedBy(2), MAX_RESTART_DELAY));
    return restart;
  }

  /** After a replay of the log, unlike after {@code isPeerCopy}, a peer's data can still help. */
  public void recordRebuild(boolean isPeerCopy) {
    isFreshlyRebuilt = isPeerCopy;
    failureCount = 0;
    restartDelay = MIN_RESTART_DELAY;
  }

  /** Called when the replica enters service. */
  public void recordRecovery() {
    restartDelay = MIN_RESTART_DELAY;
    failureCount = 0;
    isFreshlyRebuilt = false;
  }

  /** Returns false if the previous repair of corrupt data is too recent. */
  public boolean tryBeginRepair(long nowNanos) {
    if (nowNanos - nextRepairNanoTime < 0) {
      return false;
    }
    nextRepairNanoTime = nowNanos + REPAIR_INTERVAL.toNanos();
    return true;
  }

  /** Allows the next repair soon, because this one has found no peer to copy. */
  public void postponeRepair(long nowNanos) {
    nextRepairNanoTime = nowNanos + MAX_RESTART_DELAY.toNanos();
  }
}
