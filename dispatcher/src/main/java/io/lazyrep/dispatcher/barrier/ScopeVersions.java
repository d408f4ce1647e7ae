package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * An upper bound of the version of each scope's last change. It is exact for about the last 400,000
 * scopes that have changed, unless two share their low 32 bits. One thread merges barriers, and any
 * thread may read.
 *
 * <p>A scope's low 16 bits select a bucket. Each of its entries has the next 16 bits below a
 * version, and its last element bounds the versions of the entries that were replaced.
 */
public final class ScopeVersions {
  private static final int TAG_BITS = 16;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int ENTRIES_PER_BUCKET = 7;
  private static final int BUCKET_SIZE = ENTRIES_PER_BUCKET + 1;

  private final AtomicLongArray buckets = new AtomicLongArray(BUCKET_SIZE << TAG_BITS);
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
      raiseVersion(changes.getScope(index), changes.getVersion(index));
    }
    committedVersion = barrier.committedVersion();
  }

  private void raiseVersion(int scope, long version) {
    int start = (scope & TAG_MASK) * BUCKET_SIZE;
    int tag = scope >>> TAG_BITS;
    int oldest = start;
    for (int slot = start; slot < start + ENTRIES_PER_BUCKET; slot++) {
      long entry = buckets.getPlain(slot);
      if ((entry & TAG_MASK) == tag) {
        buckets.setRelease(slot, Math.max(entry, (version << TAG_BITS) | tag));
        return;
      }
      oldest = entry < buckets.getPlain(oldest) ? slot : oldest;
    }
    // A reader that no longer finds the replaced entry must find the raised bound.
    int bound = start + ENTRIES_PER_BUCKET;
    buckets.setRelease(
        bound, Math.max(buckets.getPlain(bound), buckets.getPlain(oldest) >>> TAG_BITS));
    buckets.setRelease(oldest, (version << TAG_BITS) | tag);
  }

  long getVersion(long scope) {
    int start = ((int) scope & TAG_MASK) * BUCKET_SIZE;
    int tag = (int) scope >>> TAG_BITS;
    long version = 0;
    for (int slot = start; slot < start + ENTRIES_PER_BUCKET; slot++) {
      long entry = buckets.getAcquire(slot);
      version = (entry & TAG_MASK) == tag ? Math.max(version, entry >>> TAG_BITS) : version;
    }
    return Math.max(
        Math.max(version, buckets.getAcquire(start + ENTRIES_PER_BUCKET)), unknownVersion);
  }
}
