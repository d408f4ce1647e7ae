package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.pool.RelationLock;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The tables that a backend has locked, named as in {@code TableAccess}. A partition counts as its
 * root.
 *
 * @param accessed in any mode
 * @param modified in any mode but that of a plain query
 * @param rowLocked by a locking clause or a foreign key check
 * @param writeProtected in a mode that excludes writers
 * @param partitions the own names of the partitions that it has locked in any mode
 */
public record HeldLocks(
    TableSet accessed,
    TableSet modified,
    TableSet rowLocked,
    TableSet writeProtected,
    TableSet partitions) {
  public static final HeldLocks NONE =
      new HeldLocks(TableSet.NONE, TableSet.NONE, TableSet.NONE, TableSet.NONE, TableSet.NONE);

  /** Adds a query for the locks of {@code connection} itself to its segment. */
  public static CompletableFuture<HeldLocks> enqueueQuery(
      BackendConnection connection, Supplier<Catalog> catalog) {
    return connection
        .enqueue("SELECT * FROM lazyrep_internal.list_own_locks()")
        .thenApply(
            result ->
                of(
                    result.rows().stream()
                        .map(row -> new RelationLock(row.getLong(0), row.getString(1)))
                        .toList(),
                    catalog.get()));
  }

  /**
   * Lists the tables that no other transaction can have written or referenced under {@code locks}.
   *
   * @param allowsReferences whether a lock that admits foreign key checks suffices
   */
  public static TableSet listProtectedTables(
      List<RelationLock> locks, Catalog catalog, boolean allowsReferences) {
    String blockedMode = allowsReferences ? "RowExclusiveLock" : "RowShareLock";
    // The lock of one member does not cover its tree.
    return listTables(
        locks, catalog, lock -> lock.blocksMode(blockedMode) && !catalog.isTreeMember(lock.oid()));
  }

  /** Omits the relations that {@code catalog} lacks, which no other transaction can use. */
  public static HeldLocks of(List<RelationLock> locks, Catalog catalog) {
    return new HeldLocks(
        listTables(locks, catalog, lock -> true),
        listTables(locks, catalog, lock -> !lock.mode().equals("AccessShareLock")),
        listTables(locks, catalog, lock -> lock.mode().equals("RowShareLock")),
        listTables(locks, catalog, lock -> lock.blocksMode("RowExclusiveLock")),
        TableSet.copyOf(
            locks.stream()
                .map(lock -> catalog.findPartitionName(lock.oid()))
                .filter(Objects::nonNull)
                .toList()));
  }

  private static TableSet listTables(
      List<RelationLock> locks, Catalog catalog, Predicate<RelationLock> filter) {
    return TableSet.copyOf(
        locks.stream()
            .filter(filter)
            .map(lock -> catalog.findRootName(lock.oid()))
            .filter(Objects::nonNull)
            .toList());
  }
}
