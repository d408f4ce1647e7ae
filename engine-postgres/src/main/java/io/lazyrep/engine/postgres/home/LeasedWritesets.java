package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.ChangeGroup;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Adapts writesets to the lease. The certifier checks nothing of a table whose conflicts native
 * locks have decided. But a schema change can invalidate the writers of a table that it has not
 * locked, as by renaming its schema. So it takes the table's <em>invalidation names</em>, one of
 * which each writer at READ COMMITTED references.
 */
public final class LeasedWritesets {
  /** Each schema change of the table takes it. It is for writers that give up their locks early. */
  private static final String INVALIDATION_PREFIX = "lazyrep_internal.invalidation of ";

  /** Only a schema change that has not waited for the table's writers takes it. */
  private static final String UNLOCKED_PREFIX = "lazyrep_internal.unlocked invalidation of ";

  private static final long[] NO_KEYS = {};

  /** The version of an access whose keys are recorded without a check. */
  private static final long UNCHECKED = Long.MAX_VALUE;

  private LeasedWritesets() {}

  /** Whether {@code writeset} has an effect other than its locks. */
  public static boolean hasEffect(Writeset writeset) {
    return writeset.changes().length > 0 || !writeset.notifications().isEmpty();
  }

  /**
   * Makes a schema change abort the older writers of the tables that it takes exclusively.
   *
   * @param protectedTables those whose users its native locks have excluded
   */
  public static Writeset addInvalidations(Writeset writeset, TableSet protectedTables) {
    if (!writeset.changesSchema()) {
      return writeset;
    }
    List<TableAccess> accesses = new ArrayList<>(writeset.tables());
    for (TableAccess access : writeset.tables()) {
      if (access.mode() == TableAccess.Mode.EXCLUSIVE) {
        accesses.add(createInvalidation(INVALIDATION_PREFIX + access.table()));
        if (!protectedTables.contains(access.table())) {
          accesses.add(createInvalidation(UNLOCKED_PREFIX + access.table()));
        }
      }
    }
    return writeset.withTables(accesses);
  }

  private static TableAccess createInvalidation(String name) {
    return new TableAccess(name, TableAccess.Mode.EXCLUSIVE, UNCHECKED, NO_KEYS, NO_KEYS);
  }

  /**
   * Makes {@code writeset} conflict with the schema changes of {@code lockedTables}.
   *
   * @param keepsLocks whether the transaction commits in place
   * @param firstUseVersions the version before the transaction's first use of each table
   */
  public static Writeset addDefinitionChecks(
      Writeset writeset,
      TableSet lockedTables,
      boolean keepsLocks,
      ToLongFunction<String> firstUseVersions) {
    TableSet groupTables = listGroupTables(writeset);
    List<TableAccess> accesses = new ArrayList<>();
    for (TableAccess access : writeset.tables()) {
      String table = access.table();
      if (!lockedTables.contains(table)
          || (access.mode() == TableAccess.Mode.EXCLUSIVE
              && (writeset.changesSchema() || groupTables.contains(table)))) {
        accesses.add(access);
      } else if (groupTables.contains(table)) {
        // Only under the table's own name does the group exempt it from the index's commit.
        accesses.add(access.withStableSinceVersion(UNCHECKED));
        accesses.add(createReference(table, firstUseVersions.applyAsLong(table)));
      } else {
        accesses.add(access);
        accesses.add(
            createReference(
                (keepsLocks ? UNLOCKED_PREFIX : INVALIDATION_PREFIX) + table,
                firstUseVersions.applyAsLong(table)));
      }
    }
    return writeset.withTables(accesses);
  }

  /** Returns an access that conflicts with a change of {@code table} that has not locked it. */
  public static TableAccess createUnlockedCheck(String table, long firstUseVersion) {
    return createReference(UNLOCKED_PREFIX + table, firstUseVersion);
  }

  /** Lists the tables for which {@code writeset} is a member of a {@link ChangeGroup}. */
  public static TableSet listGroupTables(Writeset writeset) {
    return TableSet.copyOf(
        writeset.tables().stream()
            .filter(ChangeGroup::isGroupAccess)
            .map(ChangeGroup::getTable)
            .toList());
  }

  /**
   * Records the {@link LockMarker} of each of {@code tables}.
   *
   * @param hasExplicitLocks whether a table can have locks that no reference key covers
   */
  public static Writeset addLockMarkers(
      Writeset writeset, TableSet tables, Predicate<String> hasExplicitLocks) {
    if (tables.isEmpty() || InjectedFault.SKIP_LOCK_MARKER.isEnabled()) {
      return writeset;
    }
    List<TableAccess> accesses = new ArrayList<>(writeset.tables());
    for (String table : tables.names()) {
      accesses.add(
          new TableAccess(
              table,
              TableAccess.Mode.REFERENCE,
              UNCHECKED,
              hasExplicitLocks.test(table)
                  ? new long[] {LockMarker.getKey(table), LockMarker.getExplicitKey(table)}
                  : new long[] {LockMarker.getKey(table)},
              NO_KEYS));
    }
    return writeset.withTables(accesses);
  }

  public static TableAccess createReference(String name, long version) {
    return new TableAccess(name, TableAccess.Mode.REFERENCE, version, NO_KEYS, NO_KEYS);
  }
}
