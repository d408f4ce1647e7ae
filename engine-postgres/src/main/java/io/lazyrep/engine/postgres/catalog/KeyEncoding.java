package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.core.Hashing;

/** How the binary form of a key column becomes bytes that are equal for equal values. */
public enum KeyEncoding {
  BYTES,
  /** An integer of any width, because a foreign key may have another width than its parent. */
  INTEGER,
  /** Text whose trailing spaces are insignificant. */
  PADDED_TEXT,
  /** A numeric, whose display scale is insignificant. */
  NUMERIC,
  /** The equality cannot be computed, so all values count as equal. Only NULL is told apart. */
  IGNORED;

  private static final int NUMERIC_SCALE_OFFSET = 6;
  private static final int NUMERIC_HEADER_BYTES = 8;

  /** Extends {@code seed} with the value at {@code offset}. */
  public long hashValue(long seed, byte[] bytes, int offset, int length) {
    return switch (this) {
      case BYTES -> Hashing.hash(seed, bytes, offset, length);
      case INTEGER -> Hashing.combineInteger(seed, bytes, offset, length);
      case PADDED_TEXT -> {
        int trimmedLength = length;
        while (trimmedLength > 0 && bytes[offset + trimmedLength - 1] == ' ') {
          trimmedLength--;
        }
        yield Hashing.hash(seed, bytes, offset, trimmedLength);
      }
      case NUMERIC ->
          Hashing.hash(
              Hashing.hash(seed, bytes, offset, NUMERIC_SCALE_OFFSET),
              bytes,
              offset + NUMERIC_HEADER_BYTES,
              length - NUMERIC_HEADER_BYTES);
      case IGNORED -> seed;
    };
  }
}
