package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.ImageArrays;
import io.lazyrep.sql.SqlText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The set-based statements that change the rows of one table.
 *
 * <p>With sequential scans off, an update or deletion can only be planned as one index lookup for
 * each row, even if the table was empty then. A missing row raises an error, so the commit needs no
 * second round trip. An update uses MERGE if the table supports it. Other statements look each row
 * up in a subquery and then go to its ctid. At READ COMMITTED, the server skips a ctid whose row a
 * concurrent commit has changed, so these statements compare their row counts.
 *
 * <p>A generated column that this replica computes must equal the origin's value, or the statement
 * fails: even a built-in immutable function, such as {@code age}, can depend on settings.
 *
 * @param update null if no column can be updated in place
 */
record RowStatements(String delete, @Nullable String update, String insert) {
  private static final String DIFFERENCE_CALL = "lazyrep_internal.raise_generated_difference()";

  static RowStatements create(Table table) {
    return create(table, false);
  }

  /** Returns statements whose computed columns may differ from the origin's values. */
  static RowStatements createLegacy(Table table) {
    return create(table, true);
  }

  private static RowStatements create(Table table, boolean isLegacy) {
    String update = buildUpdate(table, isLegacy);

    return new RowStatements(
        ImageArrays.prepareStatement(
            table,
            table.identity().isEmpty() ? buildDeleteByImage(table) : buildDelete(table, isLegacy)),
        update == null ? null : ImageArrays.prepareStatement(table, update),
        ImageArrays.prepareStatement(table, buildInsert(table, isLegacy)));
  }

  private static String buildInsert(Table table, boolean isLegacy) {
    int[] fields = streamStoredFields(table).toArray();
    String columnList =
        fields.length == 0
            ? ""
            : "(" + joinFields(fields, field -> quoteColumn(table, field)) + ")";
    String insert =
        "INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM "
            .formatted(
                table.name().toSql() + " AS t",
                columnList,
                joinFields(fields, field -> "c" + field));
    if (isLegacy || !table.hasComputedColumns()) {
      return insert + buildSource(table);
    }
    return """
        WITH s AS MATERIALIZED (SELECT * FROM %s), stored AS (%s s RETURNING %s AS image)
        SELECT %s WHERE ARRAY(SELECT image FROM stored) <> ARRAY(SELECT %s FROM s)
        """
        .formatted(
            buildSource(table),
            insert,
            encodeComputedValues(table),
            DIFFERENCE_CALL,
            encodeOriginValues(table));
  }

  private static @Nullable String buildUpdate(Table table, boolean isLegacy) {
    int[] fields =
        streamStoredFields(table)
            .filter(field -> Arrays.binarySearch(table.fixedFields(), field) < 0)
            .toArray();
    if ((fields.length == 0 && !table.hasComputedColumns()) || table.identity().isEmpty()) {
      return null;
    }
    if (table.supportsMerge() && !table.hasComputedColumns()) {
      return buildMerge(table, fields);
    }
    int[] computedFields = listComputedFields(table);
    return """
        WITH expected AS MATERIALIZED (SELECT %s, %s AS row_id FROM %s),
        changed AS (
          UPDATE ONLY %s t SET %s FROM expected s WHERE t.ctid = s.row_id RETURNING %s AS differs)
        SELECT CASE WHEN bool_or(differs) THEN %s END, %s FROM changed
        """
        .formatted(
            joinFields(
                IntStream.concat(IntStream.of(fields), IntStream.of(computedFields)).toArray(),
                field -> "c" + field),
            buildLookup(table, isLegacy),
            buildSource(table),
            table.name().toSql(),
            fields.length == 0
                ? joinFields(computedFields, field -> quoteColumn(table, field) + " = DEFAULT")
                : joinFields(fields, field -> quoteColumn(table, field) + " = s.c" + field),
            isLegacy || computedFields.length == 0
                ? "false"
                : encodeComputedValues(table) + " <> " + encodeOriginValues(table),
            DIFFERENCE_CALL,
            buildRowCountCheck(table));
  }

  /** An aggregate over {@code changed} that fails unless {@code expected} has as many rows. */
  private static String buildRowCountCheck(Table table) {
    return "CASE WHEN count(*) <> (SELECT count(*) FROM expected) THEN %s END"
        .formatted(buildMissingRowCall(table));
  }

  private static int[] listComputedFields(Table table) {
    return IntStream.range(0, table.columns().size())
        .filter(field -> table.columns().get(field).isComputed())
        .toArray();
  }

