package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.apply.LatestTableVersions;
import io.lazyrep.engine.postgres.catalog.Catalog;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Which recent versions held their conflict keys as locks in this server.
 *
 * <p>A transaction that commits in place keeps its locks until it is visible, so a later holder of
 * a conflicting key has waited for it, and PostgreSQL has decided between the two as on one server.
 * The applier proves no such thing: it takes no lock for a row that a writeset has only locked or
 * referenced. Forgetting an entry can only cause a conflict.
 */
final class LockHistory {
  private static final int GENERATION_KEYS = 1 << 18;

  /** Separates the shared uses of a key from its exclusive uses. */
  private static final long SHARED_KEY_MASK = 0x9e3779b97f4a7c15L;

  private Long2LongOpenHashMap newKeys = new Long2LongOpenHashMap();
  private Long2LongOpenHashMap oldKeys = new Long2LongOpenHashMap();
  private final LatestTableVersions appliedVersions = new LatestTableVersions();
  private long lastAppliedVersion;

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
        newKeys.put(key ^ SHARED_KEY_MASK, version);
      }
    }
  }

  /** Must follow a recorded commit that has failed. */
  void forgetKeys() {
    newKeys = new Long2LongOpenHashMap();
    oldKeys = new Long2LongOpenHashMap();
  }

  /** Must precede the apply of {@code writeset}. The parts of a large transaction change no row. */
  void recordApply(CommittedWriteset writeset, Catalog catalog) {
    for (String table : writeset.tables()) {
      appliedVersions.putVersion(table, writeset.version());
      for (String parent : catalog.listReferencedTables(table)) {
        appliedVersions.putVersion(parent, writeset.version());
      }
    }
    if (!writeset.tables().isEmpty()
        || !LargeRecord.isLargeRecord(writeset.changes())
        || LargeRecord.decode(writeset.changes()) instanceof LargeRecord.Commit) {
      lastAppliedVersion = writeset.version();
    }
  }

  /** Returns the last version that held {@code key} here, or 0. */
  long findHolderVersion(long key, boolean includesSharedHolders) {
    long version = findVersion(key);
    return includesSharedHolders ? Math.max(version, findVersion(key ^ SHARED_KEY_MASK)) : version;
  }

  private long findVersion(long key) {
    long version = newKeys.get(key);
    return version != 0 ? version : oldKeys.get(key);
  }

  /** The last version that did not commit in place. */
  long getLastAppliedVersion() {
    return lastAppliedVersion;
  }

  /** The last version that did not commit in place, and can have a key of {@code table}. */
  long getLastAppliedVersion(String table) {
    return appliedVersions.getVersion(table);
  }
}
