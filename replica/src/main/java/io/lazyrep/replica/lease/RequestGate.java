package io.lazyrep.replica.lease;

import io.lazyrep.core.lease.RowDependencies;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Admits every message of a transaction at home. Another replica can show a commit before the home
 * has committed it. So no message overtakes a pending commit that it may read, or that a routine
 * may read once the message has released a lock.
 */
final class RequestGate {
  /** Tables with a meaning that depends on the set that holds the entry. */
  private static final class Entry {
    final Object owner;
    final TableSet tables;
    final Set<Waiter> waiters = new LinkedHashSet<>();

    Entry(Object owner, TableSet tables) {
      this.owner = owner;
      this.tables = tables;
    }
  }

  private static final class Waiter implements Cancellable {
    final List<Entry> awaited;
    final Runnable task;
    boolean isCancelled;

    Waiter(List<Entry> awaited, Runnable task) {
      this.awaited = awaited;
      this.task = task;
    }

    @Override
    public void cancel() {
      isCancelled = true;
      awaited.forEach(entry -> entry.waiters.remove(this));
    }
  }

  private final Map<Entry, Writeset> pendingCommits = new LinkedHashMap<>();
  private final Set<Entry> closures = new LinkedHashSet<>();
  private final Map<Entry, Long> drainStartNanos = new LinkedHashMap<>();
  private final Set<Entry> multiSnapshotRequests = new LinkedHashSet<>();

  /** Registers a commit from its submission until it is visible or refused. */
  Cancellable addPendingCommit(Object owner, Writeset writeset) {
    Entry entry = new Entry(owner, listChangedTables(writeset));
    pendingCommits.put(entry, writeset);
    return createRemoval(pendingCommits.keySet(), entry);
  }

  private static TableSet listChangedTables(Writeset writeset) {
    return writeset.changesSchema()
        ? TableSet.ALL
        : TableSet.copyOf(
            writeset.tables().stream()
                .filter(access -> access.mode() != TableAccess.Mode.REFERENCE)
                .map(TableAccess::table)
                .toList());
  }

  /** Registers a transaction whose native locks on {@code tables} end before its commit. */
  Cancellable addClosure(Object owner, TableSet tables) {
    return addEntry(closures, new Entry(owner, tables));
  }

  /** Registers a request that can read {@code tables} after a lock wait, until it has ended. */
  Cancellable addMultiSnapshotRequest(Object owner, TableSet tables) {
    return addEntry(multiSnapshotRequests, new Entry(owner, tables));
  }

  /** Registers a {@link WriterDrain} that has begun at {@code startNanos}. */
  Cancellable addDrain(long startNanos, TableSet tables) {
    Entry entry = new Entry(this, tables);
    drainStartNanos.put(entry, startNanos);
    return createRemoval(drainStartNanos.keySet(), entry);
  }

  /**
   * Runs {@code task} after the drains of {@code footprint} that precede {@code attemptStartNanos}.
   * An older attempt may be a writer that they wait for, and unknown tables are rarely theirs. A
   * drain of all tables is for schema changes, so it stops only requests with unknown tables.
   */
  Cancellable awaitDrains(long attemptStartNanos, TableSet footprint, Runnable task) {
    List<Entry> awaited = new ArrayList<>(0);
    drainStartNanos.forEach(
        (drain, startNanos) -> {
          if (attemptStartNanos - startNanos > 0
              && footprint.isAll() == drain.tables.isAll()
              && drain.tables.overlaps(footprint)) {
            awaited.add(drain);
          }
        });
    return awaitEntries(awaited, task);
  }

  private static Cancellable addEntry(Set<Entry> entries, Entry entry) {
    entries.add(entry);
    return createRemoval(entries, entry);
  }

  private static Cancellable createRemoval(Set<Entry> entries, Entry entry) {
    return () -> {
      if (entries.remove(entry)) {
        for (Waiter waiter : List.copyOf(entry.waiters)) {
          waiter.awaited.remove(entry);
          if (waiter.awaited.isEmpty() && !waiter.isCancelled) {
            waiter.task.run();
          }
        }
      }
    };
  }

  /**
   * Runs {@code task} after the commits that are pending now, and that change {@code rows} or
   * overlap an unfinished multi-snapshot request. That may be inside this call.
   */
  Cancellable awaitPendingCommits(RowDependencies rows, Runnable task) {
    List<Entry> awaited = new ArrayList<>(0);
    pendingCommits.forEach(
        (commit, writeset) -> {
          if ((rows.areChangedBy(writeset) && !InjectedFault.SKIP_OWN_GATE.isEnabled())
              || isReadableAfterLockWait(commit.tables)) {
            awaited.add(commit);
          }
        });
    return awaitEntries(awaited, task);
  }

  private boolean isReadableAfterLockWait(TableSet tables) {
    return !multiSnapshotRequests.isEmpty()
        && !InjectedFault.SKIP_MULTI_SNAPSHOT_GATE.isEnabled()
        && multiSnapshotRequests.stream().anyMatch(request -> request.tables.overlaps(tables));
  }

  /** Runs {@code task} at an instant when no other transaction has closed {@code footprint}. */
  Cancellable awaitOpenTables(Object owner, TableSet footprint, Runnable task) {
    List<Entry> awaited = new ArrayList<>(0);
    for (Entry closure : closures) {
      if (closure.owner != owner
          && closure.tables.overlaps(footprint)
          && !InjectedFault.SKIP_TABLE_CLOSURE.isEnabled()) {
        awaited.add(closure);
      }
    }
    if (awaited.isEmpty()) {
      return awaitEntries(awaited, task);
    }
    WaitChain chain = new WaitChain();
    chain.addStep(next -> awaitEntries(awaited, next));
    chain.addStep(next -> awaitOpenTables(owner, footprint, next));
    return chain.start(task);
  }

  private static Cancellable awaitEntries(List<Entry> awaited, Runnable task) {
    Waiter waiter = new Waiter(awaited, task);
    if (awaited.isEmpty()) {
      task.run();
    } else {
      awaited.forEach(entry -> entry.waiters.add(waiter));
    }
    return waiter;
  }
}
