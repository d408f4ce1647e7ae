package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.runtime.DeadlineTimer;
import io.lazyrep.core.runtime.PacingInterval;
import io.lazyrep.core.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Reads the barriers of all event loops of a dispatcher, in numbered rounds. A round is sent only
 * after its number has stopped being {@link #getNextRound}, so it includes every commit that
 * preceded the call that returned the number. Every subscriber gets every answer, which keeps its
 * scope changes free of gaps. The public methods may be called from any thread.
 */
public final class BarrierFeed {
  private static final int MAX_ROUNDS_IN_FLIGHT = 8;

  /** Rounds overlap only if a round trip takes longer than this, as it does between machines. */
  private static final long MIN_INTERVAL_NANOS = 1_000_000;

  private static final int ROUNDS_PER_ROUND_TRIP = 3;
  private static final long NOT_REQUESTED = Long.MAX_VALUE;

  /** The part of {@link CertifierClient} that a feed uses. */
  @FunctionalInterface
  public interface Source {
    void requestBarrier(long knownVersion, Consumer<Barrier> callback);
  }

  /** Receives the answers, possibly not in the order of their rounds. */
  @FunctionalInterface
  interface Listener {
    void onBarrier(long round, long sendNanos, Barrier barrier);
  }

  private static final class Subscriber {
    final Executor loop;
    final Listener listener;

    /** The highest version among the barriers that were passed to {@code loop}. */
    long knownVersion;

    Subscriber(Executor loop, Listener listener) {
      this.loop = loop;
      this.listener = listener;
    }
  }

  private final Scheduler scheduler;
  private final Source source;
  private final ScopeVersions scopeVersions = new ScopeVersions();

  // Written under the lock.
  private List<Subscriber> subscribers = List.of();
  private volatile long nextRound = 1;

  /** The shortest interval among the requests for {@link #nextRound}. */
  private volatile long requestedIntervalNanos = NOT_REQUESTED;

  private List<Runnable> sendListeners = new ArrayList<>();

  // Confined to the scheduler.
  private final PacingInterval overlapInterval =
      new PacingInterval(MIN_INTERVAL_NANOS, ROUNDS_PER_ROUND_TRIP);
  private final DeadlineTimer timer;
  private int inFlightCount;
  private long lastSendNanos;

  /** {@code source} belongs to {@code scheduler}. */
  public BarrierFeed(Scheduler scheduler, Source source) {
    this.scheduler = scheduler;
    this.source = source;
    lastSendNanos = scheduler.getNanoTime();
    timer = new DeadlineTimer(scheduler, this::sendIfDue);
  }

  /** It has the scopes of each barrier before a subscriber gets that barrier. */
  public ScopeVersions getScopeVersions() {
    return scopeVersions;
  }

  /** {@code listener} runs on {@code loop} for each round that is sent after this call. */
  synchronized void subscribe(Executor loop, Listener listener) {
    List<Subscriber> extended = new ArrayList<>(subscribers);
    extended.add(new Subscriber(loop, listener));
    subscribers = extended;
  }

  /** Returns the first round that has not been sent. */
  long getNextRound() {
    return nextRound;
  }

  /**
   * Returns {@link #getNextRound}, and ensures that this round is sent. It may wait until {@code
   * intervalNanos} after the previous one.
   */
  long requestRound(long intervalNanos) {
    long round;
    synchronized (this) {
      round = nextRound;
      // The loops' budgets differ slightly, which is not worth a wake-up.
      if (intervalNanos >= requestedIntervalNanos / 2) {
        return round;
      }
      requestedIntervalNanos = intervalNanos;
    }
    scheduler.execute(this::sendIfDue);
    return round;
  }

  /** Runs {@code listener}, on any thread, once the requested {@code round} is being sent. */
  void runAtSend(long round, Runnable listener) {
    synchronized (this) {
      if (round == nextRound) {
        sendListeners.add(listener);
        return;
      }
    }
    listener.run();
  }

  private void sendIfDue() {
    long intervalNanos = requestedIntervalNanos;
    if (intervalNanos == NOT_REQUESTED || inFlightCount >= MAX_ROUNDS_IN_FLIGHT) {
      return;
    }
    if (inFlightCount > 0) {
      intervalNanos = Math.max(intervalNanos, overlapInterval.getNanos());
    }
    if (timer.checkDeadline(lastSendNanos + intervalNanos)) {
      sendRound();
    }
  }

  private void sendRound() {
    long round;
    List<Subscriber> recipients;
    List<Runnable> listeners;
    synchronized (this) {
      round = nextRound;
      nextRound = round + 1;
      requestedIntervalNanos = NOT_REQUESTED;
      recipients = subscribers;
      listeners = sendListeners;
      sendListeners = new ArrayList<>();
    }
    listeners.forEach(Runnable::run);
    inFlightCount++;
    long sendNanos = scheduler.getNanoTime();
    lastSendNanos = sendNanos;
    long knownVersion = Long.MAX_VALUE;
    for (Subscriber recipient : recipients) {
      knownVersion = Math.min(knownVersion, recipient.knownVersion);
    }
    source.requestBarrier(
        knownVersion,
        barrier -> {
          inFlightCount--;
          scopeVersions.merge(barrier);
          overlapInterval.recordRoundTrip(scheduler.getNanoTime() - sendNanos);
          for (Subscriber recipient : recipients) {
            recipient.knownVersion = Math.max(recipient.knownVersion, barrier.committedVersion());
            recipient.loop.execute(() -> recipient.listener.onBarrier(round, sendNanos, barrier));
          }
          sendIfDue();
        });
  }
}
