package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.SnapshotUse;
import io.lazyrep.engine.postgres.home.HeldLocks;
import io.lazyrep.engine.postgres.pool.RelationLock;
import io.lazyrep.sql.StatementKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Compares the locks that a backend held before its transaction's snapshot with those at its end.
 * Both lists come from the server. See journal/certification-exemptions.md.
 */
final class LeadingLocks {
  /**
   * The tables, by root name, whose every lock that excludes writers has preceded the snapshot.
   *
   * @param withoutRowConflicts those whose locks have also excluded the row lockers of each member
   *     in which the transaction can have written or locked a row, and cover each member that it
   *     has read
   * @param withRowConflicts the others, whose row keys need certification
   */
  record Tables(TableSet withoutRowConflicts, TableSet withRowConflicts) {
    static final Tables NONE = new Tables(TableSet.NONE, TableSet.NONE);
  }

  private enum State {
    UNLOCKED,
    /** Each {@code LOCK TABLE} so far has preceded the snapshot. */
    LOCKING,
    /** The query for {@code leadingLocks} has been written. */
    LISTED,
    /** No lock is known to have lasted from before the snapshot. */
    UNPROVEN
  }

  private final BackendConnection connection;
  private final Supplier<Catalog> catalog;
  private State state = State.UNLOCKED;
  private boolean hasSavepoint;
  private boolean hasLockInSavepoint;
  private List<RelationLock> leadingLocks = List.of();
  private List<RelationLock> finalLocks = List.of();

  LeadingLocks(BackendConnection connection, Supplier<Catalog> catalog) {
    this.connection = connection;
    this.catalog = catalog;
  }

  /** Must precede the Bind of each statement. */
  void beforeStatement(StatementKind kind) {
    hasSavepoint |= kind == StatementKind.SAVEPOINT;
    if (state == State.LOCKING && SnapshotUse.requiresSnapshot(kind)) {
      enqueueLeadingLocks();
    } else if (state == State.LISTED && kind == StatementKind.ROLLBACK_TO && hasLockInSavepoint) {
      state = State.UNPROVEN;
    }
  }

  /** Must directly precede the Execute of each {@code LOCK TABLE}. */
  void beforeTableLock() {
    if (state == State.UNLOCKED || state == State.LOCKING) {
      state = connection.mayHaveSnapshot() ? State.UNPROVEN : State.LOCKING;
      hasLockInSavepoint |= hasSavepoint;
    }
  }

  /** Must follow the deferred triggers of the last run. */
  void enqueueFinalLocks() {
    if (state == State.LOCKING) {
      enqueueLeadingLocks();
    }
    if (state == State.LISTED) {
      HeldLocks.enqueueQuery(connection, catalog)
          .thenAccept(locks -> finalLocks = locks.relations());
    }
  }

  private void enqueueLeadingLocks() {
    state = State.LISTED;
    HeldLocks.enqueueQuery(connection, catalog)
        .thenAccept(locks -> leadingLocks = locks.relations());
  }

  private Set<Long> listOidsThatBlock(String mode) {
    return leadingLocks.stream()
        .filter(lock -> lock.blocksMode(mode))
        .map(RelationLock::oid)
        .collect(Collectors.toSet());
  }

  Tables listTables() {
    if (finalLocks.isEmpty()) {
      return Tables.NONE;
    }
    Catalog current = catalog.get();
    Set<RelationLock> leading = Set.copyOf(leadingLocks);
    Set<Long> exclusiveOids = listOidsThatBlock("RowShareLock");
    Set<Long> protectedOids = listOidsThatBlock("RowExclusiveLock");
    Set<String> lockedRoots = new HashSet<>();
    Set<String> lateRoots = new HashSet<>();
    Set<String> rowRoots = new HashSet<>();
    for (RelationLock lock : finalLocks) {
      String rootName = current.findRootName(lock.oid());
      boolean isQuery = lock.mode().equals("AccessShareLock");
      if (rootName == null || (isQuery && protectedOids.contains(lock.oid()))) {
        continue;
      }
      if (exclusiveOids.contains(lock.oid())
          || (lock.blocksMode("RowExclusiveLock") && leading.contains(lock))) {
        lockedRoots.add(rootName);
      } else if (!isQuery
          && !lock.mode().equals("RowShareLock")
          && !lock.mode().equals("RowExclusiveLock")) {
        lateRoots.add(rootName);
      } else if (current.findTable(lock.oid()) != null) {
        rowRoots.add(rootName);
      }
    }
    lockedRoots.removeAll(lateRoots);
    TableSet tables = TableSet.copyOf(lockedRoots);
    return new Tables(
        tables.filter(name -> !rowRoots.contains(name)), tables.filter(rowRoots::contains));
  }
}