  private static String encodeComputedValues(Table table) {
    return encodeRow(
        table,
        "ROW("
            + joinFields(listComputedFields(table), field -> "t." + quoteColumn(table, field))
            + ")");
  }

  private static String encodeOriginValues(Table table) {
    return encodeRow(
        table, "ROW(" + joinFields(listComputedFields(table), field -> "s.c" + field) + ")");
  }

  /** Returns SQL that is equal for two values of {@code row} exactly if they are identical. */
  private static String encodeRow(Table table, String row) {
    return (table.hasTextImages() || table.hasArrays()
            ? "textin(record_out(%s))"
            : "record_send(%s)")
        .formatted(row);
  }

  /**
   * The INSERT never runs, because its condition raises an error, but it makes the join an outer
   * one, whose order is fixed. ANY on the first key column leaves the planner no reason to consider
   * a scan of the whole index, which a hash join or a merge join would need.
   */
  private static String buildMerge(Table table, int[] updatedFields) {
    int[] storedFields = streamStoredFields(table).toArray();
    return """
        MERGE INTO ONLY %s t USING %s ON %s
        WHEN MATCHED THEN UPDATE SET %s
        WHEN NOT MATCHED AND %s IS NULL THEN INSERT (%s) OVERRIDING SYSTEM VALUE VALUES (%s)
        """
        .formatted(
            table.name().toSql(),
            buildSource(table),
            buildKeyCondition(table, table.identity(), "t", true),
            joinFields(updatedFields, field -> quoteColumn(table, field) + " = u.c" + field),
            buildMissingRowCall(table),
            joinFields(storedFields, field -> quoteColumn(table, field)),
            joinFields(storedFields, field -> "u.c" + field));
  }

  private static String buildDelete(Table table, boolean isLegacy) {
    return """
        WITH expected AS MATERIALIZED (SELECT %s AS row_id FROM %s),
        changed AS (
          DELETE FROM ONLY %s WHERE ctid = ANY (ARRAY(SELECT row_id FROM expected)) RETURNING true)
        SELECT %s FROM changed
        """
        .formatted(
            buildLookup(table, isLegacy),
            buildSource(table),
            table.name().toSql(),
            buildRowCountCheck(table));
  }

  /** Deletes as many of the rows with each image as the array has, in one scan of the table. */
  private static String buildDeleteByImage(Table table) {
    // The test keeps the planner from turning the hashed subplan into a join.
    return buildDeleteByImage(table, "unnest(" + ImageArrays.PLACEHOLDER + ")", "IS TRUE");
  }

  /**
   * As {@link #buildDeleteByImage}, for the rows of {@code source}, which need not fit the memory.
   */
  static String buildBulkDeleteByImage(Table table, String source) {
    return buildDeleteByImage(table, source, "");
  }

  /**
   * Writesets of formats 1 to 3 can delete a row with other generated values than they have
   * inserted. So those only decide between rows that are otherwise identical.
   */
  private static String buildDeleteByImage(Table table, String source, String test) {
    int[] fields = streamStoredFields(table).toArray();
    String image =
        table.hasComputedColumns()
            ? encodeFields(table, fields, field -> "t." + quoteColumn(table, field))
            : encodeRow(table, table.selectStoredRow("t"));
    String rankedSource =
        table.hasComputedColumns()
            ? """
              (SELECT *, row_number() OVER (PARTITION BY image, computed ORDER BY row_id)
                > count(*) FILTER (WHERE row_id IS NULL) OVER (PARTITION BY image, computed) AS differs
              FROM candidates) compared"""
            : "candidates";
    return """
        WITH expected AS MATERIALIZED (
          SELECT %4$s AS image, %6$s AS computed FROM %2$s t),
        candidates AS (
          SELECT t.ctid AS row_id, %4$s AS image, %6$s AS computed FROM ONLY %1$s t
          WHERE (%4$s IN (SELECT image FROM expected)) %5$s
          UNION ALL SELECT NULL, image, computed FROM expected),
        changed AS (DELETE FROM ONLY %1$s WHERE ctid = ANY (ARRAY(
          SELECT coalesce(row_id, %3$s) FROM (
            SELECT row_id, row_number() OVER (PARTITION BY image ORDER BY %8$s row_id) AS ordinal,
              count(*) FILTER (WHERE row_id IS NULL) OVER (PARTITION BY image) AS expected_count
            FROM %7$s) ranked
          WHERE ordinal <= expected_count)) RETURNING true)
        SELECT %9$s FROM changed
        """
        .formatted(
            table.name().toSql(),
            source,
            buildMissingRowCall(table),
            image,
            test,
            table.hasComputedColumns() ? encodeComputedValues(table) : "true",
            rankedSource,
            table.hasComputedColumns() ? "row_id IS NULL, differs," : "",
            buildRowCountCheck(table));
  }

