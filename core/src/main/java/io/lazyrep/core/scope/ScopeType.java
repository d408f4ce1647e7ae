package io.lazyrep.core.scope;

import io.lazyrep.core.Hashing;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A column type whose equal values have one hash, in row images, parameters and literals alike. */
public enum ScopeType {
  /** {@code smallint}, {@code integer} or {@code bigint}. */
  INTEGER(Set.of(20, 21, 23)),
  /** {@code text} or {@code varchar} with a deterministic collation. */
  TEXT(Set.of(25, 1043)),
  UUID(Set.of(2950));

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Integer> typeOids;

  ScopeType(Set<Integer> typeOids) {
    this.typeOids = typeOids;
  }

  /** Returns null if PostgreSQL's type {@code typeOid} has no scopes. */
  public static @Nullable ScopeType find(long typeOid) {
    return Arrays.stream(values())
        .filter(type -> type.hasOid((int) typeOid))
        .findAny()
        .orElse(null);
  }

  public boolean hasOid(int typeOid) {
    return typeOids.contains(typeOid);
  }

  /** Extends {@code seed} with a value in PostgreSQL's binary format. */
  public long hashBinary(long seed, byte[] bytes, int offset, int length) {
    return this == INTEGER
        ? Hashing.combineInteger(seed, bytes, offset, length)
        : Hashing.hash(seed, bytes, offset, length);
  }
}
