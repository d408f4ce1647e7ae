package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.LockName;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;

/**
 * An upper bound of the last commit that a holder of each advisory lock made. No verdict depends on
 * it, so snapshots omit it.
 */
final class LockCommitVersions {
  private record Key(LockName name, boolean shared) {}

  private static final int MAX_ENTRIES = 100_000;

  /** In ascending order of version. Its default value bounds the locks that it lacks. */
  private final Object2LongLinkedOpenHashMap<Key> versions = new Object2LongLinkedOpenHashMap<>();

  LockCommitVersions(long committedVersion) {
    versions.defaultReturnValue(committedVersion);
  }

  void recordCommit(LockName name, boolean shared, long version) {
    versions.putAndMoveToLast(new Key(name, shared), version);
    if (versions.size() > MAX_ENTRIES) {
      versions.defaultReturnValue(versions.removeFirstLong());
    }
  }

  /** Considers only the holders in a mode that conflicts with the requested one. */
  long getVersion(LockName name, boolean shared) {
    long exclusiveVersion = versions.getLong(new Key(name, false));
    return shared
        ? exclusiveVersion
        : Math.max(exclusiveVersion, versions.getLong(new Key(name, true)));
  }
}
