package io.lazyrep.certifier.state;

import io.lazyrep.certifier.state.ConflictDetector.TableVersions;
import io.lazyrep.core.writeset.ChangeGroup;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.Map;

/**
 * Exempts the members of a {@link ChangeGroup} from the conflict with its schema change.
 *
 * <p>Any other access of the table is <em>foreign</em>: its rows are unchecked, and it lacks the
 * new conflict keys. A member whose snapshot precedes a foreign access is <em>stale</em>. The
 * change needs a snapshot that includes every foreign and stale commit, and then aborts the stale
 * members.
 *
 * <p>A group has two entries among the tables' versions, which are stored and pruned with those.
 * Their {@code access} is the last member's commit. Their {@code exclusive} is the last foreign
 * commit before it, and in the second entry the last foreign or stale one.
 */
final class ChangeGroups {
  private static final String SECOND_ENTRY_SUFFIX = " stale";

  private final Map<String, TableVersions> entries;

  ChangeGroups(Map<String, TableVersions> entries) {
    this.entries = entries;
  }

  /** Whether the last exclusive access of the table, in {@code versions}, spares the writeset. */
  boolean isExempt(Writeset writeset, TableAccess access, TableVersions versions) {
    for (TableAccess group : writeset.tables()) {
      TableVersions entry = isGroupOf(group, access) ? entries.get(group.table()) : null;
      if (entry != null
          && access.mode() != TableAccess.Mode.EXCLUSIVE
          && entry.access() == versions.exclusive()
          && entry.exclusive() <= writeset.snapshotVersion()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the last access of the table that conflicts with the exclusive {@code access}. */
  long findConflictingAccess(Writeset writeset, TableAccess access, TableVersions versions) {
    for (TableAccess group : writeset.tables()) {
      if (isGroupOf(group, access)) {
        return findLastOther(group.table() + SECOND_ENTRY_SUFFIX, versions);
      }
    }
    return versions.access();
  }

  /**
   * Records that a writeset with {@code access} has committed as {@code version}.
   *
   * @param previous the versions of the table before that
   */
  void recordAccess(Writeset writeset, TableAccess access, TableVersions previous, long version) {
    for (TableAccess group : writeset.tables()) {
      if (!isGroupOf(group, access)) {
        continue;
      }
      TableVersions entry = entries.get(group.table());
      if (entry != null && entry.access() == previous.exclusive()) {
        // The change has committed.
        continue;
      }
      String secondName = group.table() + SECOND_ENTRY_SUFFIX;
      long foreignVersion = findLastOther(group.table(), previous);
      long staleVersion =
          writeset.snapshotVersion() < foreignVersion
              ? version
              : findLastOther(secondName, previous);
      entries.put(group.table(), new TableVersions(version, 0, foreignVersion));
      entries.put(secondName, new TableVersions(version, 0, staleVersion));
    }
  }

  private long findLastOther(String entryName, TableVersions table) {
    TableVersions entry = entries.get(entryName);
    return entry != null && entry.access() == table.access() ? entry.exclusive() : table.access();
  }

  private static boolean isGroupOf(TableAccess group, TableAccess access) {
    return ChangeGroup.isGroupAccess(group) && ChangeGroup.getTable(group).equals(access.table());
  }
}
