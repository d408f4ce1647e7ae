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
import java.util.function.Consumer;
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

  /** Runs when each link has answered, or one has reported writers. */
  private interface Continuation {
    void run(long drainId, boolean hasWriters);
  }

  private record Drain(Set<DispatcherLink> awaitedLinks, Cancellable timer, Continuation task) {}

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
    List.copyOf(drainsById.keySet()).forEach(drainId -> onDrained(link, drainId, false));
  }

  /**
   * Returns the id of the drain, and passes it to {@code task} after this call, once each link has
   * reported or after {@link #TIMEOUT}. {@link #endDrain} must follow.
   */
  long drainTables(TableSet tables, boolean isBrief, LongConsumer task) {
    return startDrain(tables, isBrief, 0, (drainId, hasWriters) -> task.accept(drainId));
  }

  /** Handles a {@code TryDrain}, and tells {@code callback} whether writers have outlasted it. */
  public void tryDrain(TableSet tables, long trialNanos, Consumer<Boolean> callback) {
    startDrain(
        tables,
        false,
        trialNanos,
        (drainId, hasWriters) -> {
          endDrain(drainId);
          callback.accept(hasWriters);
        });
  }

  private long startDrain(TableSet tables, boolean isBrief, long trialNanos, Continuation task) {
    long drainId = ++lastDrainId;
    Cancellable timer = scheduler.schedule(TIMEOUT, () -> finishDrain(drainId, false));
    drainsById.put(drainId, new Drain(new LinkedHashSet<>(links), timer, task));
    ReplicaResponse request =
        new ReplicaResponse.DrainRequested(drainId, tables, isBrief, trialNanos);
    links.forEach(link -> link.send(request));
    return drainId;
  }

  /** Tells the dispatchers, and drops the task of a drain that is still waiting. */
  void endDrain(long drainId) {
    Drain drain = drainsById.remove(drainId);
    if (drain != null) {
      drain.timer().cancel();
    }
    links.forEach(link -> link.send(new ReplicaResponse.DrainEnded(drainId)));
  }

  public void onDrained(DispatcherLink link, long drainId, boolean hasWriters) {
    Drain drain = drainsById.get(drainId);
    if (drain != null
        && drain.awaitedLinks().remove(link)
        && (hasWriters || drain.awaitedLinks().isEmpty())) {
      finishDrain(drainId, hasWriters);
    }
  }

  private void finishDrain(long drainId, boolean hasWriters) {
    Drain drain = drainsById.remove(drainId);
    if (drain != null) {
      drain.timer().cancel();
      drain.task().run(drainId, hasWriters);
    }
  }
}
