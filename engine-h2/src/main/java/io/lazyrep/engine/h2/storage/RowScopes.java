package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeSet;
import io.lazyrep.core.scope.ScopeType;
import io.lazyrep.engine.h2.types.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.h2.constraint.ConstraintReferential;
import org.h2.index.Index;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/** Computes the scope keys of a table, and the scopes that a row belongs to. */
final class RowScopes {
  private RowScopes() {}

  /** Returns the prefixes of the unique keys and of the foreign keys of {@code table}. */
  static List<ScopeKey> listKeys(StoredTable table) {
    Stream<IndexColumn[]> unique =
        table.getIndexes().stream()
            .filter(index -> index.getUniqueColumnCount() > 0)
            .map(Index::getIndexColumns);
    Stream<IndexColumn[]> referencing =
        StreamSupport.stream(table.getConstraints().spliterator(), false)
            .filter(key -> key instanceof ConstraintReferential && key.getTable().equals(table))
            .map(key -> ((ConstraintReferential) key).getColumns());
    return ScopeKey.listPrefixes(
        table.getQualifiedName(),
        Stream.concat(unique, referencing).map(RowScopes::listColumns).toList());
  }

  private static List<ScopeKey.@Nullable Column> listColumns(IndexColumn[] indexColumns) {
    List<ScopeKey.@Nullable Column> columns = new ArrayList<>();
    for (IndexColumn indexColumn : indexColumns) {
      Column column = indexColumn.column;
      ScopeType type = ScopeType.find(PgType.of(column.getType()).getOid());
      columns.add(
          type == null ? null : new ScopeKey.Column(column.getName(), column.getColumnId(), type));
    }
    return columns;
  }

  /** Adds those of {@code row}, which is null before an insertion and after a deletion. */
  static void addRow(ScopeSet scopes, TableLayout layout, Value @Nullable [] row) {
    if (layout.scopeKeys().isEmpty()) {
      scopes.addWholeTable();
    } else if (row != null && scopes.isPrecise()) {
      for (ScopeKey key : layout.scopeKeys()) {
        addScope(scopes, key, row);
      }
    }
  }

  private static void addScope(ScopeSet scopes, ScopeKey key, Value[] row) {
    long scope = key.seed();
    for (ScopeKey.Column column : key.columns()) {
      Value value = row[column.field()];
      // No equality condition selects NULL, and a locked row may have only its primary key.
      if (value == null || value instanceof ValueNull) {
        return;
      }
      // For these types, H2's bytes are PostgreSQL's binary format.
      byte[] bytes = value.getBytesNoCopy();
      scope = column.type().hashBinary(scope, bytes, 0, bytes.length);
    }
    scopes.addScope(scope);
  }
}
