package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The drains that the home has requested from one event loop. New writers of their tables go home,
 * and each is answered once the loop has no such writer elsewhere.
 */
final class Drains {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Just below the home's own timeout, so that a holder is marked before it loses its locks. */
  private static final long WRITER_TIMEOUT_NANOS = 1_900_000_000L;

  /** A barrier can miss a brief lease, so a drain also ends after this time. */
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
  private final Set<LeaseTracker.Holder> holders;
  private final List<Drain> drains = new ArrayList<>();
  private TableSet tables = TableSet.NONE;
  private boolean isPollScheduled;

  /** {@code holders} is a live view. */
  Drains(Scheduler scheduler, Set<LeaseTracker.Holder> holders) {
    this.scheduler = scheduler;
    this.holders = holders;
  }

  TableSet getTables() {
    return tables;
  }

  void startDrain(ReplicaConnection home, ReplicaResponse.DrainRequested request) {
    drains.add(new Drain(home, request, scheduler.getNanoTime()));
    tables = tables.union(request.tables());
    poll();
  }

  /** Ends the drains whose tables a barrier has shown as leased. */
  void removeGranted(TableSet leasedTables) {
    removeDrains(drain -> drain.isAnswered && leasedTables.containsAll(drain.request.tables()));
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
    if (writers.isEmpty() || nowNanos - drain.startNanos >= WRITER_TIMEOUT_NANOS) {
      writers.forEach(LeaseTracker.Holder::onDrainTimeout);
      drain.isAnswered = true;
      drain.home.send(new ReplicaRequest.Drained(drain.request.drainId()));
    }
  }

  private void removeDrains(Predicate<Drain> condition) {
    if (drains.removeIf(condition)) {
      tables =
          drains.stream()
              .map(drain -> drain.request.tables())
              .reduce(TableSet.NONE, TableSet::union);
    }
  }
}
