package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.BarrierBatcher;
import io.lazyrep.dispatcher.model.LoopContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one event loop knows of the home's {@link Lease}. It has a replica named as the home, and
 * tells the loop's lock holders when a change of the lease may have cost them their locks.
 */
public final class LeaseTracker {
  /** A transaction that can hold locks, at home or elsewhere. */
  public interface Holder {
    /**
     * Whether it can hold a lock of {@code tables} outside the lease and away from {@code home}.
     */
    boolean holdsLocksAway(TableSet tables, ReplicaConnection home);

    /** A drain waits for it. If it is idle, it should take its locks to {@code home}. */
    void moveIfIdle(ReplicaConnection home);

    /** The home leases tables for which {@link #holdsLocksAway} holds, without waiting for it. */
    void onDrainTimeout();

    /** Follows each grant, also one whose drain or whole lease the loop has missed. */
    void onGrant(LeaseGrant grant);

    /** Precedes the abort of the attempts of earlier epochs. */
    void onLeaseChange(Lease lease);
  }

  /** Far below the timeout of a drain, and above the interval of heartbeats. */
  private static final long MAX_SILENCE_NANOS = 250_000_000;

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private final ReplicaPool replicas;
  private final HomeHealth health;
  private final long replicaTimeoutNanos;
  private final boolean hasRowLocks;
  private final BarrierBatcher barriers;
  private final Set<Holder> holders = new LinkedHashSet<>();
  private final Drains drains;
  private final LockingProbes lockingProbes;

  /** The callers of {@link #acquireHome}, who share one request. */
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  private boolean isAcquiring;

  /** Its home has replied that it holds this lease, at {@link #verificationNanos}. */
  private Lease verifiedLease = Lease.NONE;

  private long verificationNanos;

  public LeaseTracker(
      LoopContext loop, BarrierBatcher barriers, ReplicaPool replicas, boolean hasRowLocks) {
    scheduler = loop.scheduler();
    this.replicas = replicas;
    lockingProbes = new LockingProbes(scheduler::getNanoTime);
    health = new HomeHealth(loop, replicas);
    replicaTimeoutNanos = loop.timeouts().replicaNanos();
    this.hasRowLocks = hasRowLocks;
    this.barriers = barriers;
    drains = new Drains(loop.scheduler(), barriers, holders);
    barriers.setLeaseListener(this::onLeaseChange);
    barriers.setGrantListener(
        grant -> List.copyOf(holders).forEach(holder -> holder.onGrant(grant)));
    replicas.setDrains(drains);
  }

  /** As of the latest barrier. */
  public Lease getLease() {
    return barriers.getLease();
  }

  public LockingProbes getLockingProbes() {
    return lockingProbes;
  }

  /** Whether the engine has row locks and READ COMMITTED. */
  public boolean hasRowLocks() {
    return hasRowLocks;
  }

  /** Returns null if there is no home, or if it has failed. */
  public @Nullable ReplicaConnection findHome() {
    ReplicaConnection home = replicas.find(getHomeId());
    return home == null || health.hasFailed(home) ? null : home;
  }

  /** Returns the home, or if there is none and {@code expectsLease} the one that would be named. */
  public Optional<String> findLikelyHomeId(boolean expectsLease) {
    ReplicaConnection home = findHome();
    return Optional.ofNullable(home == null && expectsLease ? health.findHealthy() : home)
        .map(ReplicaConnection::getId);
  }

  /** The home that the latest barrier has reported, or empty. */
  public String getHomeId() {
    return getLease().homeId();
  }

  /** The tables that the home is about to lease. */
  public TableSet getDrainedTables() {
    return drains.getTables();
  }

  /** The tables whose writers wait, because their lease is brief or is about to be. */
  public TableSet getBriefTables() {
    return getLease().briefTables().union(drains.getBriefTables());
  }

  /** The tables whose writers must stay on all replicas, because the home could not run them. */
  public TableSet getBusyTables() {
    Lease lease = getLease();
    TableSet busy = barriers.getRates().getBusyTables();
    return busy.isEmpty()
        ? busy
        : busy.filter(
            table -> !lease.tables().contains(table) || lease.briefTables().contains(table));
  }

  /**
   * Returns the home if it is known to hold the current epoch. The log still names a replica that
   * has restarted, and a request there would end its attempt.
   */
  public @Nullable ReplicaConnection findVerifiedHome() {
    ReplicaConnection home = findHome();
    return home != null
            && verifiedLease.epoch() == getLease().epoch()
            && home.hasLinkSince(verificationNanos)
        ? home
        : null;
  }

