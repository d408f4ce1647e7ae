package io.lazyrep.core.lease;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows in which a request at home must see every commit that was submitted before it.
 *
 * @param tables those of which any row can affect its outcome
 * @param scopes the parts of further tables
 */
public record RowDependencies(TableSet tables, List<Scope> scopes) {
  /** One scope of {@code table}, as in {@link TableAccess#scopes}. */
  public record Scope(String table, long hash) {}

  public static final RowDependencies NONE = ofTables(TableSet.NONE);

  /** Above this count, scopes are replaced by their tables. */
  private static final int MAX_SCOPE_COUNT = 32;

  public static RowDependencies ofTables(TableSet tables) {
    return new RowDependencies(tables, List.of());
  }

  public RowDependencies union(RowDependencies other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    TableSet allTables = tables.union(other.tables);
    List<Scope> allScopes = Stream.concat(scopes.stream(), other.scopes.stream()).toList();
    return allScopes.size() <= MAX_SCOPE_COUNT
        ? new RowDependencies(allTables, allScopes)
        : ofTables(allTables.union(TableSet.copyOf(allScopes.stream().map(Scope::table).toList())));
  }

  public boolean isEmpty() {
    return tables.isEmpty() && scopes.isEmpty();
  }

  /** Whether {@code writeset} can have changed one of these rows. */
  public boolean areChangedBy(Writeset writeset) {
    if (writeset.changesSchema()) {
      return !isEmpty();
    }
    for (TableAccess access : writeset.tables()) {
      if (access.mode() != TableAccess.Mode.REFERENCE
          && (tables.contains(access.table()) || hasScopeOf(access))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasScopeOf(TableAccess access) {
    long[] changedScopes = access.mode() == TableAccess.Mode.WRITE ? access.scopes() : null;
    for (Scope scope : scopes) {
      if (scope.table().equals(access.table())
          && (changedScopes == null || contains(changedScopes, scope.hash()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean contains(long[] hashes, long hash) {
    for (long candidate : hashes) {
      if (candidate == hash) {
        return true;
      }
    }
    return false;
  }
}
