package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The versions that can have <em>replaced</em> a row: applied an update as a deletion and an
 * insertion. The old row version then has no link to the new one. Each version must be recorded
 * before a statement at READ COMMITTED can see it.
 */
public final class ReplacementHistory {
  private final LatestTableVersions versions = new LatestTableVersions();
  private long inspectedVersion;

  public LatestTableVersions getVersions() {
    return versions;
  }

  /** Records every table of {@code batch}, whose steps are not inspected. */
  void recordTables(List<CommittedWriteset> batch) {
    long version = batch.get(batch.size() - 1).version();
    for (CommittedWriteset writeset : batch) {
      writeset.tables().forEach(table -> versions.putVersion(table, version));
    }
  }

  /** Covers a parallel batch. No statement overlaps one, but a cursor can. */
  void recordUnlessInspected(List<CommittedWriteset> batch) {
    if (batch.get(batch.size() - 1).version() != inspectedVersion) {
      recordTables(batch);
    }
  }

  /**
   * Records the tables in which {@code steps}, which are those of {@code batch}, can replace a row.
   * {@code isKeyUpdate} is the result of {@link RowPlanner#findKeyUpdates}.
   */
  void recordSteps(
      List<CommittedWriteset> batch,
      List<Step> steps,
      Predicate<Step> isKeyUpdate,
      Catalog catalog) {
    inspectedVersion = batch.get(batch.size() - 1).version();
    List<Step.Rows> rowSteps =
        steps.stream()
            .filter(isKeyUpdate.negate())
            .filter(Step.Rows.class::isInstance)
            .map(Step.Rows.class::cast)
            .toList();
    if (batch.get(0).changesSchema()) {
      // The catalog can lack the names in its steps.
      if (rowSteps.stream().anyMatch(rows -> !rows.deleted().isEmpty())) {
        recordTables(batch);
      }
      return;
    }
    for (int index = 1; index < steps.size(); index++) {
      if (steps.get(index) instanceof Step.KeyChange change
          && !isKeyUpdate.test(steps.get(index - 1))) {
        Table table = catalog.findTable(change.table());
        if (table != null) {
          versions.putVersion(table.rootName(), inspectedVersion);
        }
      }
    }
    Set<String> deletionRoots = new HashSet<>(0);
    Set<String> insertionRoots = new HashSet<>(0);
    for (Step.Rows rows : rowSteps) {
      Table table = catalog.findTable(rows.table());
      boolean hasDeletion = !rows.deleted().isEmpty();
      boolean hasInsertion = !rows.inserted().isEmpty();
      // A row that moves between partitions has one step for each.
      if (table != null
          && ((hasDeletion && hasInsertion) || catalog.findPartitionName(table.oid()) != null)) {
        if (hasDeletion) {
          deletionRoots.add(table.rootName());
        }
        if (hasInsertion) {
          insertionRoots.add(table.rootName());
        }
      }
    }
    deletionRoots.retainAll(insertionRoots);
    deletionRoots.forEach(rootName -> versions.putVersion(rootName, inspectedVersion));
  }
}
