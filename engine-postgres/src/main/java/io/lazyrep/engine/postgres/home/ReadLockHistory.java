package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.ReadLocks;
import java.util.HashMap;
import java.util.Map;

/** The recent versions that have taken {@link ReadLocks} exclusively, in bounded memory. */
public final class ReadLockHistory {
  private static final int MAX_TABLES = 50_000;

  private final Map<String, Long> versionsByTable = new HashMap<>();

  /** It has recorded the versions above this one, up to {@code lastVersion}. */
  private long startVersion;

  private long lastVersion;

  /** Must precede the apply of {@code writeset}, or its commit in place. */
  void recordWriteset(CommittedWriteset writeset) {
    if (writeset.version() <= lastVersion) {
      return;
    } else if (writeset.version() > lastVersion + 1 || versionsByTable.size() > MAX_TABLES) {
      versionsByTable.clear();
      startVersion = writeset.version() - 1;
    }
    lastVersion = writeset.version();
    for (String name : writeset.tables()) {
      String table = ReadLocks.findTable(name);
      if (table != null) {
        versionsByTable.put(table, lastVersion);
      }
    }
  }

  /** Returns an upper bound of the last holder's version, up to at least {@code appliedVersion}. */
  public long getHolderVersion(String table, long appliedVersion) {
    return lastVersion < appliedVersion
        ? appliedVersion
        : versionsByTable.getOrDefault(table, startVersion);
  }
}
