package io.lazyrep.replica.contention;

import io.lazyrep.core.execution.ReplicaRequest.LockUse;

/**
 * Orders the release of a lock after the commits that its holder's client has seen. At READ
 * COMMITTED, a waiter's routine continues without a barrier once it has the lock, and any request
 * of the holder can release it. So that request waits for its barrier's version if a waiter can be
 * running, and a waiter that arrives later waits for the version itself.
 */
public final class LockReleaseOrder {
  private int waiterCount;
  private long latestReleaseVersion;

  /** Counts the Runs in flight that have {@link LockUse#mayWait}. */
  public void changeWaiterCount(int delta) {
    waiterCount += delta;
  }

  /** Records a holder's request, and returns the version that must be applied before it runs. */
  public long addRelease(long releaseVersion) {
    latestReleaseVersion = Math.max(latestReleaseVersion, releaseVersion);
    return waiterCount > 0 ? releaseVersion : 0;
  }

  /** As {@link #addRelease}, for a Run that can also be a waiter. */
  public long addRun(LockUse lockUse) {
    long holderVersion = addRelease(lockUse.releaseVersion());
    return lockUse.mayWait() ? latestReleaseVersion : holderVersion;
  }

  /** Follows the end of service, after which an accepted data loss can lower the versions. */
  public void resetVersion() {
    latestReleaseVersion = 0;
  }
}
