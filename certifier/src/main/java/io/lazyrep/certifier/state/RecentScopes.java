package io.lazyrep.certifier.state;

import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;

/**
 * The scopes of the latest writesets, in a ring. It is no part of a snapshot: a dispatcher that
 * misses scopes uses table versions for that range.
 */
final class RecentScopes {
  private static final int CAPACITY = 65_536;

  /** The whole ring is needed only to keep a row cache, which any gap empties. */
  private static final int MAX_COUNT_AFTER_GAP = 8192;

  private final long[] scopes = new long[CAPACITY];
  private final long[] versions = new long[CAPACITY];
  private long addedCount;

  /** The ring has every scope of the versions above this one. */
  private long evictedVersion;

  RecentScopes(long committedVersion) {
    evictedVersion = committedVersion;
  }

  void recordCommit(Writeset writeset, long version) {
    for (TableAccess access : writeset.tables()) {
      if (access.mode() == TableAccess.Mode.WRITE && access.scopes() != null) {
        for (long scope : access.scopes()) {
          addScope(scope, version);
        }
      } else if (access.mode() != TableAccess.Mode.REFERENCE) {
        addScope(ScopeKey.hashTable(access.table()), version);
      }
    }
  }

  ScopeChanges listChanges(long knownVersion, long committedVersion) {
    long oldestVersion =
        knownVersion < evictedVersion && addedCount > MAX_COUNT_AFTER_GAP
            ? versions[toSlot(addedCount - MAX_COUNT_AFTER_GAP - 1)]
            : evictedVersion;
    long sinceVersion =
        Math.max(Math.max(knownVersion, oldestVersion), committedVersion - Integer.MAX_VALUE);
    long first = addedCount;
    while (first > Math.max(0, addedCount - CAPACITY)
        && versions[toSlot(first - 1)] > sinceVersion) {
      first--;
    }
    long[] entries = new long[(int) (addedCount - first)];
    for (int index = 0; index < entries.length; index++) {
      int slot = toSlot(first + index);
      entries[index] = ScopeChanges.createEntry(scopes[slot], versions[slot] - sinceVersion);
    }
    return new ScopeChanges(sinceVersion, entries);
  }

  private void addScope(long scope, long version) {
    int slot = toSlot(addedCount++);
    evictedVersion = Math.max(evictedVersion, versions[slot]);
    scopes[slot] = scope;
    versions[slot] = version;
  }

  private static int toSlot(long index) {
    return (int) (index % CAPACITY);
  }
}
