package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.engine.postgres.catalog.Catalog;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Certifies the keys of a transaction at READ COMMITTED from the last versions that held them in
 * this server, instead of from its snapshot. See {@link LockHistory}.
 */
final class KeyVersions {
  private record Keys(LongArrayList exclusive, LongArrayList shared) {
    Keys() {
      this(new LongArrayList(), new LongArrayList());
    }
  }

  private final LockHistory history;
  private final Catalog catalog;
  private final long maxVersion;
  private final long confirmedVersion;
  private long highestVersion;

  /** A holder after {@code maxVersion} may have followed the transaction. */
  KeyVersions(LockHistory history, Catalog catalog, long maxVersion, long confirmedVersion) {
    this.confirmedVersion = confirmedVersion;
    this.maxVersion = maxVersion;
    this.history = history;
    this.catalog = catalog;
  }

  Writeset skipHolders(Writeset writeset) {
    List<TableAccess> accesses = new ArrayList<>();
    for (TableAccess access : writeset.tables()) {
      long baseVersion = Math.max(writeset.snapshotVersion(), access.stableSinceVersion());
      if (access.mode() != TableAccess.Mode.EXCLUSIVE
          && !access.table().equals(CallEffects.ADVISORY_LOCK_TABLE)) {
        splitByHolder(access, skipCommitsInPlace(baseVersion), accesses);
      } else {
        accesses.add(access);
      }
    }
    long snapshotVersion = writeset.snapshotVersion();
    return writeset
        .withTables(accesses)
        .withSnapshotVersion(
            writeset.changesSchema() ? snapshotVersion : skipCommitsInPlace(snapshotVersion));
  }

  /**
   * Skips the versions after {@code version} if all have committed in place. That also covers their
   * table locks, and the keys that the history lacks.
   */
  private long skipCommitsInPlace(long version) {
    return history.getLastAppliedVersion() <= version
        ? Math.max(version, Math.min(maxVersion, confirmedVersion))
        : version;
  }

  /** The highest version whose commit in place the result of {@link #skipHolders} relies on. */
  long getHighestVersion() {
    return highestVersion;
  }

  private long findVersion(long key, boolean includesSharedHolders, long baseVersion) {
    long version = history.findHolderVersion(key, includesSharedHolders);
    return version > baseVersion && version <= maxVersion ? version : baseVersion;
  }

  /**
   * Skipping a holder also skips the applied writesets before it. If one of those can have a key of
   * the table, the transaction must have taken its lock after the holder's commit. Only an
   * exclusive key that is also a lock proves that: a reference that is removed before its check
   * locks nothing.
   */
  private void splitByHolder(TableAccess access, long baseVersion, List<TableAccess> accesses) {
    boolean skipsAllHolders = history.getLastAppliedVersion(access.table()) <= baseVersion;
    if (!skipsAllHolders && !catalog.hasLockForEachKey(access.table())) {
      accesses.add(access);
      return;
    }
    Long2ObjectLinkedOpenHashMap<Keys> keysByVersion = new Long2ObjectLinkedOpenHashMap<>(2);
    keysByVersion.put(baseVersion, new Keys());
    for (long key : access.exclusiveKeys()) {
      long version = findVersion(key, skipsAllHolders, baseVersion);
      keysByVersion.computeIfAbsent(version, absent -> new Keys()).exclusive().add(key);
    }
    for (long key : access.sharedKeys()) {
      long version = findVersion(key, false, baseVersion);
      keysByVersion.computeIfAbsent(version, absent -> new Keys()).shared().add(key);
    }
    for (var entry : keysByVersion.long2ObjectEntrySet()) {
      boolean isBase = entry.getLongKey() == baseVersion;
      highestVersion = isBase ? highestVersion : Math.max(highestVersion, entry.getLongKey());
      accesses.add(
          new TableAccess(
              access.table(),
              isBase ? access.mode() : TableAccess.Mode.REFERENCE,
              entry.getLongKey(),
              entry.getValue().exclusive().toLongArray(),
              entry.getValue().shared().toLongArray(),
              isBase ? access.scopes() : null));
    }
  }
}
