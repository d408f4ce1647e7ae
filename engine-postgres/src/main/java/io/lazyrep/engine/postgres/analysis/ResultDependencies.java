package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.TableLayout;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableLayouts;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Narrows what a statement with a known table set depends on. */
final class ResultDependencies {
  /**
   * The OIDs of random, pg_sleep, clock_timestamp and gen_random_uuid, which no release changes.
   */
  private static final Set<Long> TRANSACTION_INDEPENDENT_FUNCTIONS =
      Set.of(1598L, 2626L, 2649L, 3432L);

  private ResultDependencies() {}

  /** As {@code Analysis.isGroupable}. */
  static boolean isGroupable(QueryTree tree, SchemaFacts facts) {
    return !tree.hasUnstableNode
        && tree.functions.stream()
            .allMatch(
                oid ->
                    facts.immutableFunctions().contains(oid)
                        || TRANSACTION_INDEPENDENT_FUNCTIONS.contains(oid));
  }

  /**
   * Whether only its inputs and its tables decide what it does. Views and catalogs are left out.
   */
  static boolean isDeterministic(QueryTree tree, Catalog catalog, SchemaFacts facts) {
    return !tree.hasUnstableNode
        && !tree.relations.isEmpty()
        && tree.relations.stream()
            .allMatch(oid -> catalog.findRootName(oid) != null && !catalog.isView(oid))
        && facts.immutableFunctions().containsAll(tree.functions);
  }

  /** As {@code Analysis.scopeKeys}. {@code dml} is present if the statement is simple DML. */
  static List<ScopeKey> listScopeKeys(QueryTree tree, Catalog catalog, @Nullable SimpleDml dml) {
    if (tree.queryCount != 1
        || tree.relations.size() != 1
        || tree.rangeTableEntryCount != 1
        || !tree.userOperators.isEmpty()
        || (tree.locksRows && tree.writes)) {
      return List.of();
    }
    Table table = catalog.findTable(tree.relations.iterator().next());
    return table == null || (tree.writes && (dml == null || checksOtherRows(dml, table, catalog)))
        ? List.of()
        : table.keys().scopeKeys();
  }

  /** As {@code Analysis.layout}, for a deterministic read. */
  static @Nullable TableLayout findLayout(QueryTree tree, Catalog catalog) {
    return tree.hasRowSecurity || listScopeKeys(tree, catalog, null).isEmpty()
        ? null
        : TableLayouts.findLayout(catalog, tree.relations.iterator().next());
  }

  /**
   * Whether a constraint can make the outcome depend on rows of {@code table} that do not match.
   */
  private static boolean checksOtherRows(SimpleDml dml, Table table, Catalog catalog) {
    return dml.command() != SimpleDml.Command.UPDATE
        || catalog.getTables().stream()
            .filter(member -> member.rootName().equals(table.rootName()))
            .flatMap(member -> member.keys().referenceKeys().stream())
            .anyMatch(key -> key.rootName().equals(table.rootName()))
        || Arrays.stream(table.fixedFields())
            .mapToObj(table.columns()::get)
            .anyMatch(
                column -> column.isGenerated() || dml.assignedColumns().contains(column.name()))
        || !dml.assignedColumns().stream()
            .allMatch(
                name -> table.columns().stream().anyMatch(column -> column.name().equals(name)));
  }
}
