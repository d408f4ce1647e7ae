package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.Hashing;
import java.util.Arrays;

/** A byte array as a map key. It is comparable, which bounds the cost of hash collisions. */
public record ByteString(byte[] bytes) implements Comparable<ByteString> {
  @Override
  public boolean equals(Object other) {
    return other instanceof ByteString string && Arrays.equals(bytes, string.bytes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(Hashing.hash(0, bytes));
  }

  @Override
  public int compareTo(ByteString other) {
    return Arrays.compare(bytes, other.bytes);
  }
}
