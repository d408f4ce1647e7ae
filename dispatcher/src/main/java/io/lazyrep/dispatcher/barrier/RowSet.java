package io.lazyrep.dispatcher.barrier;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.dispatcher.statement.ScopeFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows that the outcome of a statement depends on: a table, or one of its scopes.
 *
 * @param isChecked whether only a constraint of an insertion reads them
 */
public record RowSet(String table, boolean isScope, long scope, boolean isChecked) {
  /**
   * Returns the row sets of one execution. {@code analysis} must have tables.
   *
   * @param filter null if the values of the execution are unknown
   * @param arguments those of the Bind, or null for a Query
   */
  public static List<RowSet> listDependencies(
      Analysis analysis, @Nullable ScopeFilter filter, byte @Nullable [] arguments) {
    List<RowSet> rowSets = new ArrayList<>(2);
    ScopeFilter.Scope scope =
        filter == null ? null : filter.findScope(analysis.scopeKeys(), arguments);
    Analysis.ConstraintChecks checks = analysis.checks();
    if (checks != null && checks.isInsertion()) {
      for (ScopeKey key : checks.keys()) {
        ScopeFilter.Scope inserted =
            filter == null ? null : filter.findInsertedScope(key, arguments);
        rowSets.add(create(key.table(), inserted, true));
      }
    } else if (checks != null && scope != null) {
      rowSets.add(create(scope.key().table(), scope, false));
      checks.keys().forEach(key -> rowSets.add(create(key.table(), null, false)));
    } else {
      for (String table : Objects.requireNonNull(analysis.tables())) {
        boolean isScoped = scope != null && scope.key().table().equals(table);
        rowSets.add(create(table, isScoped ? scope : null, false));
      }
    }
    return rowSets;
  }

  /** An upper bound of the version of the last change that {@code versions} knows. */
  public long getVersion(VersionVector versions) {
    return isScope ? versions.getScopeVersion(table, scope) : versions.getTableVersion(table);
  }

  private static RowSet create(String table, ScopeFilter.@Nullable Scope scope, boolean isChecked) {
    return new RowSet(table, scope != null, scope == null ? 0 : scope.hash(), isChecked);
  }
}
