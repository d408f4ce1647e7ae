package io.lazyrep.dispatcher.cluster;

import io.lazyrep.core.certification.Barrier;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/** The latest committed version of each table, as of the newest barrier that was merged. */
public final class VersionVector {
  private final Object2LongOpenHashMap<String> tableVersions = new Object2LongOpenHashMap<>();
  private final Object2LongOpenHashMap<String> unqualifiedVersions = new Object2LongOpenHashMap<>();
  private long committedVersion;
  private long schemaVersion;

  /** Removes the schema from {@code schema.name}. */
  public static String getUnqualifiedName(String table) {
    return table.substring(table.indexOf('.') + 1);
  }

  /** Barriers may be merged in any order. */
  void merge(Barrier barrier) {
    if (barrier.committedVersion() <= committedVersion) {
      return;
    }
    committedVersion = barrier.committedVersion();
    if (barrier.schemaVersion() > schemaVersion) {
      schemaVersion = barrier.schemaVersion();
      // Entries that the schema version covers are redundant, and may name dropped tables.
      tableVersions.values().removeIf((long version) -> version <= schemaVersion);
      unqualifiedVersions.values().removeIf((long version) -> version <= schemaVersion);
    }
    barrier
        .tableVersions()
        .forEach(
            (table, version) -> {
              tableVersions.put(table, version.longValue());
              unqualifiedVersions.mergeLong(getUnqualifiedName(table), version, Math::max);
            });
  }

  public long getCommittedVersion() {
    return committedVersion;
  }

  public long getSchemaVersion() {
    return schemaVersion;
  }

  /** The least version at which the schema and the table {@code schema.name} are current. */
  public long getTableVersion(String table) {
    return Math.max(schemaVersion, tableVersions.getLong(table));
  }

  /** The least version at which the tables with this name in all schemas are current. */
  public long getUnqualifiedTableVersion(String name) {
    return Math.max(schemaVersion, unqualifiedVersions.getLong(name));
  }
}
