package io.lazyrep.core.writeset;

import io.lazyrep.core.scope.ScopeKey;
import org.jspecify.annotations.Nullable;

/**
 * The conflict keys of a transaction in one table.
 *
 * <p>Keys are 64-bit hashes that include the table and the index, and are equal on every replica
 * for equal values. An exclusive key conflicts with the same key of either kind in a writeset
 * committed after the snapshot. A shared key conflicts only with an exclusive one.
 *
 * @param table {@code schema.name}, unquoted; the root of a partition or inheritance tree stands
 *     for all of its members
 * @param stableSinceVersion for {@link Mode#EXCLUSIVE}, the version after which no other writeset
 *     may have accessed the table. It exceeds the snapshot version when a statement, such as DDL,
 *     saw the latest rows under a table lock. In other modes, it conflicts only with writesets
 *     after this version, if it exceeds the snapshot version. A writeset may have further {@link
 *     Mode#REFERENCE} accesses of a table, for keys with other versions.
 * @param scopes for {@link Mode#WRITE}, every scope that a changed row left or entered, under each
 *     {@link ScopeKey} of the table; null for the whole table
 */
public record TableAccess(
    String table,
    Mode mode,
    long stableSinceVersion,
    long[] exclusiveKeys,
    long[] sharedKeys,
    long @Nullable [] scopes) {
  /** Creates an access that may have changed any scope. */
  public TableAccess(
      String table, Mode mode, long stableSinceVersion, long[] exclusiveKeys, long[] sharedKeys) {
    this(table, mode, stableSinceVersion, exclusiveKeys, sharedKeys, null);
  }

  public TableAccess withStableSinceVersion(long version) {
    return new TableAccess(table, mode, version, exclusiveKeys, sharedKeys, scopes);
  }

  /** Returns this access with no conflict keys, and for any scope. */
  public TableAccess withoutKeys() {
    return new TableAccess(table, mode, stableSinceVersion, new long[0], new long[0]);
  }

  /** Returns this access with keys that conflict with no committed writeset. */
  public TableAccess withUncheckedKeys() {
    return new TableAccess(table, mode, Long.MAX_VALUE, exclusiveKeys, sharedKeys, scopes);
  }

  /** How the whole table was accessed. */
  public enum Mode {
    /** Only foreign-key references to its rows. Does not raise the table's version. */
    REFERENCE,
    /** Rows were written or locked. Raises the table's version. */
    WRITE,
    /** Conflicts with every concurrent access, in either order. Raises the table's version. */
    EXCLUSIVE
  }
}
