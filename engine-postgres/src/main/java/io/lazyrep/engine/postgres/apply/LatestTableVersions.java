package io.lazyrep.engine.postgres.apply;

import java.util.HashMap;
import java.util.Map;

/** An upper bound of the last version of some event in each table, in bounded memory. */
public final class LatestTableVersions {
  private static final int MAX_TABLES = 50_000;

  private final Map<String, Long> versionsByRootName = new HashMap<>();
  private long latestVersion;
  private long evictedVersion;

  /** {@code version} must not be lower than that of an earlier call. */
  public void putVersion(String rootName, long version) {
    if (versionsByRootName.size() >= MAX_TABLES) {
      versionsByRootName.clear();
      evictedVersion = latestVersion;
    }
    versionsByRootName.put(rootName, version);
    latestVersion = version;
  }

  public long getVersion(String rootName) {
    return versionsByRootName.getOrDefault(rootName, evictedVersion);
  }

  /** Returns the highest version of any table. */
  public long getLatestVersion() {
    return latestVersion;
  }
}
