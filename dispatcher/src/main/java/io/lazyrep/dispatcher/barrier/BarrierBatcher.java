package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.model.MedianLatency;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refreshes the version vector of one event loop from a {@link BarrierFeed}. A caller is served
 * only by a round that is sent after its call.
 */
public final class BarrierBatcher {
  /** The callers that wait for the round {@code number} or a later one. */
  private static final class Round {
    final long number;
    final List<Waiter> waiters = new ArrayList<>();
    int cancelledCount;
    boolean isSendAwaited;

    /** The shortest one that this loop has passed to the feed. */
    long intervalNanos;

    Round(long number, long intervalNanos) {
      this.number = number;
      this.intervalNanos = intervalNanos;
    }
  }

  private static final class Waiter implements Cancellable {
    final Round round;
    @Nullable Runnable sendCallback;
    @Nullable Runnable callback;

    Waiter(Round round, @Nullable Runnable sendCallback, Runnable callback) {
      this.sendCallback = sendCallback;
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
  private final BarrierFeed feed;
  private final VersionVector versions;
  private final CommitHistory history;
  private final MedianLatency roundTrip = new MedianLatency();
  private final Deque<Round> openRounds = new ArrayDeque<>();
  private long lastAnswerNanos;
  private long lastAnsweredSendNanos;
  private Lease lease = Lease.NONE;
  private long leaseRound;
  private Consumer<OptionalLong> leaseListener = previousBarrierNanos -> {};
  private long lastGrantNumber;
  private Consumer<LeaseGrant> grantListener = grant -> {};
  private final CommitRates rates = new CommitRates();
  private final LatencyBudget budget;

  public BarrierBatcher(
      Scheduler scheduler, BarrierFeed feed, VersionVector versions, CommitHistory history) {
    this.scheduler = scheduler;
    this.feed = feed;
    this.versions = versions;
    this.history = history;
    budget = new LatencyBudget(scheduler.getNanoTime());
    feed.subscribe(scheduler, this::onBarrier);
  }

  /** Runs {@code callback} once the vector includes every commit that preceded this call. */
  public Cancellable await(Runnable callback) {
    return await(false, null, callback);
  }

  /**
   * Also runs {@code sendCallback}, at most once and before {@code callback}, when the round is
   * sent. The callers of a round then start their requests together, so that these share packets.
   *
   * @param isPaced whether the round may be delayed within the {@link LatencyBudget}
   */
  public Cancellable await(boolean isPaced, @Nullable Runnable sendCallback, Runnable callback) {
    long intervalNanos = isPaced ? budget.allotRoundInterval() : 0;
    Round round =
        InjectedFault.SKIP_BARRIER.isEnabled() ? skipRound() : joinNextRound(intervalNanos);
    Waiter waiter = new Waiter(round, sendCallback, callback);
    round.waiters.add(waiter);
    if (sendCallback != null && !round.isSendAwaited) {
      round.isSendAwaited = true;
      feed.runAtSend(round.number, () -> scheduler.execute(() -> reportSend(round)));
    }
    return waiter;
  }

  /**
   * Runs {@code callback} as {@link #await} does, or else {@code timeoutCallback} after {@code
   * timeout}.
   */
  public Cancellable awaitWithin(Duration timeout, Runnable callback, Runnable timeoutCallback) {
    return awaitWithin(false, timeout, callback, timeoutCallback);
  }

  /** For {@code isPaced}, see {@link #await(boolean, Runnable, Runnable)}. */
  public Cancellable awaitWithin(
      boolean isPaced, Duration timeout, Runnable callback, Runnable timeoutCallback) {
    List<Cancellable> waits = new ArrayList<>(2);
    Cancellable both = () -> waits.forEach(Cancellable::cancel);
    waits.add(
        scheduler.schedule(
            timeout,
            () -> {
              both.cancel();
              timeoutCallback.run();
            }));
    waits.add(
        await(
            isPaced,
            null,
            () -> {
              both.cancel();
              callback.run();
            }));
    return both;
  }

  /** The median time from the sending of a round to its answer on this loop. */
  public long getRoundTripNanos() {
    return roundTrip.getNanos();
  }

  public LatencyBudget getBudget() {
    return budget;
  }

  public CommitRates getRates() {
    return rates;
  }

  /** As of the latest round. */
  public Lease getLease() {
    return lease;
  }

  /**
   * {@code listener} follows each change of {@link #getLease}, before the callers of its round. It
   * gets the send time of the previous answered round, if there is one.
   */
  public void setLeaseListener(Consumer<OptionalLong> listener) {
    leaseListener = listener;
  }

  /** {@code listener} gets each grant once, before the callers of the round that reports it. */
  public void setGrantListener(Consumer<LeaseGrant> listener) {
    grantListener = listener;
  }

  /** When the latest round that has been answered was sent. */
  public long getLastAnsweredSendNanos() {
    return lastAnsweredSendNanos;
  }

  private void reportGrants(List<LeaseGrant> grants) {
    for (LeaseGrant grant : grants) {
      if (grant.number() > lastGrantNumber) {
        lastGrantNumber = grant.number();
        grantListener.accept(grant);
      }
    }
  }

  /** A later round can have read an older state, but an epoch never falls. */
  private void updateLease(long roundNumber, Lease reported, long previousSendNanos) {
    if (reported.epoch() > lease.epoch()
        || (reported.epoch() == lease.epoch() && roundNumber > leaseRound)) {
      leaseRound = roundNumber;
      if (!reported.equals(lease)) {
        lease = reported;
        leaseListener.accept(
            previousSendNanos == 0 ? OptionalLong.empty() : OptionalLong.of(previousSendNanos));
      }
    }
  }

  private Round joinNextRound(long intervalNanos) {
    Round last = openRounds.peekLast();
    if (last == null || last.number != feed.getNextRound() || intervalNanos < last.intervalNanos) {
      long number = feed.requestRound(intervalNanos);
      if (last != null && last.number == number) {
        last.intervalNanos = intervalNanos;
      } else {
        openRounds.add(new Round(number, intervalNanos));
      }
    }
    return openRounds.getLast();
  }

  /** Refreshes the vector only once a second, so that transactions can start on stale versions. */
  private Round skipRound() {
    if (versions.getCommittedVersion() == 0
        || scheduler.getNanoTime() - lastAnswerNanos > 1_000_000_000) {
      return joinNextRound(0);
    }
    Round round = new Round(0, 0);
    scheduler.execute(() -> releaseWaiters(round));
    return round;
  }

  private void onBarrier(long roundNumber, long sendNanos, Barrier barrier) {
    lastAnswerNanos = scheduler.getNanoTime();
    long previousSendNanos = lastAnsweredSendNanos;
    lastAnsweredSendNanos = sendNanos;
    roundTrip.addSample(lastAnswerNanos - sendNanos);
    versions.merge(barrier);
    rates.addBarrier(barrier, lastAnswerNanos);
    budget.update(lastAnswerNanos, rates.getCommitsPerSecond());
    history.addSample(barrier.committedVersion(), lastAnswerNanos);
    reportGrants(barrier.grants());
    updateLease(roundNumber, barrier.lease(), previousSendNanos);
    while (!openRounds.isEmpty() && openRounds.getFirst().number <= roundNumber) {
      releaseWaiters(openRounds.removeFirst());
    }
  }

  private static void reportSend(Round round) {
    for (Waiter waiter : round.waiters.toArray(new Waiter[0])) {
      if (waiter.sendCallback != null && waiter.callback != null) {
        waiter.sendCallback.run();
      }
    }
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
