package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.engine.postgres.catalog.Catalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which table locks of a transaction conflict with the users of one member of a partition
 * or inheritance tree, instead of the whole tree. Every use of a member's rows references its
 * {@link Catalog#findMemberName name}. See journal/ddl-by-partition.md.
 */
final class MemberLocks {
  private final Catalog catalog;
  private final Set<Long> truncatedOids = new HashSet<>(0);

  /** The roots of the trees in which a schema change locks each member by itself. */
  private final Set<String> splitTrees = new HashSet<>(0);

  MemberLocks(
      Catalog catalog, List<CaptureEvent> events, boolean changesSchema, TableSet leasedTables) {
    this.catalog = catalog;
    if (!changesSchema) {
      events.stream()
          .filter(event -> event.kind() == CaptureEvent.TRUNCATE)
          .forEach(event -> truncatedOids.add(event.relationOid()));
    } else if (events.stream().anyMatch(CaptureEvent::isReplicatedDdl)) {
      // The commit of a concurrent index is no such statement, and its group needs the root's name.
      addSplitTrees(events, leasedTables);
    }
  }

  private void addSplitTrees(List<CaptureEvent> events, TableSet leasedTables) {
    Map<String, Set<String>> lockedMembersByRoot = new HashMap<>();
    Set<String> wholeRoots = new HashSet<>();
    Set<Long> lockedOids = new HashSet<>();
    for (CaptureEvent event : events) {
      long oid = event.relationOid();
      if (!catalog.isTreeMember(oid)) {
        continue;
      }
      String rootName = Objects.requireNonNull(catalog.findRootName(oid));
      if (event.kind() == CaptureEvent.DDL_LOCK || event.kind() == CaptureEvent.TABLE_LOCK) {
        Set<String> members = lockedMembersByRoot.computeIfAbsent(rootName, key -> new HashSet<>());
        String memberName = catalog.findMemberName(oid);
        if (memberName != null) {
          members.add(memberName);
        }
        boolean isLockOfDdl = event.kind() == CaptureEvent.DDL_LOCK && !event.getText(0).isEmpty();
        if (lockedOids.add(oid) && memberName == null && !isLockOfDdl) {
          // No member's name stands for LOCK TABLE ONLY of a partitioned table.
          wholeRoots.add(rootName);
        }
      } else if (event.kind() == CaptureEvent.CHANGED_PARENT) {
        // It affects the statements that write any member through that table.
        wholeRoots.add(rootName);
      } else if (event.isRowWrite()
          || event.isRowLock()
          || event.isCopiedRow()
          || event.kind() == CaptureEvent.TRUNCATE) {
        // Its row images can lack the keys for which foreign keys need a conflict.
        wholeRoots.add(rootName);
      }
    }
    // A statement that changes no row references no member, so only the lease makes it wait.
    lockedMembersByRoot.forEach(
        (rootName, members) -> {
          if (leasedTables.contains(rootName)
              && !wholeRoots.contains(rootName)
              && members.size() < catalog.countMembers(rootName)) {
            splitTrees.add(rootName);
          }
        });
  }

  /**
   * Returns the name that a lock of the table {@code oid} takes exclusively, or null if it is a
   * partitioned table whose own definition is unchanged.
   */
  @Nullable String findLockName(long oid, String rootName) {
    if (splitTrees.contains(rootName)) {
      return catalog.findMemberName(oid);
    }
    return truncatedOids.contains(oid)
        ? Objects.requireNonNullElse(catalog.findMemberName(oid), rootName)
        : rootName;
  }

  /** Whether the locks of the transaction can cover {@code oid} without its whole tree. */
  boolean isLockedSeparately(long oid, String rootName) {
    return splitTrees.contains(rootName) || truncatedOids.contains(oid);
  }
}
