package io.lazyrep.engine.h2.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.h2.value.Value;

/**
 * The rows that this replica's transactions have locked with {@code FOR UPDATE}. Nobody waits for
 * these locks, and certification does not use them. They serve {@code SKIP LOCKED} and {@code
 * NOWAIT}.
 */
public final class LocalRowLocks {
  private record RowKey(String table, List<Value> values) {
    static RowKey of(TableLayout layout, Value[] row) {
      return new RowKey(
          layout.sqlName(), Arrays.stream(layout.keyColumns()).mapToObj(id -> row[id]).toList());
    }
  }

  private final Map<RowKey, Holder> holders = new ConcurrentHashMap<>();

  public Holder createHolder() {
    return new Holder();
  }

  /** The locks of one transaction. Any thread may close it. */
  public final class Holder {
    private final List<RowKey> keys = new ArrayList<>();
    private Map<RowKey, Boolean> observedLocks = new HashMap<>();
    private boolean isClosed;

    private Holder() {}

    void beginStatement() {
      if (!observedLocks.isEmpty()) {
        observedLocks = new HashMap<>();
      }
    }

    /** The result is constant within a statement, because H2 repeats a locking subquery. */
    boolean isLockedByOther(TableLayout layout, Value[] row) {
      return observedLocks.computeIfAbsent(
          RowKey.of(layout, row), key -> !equals(holders.getOrDefault(key, this)));
    }

    /** Returns false if another transaction has the lock. */
    synchronized boolean tryLockRow(TableLayout layout, Value[] row) {
      RowKey key = RowKey.of(layout, row);
      Holder holder = isClosed ? this : holders.putIfAbsent(key, this);
      if (holder == null) {
        keys.add(key);
      }
      return holder == null || holder.equals(this);
    }

    synchronized int getLockCount() {
      return keys.size();
    }

    /** Releases all locks but the first {@code keptCount}. */
    synchronized void releaseLocks(int keptCount) {
      while (keys.size() > keptCount) {
        holders.remove(keys.remove(keys.size() - 1));
      }
    }

    /** Releases all locks, also those that a running statement would take later. */
    public synchronized void close() {
      isClosed = true;
      releaseLocks(0);
    }
  }
}
