package io.lazyrep.engine.postgres.verify;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.sql.SqlText;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A primary key that divides its table into ranges, and the queries for them. The text of a value
 * starts with the key's definition, as in {@code (event_id bigint, seat integer) = {7,120}}.
 */
record RangeKey(Table table, List<String> columnNames, List<String> typeNames) {
  /**
   * The text of the listed types depends on no other object. An index or statistics object with a
   * client's function can make scan_table hide all indexes.
   */
  private static final String LIST_COLUMNS =
      """
      SELECT quote_ident(attname), format_type(atttypid, -1),
        atttypid = ANY ('{bool,int2,int4,int8,numeric,text,varchar,bpchar,bytea,uuid,date,timestamp,timestamptz}'::regtype[])
      FROM pg_index, unnest(indkey) WITH ORDINALITY k (number, position), pg_attribute
      WHERE indrelid = $1::oid AND indisprimary AND indisvalid AND position <= indnkeyatts
        AND attrelid = indrelid AND attnum = number
        AND NOT EXISTS (SELECT FROM pg_depend owner JOIN pg_depend code USING (classid, objid)
          WHERE owner.refclassid = 'pg_class'::regclass AND owner.refobjid = $1::oid
            AND classid IN ('pg_class'::regclass, 'pg_statistic_ext'::regclass)
            AND code.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))
      ORDER BY position""";

  static CompletableFuture<Optional<RangeKey>> findKey(BackendConnection connection, Table table) {
    connection.executeScript("ROLLBACK TO " + ScanStep.SAVEPOINT);
    return connection
        .query(LIST_COLUMNS, table.oid())
        .thenApply(
            result ->
                result.rows().isEmpty()
                        || !result.rows().stream().allMatch(row -> row.getBoolean(2))
                    ? Optional.empty()
                    : Optional.of(
                        new RangeKey(
                            table,
                            result.rows().stream().map(row -> row.getString(0)).toList(),
                            result.rows().stream().map(row -> row.getString(1)).toList())));
  }

  /** Returns the query for the {@code rowCount}th key after {@code lastKey}. */
  String selectEndKey(@Nullable String lastKey, int rowCount) {
    String columns = joinColumns(index -> "t." + columnNames.get(index), ", ");
    return "SELECT concat(%s, ARRAY[%s]) FROM (SELECT %s %s OFFSET %d LIMIT 1) t"
        .formatted(
            SqlText.quoteLiteral(formatPrefix()),
            joinColumns(index -> "concat(t." + columnNames.get(index) + ")", ", "),
            columns,
            selectRowsAfter(lastKey),
            rowCount - 1);
  }

  /**
   * Returns the query for the {@link RowSum} of {@code rowCount} rows after {@code lastKey}. An
   * upper bound would end the index scan only at the next value of the first column.
   */
  String selectRowSum(@Nullable String lastKey, int rowCount) {
    return "SELECT %s FROM (SELECT %s %s LIMIT %d) hashes (hash)"
        .formatted(
            RowSum.selectSum("hash"),
            ColumnHash.selectHash(table),
            selectRowsAfter(lastKey),
            rowCount);
  }

  /** Returns SQL that is true if a lookup in the index leads to the row t. */
  String selectIsFound() {
    return "t.ctid = (SELECT i.ctid FROM ONLY %s i WHERE %s LIMIT 1)"
        .formatted(
            table.name().toSql(),
            joinColumns(index -> "i.%1$s = t.%1$s".formatted(columnNames.get(index)), " AND "));
  }

  /**
   * Returns SQL that is true if the row t is among the {@code rowCount} that the index returns from
   * the key of the first row between {@code firstPage} and {@code endPage} on.
   */
  String selectIsInScan(long firstPage, long endPage, long rowCount) {
    return "t.ctid IN (%s)".formatted(selectScannedRows(firstPage, endPage, rowCount));
  }

  /**
   * Returns SQL that is true if {@link #selectIsInScan} holds for every row of those pages. An
   * index that returns a row twice could deceive it, but then the row count of a key range differs.
   */
  String selectAreAllInScan(long firstPage, long endPage, long rowCount) {
    return "(SELECT count(*) FROM (%1$s) s WHERE %2$s) = (SELECT count(*) FROM ONLY %3$s WHERE %2$s)"
        .formatted(
            selectScannedRows(firstPage, endPage, rowCount),
            selectIsInPages(firstPage, endPage),
            table.name().toSql());
  }

  private String selectScannedRows(long firstPage, long endPage, long rowCount) {
    return """
        SELECT ctid FROM ONLY %1$s WHERE (%2$s) >= (SELECT %2$s FROM ONLY %1$s WHERE %3$s LIMIT 1)
        ORDER BY %2$s LIMIT %4$d"""
        .formatted(
            table.name().toSql(),
            String.join(", ", columnNames),
            selectIsInPages(firstPage, endPage),
            rowCount);
  }

  private static String selectIsInPages(long firstPage, long endPage) {
    return "ctid >= '(%d,0)'::tid AND ctid < '(%d,0)'::tid".formatted(firstPage, endPage);
  }

  /** If DDL has changed the key since {@code lastKey}, the table starts over. */
  private String selectRowsAfter(@Nullable String lastKey) {
    String columns = joinColumns(index -> "t." + columnNames.get(index), ", ");
    String condition = "true";
    if (lastKey != null && lastKey.startsWith(formatPrefix())) {
      String array = SqlText.quoteLiteral(lastKey.substring(formatPrefix().length()));
      String values =
          joinColumns(
              index -> "(%s::text[])[%d]::%s".formatted(array, index + 1, typeNames.get(index)),
              ", ");
      condition = "(%s) > (%s)".formatted(columns, values);
    }
    return "FROM ONLY %s t WHERE %s ORDER BY %s"
        .formatted(table.name().toSql(), condition, columns);
  }

  private String formatPrefix() {
    return "("
        + joinColumns(index -> columnNames.get(index) + " " + typeNames.get(index), ", ")
        + ") = ";
  }

  private String joinColumns(IntFunction<String> formatter, String separator) {
    return IntStream.range(0, columnNames.size())
        .mapToObj(formatter)
        .collect(Collectors.joining(separator));
  }
}
