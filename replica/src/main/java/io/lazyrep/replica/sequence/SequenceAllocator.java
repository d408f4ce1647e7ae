package io.lazyrep.replica.sequence;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leases the values of the certifier's counters to the transactions of one replica. It belongs to
 * the event loop.
 *
 * <p>A lease normally comes from the certifier, so values rise across the cluster without gaps.
 * While several sessions draw concurrently the counter is busy, and the replica caches twice the
 * values that it took from its previous cache. A cache serves only the transactions that began
 * before it was requested, so their values follow those of all transactions that had ended by then.
 *
 * <p>A replica that has been the only user of a busy counter gets an <em>exclusive</em> cache,
 * which serves later transactions too. The certifier invalidates it with the next draw of anyone
 * else, and so before that transaction ends. See {@link SequenceCaches} and
 * journal/locking-speed.md.
 */
public final class SequenceAllocator {
  /** Limits how far a cached value can lag behind those of other replicas. */
  static final Duration CACHE_LIFETIME = Duration.ofMillis(100);

  /** A return of values only avoids a gap, so a transaction does not wait longer for it. */
  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(1);

  /** Every transaction waits for an invalidation, so a counter causes at most two in this time. */
  static final Duration EXCLUSIVE_AFTER = Duration.ofSeconds(1);

  private static final long MAX_CACHED_COUNT = 1024;
  private static final long EXCLUSIVE_CACHE_NUMBER = Long.MAX_VALUE;
  private static final int BUSY_SCORE = 4;
  private static final int MAX_SCORE = 6;
  private static final int MAX_COUNTER_COUNT = 10_000;

  /** Logs a command, as {@code CertifierClient.submit} does. */
  public interface CommandSink {
    Cancellable submit(Command command, Consumer<CommandResult> callback);
  }

  /**
   * A request for {@code count} values.
   *
   * @param sessionValue the session's last value of the sequence, if it has one
   * @param minCacheNumber the result of {@link #getNextCacheNumber} when the transaction began
   */
  record Request(
      SequenceDefinition sequence,
      SessionId session,
      long count,
      @Nullable Long sessionValue,
      long minCacheNumber,
      Consumer<@Nullable SequenceLease> callback) {}

  private static final class Counter {
    /** Rises with each grant that shows concurrent sessions. */
    int score;

    long lastUseNanos;
    @Nullable SessionId lastSession;
    boolean hasSeveralSessions;
    @Nullable SequenceLease cache;
    long cacheExpiryNanos;

    /** {@link #EXCLUSIVE_CACHE_NUMBER} for an exclusive one. */
    long cacheNumber;

    long requestedCacheNumber;

    /** That of the last grant to this replica. */
    long changeNumber;

    /** Since when the counter has been in use, and only on this replica. */
    long soleUseStartNanos;

    /** The {@code invalidationCount} when the cache was requested. */
    long cacheGeneration;

    /** The values that were requested since the last cache was. */
    long demandCount;

    /** The requests that wait for the next cache. Null unless that is being fetched. */
    @Nullable List<Request> waiters;

    /** The values of the next cache for which no request waits. */
    long unclaimedCount;

    Counter(long nowNanos) {
      soleUseStartNanos = nowNanos;
    }
  }

  private final Scheduler scheduler;
  private final CommandSink certifier;
  private final CounterReservations reservations;
  private final Cache<String, Counter> counters =
      Caffeine.newBuilder().maximumSize(MAX_COUNTER_COUNT).executor(Runnable::run).build();
  private final Set<String> liveCounterNames = new HashSet<>();
  private long invalidationCount;
  private long nextCacheNumber;

  public SequenceAllocator(Scheduler scheduler, CommandSink certifier) {
    this.scheduler = scheduler;
    this.certifier = certifier;
    reservations = new CounterReservations(scheduler, certifier);
  }

  /** Drops the counters that the previous call named and {@code counterNames} lacks. */
  public void retainCounters(Set<String> counterNames) {
    replaceCounters(List.copyOf(liveCounterNames), counterNames);
  }

  /**
   * Drops the counters among {@code oldNames} that {@code newNames} lacks, and keeps all others.
   */
  public void replaceCounters(Collection<String> oldNames, Set<String> newNames) {
    List<String> dropped =
        oldNames.stream().filter(name -> !newNames.contains(name)).sorted().toList();
    dropped.forEach(liveCounterNames::remove);
    liveCounterNames.addAll(newNames);
    if (!dropped.isEmpty()) {
      certifier.submit(new Command.DropCounters(dropped), result -> {});
    }
  }

  /** Must precede a return to an older schema, whose missing counters are not dropped. */
  public void forgetCounters() {
    liveCounterNames.clear();
    counters.invalidateAll();
  }

