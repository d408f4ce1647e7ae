package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.routing.MedianLatency;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refreshes the version vector. A caller is served only by a request that is sent after its call,
 * and one request serves all callers that wait at that time.
 */
public final class BarrierBatcher {
  private static final int MAX_REQUESTS_IN_FLIGHT = 8;

  /** Requests overlap only if a round trip takes longer than this, as it does between machines. */
  private static final long OVERLAP_INTERVAL_NANOS = 1_000_000;

  /** The callers of one request. */
  private static final class Round {
    final List<Waiter> waiters = new ArrayList<>();
    int cancelledCount;
  }

  private static final class Waiter implements Cancellable {
    final Round round;
    @Nullable Runnable callback;

    Waiter(Round round, Runnable callback) {
      this.round = round;
      this.callback = callback;
    }

    @Override
    public void cancel() {
      if (callback == null) {
        return;
      }
      callback = null;
      // Bounds the list while no certifier answers and clients keep retrying.
      if (++round.cancelledCount > round.waiters.size() / 2) {
        round.waiters.removeIf(waiter -> waiter.callback == null);
        round.cancelledCount = 0;
      }
    }
  }

  private final Scheduler scheduler;
  private final CertifierClient certifier;
  private final VersionVector versions;
  private final CommitHistory history;
  private final MedianLatency roundTrip = new MedianLatency();
  private Round nextRound = new Round();
  private int inFlightCount;
  private boolean isSendScheduled;
  private long lastSendNanos;

  public BarrierBatcher(
      Scheduler scheduler,
      CertifierClient certifier,
      VersionVector versions,
      CommitHistory history) {
    this.scheduler = scheduler;
    this.certifier = certifier;
    this.versions = versions;
    this.history = history;
  }

  /** Runs {@code callback} once the vector includes every commit that preceded this call. */
  public Cancellable await(Runnable callback) {
    Waiter waiter = new Waiter(nextRound, callback);
    nextRound.waiters.add(waiter);
    scheduleSend();
    return waiter;
  }

  /** The median time of a request. */
  public long getRoundTripNanos() {
    return roundTrip.getNanos();
  }

  private void scheduleSend() {
    if (isSendScheduled || nextRound.waiters.isEmpty() || inFlightCount >= MAX_REQUESTS_IN_FLIGHT) {
      return;
    }
    if (inFlightCount == 0 || scheduler.getNanoTime() - lastSendNanos >= OVERLAP_INTERVAL_NANOS) {
      isSendScheduled = true;
      scheduler.execute(this::sendRequest);
    }
  }

  private void sendRequest() {
    isSendScheduled = false;
    Round round = nextRound;
    nextRound = new Round();
    if (InjectedFault.SKIP_BARRIER.isEnabled() && skipRequest(round)) {
      return;
    }
    inFlightCount++;
    long sendNanos = scheduler.getNanoTime();
    lastSendNanos = sendNanos;
    certifier.requestBarrier(
        versions.getCommittedVersion(),
        barrier -> {
          inFlightCount--;
          roundTrip.addSample(scheduler.getNanoTime() - sendNanos);
          versions.merge(barrier);
          history.addSample(barrier.committedVersion(), scheduler.getNanoTime());
          releaseWaiters(round);
          scheduleSend();
        });
  }

  /** Refreshes the vector only once a second, so that transactions can start on stale versions. */
  private boolean skipRequest(Round round) {
    if (versions.getCommittedVersion() == 0
        || scheduler.getNanoTime() - lastSendNanos > 1_000_000_000) {
      return false;
    }
    releaseWaiters(round);
    return true;
  }

  private static void releaseWaiters(Round round) {
    for (Waiter waiter : round.waiters.toArray(new Waiter[0])) {
      Runnable callback = waiter.callback;
      if (callback != null) {
        waiter.callback = null;
        callback.run();
      }
    }
  }
}
