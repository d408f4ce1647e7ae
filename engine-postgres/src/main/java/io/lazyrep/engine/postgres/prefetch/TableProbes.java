package io.lazyrep.engine.postgres.prefetch;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.sql.SqlText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queries that prefetch for one table. They name only built-in types and operators, so no
 * client's code runs. Each is null if the table has no index that serves it.
 */
record TableProbes(@Nullable Probe delete, @Nullable Probe update, @Nullable Probe insert) {
  /**
   * The key columns of the complete B-tree indexes of the tables $1. The name is NULL if a column
   * is an expression, or has another type, operator class or collation than a plain comparison
   * uses.
   */
  static final String INDEX_QUERY =
      """
      SELECT indrelid::int8, indexrelid::int8,
        CASE WHEN base.oid < 10000 AND base.typarray <> 0 AND opcdefault
          AND indcollation[k] = attcollation THEN attname END,
        base.oid::int8, base.typname
      FROM pg_index
      CROSS JOIN generate_series(0, indnkeyatts - 1) k
      JOIN pg_opclass class ON class.oid = indclass[k]
      JOIN pg_am am ON am.oid = opcmethod
      LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[k]
      LEFT JOIN pg_type declared ON declared.oid = atttypid
      LEFT JOIN pg_type base ON base.oid = coalesce(nullif(declared.typbasetype, 0), atttypid)
      WHERE indrelid = ANY ($1::oid[]) AND amname = 'btree' AND indisvalid AND indpred IS NULL
      ORDER BY indexrelid, k
      """;

  /** {@code indexRows} is the result of {@link #INDEX_QUERY} for this and other tables. */
  static TableProbes create(Table table, List<Row> indexRows) {
    List<List<IndexedColumn>> indexes = listIndexes(table, indexRows);
    if (indexes.isEmpty()) {
      return new TableProbes(null, null, null);
    }
    String descents = join(indexes, " OR ", index -> buildDescent(table, index));
    List<IndexedColumn> indexed = indexes.stream().flatMap(List::stream).distinct().toList();
    Probe insert = createProbe(descents, indexed);
    List<IndexedColumn> identity =
        indexes.stream()
            .filter(
                index ->
                    Arrays.equals(
                        index.stream().mapToInt(IndexedColumn::field).toArray(),
                        table.identityFields()))
            .findFirst()
            .orElse(null);
    if (identity == null) {
      return new TableProbes(null, null, insert);
    }
    Probe lookup = createProbe(buildLookup(table, identity, "t.ctid"), identity);
    List<IndexedColumn> updatable =
        indexed.stream()
            .filter(column -> Arrays.binarySearch(table.fixedFields(), column.field()) < 0)
            .toList();
    if (updatable.isEmpty()) {
      return new TableProbes(lookup, lookup, insert);
    }
    // An update that changes an indexed column inserts into every index.
    String result =
        "ROW(t.ctid, CASE WHEN %s THEN %s END)"
            .formatted(
                join(updatable, " OR ", column -> compareColumn("t", column, "IS DISTINCT FROM")),
                descents);
    return new TableProbes(
        lookup, createProbe(buildLookup(table, identity, result), indexed), insert);
  }

  /** Returns the longest searchable prefix of each index. */
  private static List<List<IndexedColumn>> listIndexes(Table table, List<Row> indexRows) {
    List<String> names = table.columns().stream().map(Table.Column::name).toList();
    Map<Long, List<Row>> rowsByIndex =
        indexRows.stream()
            .filter(row -> row.getLong(0) == table.oid())
            .collect(
                Collectors.groupingBy(
                    row -> row.getLong(1), LinkedHashMap::new, Collectors.toList()));
    return rowsByIndex.values().stream()
        .map(
            rows ->
                rows.stream()
                    .takeWhile(row -> !row.isNull(2))
                    .map(
                        row ->
                            new IndexedColumn(
                                names.indexOf(row.getString(2)),
                                SqlText.quoteIdentifier(row.getString(2)),
                                row.getInt(3),
                                SqlText.quoteIdentifier(row.getString(4))))
                    .toList())
        .filter(columns -> !columns.isEmpty())
        .distinct()
        .toList();
  }

  /**
   * Searches the empty range behind the last equal key. That reads the leaf page which receives the
   * new entry, and no row.
   */
  private static String buildDescent(Table table, List<IndexedColumn> index) {
    List<String> terms = new ArrayList<>();
    index
        .subList(0, index.size() - 1)
        .forEach(column -> terms.add(compareColumn("i", column, "=")));
    Stream.of(">", "<=")
        .forEach(operator -> terms.add(compareColumn("i", index.get(index.size() - 1), operator)));
    return "EXISTS (SELECT FROM ONLY %s i WHERE %s)"
        .formatted(table.name().toSql(), String.join(" AND ", terms));
  }

  /** {@code result} must contain the ctid, which rules out an index-only scan. */
  private static String buildLookup(Table table, List<IndexedColumn> identity, String result) {
    return "(SELECT %s FROM ONLY %s t WHERE %s)"
        .formatted(
            result,
            table.name().toSql(),
            join(identity, " AND ", column -> compareColumn("t", column, "=")));
  }

  private static String compareColumn(String alias, IndexedColumn column, String operator) {
    return "%s.%s %s u.c%d".formatted(alias, column.quotedName(), operator, column.field());
  }

  private static Probe createProbe(String expression, List<IndexedColumn> columns) {
    String arrays =
        IntStream.range(0, columns.size())
            .mapToObj(
                index -> "$%d::pg_catalog.%s[]".formatted(index + 1, columns.get(index).typeName()))
            .collect(Collectors.joining(", "));
    return new Probe(
        "SELECT count(%s) FROM unnest(%s) u (%s)"
            .formatted(expression, arrays, join(columns, ", ", column -> "c" + column.field())),
        columns);
  }

  private static <T> String join(List<T> items, String separator, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(Collectors.joining(separator));
  }
}
