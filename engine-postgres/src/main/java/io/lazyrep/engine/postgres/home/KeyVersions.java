package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
  private final Set<String> lossyTables;
  private final long maxVersion;
  private final long confirmedVersion;
  private long highestVersion;

  /**
   * {@code lossyTables} is the result of {@link #listLossyTables}. A holder after {@code
   * maxVersion} may have followed the transaction.
   */
  KeyVersions(
      LockHistory history, Set<String> lossyTables, long maxVersion, long confirmedVersion) {
    this.confirmedVersion = confirmedVersion;
    this.maxVersion = maxVersion;
    this.history = history;
    this.lossyTables = lossyTables;
  }

  /** Returns the tables in which different values that a foreign key can reference share a key. */
  static Set<String> listLossyTables(Catalog catalog) {
    return catalog.getTables().stream()
        .map(Table::keys)
        .flatMap(
            keys -> Stream.concat(keys.referenceableKeys().stream(), keys.referenceKeys().stream()))
        .filter(TableKeys.KeyDefinition::isLossy)
        .map(TableKeys.KeyDefinition::rootName)
        .collect(Collectors.toSet());
  }

  Writeset skipHolders(Writeset writeset) {
    List<TableAccess> accesses = new ArrayList<>();
    for (TableAccess access : writeset.tables()) {
      long baseVersion = Math.max(writeset.snapshotVersion(), access.stableSinceVersion());
      if (canSkipHolders(access, baseVersion)) {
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

  /**
   * Skipping a holder also skips the applied writesets before it. They preceded this transaction's
   * lock if that waited for the holder, which two different values with one lossy key do not.
   */
  private boolean canSkipHolders(TableAccess access, long baseVersion) {
    return access.mode() != TableAccess.Mode.EXCLUSIVE
        && !access.table().equals(CallEffects.ADVISORY_LOCK_TABLE)
        && (history.getLastAppliedVersion() <= baseVersion
            || !lossyTables.contains(access.table()));
  }

  private long findVersion(long key, boolean isExclusive, long baseVersion) {
    long version = history.findHolderVersion(key, isExclusive);
    return version > baseVersion && version <= maxVersion ? version : baseVersion;
  }

  private void splitByHolder(TableAccess access, long baseVersion, List<TableAccess> accesses) {
    Long2ObjectLinkedOpenHashMap<Keys> keysByVersion = new Long2ObjectLinkedOpenHashMap<>(2);
    keysByVersion.put(baseVersion, new Keys());
    for (long key : access.exclusiveKeys()) {
      long version = findVersion(key, true, baseVersion);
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