  /**
   * Whether {@code tables} can have been granted since the latest barrier without this loop's reply
   * to their drain. Any replica can have become the home.
   */
  public boolean mayHaveMissedGrant(TableSet tables) {
    long barrierNanos = barriers.getLastAnsweredSendNanos();
    long recentNanos = scheduler.getNanoTime() - MAX_SILENCE_NANOS;
    return barrierNanos - recentNanos < 0
        && (getDrainedTables().overlaps(tables)
            || !replicas.hasLiveLinks(barrierNanos, recentNanos));
  }

  /** Records that the home has refused a request of {@code epoch}. */
  public void recordEndedEpoch(long epoch) {
    if (verifiedLease.epoch() <= epoch) {
      verifiedLease = Lease.NONE;
    }
  }

  /**
   * Tries once to verify the home, or to replace a failed one. {@code callback} runs later,
   * whatever the result, which the next barrier reports.
   *
   * @param currentReplica the preferred successor, on which the caller need not move
   */
  public Cancellable acquireHome(@Nullable ReplicaConnection currentReplica, Runnable callback) {
    waiters.add(callback);
    if (!isAcquiring) {
      isAcquiring = true;
      ReplicaConnection home = findHome();
      sendAcquireHome(
          home != null ? home : health.chooseSuccessor(replicas.find(getHomeId()), currentReplica),
          this::releaseWaiters);
    }
    return () -> waiters.remove(callback);
  }

  /**
   * Tries once to make {@code successor} the home, if that aborts no transaction. {@code callback}
   * runs later, whatever the result, which the next barrier reports.
   */
  public Cancellable requestHandover(ReplicaConnection successor, Runnable callback) {
    ReplicaConnection home = findHome();
    if (home == null) {
      return acquireHome(successor, callback);
    }
    long epoch = getLease().epoch();
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable end =
        () -> {
          if (!isCancelled.get()) {
            callback.run();
          }
        };
    lookUpWithTimeout(
        home,
        requestId -> new ReplicaRequest.YieldHome(requestId, epoch),
        reply -> {
          if (reply instanceof ReplicaResponse.HomeYielded yielded && yielded.hasEpochEnded()) {
            sendAcquireHome(successor, end);
          } else {
            end.run();
          }
        },
        end);
    return () -> isCancelled.set(true);
  }

  /** Idempotent. */
  public void addHolder(Holder holder) {
    holders.add(holder);
  }

  /** Idempotent. */
  public void removeHolder(Holder holder) {
    holders.remove(holder);
  }

  private void sendAcquireHome(@Nullable ReplicaConnection candidate, Runnable end) {
    if (candidate == null || !(candidate.isServing() || candidate.keepsHome())) {
      scheduler.schedule(RETRY_DELAY, end);
      return;
    }
    long previousEpoch = getLease().epoch();
    lookUpWithTimeout(
        candidate,
        requestId -> new ReplicaRequest.AcquireHome(requestId, previousEpoch),
        reply -> {
          if (reply instanceof ReplicaResponse.HomeNamed named) {
            recordNaming(candidate, named.lease());
            end.run();
          } else {
            scheduler.schedule(RETRY_DELAY, end);
          }
        },
        end);
  }

  /** Runs exactly one of the callbacks. */
  private void lookUpWithTimeout(
      ReplicaConnection replica,
      LongFunction<ReplicaRequest> requestFactory,
      Consumer<ReplicaResponse> replyCallback,
      Runnable timeoutCallback) {
    List<Cancellable> pending = new ArrayList<>(2);
    pending.add(
        scheduler.schedule(
            Duration.ofNanos(replicaTimeoutNanos),
            () -> {
              pending.forEach(Cancellable::cancel);
              timeoutCallback.run();
            }));
    pending.add(
        replica.lookUp(
            requestFactory,
            reply -> {
              pending.forEach(Cancellable::cancel);
              replyCallback.accept(reply);
            }));
  }

  private void recordNaming(ReplicaConnection candidate, Lease named) {
    if (named.homeId().equals(candidate.getId())) {
      verifiedLease = named;
      verificationNanos = scheduler.getNanoTime();
    }
  }

  private void releaseWaiters() {
    isAcquiring = false;
    for (Runnable waiter : List.copyOf(waiters)) {
      if (waiters.remove(waiter)) {
        waiter.run();
      }
    }
  }

  private void onLeaseChange(OptionalLong previousBarrierNanos) {
    Lease lease = getLease();
    health.recordLease(lease, previousBarrierNanos);
    drains.cancelDrainsBefore(lease.epoch());
    if (!InjectedFault.SKIP_EPOCH_CONFIRMATION.isEnabled()) {
      List.copyOf(holders).forEach(holder -> holder.onLeaseChange(lease));
      replicas.failAttemptsBefore(lease.epoch());
    }
  }
}
