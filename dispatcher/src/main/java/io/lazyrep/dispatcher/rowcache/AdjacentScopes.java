package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds the scopes that are worth loading together with one that has missed. They form its
 * <em>block</em>: their keys differ only in the low bits of a last column of an integer type.
 */
final class AdjacentScopes {
  static final int BLOCK_SIZE = 32;

  /** {@code prefix} is that of the scope's entry. */
  record Scope(int hash, RowBuffer prefix) {}

  private AdjacentScopes() {}

  static boolean hasBlocks(ScopeKey key) {
    return key.columns().get(key.columns().size() - 1).type() == ScopeType.INTEGER;
  }

  /**
   * Returns the other scopes of the block of {@code prefix}, if {@code hasMissed} accepts the hash
   * of one of them, and otherwise none. Sparse keys, such as random ids, thus load no empty scopes.
   */
  static List<Scope> listScopes(ScopeKey key, RowBuffer prefix, IntPredicate hasMissed) {
    if (!hasBlocks(key)) {
      return List.of();
    }
    int lastColumn = key.columns().size() - 1;
    Row values = new Row(key.columns().size());
    values.parse(prefix.bytes, 1);
    long seed = key.seed();
    for (int column = 0; column < lastColumn; column++) {
      seed = values.hashField(column, key.columns().get(column).type(), seed);
    }
    long value = values.getInteger(lastColumn);
    // The exclusive or with 1 to BLOCK_SIZE - 1 gives the other values, and cannot overflow.
    boolean isDense = false;
    for (int bits = 1; bits < BLOCK_SIZE && !isDense; bits++) {
      isDense = hasMissed.test((int) Hashing.combine(seed, value ^ bits));
    }
    List<Scope> scopes = new ArrayList<>();
    for (int bits = 1; bits < BLOCK_SIZE && isDense; bits++) {
      RowBuffer adjacentPrefix = new RowBuffer();
      // The header of an integer field has one byte.
      adjacentPrefix.addBytes(prefix.bytes, 0, values.getOffset(lastColumn) - 1);
      adjacentPrefix.addIntegerField(value ^ bits);
      scopes.add(new Scope((int) Hashing.combine(seed, value ^ bits), adjacentPrefix));
    }
    return scopes;
  }
}
