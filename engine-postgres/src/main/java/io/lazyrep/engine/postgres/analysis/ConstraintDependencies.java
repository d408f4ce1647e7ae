package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.KeyEncoding;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys.KeyDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rows that the constraints of a write with a known table set read. */
final class ConstraintDependencies {
  private ConstraintDependencies() {}

  /**
   * As {@code Analysis.checks}.
   *
   * @param dml present if the statement is simple DML
   * @param isRowLocal whether the statement has scope keys
   */
  static Analysis.@Nullable ConstraintChecks findChecks(
      QueryTree tree, Catalog catalog, @Nullable SimpleDml dml, boolean isRowLocal) {
    if (dml == null || tree.queryCount != 1 || tree.relations.size() != 1 || tree.hasOnConflict) {
      return null;
    }
    Table table = catalog.findTable(tree.relations.iterator().next());
    if (table == null || !hasExactKeys(table, catalog)) {
      return null;
    }
    List<ScopeKey> keys = new ArrayList<>();
    if (dml.command() == SimpleDml.Command.INSERT) {
      table.keys().constraintKeys().forEach(key -> keys.add(findScopeKey(table, key, table, key)));
      if (keys.isEmpty() && tree.draw != null) {
        // It would conflict with an earlier TRUNCATE that its snapshot lacks, and skip a value.
        keys.add(createTableKey(table.rootName()));
      }
      int uniqueKeyCount = keys.size();
      table.keys().referenceKeys().forEach(key -> keys.add(findParentKey(table, key, catalog)));
      return new Analysis.ConstraintChecks(true, keys, uniqueKeyCount);
    }
    table.keys().referenceKeys().stream()
        .filter(key -> isAssigned(table, key, dml))
        .forEach(key -> keys.add(createTableKey(key.rootName())));
    return isRowLocal ? new Analysis.ConstraintChecks(false, keys, 0) : null;
  }

  /** Whether the keys of {@code table} are plain columns, and it is no part of a tree. */
  private static boolean hasExactKeys(Table table, Catalog catalog) {
    return table.keys().derivation() == null
        && table.name().toString().equals(table.rootName())
        && listMembers(catalog, table.rootName()).count() == 1
        && Stream.concat(
                table.keys().constraintKeys().stream(), table.keys().referenceKeys().stream())
            .noneMatch(KeyDefinition::isLossy);
  }

  private static Stream<Table> listMembers(Catalog catalog, String rootName) {
    return catalog.getTables().stream().filter(member -> member.rootName().equals(rootName));
  }

  private static boolean isAssigned(Table table, KeyDefinition key, SimpleDml dml) {
    return Arrays.stream(key.fields())
        .mapToObj(table.columns()::get)
        .anyMatch(column -> column.isGenerated() || dml.assignedColumns().contains(column.name()));
  }

  private static ScopeKey findParentKey(Table child, KeyDefinition reference, Catalog catalog) {
    return listMembers(catalog, reference.rootName())
        .filter(parent -> hasExactKeys(parent, catalog))
        .flatMap(
            parent ->
                parent.keys().constraintKeys().stream()
                    .filter(key -> key.seed() == reference.seed())
                    .map(key -> findScopeKey(parent, key, child, reference)))
        .findFirst()
        .orElseGet(() -> createTableKey(reference.rootName()));
  }

  /**
   * Returns the longest scope key of {@code checked} within {@code checkedKey}, with the columns of
   * {@code written} that have the same positions in {@code writtenKey}.
   */
  private static ScopeKey findScopeKey(
      Table checked, KeyDefinition checkedKey, Table written, KeyDefinition writtenKey) {
    List<Integer> checkedFields = Arrays.stream(checkedKey.fields()).boxed().toList();
    for (ScopeKey candidate : checked.keys().scopeKeys()) {
      List<ScopeKey.Column> columns = new ArrayList<>();
      for (ScopeKey.Column column : candidate.columns()) {
        int position = checkedFields.indexOf(column.field());
        if (position >= 0 && hasBinaryEquality(checkedKey.encodings().get(position))) {
          written.keys().scopeKeys().stream()
              .flatMap(key -> key.columns().stream())
              .filter(source -> source.field() == writtenKey.fields()[position])
              .filter(source -> source.type() == column.type())
              .findFirst()
              .ifPresent(columns::add);
        }
      }
      if (columns.size() == candidate.columns().size()) {
        return new ScopeKey(candidate.table(), candidate.seed(), columns);
      }
    }
    return createTableKey(checked.rootName());
  }

  private static boolean hasBinaryEquality(KeyEncoding encoding) {
    return encoding == KeyEncoding.BYTES || encoding == KeyEncoding.INTEGER;
  }

  private static ScopeKey createTableKey(String rootName) {
    return new ScopeKey(rootName, ScopeKey.hashTable(rootName), List.of());
  }
}
