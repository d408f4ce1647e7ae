package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.catalog.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions at which tables were truncated or rewritten. PostgreSQL shows such a table as empty
 * to an older snapshot.
 */
public final class RewriteHistory {
  private static final int MAX_TABLES = 10_000;

  private final Map<String, Long> versions = new HashMap<>();
  private final Map<Long, Long> versionsByOid = new HashMap<>();
  private long latestVersion;

  /** Snapshots below this version are invalid for every table. */
  private long evictedVersion;

  /** Must precede the commit, while the applier's locks keep readers away from the table. */
  void recordRewrite(Table table, long version) {
    if (versionsByOid.size() >= MAX_TABLES || versions.size() >= MAX_TABLES) {
      versionsByOid.clear();
      versions.clear();
      evictedVersion = latestVersion;
    }
    versions.put(table.rootName(), version);
    versionsByOid.put(table.oid(), version);
    latestVersion = version;
  }

  /** Must follow each schema change, which can have given a rewritten table another root name. */
  void recordRootName(Table table) {
    Long version = versionsByOid.get(table.oid());
    if (version != null) {
      versions.merge(table.rootName(), version, Math::max);
    }
  }

  /** Whether a completed statement on {@code tables}, or on unknown ones, saw their right rows. */
  public boolean isSnapshotValid(long snapshotVersion, @Nullable List<String> tables) {
    return snapshotVersion >= latestVersion
        || (tables != null
            && snapshotVersion >= evictedVersion
            && tables.stream()
                .allMatch(name -> versions.getOrDefault(name, 0L) <= snapshotVersion));
  }

  /**
   * Like {@link #isSnapshotValid}, for a statement that has used only the relations {@code oids}.
   */
  public boolean isSnapshotValidFor(long snapshotVersion, List<Long> oids) {
    return snapshotVersion >= evictedVersion
        && oids.stream().allMatch(oid -> versionsByOid.getOrDefault(oid, 0L) <= snapshotVersion);
  }
}
