package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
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
 * or wait, and each is answered once the loop has no such writer elsewhere.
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
    boolean isAnswered;

    Drain(ReplicaConnection home, ReplicaResponse.DrainRequested request, long startNanos) {
      this.home = home;
      this.request = request;
      this.startNanos = startNanos;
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
    drains.add(new Drain(home, request, scheduler.getNanoTime()));
    updateTables();
    poll();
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
    List<LeaseTracker.Holder> writers =
        holders.stream()
            .filter(holder -> holder.holdsLocksAway(drain.request.tables(), drain.home))
            .toList();
    boolean isTrial = drain.request.trialNanos() > 0;
    long timeoutNanos = isTrial ? drain.request.trialNanos() : WRITER_TIMEOUT_NANOS;
    if (writers.isEmpty() || nowNanos - drain.startNanos >= timeoutNanos) {
      if (!isTrial) {
        writers.forEach(LeaseTracker.Holder::onDrainTimeout);
      }
      drain.isAnswered = true;
      drain.home.send(
          new ReplicaRequest.Drained(drain.request.drainId(), isTrial && !writers.isEmpty()));
    } else if (nowNanos - drain.startNanos >= MOVE_DELAY_NANOS) {
      writers.forEach(writer -> writer.moveIfIdle(drain.home));
    }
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
