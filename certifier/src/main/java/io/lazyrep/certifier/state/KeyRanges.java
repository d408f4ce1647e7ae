package io.lazyrep.certifier.state;

import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.TableAccess;

/** A superset of the conflict keys of some accesses of one table, in bounded memory. */
final class KeyRanges {
  /** The stored form. */
  record Image(int maxRangeCount, long[] exclusiveBounds, long[] sharedBounds) {}

  private final int maxRangeCount;
  private final RangeSet exclusiveKeys;
  private final RangeSet sharedKeys;

  /** {@code maxRangeCount} applies to the exclusive and to the shared keys. */
  KeyRanges(int maxRangeCount) {
    this(new Image(maxRangeCount, new long[0], new long[0]));
  }

  KeyRanges(Image image) {
    maxRangeCount = image.maxRangeCount();
    exclusiveKeys = new RangeSet(maxRangeCount, image.exclusiveBounds());
    sharedKeys = new RangeSet(maxRangeCount, image.sharedBounds());
  }

  void addAccess(TableAccess access) {
    for (long key : access.exclusiveKeys()) {
      exclusiveKeys.add(key);
    }
    for (long key : access.sharedKeys()) {
      sharedKeys.add(key);
    }
  }

  /** Returns false only if no key of {@code access} conflicts with one that was added. */
  boolean mayConflictWith(TableAccess access) {
    if (InjectedFault.SKIP_KEY_RANGES.isEnabled()) {
      return false;
    }
    for (long key : access.exclusiveKeys()) {
      if (exclusiveKeys.contains(key) || sharedKeys.contains(key)) {
        return true;
      }
    }
    for (long key : access.sharedKeys()) {
      if (exclusiveKeys.contains(key)) {
        return true;
      }
    }
    return false;
  }

  int getRangeCount() {
    return exclusiveKeys.getRangeCount() + sharedKeys.getRangeCount();
  }

  Image exportImage() {
    return new Image(maxRangeCount, exclusiveKeys.exportBounds(), sharedKeys.exportBounds());
  }
}
