package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlErrorException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The table locks of this replica's transactions, and their waiters. Waiting blocks no thread. Any
 * thread may use it.
 */
public final class LocalTableLocks {
  private final Set<Holder> holders = new LinkedHashSet<>();
  private final Set<Holder> waiters = new LinkedHashSet<>();

  /** {@code wakeListener} runs, on any thread, when a wait may end. It must not block. */
  public Holder createHolder(Runnable wakeListener) {
    return new Holder(wakeListener);
  }

  private void wakeWaiters() {
    waiters.stream().filter(waiter -> !waiter.isBlocked()).forEach(Holder::wake);
  }

  /** The locks of one transaction. */
  public final class Holder {
    private final Runnable wakeListener;
    private final List<TableLock> heldLocks = new ArrayList<>(0);
    private List<TableLock> awaitedLocks = List.of();
    private boolean isClosed;

    private Holder(Runnable wakeListener) {
      this.wakeListener = wakeListener;
    }

    /**
     * Takes all of {@code locks}, or none. It then stays in the queue until a later call succeeds,
     * or until {@link #cancelWait}. Throws 40P01 if that wait could never end.
     */
    public boolean tryAcquire(List<TableLock> locks) {
      synchronized (LocalTableLocks.this) {
        awaitedLocks = locks.stream().filter(lock -> !heldLocks.contains(lock)).distinct().toList();
        if (isClosed || awaitedLocks.isEmpty()) {
          cancelWait();
          return true;
        }
        if (isBlocked()) {
          waiters.add(this);
          if (isInCycle()) {
            throw new SqlErrorException("40P01", "deadlock detected");
          }
          return false;
        }
        heldLocks.addAll(awaitedLocks);
        holders.add(this);
        cancelWait();
        return true;
      }
    }

    /** Whether it waits, and {@link #tryAcquire} would fail again. */
    public boolean isBlocked() {
      synchronized (LocalTableLocks.this) {
        return !awaitedLocks.isEmpty() && streamBlockers().findAny().isPresent();
      }
    }

    public void cancelWait() {
      synchronized (LocalTableLocks.this) {
        awaitedLocks = List.of();
        if (waiters.remove(this)) {
          wakeWaiters();
        }
      }
    }

    /** Returns its locks in the order of their acquisition. */
    public List<TableLock> listLocks() {
      synchronized (LocalTableLocks.this) {
        return List.copyOf(heldLocks);
      }
    }

    /** Releases all locks but the first {@code keptCount}. */
    public void releaseLocks(int keptCount) {
      synchronized (LocalTableLocks.this) {
        if (heldLocks.size() > keptCount) {
          heldLocks.subList(keptCount, heldLocks.size()).clear();
          if (keptCount == 0) {
            holders.remove(this);
          }
          wakeWaiters();
        }
      }
    }

    /** Releases all locks, also those that a running statement would take later. */
    public void close() {
      synchronized (LocalTableLocks.this) {
        isClosed = true;
        cancelWait();
        releaseLocks(0);
      }
    }

    private void wake() {
      wakeListener.run();
    }

    /** A holder passes the queue, whose members may wait for it. */
    private Stream<Holder> streamBlockers() {
      return Stream.concat(
          holders.stream().filter(other -> other != this && awaitsAny(other.heldLocks)),
          waiters.stream()
              .takeWhile(other -> other != this && heldLocks.isEmpty())
              .filter(other -> awaitsAny(other.awaitedLocks)));
    }

    private boolean awaitsAny(List<TableLock> locks) {
      return locks.stream().anyMatch(lock -> awaitedLocks.stream().anyMatch(lock::conflictsWith));
    }

    private boolean isInCycle() {
      Set<Holder> visited = new HashSet<>();
      Deque<Holder> pending = new ArrayDeque<>(List.of(this));
      while (!pending.isEmpty() && !visited.contains(this)) {
        pending.remove().streamBlockers().filter(visited::add).forEach(pending::add);
      }
      return visited.contains(this);
    }
  }
}
