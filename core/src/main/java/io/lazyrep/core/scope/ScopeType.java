package io.lazyrep.core.scope;

import io.lazyrep.core.Hashing;
import org.jspecify.annotations.Nullable;

/** A column type whose equal values have one hash, in row images, parameters and literals alike. */
public enum ScopeType {
  /** {@code smallint}, {@code integer} or {@code bigint}. */
  INTEGER,
  /** {@code text} or {@code varchar} with a deterministic collation. */
  TEXT,
  UUID;

  /** Returns null if PostgreSQL's type {@code typeOid} has no scopes. */
  public static @Nullable ScopeType find(long typeOid) {
    return switch ((int) typeOid) {
      case 20, 21, 23 -> INTEGER;
      case 25, 1043 -> TEXT;
      case 2950 -> UUID;
      default -> null;
    };
  }

  public boolean hasOid(int typeOid) {
    return find(typeOid) == this;
  }

  /** Extends {@code seed} with a value in PostgreSQL's binary format. */
  public long hashBinary(long seed, byte[] bytes, int offset, int length) {
    return this == INTEGER
        ? Hashing.combineInteger(seed, bytes, offset, length)
        : Hashing.hash(seed, bytes, offset, length);
  }
}
