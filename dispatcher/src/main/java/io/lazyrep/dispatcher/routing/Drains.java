package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.BarrierBatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The drains that the home has requested from one event loop. New writers of their tables go home
 * or wait, and each is answered once the loop has no such writer elsewhere. A drain ends with its
 * epoch, and moves or aborts no writer before a barrier has shown that epoch.
 */
final class Drains {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Most writers end within this time, and so need no replay. */
  private static final long MOVE_DELAY_NANOS = 50_000_000L;

  /** Just below the home's own timeout, so that a holder is marked before it loses its locks. */
  private static final long WRITER_TIMEOUT_NANOS = 1_900_000_000L;

  /** Ends a drain whose home has failed. */
  private static final long LIFETIME_NANOS = 3_000_000_000L;

  private static final class Drain {
    final ReplicaConnection home;
    final ReplicaResponse.DrainRequested request;
    final long startNanos;

    /** 0 until a barrier that follows its arrival has reported its sender as the home. */
    long epoch;

    boolean isAnswered;

    Drain(ReplicaConnection home, ReplicaResponse.DrainRequested request, long startNanos) {
      this.home = home;
      this.request = request;
      this.startNanos = startNanos;
    }

    boolean isTrial() {
      return request.trialNanos() > 0;
    }
  }

  private final Scheduler scheduler;
  private final BarrierBatcher barriers;
  private final Set<LeaseTracker.Holder> holders;
  private final List<Drain> drains = new ArrayList<>();
  private TableSet tables = TableSet.NONE;
  private TableSet briefTables = TableSet.NONE;
  private boolean isPollScheduled;

  /** {@code holders} is a live view. */
  Drains(Scheduler scheduler, BarrierBatcher barriers, Set<LeaseTracker.Holder> holders) {
    this.scheduler = scheduler;
    this.barriers = barriers;
    this.holders = holders;
  }

  TableSet getTables() {
    return tables;
  }

  /** The part of {@link #getTables} whose lease will be brief. */
  TableSet getBriefTables() {
    return briefTables;
  }

  void startDrain(ReplicaConnection home, ReplicaResponse.DrainRequested request) {
    Drain drain = new Drain(home, request, scheduler.getNanoTime());
    drains.add(drain);
    updateTables();
    poll();
    barriers.await(() -> assignEpoch(drain));
  }

  private void assignEpoch(Drain drain) {
    Lease lease = barriers.getLease();
    if (lease.homeId().equals(drain.home.getId())) {
      drain.epoch = lease.epoch();
    } else {
      cancelDrains(other -> other == drain);
    }
  }

  void cancelDrainsBefore(long epoch) {
    cancelDrains(drain -> drain.epoch != 0 && drain.epoch < epoch);
  }

  /** The requester of a trial repeats it with the next home if it reports writers. */
  private void cancelDrains(Predicate<Drain> condition) {
    for (Drain drain : drains) {
      if (!drain.isAnswered && condition.test(drain)) {
        sendAnswer(drain, !listWriters(drain).isEmpty());
      }
    }
    removeDrains(condition);
  }

  /** Ends a drain once a barrier has shown its lease, unless that has ended already. */
  void endDrain(ReplicaConnection home, long drainId) {
    barriers.await(
        () -> removeDrains(drain -> drain.home == home && drain.request.drainId() == drainId));
  }

  private void poll() {
    long nowNanos = scheduler.getNanoTime();
    for (Drain drain : List.copyOf(drains)) {
      if (!drain.isAnswered) {
        answerIfDue(drain, nowNanos);
      }
    }
    removeDrains(drain -> nowNanos - drain.startNanos >= LIFETIME_NANOS);
    if (!drains.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      scheduler.schedule(
          POLL_INTERVAL,
          () -> {
            isPollScheduled = false;
            poll();
          });
    }
  }

  private void answerIfDue(Drain drain, long nowNanos) {
    List<LeaseTracker.Holder> writers = listWriters(drain);
    long ageNanos = nowNanos - drain.startNanos;
    if (writers.isEmpty() || (drain.isTrial() && ageNanos >= drain.request.trialNanos())) {
      sendAnswer(drain, !writers.isEmpty());
    } else if (drain.epoch != 0 && !drain.isTrial() && ageNanos >= WRITER_TIMEOUT_NANOS) {
      writers.forEach(LeaseTracker.Holder::onDrainTimeout);
      sendAnswer(drain, true);
    } else if (drain.epoch != 0 && ageNanos >= MOVE_DELAY_NANOS) {
      writers.forEach(writer -> writer.moveIfIdle(drain.home));
    }
  }

  private List<LeaseTracker.Holder> listWriters(Drain drain) {
    return holders.stream()
        .filter(holder -> holder.holdsLocksAway(drain.request.tables(), drain.home))
        .toList();
  }

  private static void sendAnswer(Drain drain, boolean hasWriters) {
    drain.isAnswered = true;
    drain.home.send(
        new ReplicaRequest.Drained(drain.request.drainId(), drain.isTrial() && hasWriters));
  }

  private void removeDrains(Predicate<Drain> condition) {
    if (drains.removeIf(condition)) {
      updateTables();
    }
  }

  private void updateTables() {
    tables = TableSet.NONE;
    briefTables = TableSet.NONE;
    for (Drain drain : drains) {
      tables = tables.union(drain.request.tables());
      if (drain.request.isBrief()) {
        briefTables = briefTables.union(drain.request.tables());
      }
    }
  }
}
