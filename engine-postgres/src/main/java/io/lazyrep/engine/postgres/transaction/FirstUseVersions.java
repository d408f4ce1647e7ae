package io.lazyrep.engine.postgres.transaction;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The applied version before the first statement that can have used each table, by root name. */
final class FirstUseVersions {
  static final long UNUSED = Long.MAX_VALUE;

  private final Map<String, Long> versionsByTable = new HashMap<>();
  private long allTablesVersion = UNUSED;

  /** {@code tables} is null for a statement that can reach any table. */
  void addTables(@Nullable List<String> tables, long version) {
    if (tables == null) {
      allTablesVersion = Math.min(allTablesVersion, version);
    } else {
      tables.forEach(table -> versionsByTable.merge(table, version, Math::min));
    }
  }

  /** Returns {@link #UNUSED} if no statement can have used {@code table}. */
  long getVersion(String table) {
    return Math.min(allTablesVersion, versionsByTable.getOrDefault(table, UNUSED));
  }

  FirstUseVersions copy() {
    FirstUseVersions copy = new FirstUseVersions();
    copy.versionsByTable.putAll(versionsByTable);
    copy.allTablesVersion = allTablesVersion;
    return copy;
  }

  /** Returns {@link #UNUSED} if no statement can have used any table. */
  long getMinVersion() {
    return versionsByTable.values().stream().reduce(allTablesVersion, Math::min);
  }
}
