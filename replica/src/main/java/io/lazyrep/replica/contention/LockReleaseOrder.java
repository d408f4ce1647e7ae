package io.lazyrep.replica.contention;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.execution.ReplicaRequest.LockUse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.replica.apply.AppliedVersion;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Orders the release of a lock after the commits that its holder's client has seen. At READ
 * COMMITTED, a waiter's routine continues without a barrier once it has the lock, and any request
 * of the holder can release it. So that request waits for its barrier's version if a waiter can be
 * running, and a waiter that arrives later waits for the version itself.
 *
 * <p>For a request without a dispatcher's barrier, the replica requests one. It does so only when a
 * waiter is present, so that snapshot isolation alone needs none.
 */
public final class LockReleaseOrder {
  private static final Duration UNVERSIONED_RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final CompletableFuture<Void> COMPLETED = CompletableFuture.completedFuture(null);

  private final Scheduler scheduler;
  private final CertifierClient certifier;
  private final AppliedVersion appliedVersion;
  private CompletableFuture<Void> lastBarrier = COMPLETED;
  private CompletableFuture<Void> delayedAborts = COMPLETED;
  private int waiterCount;
  private int startedWaiterCount;
  private long latestReleaseVersion;

  /** Whether a release without a version has followed the request of {@link #lastBarrier}. */
  private boolean needsBarrier;

  public LockReleaseOrder(
      Scheduler scheduler, CertifierClient certifier, AppliedVersion appliedVersion) {
    this.scheduler = scheduler;
    this.certifier = certifier;
    this.appliedVersion = appliedVersion;
  }

  /** Counts the Runs in flight that have {@link LockUse#mayWait}. */
  public void changeWaiterCount(int delta) {
    waiterCount += delta;
  }

  /** Counts those of them that have reached {@link #addRun}, and so await no later release. */
  public void changeStartedWaiterCount(int delta) {
    startedWaiterCount += delta;
  }

  /** Records a holder's request, and returns the version that must be applied before it runs. */
  public long addRelease(long releaseVersion) {
    latestReleaseVersion = Math.max(latestReleaseVersion, releaseVersion);
    return waiterCount > 0 ? releaseVersion : 0;
  }

  /** Records a Run of a holder or a waiter, which may start once the result has completed. */
  public CompletableFuture<Void> addRun(LockUse lockUse) {
    long holderVersion = addRelease(lockUse.releaseVersion());
    return lockUse.mayWait() ? awaitAllReleaseVersions() : awaitVersion(holderVersion);
  }

  /**
   * Records a holder's request that has no version. It may run once the result has completed.
   *
   * @param isStartedWaiter whether the holder itself counts in {@link #changeStartedWaiterCount}
   * @param timeoutCallback precedes the completion if the barrier or the apply takes too long
   */
  public CompletableFuture<Void> addUnversionedRelease(
      boolean isStartedWaiter, Runnable timeoutCallback) {
    needsBarrier = true;
    if (startedWaiterCount == (isStartedWaiter ? 1 : 0)) {
      return COMPLETED;
    }
    CompletableFuture<Void> ready = new CompletableFuture<>();
    Cancellable timer =
        scheduler.schedule(
            UNVERSIONED_RELEASE_TIMEOUT,
            () -> {
              timeoutCallback.run();
              ready.complete(null);
            });
    awaitAllReleaseVersions()
        .thenRun(
            () -> {
              timer.cancel();
              ready.complete(null);
            });
    return ready;
  }

  /** Runs {@code abort} after {@code release}, which may be inside this call. */
  public void abortAfter(CompletableFuture<Void> release, Runnable abort) {
    if (release.isDone()) {
      abort.run();
      return;
    }
    CompletableFuture<Void> aborted = release.thenRunAsync(abort, scheduler);
    delayedAborts =
        delayedAborts.isDone() ? aborted : CompletableFuture.allOf(delayedAborts, aborted);
  }

  /** Completes once the aborts of all earlier calls of {@link #abortAfter} have run. */
  public CompletableFuture<Void> getDelayedAborts() {
    return delayedAborts;
  }

  /** Follows the end of service, after which an accepted data loss can lower the versions. */
  public void resetVersion() {
    latestReleaseVersion = 0;
  }

  private CompletableFuture<Void> awaitAllReleaseVersions() {
    if (needsBarrier) {
      needsBarrier = false;
      CompletableFuture<Void> answered = new CompletableFuture<>();
      lastBarrier = answered;
      certifier.requestBarrier(
          CertifierRequest.ReadBarrier.NO_VERSIONS,
          barrier -> {
            addRelease(barrier.committedVersion());
            answered.complete(null);
          });
    }
    return lastBarrier.thenCompose(answered -> awaitVersion(latestReleaseVersion));
  }

  private CompletableFuture<Void> awaitVersion(long version) {
    if (version <= appliedVersion.get()) {
      return COMPLETED;
    }
    CompletableFuture<Void> applied = new CompletableFuture<>();
    appliedVersion.runAt(version, () -> applied.complete(null));
    return applied;
  }
}
