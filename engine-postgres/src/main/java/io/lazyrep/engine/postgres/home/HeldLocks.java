package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.pool.RelationLock;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The tables that a backend has locked, named as in {@code TableAccess}. A partition counts as its
 * root.
 *
 * @param accessed in any mode
 * @param modified in any mode but that of a plain query
 * @param rowLocked by a locking clause or a foreign key check
 * @param writeProtected in a mode that excludes writers, with the own names of such members
 * @param members the own names of the members of trees that it has locked in any mode
 * @param relations the locks themselves
 */
public record HeldLocks(
    TableSet accessed,
    TableSet modified,
    TableSet rowLocked,
    TableSet writeProtected,
    TableSet members,
    List<RelationLock> relations) {
  public static final HeldLocks NONE =
      new HeldLocks(
          TableSet.NONE, TableSet.NONE, TableSet.NONE, TableSet.NONE, TableSet.NONE, List.of());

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
    List<RelationLock> blocking =
        locks.stream().filter(lock -> lock.blocksMode(blockedMode)).toList();
    // The lock of one member does not cover its tree.
    return listTables(blocking, catalog, lock -> !catalog.isTreeMember(lock.oid()))
        .union(listMembers(blocking, catalog));
  }

  /** Omits the relations that {@code catalog} lacks, which no other transaction can use. */
  public static HeldLocks of(List<RelationLock> locks, Catalog catalog) {
    List<RelationLock> blocking =
        locks.stream().filter(lock -> lock.blocksMode("RowExclusiveLock")).toList();
    return new HeldLocks(
        listTables(locks, catalog, lock -> true),
        listTables(locks, catalog, lock -> !isQueryLock(lock)),
        listTables(locks, catalog, lock -> lock.mode().equals("RowShareLock")),
        listTables(blocking, catalog, lock -> true).union(listMembers(blocking, catalog)),
        listMembers(locks, catalog),
        locks);
  }

  /**
   * Whether it has used a table that another transaction had modified under {@code closedLocks}.
   * The members of a tree count separately. A lock that changes no rows counts only for conflicting
   * modes.
   */
  public boolean usesAnyOf(List<RelationLock> closedLocks, Catalog catalog, boolean countsQueries) {
    Map<Long, List<RelationLock>> closedByOid =
        closedLocks.stream()
            .filter(lock -> !isQueryLock(lock) && catalog.findRootName(lock.oid()) != null)
            .collect(Collectors.groupingBy(RelationLock::oid));
    for (RelationLock own : relations) {
      for (RelationLock closed : closedByOid.getOrDefault(own.oid(), List.of())) {
        boolean isMaintenance = closed.mode().equals("ShareUpdateExclusiveLock");
        boolean sharesRows = catalog.findTable(own.oid()) != null && !isMaintenance;
        boolean hasConflictingMode =
            closed.blocksMode(own.mode())
                || own.blocksMode(closed.mode())
                || (isMaintenance && own.equals(closed));
        if ((countsQueries || !isQueryLock(own)) && (sharesRows || hasConflictingMode)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isQueryLock(RelationLock lock) {
    return lock.mode().equals("AccessShareLock");
  }

  private static TableSet listMembers(List<RelationLock> locks, Catalog catalog) {
    return TableSet.copyOf(
        locks.stream()
            .map(lock -> catalog.findMemberName(lock.oid()))
            .filter(Objects::nonNull)
            .toList());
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
