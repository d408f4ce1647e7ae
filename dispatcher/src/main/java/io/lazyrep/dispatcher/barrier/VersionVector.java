package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.writeset.Definitions;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The latest committed version of each table and scope, as of the newest merged barrier. */
public final class VersionVector {
  private final Object2LongOpenHashMap<String> tableVersions = new Object2LongOpenHashMap<>();
  private final Object2LongOpenHashMap<String> unqualifiedVersions = new Object2LongOpenHashMap<>();

  /** Has merged each barrier before this vector, and may have merged later ones. */
  private final ScopeVersions scopeVersions;

  private final RecentChanges recentChanges = new RecentChanges();
  private long committedVersion;

  /** That of the last schema change that was not confined, which every statement waits for. */
  private long schemaVersion;

  private long lastSchemaChangeVersion;

  /** The version of the last confined change of each name. */
  private final Long2LongOpenHashMap definitionVersions = new Long2LongOpenHashMap();

  public VersionVector(ScopeVersions scopeVersions) {
    this.scopeVersions = scopeVersions;
  }

  /** Removes the schema from {@code schema.name}. */
  public static String getUnqualifiedName(String table) {
    return table.substring(table.indexOf('.') + 1);
  }

  /** Barriers may be merged in any order. */
  void merge(Barrier barrier) {
    if (barrier.committedVersion() <= committedVersion) {
      return;
    }
    recentChanges.addBarrier(committedVersion, barrier);
    committedVersion = barrier.committedVersion();
    lastSchemaChangeVersion = Math.max(lastSchemaChangeVersion, barrier.findLastSchemaChange());
    if (barrier.schemaVersion() > schemaVersion) {
      definitionVersions.clear();
      schemaVersion = barrier.schemaVersion();
      // Entries that the schema version covers are redundant, and may name dropped tables.
      tableVersions.values().removeIf((long version) -> version <= schemaVersion);
      unqualifiedVersions.values().removeIf((long version) -> version <= schemaVersion);
    }
    barrier
        .tableVersions()
        .forEach(
            (table, version) -> {
              OptionalLong name = Definitions.parseName(table);
              if (name.isPresent()) {
                definitionVersions.put(name.getAsLong(), version.longValue());
                return;
              }
              tableVersions.put(table, version.longValue());
              unqualifiedVersions.mergeLong(getUnqualifiedName(table), version, Math::max);
            });
  }

  /** The least version at which the schema and {@code scope} of {@code table} are current. */
  public long getScopeVersion(String table, long scope) {
    long changedVersion =
        Math.max(
            scopeVersions.getVersion(scope), scopeVersions.getVersion(ScopeKey.hashTable(table)));
    return Math.min(getTableVersion(table), Math.max(schemaVersion, changedVersion));
  }

  public RecentChanges getRecentChanges() {
    return recentChanges;
  }

  public long getCommittedVersion() {
    return committedVersion;
  }

  /** The version of the last schema change, confined or not. */
  public long getSchemaVersion() {
    return lastSchemaChangeVersion;
  }

  /** The version of the last schema change that was not confined. */
  public long getGlobalSchemaVersion() {
    return schemaVersion;
  }

  /** The least version at which the {@code definitions} of an analysis are current. */
  public long getDefinitionVersion(@Nullable List<Long> definitions) {
    if (definitions == null) {
      return lastSchemaChangeVersion;
    }
    long version = schemaVersion;
    for (long name : definitions) {
      version = Math.max(version, definitionVersions.get(name));
    }
    return version;
  }

  /** The least version at which the schema and the table {@code schema.name} are current. */
  public long getTableVersion(String table) {
    return Math.max(schemaVersion, tableVersions.getLong(table));
  }

  /** Adds the schema to {@code name} if exactly one table with that name has recent commits. */
  public String qualifyName(String name) {
    List<String> matches =
        tableVersions.keySet().stream()
            .filter(table -> table.endsWith(name) && getUnqualifiedName(table).equals(name))
            .limit(2)
            .toList();
    return matches.size() == 1 ? matches.get(0) : name;
  }

  /** The least version at which the tables with this name in all schemas are current. */
  public long getUnqualifiedTableVersion(String name) {
    return Math.max(schemaVersion, unqualifiedVersions.getLong(name));
  }
}