  private static String buildLookup(Table table, boolean isLegacy) {
    return Stream.concat(
            Stream.of(selectRowId(table, buildKeyCondition(table, table.identity(), "k", false))),
            isLegacy ? streamLegacyLookups(table) : Stream.empty())
        .collect(Collectors.joining(", ", "coalesce(", ", " + buildMissingRowCall(table) + ")"));
  }

  private static String selectRowId(Table table, String condition) {
    return "(SELECT k.ctid FROM ONLY %s k WHERE %s)".formatted(table.name().toSql(), condition);
  }

  /**
   * A legacy image has the origin's computed key if its row was committed in place. The key's other
   * columns and the inputs of the computed ones then identify the row. If an update has changed an
   * input and several rows have the other columns, the key is computed in every time zone.
   */
  private static Stream<String> streamLegacyLookups(Table table) {
    List<Table.IdentityColumn> storedKey =
        table.identity().stream()
            .filter(column -> !table.columns().get(column.field()).isComputed())
            .toList();
    if (storedKey.size() == table.identity().size()) {
      return Stream.empty();
    }
    int[] inputFields =
        table.identity().stream()
            .flatMap(column -> table.columns().get(column.field()).inputFields().stream())
            .mapToInt(Integer::intValue)
            .distinct()
            .toArray();
    String condition =
        storedKey.isEmpty() ? "true" : buildKeyCondition(table, storedKey, "k", false);
    int[] keyFields = table.identity().stream().mapToInt(Table.IdentityColumn::field).toArray();
    return Stream.of(
        selectRowId(
            table,
            "%s AND %s = %s"
                .formatted(
                    condition,
                    encodeFields(table, inputFields, field -> "k." + quoteColumn(table, field)),
                    encodeFields(table, inputFields, field -> "u.c" + field))),
        "(SELECT min(k.ctid) FROM ONLY %s k WHERE %s HAVING count(*) = 1)"
            .formatted(table.name().toSql(), condition),
        "lazyrep_internal.find_row_in_any_time_zone(%s, ARRAY[%s], ROW(%s))"
            .formatted(
                SqlText.quoteLiteral(table.name().toSql()),
                joinFields(
                    keyFields, field -> SqlText.quoteLiteral(table.columns().get(field).name())),
                joinFields(keyFields, field -> "u.c" + field)));
  }

  private static String encodeFields(
      Table table, int[] fields, Function<Integer, String> formatter) {
    return encodeRow(
        table,
        "ROW("
            + joinFields(
                fields, field -> formatter.apply(field) + table.columns().get(field).imageCast())
            + ")");
  }

  private static String buildKeyCondition(
      Table table, List<Table.IdentityColumn> key, String alias, boolean startsWithAny) {
    List<String> terms = new ArrayList<>();
    for (Table.IdentityColumn column : key) {
      String value = column.formatOperand("u.c" + column.field());
      terms.add(
          "%s %s %s"
              .formatted(
                  column.formatOperand(alias + "." + quoteColumn(table, column.field())),
                  column.comparison(),
                  startsWithAny && terms.isEmpty() ? "ANY (ARRAY[" + value + "])" : value));
    }
    return String.join(" AND ", terms);
  }

  private static String buildMissingRowCall(Table table) {
    return "lazyrep_internal.raise_missing_row(%s)"
        .formatted(SqlText.quoteLiteral(table.name().toString()));
  }

  private static String buildSource(Table table) {
    return "unnest(" + ImageArrays.PLACEHOLDER + ") u" + buildAliases(table);
  }

  private static String buildAliases(Table table) {
    int[] fields = IntStream.range(0, table.columns().size()).toArray();
    return fields.length == 0 ? "" : " (" + joinFields(fields, field -> "c" + field) + ")";
  }

  static IntStream streamStoredFields(Table table) {
    return IntStream.range(0, table.columns().size())
        .filter(field -> !table.columns().get(field).isGenerated());
  }

  private static String quoteColumn(Table table, int field) {
    return SqlText.quoteIdentifier(table.columns().get(field).name());
  }

  private static String joinFields(int[] fields, Function<Integer, String> formatter) {
    return IntStream.of(fields).boxed().map(formatter).collect(Collectors.joining(", "));
  }
}
