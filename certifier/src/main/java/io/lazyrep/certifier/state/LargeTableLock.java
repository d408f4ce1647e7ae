package io.lazyrep.certifier.state;

import io.lazyrep.core.large.LockCoverage;
import io.lazyrep.core.writeset.TableAccess;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The lock of one large transaction on one table. It covers every key that was added: exactly, or
 * after {@link #discardKeys} with their ranges.
 */
final class LargeTableLock {
  /** The stored form. {@code keyArrays} holds the members of {@code keys}. */
  record Image(LockCoverage coverage, List<long[]> keyArrays) {}

  private static final long SHARED_KEY_MASK = 0x9e3779b97f4a7c15L;

  /** With several sets, the growth of one is a short pause. */
  private static final int SET_COUNT = 16;

  private static final int MAX_RANGE_COUNT = 1024;

  private final LongOpenHashSet[] keySets = new LongOpenHashSet[SET_COUNT];

  /** The arrays never change, so a snapshot need not copy them. */
  private final List<long[]> keyArrays = new ArrayList<>();

  private LockCoverage coverage;
  private int keyCount;

  /** Narrows {@link LockCoverage#ALL_KEYS}. It is null if it could lack a locked key. */
  private @Nullable KeyRanges ranges;

  LargeTableLock(boolean hasRanges) {
    coverage = LockCoverage.KEYS;
    ranges = hasRanges ? new KeyRanges(MAX_RANGE_COUNT) : null;
  }

  LargeTableLock(Image image, KeyRanges.@Nullable Image rangeImage) {
    ranges = rangeImage == null ? null : new KeyRanges(rangeImage);
    coverage = image.coverage();
    image.keyArrays().forEach(this::addKeys);
  }

  void addAccess(TableAccess access) {
    if (access.mode() == TableAccess.Mode.EXCLUSIVE) {
      widenCoverage(LockCoverage.TABLE);
    } else if (coverage == LockCoverage.KEYS) {
      addKeys(access.exclusiveKeys());
      addKeys(Arrays.stream(access.sharedKeys()).map(key -> key ^ SHARED_KEY_MASK).toArray());
    }
    if (ranges != null) {
      ranges.addAccess(access);
    }
  }

  private void addKeys(long[] keys) {
    LongArrayList added = new LongArrayList(keys.length);
    for (long key : keys) {
      int index = (int) key & (SET_COUNT - 1);
      if (keySets[index] == null) {
        keySets[index] = new LongOpenHashSet();
      }
      if (keySets[index].add(key)) {
        added.add(key);
      }
    }
    if (!added.isEmpty()) {
      keyArrays.add(added.toLongArray());
      keyCount += added.size();
    }
  }

  /** Frees the keys. {@code wider} must cover them, and all that are added later. */
  void widenCoverage(LockCoverage wider) {
    ranges = null;
    replaceKeys(wider);
  }

  /** Frees the keys, and keeps their ranges. */
  void discardKeys() {
    replaceKeys(LockCoverage.ALL_KEYS);
  }

  private void replaceKeys(LockCoverage wider) {
    coverage = Collections.max(List.of(coverage, wider));
    Arrays.fill(keySets, null);
    keyArrays.clear();
    keyCount = 0;
  }

  boolean isExclusive() {
    return coverage == LockCoverage.TABLE;
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Whether the keys of {@code access} conflict, or this lock excludes every access. */
  boolean conflictsWith(TableAccess access) {
    boolean isWriter =
        access.exclusiveKeys().length > 0 || access.mode() != TableAccess.Mode.REFERENCE;
    return switch (coverage) {
      case TABLE -> true;
      case ALL_KEYS ->
          ranges != null
              ? ranges.mayConflictWith(access)
              : access.sharedKeys().length > 0 || isWriter;
      case WRITER_KEYS -> isWriter;
      case KEYS ->
          Arrays.stream(access.exclusiveKeys())
                  .anyMatch(key -> hasKey(key) || hasKey(key ^ SHARED_KEY_MASK))
              || Arrays.stream(access.sharedKeys()).anyMatch(this::hasKey);
    };
  }

  private boolean hasKey(long key) {
    LongOpenHashSet keys = keySets[(int) key & (SET_COUNT - 1)];
    return keys != null && keys.contains(key);
  }

  Optional<KeyRanges.Image> exportRanges() {
    return Optional.ofNullable(ranges).map(KeyRanges::exportImage);
  }

  Image exportImage() {
    return new Image(coverage, List.copyOf(keyArrays));
  }
}
