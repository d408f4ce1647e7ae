package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The recent commits in place that had each conflict key, for {@link LockConflicts}. Forgetting one
 * only leaves its conflicts to certification.
 */
final class LockHistory {
  private static final int GENERATION_KEYS = 1 << 18;

  private Long2LongOpenHashMap newKeys = new Long2LongOpenHashMap();
  private Long2LongOpenHashMap oldKeys = new Long2LongOpenHashMap();

  private long lastLockVersion;

  /** Must precede the commit, which lets the next holder continue. */
  void recordCommitInPlace(Writeset writeset, long version) {
    if (newKeys.size() > GENERATION_KEYS) {
      oldKeys = newKeys;
      newKeys = new Long2LongOpenHashMap();
    }
    for (TableAccess access : writeset.tables()) {
      for (long key : access.exclusiveKeys()) {
        newKeys.put(key, version);
      }
      for (long key : access.sharedKeys()) {
        newKeys.put(key, version);
        lastLockVersion = key == LockMarker.getKey(access.table()) ? version : lastLockVersion;
      }
    }
  }

  /** The last version that has locked a row without writing it. */
  long getLastLockVersion() {
    return lastLockVersion;
  }

  /** Returns the last version that held {@code key} here, or 0. */
  long findHolderVersion(long key) {
    long version = newKeys.get(key);
    return version != 0 ? version : oldKeys.get(key);
  }
}
