package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.scope.ScopeKey;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The latest consecutive barriers. Unlike {@link VersionVector}, they tell whether rows changed
 * between two given versions, and their scopes share no slots.
 */
public final class RecentChanges {
  private static final int MAX_BARRIERS = 128;
  private static final int MAX_ENTRIES = 16_384;

  /** The changes after {@code previousVersion}, up to the version of {@code barrier}. */
  private record Interval(long previousVersion, Barrier barrier) {
    int countEntries() {
      return barrier.scopes().entries().length + barrier.tableVersions().size();
    }

    boolean hasChanged(RowSet rows, long afterVersion) {
      if (barrier.tableVersions().getOrDefault(rows.table(), 0L) <= afterVersion) {
        return false;
      }
      ScopeChanges scopes = barrier.scopes();
      if (!rows.isScope() || scopes.sinceVersion() > Math.max(previousVersion, afterVersion)) {
        return true;
      }
      int wholeTable = (int) ScopeKey.hashTable(rows.table());
      for (int index = 0; index < scopes.entries().length; index++) {
        int scope = scopes.getScope(index);
        if ((scope == (int) rows.scope() || scope == wholeTable)
            && scopes.getVersion(index) > afterVersion) {
          return true;
        }
      }
      return false;
    }
  }

  private final Deque<Interval> newestFirst = new ArrayDeque<>();
  private long startVersion;
  private int entryCount;

  /** {@code previousVersion} is the version of the barrier that was added last, or 0. */
  void addBarrier(long previousVersion, Barrier barrier) {
    Interval interval = new Interval(previousVersion, barrier);
    newestFirst.addFirst(interval);
    entryCount += interval.countEntries();
    while (newestFirst.size() > MAX_BARRIERS || entryCount > MAX_ENTRIES) {
      Interval oldest = newestFirst.removeLast();
      entryCount -= oldest.countEntries();
      startVersion = oldest.barrier().committedVersion();
    }
  }

  /** Every change after this version is known. */
  public long getStartVersion() {
    return startVersion;
  }

  /** Returns the changes after {@code afterVersion}. Later barriers do not affect the copy. */
  public RecentChanges copyAfter(long afterVersion) {
    RecentChanges copy = new RecentChanges();
    copy.startVersion = Math.max(startVersion, afterVersion);
    for (Interval interval : newestFirst) {
      if (interval.barrier().committedVersion() <= afterVersion) {
        break;
      }
      copy.newestFirst.addLast(interval);
    }
    return copy;
  }

  /**
   * Whether {@code rows} may have changed after {@code afterVersion}, up to the barrier with {@code
   * barrierVersion}. {@code afterVersion} must include the last schema change of that barrier.
   */
  public boolean hasChanged(RowSet rows, long afterVersion, long barrierVersion) {
    if (afterVersion < startVersion) {
      return true;
    }
    for (Interval interval : newestFirst) {
      if (interval.barrier().committedVersion() <= afterVersion) {
        break;
      }
      if (interval.previousVersion() < barrierVersion && interval.hasChanged(rows, afterVersion)) {
        return true;
      }
    }
    return false;
  }
}
