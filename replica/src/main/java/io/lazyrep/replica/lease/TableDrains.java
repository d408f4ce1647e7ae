package io.lazyrep.replica.lease;

import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Lets the writers of a table on other replicas finish before it is leased. It only prevents
 * aborts, because the certifier refuses the writers that remain.
 */
public final class TableDrains {
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** The link from one event loop of a dispatcher. */
  public interface DispatcherLink {
    void send(ReplicaResponse response);
  }

  private record Drain(Set<DispatcherLink> awaitedLinks, Cancellable timer, LongConsumer task) {}

  private final Scheduler scheduler;
  private final Set<DispatcherLink> links = new LinkedHashSet<>();
  private final Map<Long, Drain> drainsById = new LinkedHashMap<>();
  private long lastDrainId;

  TableDrains(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void addLink(DispatcherLink link) {
    links.add(link);
  }

  public void removeLink(DispatcherLink link) {
    links.remove(link);
    List.copyOf(drainsById.keySet()).forEach(drainId -> onDrained(link, drainId));
  }

  /**
   * Passes the id of the drain to {@code task} after this call, once each link has reported or
   * after {@link #TIMEOUT}.
   */
  void drainTables(TableSet tables, boolean isBrief, LongConsumer task) {
    long drainId = ++lastDrainId;
    Cancellable timer = scheduler.schedule(TIMEOUT, () -> finishDrain(drainId));
    drainsById.put(drainId, new Drain(new LinkedHashSet<>(links), timer, task));
    links.forEach(link -> link.send(new ReplicaResponse.DrainRequested(drainId, tables, isBrief)));
  }

  void reportEnd(long drainId) {
    links.forEach(link -> link.send(new ReplicaResponse.DrainEnded(drainId)));
  }

  public void onDrained(DispatcherLink link, long drainId) {
    Drain drain = drainsById.get(drainId);
    if (drain != null && drain.awaitedLinks().remove(link) && drain.awaitedLinks().isEmpty()) {
      finishDrain(drainId);
    }
  }

  private void finishDrain(long drainId) {
    Drain drain = drainsById.remove(drainId);
    if (drain != null) {
      drain.timer().cancel();
      drain.task().accept(drainId);
    }
  }
}
