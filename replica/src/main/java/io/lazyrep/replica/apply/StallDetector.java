package io.lazyrep.replica.apply;

import io.lazyrep.core.execution.ReplicaResponse;
import java.time.Duration;

/** Detects that a replica lacks committed versions and applies none of them. */
public final class StallDetector {
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final long MAX_CHECK_COUNT = TIMEOUT.dividedBy(ReplicaResponse.HEARTBEAT_INTERVAL);

  private long lastAppliedVersion;
  private long checksWithoutProgress;
  private volatile boolean isStalled;

  /** Must be called once per heartbeat interval: a pause of this process then counts as one. */
  public void recordCheck(long appliedVersion, long committedVersion) {
    boolean isWaiting = appliedVersion == lastAppliedVersion && appliedVersion < committedVersion;
    checksWithoutProgress = isWaiting ? checksWithoutProgress + 1 : 0;
    lastAppliedVersion = appliedVersion;
    isStalled = checksWithoutProgress >= MAX_CHECK_COUNT;
  }

  /** May be called from any thread. */
  public boolean isStalled() {
    return isStalled;
  }
}
