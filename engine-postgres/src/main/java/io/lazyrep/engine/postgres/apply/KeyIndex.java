package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.Hashing;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers distinct keys from 0, in the order of their first occurrence. It has no object per key,
 * because collecting those cost more than merging the rows. See journal/lazy-replicas.md.
 */
final class KeyIndex {
  /** Clients choose the keys, so they must not know which ones collide. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** Key {@code index} is the range from {@code offsets[index]} to the next offset. */
  private byte[] keyBytes = new byte[256];

  private int[] offsets = new int[16];

  /** An open-addressing table, at most half full, of each key's index plus 1. */
  private int[] slots = new int[32];

  private int size;

  int getSize() {
    return size;
  }

  /** Returns the index of {@code key}, which is the previous {@link #getSize} if it is new. */
  int addKey(byte[] key) {
    int slot = findSlot(key, 0, key.length);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    int endOffset = Math.addExact(offsets[size], key.length);
    keyBytes = ByteArrays.grow(keyBytes, endOffset);
    offsets = IntArrays.grow(offsets, size + 2);
    System.arraycopy(key, 0, keyBytes, offsets[size], key.length);
    offsets[++size] = endOffset;
    slots[slot] = size;
    if (2 * size > slots.length) {
      slots = new int[4 * slots.length];
      for (int index = 0; index < size; index++) {
        slots[findSlot(keyBytes, offsets[index], offsets[index + 1])] = index + 1;
      }
    }
    return size - 1;
  }

  /** Compares two keys as {@link Arrays#compare(byte[], byte[])} does. */
  int compareKeys(int leftIndex, int rightIndex) {
    return Arrays.compare(
        keyBytes,
        offsets[leftIndex],
        offsets[leftIndex + 1],
        keyBytes,
        offsets[rightIndex],
        offsets[rightIndex + 1]);
  }

  /** Returns the slot of the key in the given range of {@code bytes}, or the free one for it. */
  private int findSlot(byte[] bytes, int start, int end) {
    int mask = slots.length - 1;
    int slot = (int) Hashing.hash(seed, bytes, start, end - start) & mask;
    while (slots[slot] != 0
        && !Arrays.equals(
            keyBytes, offsets[slots[slot] - 1], offsets[slots[slot]], bytes, start, end)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
