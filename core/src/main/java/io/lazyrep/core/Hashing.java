package io.lazyrep.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * 64-bit hashes for conflict keys, checksums and the running hash of the log. They are not
 * cryptographic. Their values are stored, so changing them changes the format version.
 */
public final class Hashing {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Hashing() {}

  /** Extends {@code seed} with {@code value}. The order of a series of calls matters. */
  public static long combine(long seed, long value) {
    // The SplitMix64 finalizer, which is a bijection of value for each seed.
    long mixed = (seed + 1) * 0x9e3779b97f4a7c15L + value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  /** Extends {@code seed} with a byte range and its length. */
  public static long hash(long seed, byte[] bytes, int offset, int length) {
    long hash = combine(seed, length);
    int end = offset + length;
    int index = offset;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      hash = combine(hash, (long) LONGS.get(bytes, index));
    }
    long tail = 0;
    for (; index < end; index++) {
      tail = tail << 8 | (bytes[index] & 0xff);
    }
    return combine(hash, tail);
  }

  /** Extends {@code seed} with a signed big-endian integer of 1 to 8 bytes, whatever its width. */
  public static long combineInteger(long seed, byte[] bytes, int offset, int length) {
    return combine(seed, readInteger(bytes, offset, length));
  }

  /** Returns the signed big-endian integer of 1 to 8 bytes at {@code offset}. */
  public static long readInteger(byte[] bytes, int offset, int length) {
    long value = bytes[offset];
    for (int index = 1; index < length; index++) {
      value = value << 8 | (bytes[offset + index] & 0xff);
    }
    return value;
  }

  public static long hash(long seed, byte[] bytes) {
    return hash(seed, bytes, 0, bytes.length);
  }

  public static long hash(long seed, String text) {
    return hash(seed, text.getBytes(StandardCharsets.UTF_8));
  }
}