  /** Must precede the application of {@code batch}. See {@link SequenceCaches}. */
  public void invalidateCaches(List<CommittedWriteset> batch) {
    for (CommittedWriteset writeset : batch) {
      if (writeset.tables().contains(SequenceCaches.TABLE)) {
        invalidationCount++;
      }
    }
  }

  public void readPosition(SequenceDefinition sequence, Consumer<CommandResult.Position> callback) {
    reservations.submitWhenUnreserved(
        sequence.counterName(),
        new Command.ReadPosition(sequence),
        result -> callback.accept((CommandResult.Position) result));
  }

  /** Whether concurrent sessions draw from the sequence, so that it has gaps anyway. */
  public boolean isBusy(SequenceDefinition sequence) {
    Counter counter = counters.getIfPresent(sequence.counterName());
    return counter != null && !isIdle(counter) && counter.score >= BUSY_SCORE;
  }

  /** Caches are numbered in the order of their requests. */
  long getNextCacheNumber() {
    return nextCacheNumber;
  }

  /** Returns null unless the cache can serve a {@link Request} with these components. */
  @Nullable SequenceLease leaseFromCache(
      SequenceDefinition sequence,
      SessionId session,
      long count,
      @Nullable Long sessionValue,
      long minCacheNumber) {
    Counter counter = counters.getIfPresent(sequence.counterName());
    if (counter == null
        || counter.cache == null
        || counter.cacheNumber < minCacheNumber
        || counter.cache.getRemainingCount() == 0
        || counter.cacheGeneration != invalidationCount
        || scheduler.getNanoTime() - counter.cacheExpiryNanos >= 0
        || !counter.cache.getSequence().equals(sequence)
        || (sessionValue != null
            && !sequence.isAfter(counter.cache.getNextValue(), sessionValue))) {
      return null;
    }
    SequenceLease lease = counter.cache.splitOff(count);
    counter.demandCount += lease.getRemainingCount();
    recordUse(counter, session);
    return lease;
  }

  /** The callback gets null if the sequence is exhausted, and may run inside this call. */
  void lease(Request request) {
    SequenceDefinition sequence = request.sequence();
    SequenceLease cached =
        leaseFromCache(
            sequence,
            request.session(),
            request.count(),
            request.sessionValue(),
            request.minCacheNumber());
    if (cached != null) {
      request.callback().accept(cached);
      return;
    }
    Counter counter =
        counters.get(sequence.counterName(), name -> new Counter(scheduler.getNanoTime()));
    if (isIdle(counter)) {
      counter.score = 0;
      counter.demandCount = 0;
      counter.soleUseStartNanos = scheduler.getNanoTime();
    }
    recordUse(counter, request.session());
    if (counter.score < BUSY_SCORE || sequence.cycles()) {
      leaseUncached(counter, request);
    } else if (counter.waiters == null) {
      fetchCache(counter, request);
    } else if (counter.requestedCacheNumber == EXCLUSIVE_CACHE_NUMBER) {
      // An uncached draw would invalidate that cache.
      counter.waiters.add(request);
    } else if (request.count() <= counter.unclaimedCount
        && request.minCacheNumber() <= counter.requestedCacheNumber) {
      counter.unclaimedCount -= request.count();
      counter.waiters.add(request);
    } else {
      counter.demandCount += request.count();
      leaseUncached(counter, request);
    }
  }

  /** Takes one value without a cache, so that it exceeds all that were drawn before this call. */
  public void drawOrderedValue(
      SequenceDefinition sequence, SessionId session, Consumer<Long> callback) {
    reservations.submitWhenUnreserved(
        sequence.counterName(),
        new Command.DrawValues(sequence, 1, false, session),
        result -> callback.accept(((CommandResult.Grant) result).firstValue()));
  }

  /** Ends {@code lease}. Its remaining values are used again unless later ones were drawn. */
  CompletableFuture<Void> release(SequenceLease lease) {
    SequenceLease unused = lease.splitOff(Long.MAX_VALUE);
    if (unused.getRemainingCount() == 0
        || lease.getChangeNumber() == SequenceLease.NOT_RETURNABLE) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> completion = new CompletableFuture<>();
    String name = lease.getSequence().counterName();
    Cancellable timeout = scheduler.schedule(RETURN_TIMEOUT, () -> completion.complete(null));
    CommandResult.Position used = unused.getUsedPosition();
    certifier.submit(
        used.isCalled()
            ? new Command.ReturnValues(name, lease.getChangeNumber(), used.value())
            : new Command.ReturnFirstValues(name, lease.getChangeNumber(), used.value()),
        result -> {
          timeout.cancel();
          completion.complete(null);
        });
    return completion;
  }

