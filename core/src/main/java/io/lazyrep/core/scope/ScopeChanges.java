package io.lazyrep.core.scope;

import java.util.List;

/**
 * The scopes of all writesets after {@code sinceVersion}, up to the version of a barrier.
 *
 * @param entries the low 32 bits of a scope, below its version's distance from {@code sinceVersion}
 * @param rows those of some of these writesets. Any may be missing.
 */
public record ScopeChanges(long sinceVersion, long[] entries, List<Rows> rows) {
  /** The {@code Writeset.changes} of one version that has no DDL. */
  public record Rows(long version, byte[] changes) {}

  public ScopeChanges(long sinceVersion, long[] entries) {
    this(sinceVersion, entries, List.of());
  }

  public static long createEntry(long scope, long versionDistance) {
    return versionDistance << Integer.SIZE | (scope & 0xffffffffL);
  }

  /** Returns the bit with which a barrier's request asks for the rows of {@code table}. */
  public static long getTableMask(String table) {
    return 1L << ((table.hashCode() * 0x9e3779b9) >>> 26);
  }

  public int getScope(int index) {
    return (int) entries[index];
  }

  public long getVersion(int index) {
    return sinceVersion + (entries[index] >>> Integer.SIZE);
  }
}
