package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.capture.CapturedChanges.VersionAssigner;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.home.ReadLockHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds the {@link ReadLocks} of one transaction's analyzed statements to its writeset. The server
 * reports the table locks of the other statements.
 *
 * <p>A <em>detached</em> read has preceded this attempt, and has left no lock in any server. So a
 * commit in place proves nothing about its order with the holder of an exclusive lock.
 */
final class ReadLockTracker {
  private static final long[] NO_KEYS = new long[0];

  private final TransactionServices services;
  private final TransactionStart start;
  private final ReadLockHistory history;

  /** For each table, a lower bound of the version of its first read in this attempt. */
  private final Map<String, Long> readVersions = new HashMap<>();

  private final Set<String> lockedDetachedTables = new HashSet<>(0);
  private boolean hasCheckedDetachedTables;

  ReadLockTracker(TransactionServices services, TransactionStart start) {
    this.services = services;
    this.start = start;
    history = services.getInPlaceCommitter().getReadLockHistory();
  }

  void addReads(StatementFacts facts, long version) {
    facts.queriedTables().forEach(table -> readVersions.merge(table, version, Math::min));
  }

  /**
   * Locks those tables of the detached reads that have had a holder recently. The next holder then
   * waits for this transaction, and cannot starve. Safety never needs it.
   */
  void lockDetachedTables(TransactionCapture capture, BackendConnection connection) {
    if (hasCheckedDetachedTables) {
      // After the transaction's other locks, these could cause a deadlock.
      return;
    }
    hasCheckedDetachedTables = true;
    for (String table : start.readVersions().keySet()) {
      if (!history.hasRecentLocalHolder(table)) {
        continue;
      }
      for (TableName member : services.getDatabase().getCatalog().listTreeMembers(table)) {
        if (member.toString().equals(table)) {
          capture.enqueueReadLock(connection, member);
          lockedDetachedTables.add(table);
        }
      }
    }
  }

  /** A rollback to a savepoint can release the locks of {@link #lockDetachedTables}. */
  void forgetDetachedLocks() {
    lockedDetachedTables.clear();
  }

  /** Extends {@code holderFilter}. If {@code isLarge}, it gets a header that can lack changes. */
  VersionAssigner wrapFilter(VersionAssigner holderFilter, boolean isLarge) {
    return writeset -> {
      boolean isWriter =
          isLarge || writeset.changes().length > 0 || !writeset.notifications().isEmpty();
      return holderFilter
          .assignVersions(isWriter ? addReferences(writeset) : writeset)
          .thenApply(
              filtered ->
                  start.isReadCommitted()
                      ? restoreReaderConflicts(
                          isWriter ? restoreHolderConflicts(filtered) : filtered, writeset)
                      : filtered);
    };
  }

  private Writeset addReferences(Writeset writeset) {
    Map<String, Long> versions = new HashMap<>(readVersions);
    start.readVersions().forEach((table, version) -> versions.merge(table, version, Math::min));
    // A holder takes the table exclusively too, which conflicts with any access.
    writeset.tables().forEach(access -> versions.remove(access.table()));
    if (versions.isEmpty()) {
      return writeset;
    }
    List<TableAccess> accesses = new ArrayList<>(writeset.tables());
    versions.forEach(
        (table, version) -> {
          accesses.add(createReference(ReadLocks.getName(table), version));
          if (start.readVersions().containsKey(table) && !lockedDetachedTables.contains(table)) {
            accesses.add(
                createReference(ReadLockHistory.getUnlockedReadName(table), Long.MAX_VALUE));
          }
        });
    return writeset.withTables(accesses);
  }

  /**
   * Certifies a read from its own version if it can have missed a holder. For every read, that
   * would lower the snapshot version, and add conflicts with schema changes.
   */
  private Writeset restoreHolderConflicts(Writeset writeset) {
    Map<String, Long> versions = new HashMap<>(0);
    readVersions.forEach(
        (table, version) -> {
          if (history.getAppliedHolderVersion(table) > version) {
            versions.put(ReadLocks.getName(table), version);
          }
        });
    for (Map.Entry<String, Long> read : start.readVersions().entrySet()) {
      if (history.getHolderVersion(read.getKey(), services.getAppliedVersion()) > read.getValue()) {
        versions.merge(ReadLocks.getName(read.getKey()), read.getValue(), Math::min);
      }
    }
    List<TableAccess> accesses = new ArrayList<>(writeset.tables());
    versions.forEach(
        (name, version) -> {
          if (writeset.tables().stream().noneMatch(access -> access.table().equals(name))) {
            accesses.add(createReference(name, version));
          }
        });
    return StatementVersions.extendTableLocks(writeset.withTables(accesses), versions);
  }

  /** Gives a holder's lock its version in {@code original}, if a reader has not waited for it. */
  private Writeset restoreReaderConflicts(Writeset writeset, Writeset original) {
    Map<String, Long> versions = new HashMap<>(0);
    for (TableAccess access : original.tables()) {
      String table = ReadLocks.findTable(access.table());
      if (table != null) {
        history.recordLocalHolder(table);
        long version = Math.max(original.snapshotVersion(), access.stableSinceVersion());
        if (history.getUnlockedReadVersion(table) > version) {
          versions.put(access.table(), version);
        }
      }
    }
    return StatementVersions.extendTableLocks(writeset, versions);
  }

  private static TableAccess createReference(String name, long version) {
    return new TableAccess(name, TableAccess.Mode.REFERENCE, version, NO_KEYS, NO_KEYS);
  }
}