  /**
   * The callback gets the new epoch. {@link SequenceCaches} keeps a stale cached value from being
   * committed. The callback waits until the caches have expired, so that none is shown either.
   */
  void setValue(
      Command.ReplaceEpoch command, CounterReservations.Caller caller, Consumer<Long> callback) {
    reservations.replaceEpoch(
        command,
        caller,
        position -> {
          invalidationCount++;
          if (position.hasCaches()) {
            scheduler.schedule(CACHE_LIFETIME, () -> callback.accept(position.epoch()));
          } else {
            callback.accept(position.epoch());
          }
        });
  }

  private void leaseUncached(Counter counter, Request request) {
    reservations.submitWhenUnreserved(
        request.sequence().counterName(),
        new Command.DrawValues(request.sequence(), request.count(), false, request.session()),
        result -> {
          CommandResult.Grant grant = (CommandResult.Grant) result;
          updateScore(counter, grant);
          recordGrant(counter, grant);
          request.callback().accept(grant.count() == 0 ? null : createLease(request, grant));
        });
  }

  private void fetchCache(Counter counter, Request request) {
    List<Request> waiters = new ArrayList<>();
    counter.waiters = waiters;
    long cachedCount = Math.min(Math.max(1, 2 * counter.demandCount), MAX_CACHED_COUNT);
    counter.demandCount = 0;
    counter.unclaimedCount = cachedCount;
    long generation = invalidationCount;
    boolean isExclusive =
        scheduler.getNanoTime() - counter.soleUseStartNanos >= EXCLUSIVE_AFTER.toNanos();
    counter.requestedCacheNumber = isExclusive ? EXCLUSIVE_CACHE_NUMBER : nextCacheNumber++;
    Command.DrawValues draw =
        new Command.DrawValues(
            request.sequence(), request.count() + cachedCount, true, request.session());
    long expiryNanos = scheduler.getNanoTime() + CACHE_LIFETIME.toNanos();
    reservations.submitWhenUnreserved(
        request.sequence().counterName(),
        isExclusive ? new Command.DrawExclusiveValues(draw, counter.changeNumber) : draw,
        result -> {
          CommandResult.Grant grant = (CommandResult.Grant) result;
          updateScore(counter, grant);
          recordGrant(counter, grant);
          SequenceLease cache = createLease(request, grant);
          SequenceLease lease = cache.splitOff(request.count());
          counter.waiters = null;
          counter.cache = cache;
          counter.cacheNumber = counter.requestedCacheNumber;
          counter.cacheExpiryNanos = expiryNanos;
          counter.cacheGeneration = generation;
          request.callback().accept(grant.count() == 0 ? null : lease);
          if (isExclusive) {
            waiters.forEach(this::lease);
          } else {
            serveWaiters(counter, waiters);
          }
        });
  }

  /** A waiter that the new cache cannot serve does not wait for another one. */
  private void serveWaiters(Counter counter, List<Request> waiters) {
    for (Request waiter : waiters) {
      SequenceLease lease =
          leaseFromCache(
              waiter.sequence(),
              waiter.session(),
              waiter.count(),
              waiter.sessionValue(),
              waiter.minCacheNumber());
      if (lease != null) {
        waiter.callback().accept(lease);
      } else {
        leaseUncached(counter, waiter);
      }
    }
  }

  private static SequenceLease createLease(Request request, CommandResult.Grant grant) {
    return new SequenceLease(
        request.sequence(),
        grant.previous(),
        grant.firstValue(),
        grant.count(),
        grant.changeNumber());
  }

  /**
   * Sessions that take turns have a commit between their draws, and so never make a counter busy.
   * Caches hide most draws from the certifier, so any second session keeps a counter busy.
   */
  private static void updateScore(Counter counter, CommandResult.Grant grant) {
    boolean isBusy = counter.score >= BUSY_SCORE;
    if (grant.followsOtherSession() || (isBusy && counter.hasSeveralSessions)) {
      if (isBusy || grant.followsWithoutCommit()) {
        counter.score = Math.min(counter.score + 1, MAX_SCORE);
      }
    } else {
      counter.score = Math.max(counter.score - 1, 0);
    }
    counter.hasSeveralSessions = false;
  }

  private void recordGrant(Counter counter, CommandResult.Grant grant) {
    if (grant.changeNumber() != counter.changeNumber + 1) {
      counter.soleUseStartNanos = scheduler.getNanoTime();
    }
    counter.changeNumber = grant.changeNumber();
  }

  private void recordUse(Counter counter, SessionId session) {
    counter.hasSeveralSessions |= !session.equals(counter.lastSession);
    counter.lastSession = session;
    counter.lastUseNanos = scheduler.getNanoTime();
  }

  private boolean isIdle(Counter counter) {
    return scheduler.getNanoTime() - counter.lastUseNanos > CACHE_LIFETIME.toNanos();
  }
}
