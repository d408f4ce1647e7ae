package io.lazyrep.core.scope;

/**
 * The scopes of all writesets after {@code sinceVersion}, up to the version of a barrier.
 *
 * @param entries the low 32 bits of a scope, below its version's distance from {@code sinceVersion}
 */
public record ScopeChanges(long sinceVersion, long[] entries) {
  public static long createEntry(long scope, long versionDistance) {
    return versionDistance << Integer.SIZE | (scope & 0xffffffffL);
  }

  public int getScope(int index) {
    return (int) entries[index];
  }

  public long getVersion(int index) {
    return sinceVersion + (entries[index] >>> Integer.SIZE);
  }
}
