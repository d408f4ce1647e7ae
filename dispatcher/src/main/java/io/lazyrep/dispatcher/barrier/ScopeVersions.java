package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * An upper bound of the version of each scope's last change. Scopes with the same low bits share a
 * slot, which can only cause a needless wait or miss. One thread merges barriers, and any thread
 * may read.
 */
public final class ScopeVersions {
  static final int SLOT_COUNT = 1 << 19;

  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);
  private long committedVersion;

  /** Any scope may have changed up to this version, because barriers did not reach further back. */
  private volatile long unknownVersion;

  /** Barriers may be merged in any order. */
  void merge(Barrier barrier) {
    if (barrier.committedVersion() <= committedVersion) {
      return;
    }
    ScopeChanges changes = barrier.scopes();
    if (changes.sinceVersion() > committedVersion) {
      unknownVersion = changes.sinceVersion();
    }
    for (int index = 0; index < changes.entries().length; index++) {
      int slot = toSlot(changes.getScope(index));
      slots.setRelease(slot, Math.max(slots.getPlain(slot), changes.getVersion(index)));
    }
    committedVersion = barrier.committedVersion();
  }

  long getVersion(long scope) {
    return Math.max(slots.getAcquire(toSlot(scope)), unknownVersion);
  }

  private static int toSlot(long scope) {
    return (int) scope & (SLOT_COUNT - 1);
  }
}
