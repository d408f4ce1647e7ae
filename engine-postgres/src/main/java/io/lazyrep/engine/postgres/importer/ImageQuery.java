package io.lazyrep.engine.postgres.importer;

import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.importer.decoding.NetChanges.NetRow;
import io.lazyrep.engine.postgres.importer.decoding.SourceMessage;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.sql.SqlText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The query that turns the {@link NetRow}s of one table into row images. It reads the copy for what
 * pgoutput omits: the old rows and the unchanged out-of-line values. It returns the old and the new
 * image of each row, whether an old row is missing, and whether the new row refers to a missing
 * object.
 */
final class ImageQuery {
  /**
   * Describes the columns of table {@code $1}: the name, type and collation, the generation
   * expression, the comparison of the index that is the replica identity, and the input function if
   * its base type is json or jsonb.
   */
  static final String COLUMNS_QUERY =
      """
      SELECT attname::text, format_type(atttypid, atttypmod),
        coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation::text, ''),
        CASE attgenerated WHEN 's' THEN pg_get_expr(adbin, adrelid) WHEN 'v' THEN 'NULL' END,
        (SELECT concat('COLLATE ' || nullif(collation_id, 0)::regcollation::text,
            format(' OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname))
          FROM pg_index, unnest(indkey::int2[], indclass::oid[], indcollation::oid[]) key (number, class_id, collation_id)
          JOIN pg_opclass c ON c.oid = class_id
          JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
          JOIN pg_operator o ON o.oid = amopopr
          WHERE indrelid = attrelid AND number = attnum AND (indisreplident OR indisprimary)
          ORDER BY indisreplident DESC LIMIT 1),
        (WITH RECURSIVE types (oid) AS (SELECT atttypid UNION SELECT typbasetype FROM types JOIN pg_type USING (oid))
          SELECT format('%s', typinput) FROM types JOIN pg_type USING (oid)
          WHERE oid IN ('json'::regtype, 'jsonb'::regtype))
      FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
      WHERE attrelid = $1::int8::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum""";

  private record Column(
      String name,
      String type,
      String collation,
      @Nullable String generation,
      @Nullable String comparison,
      @Nullable String jsonInput) {
    String quoteName() {
      return SqlText.quoteIdentifier(name);
    }

    String formatCast(String expression) {
      return "CAST(" + expression + " AS " + type + ")";
    }

    /**
     * Returns SQL that passes element {@code index} of the JSON array {@code values} to the type's
     * input function. A cast from text would prefer an entry of pg_cast.
     */
    String formatInput(String values, int index) {
      return jsonInput != null
          ? formatCast("%s(textout(%s ->> %d))".formatted(jsonInput, values, index))
          : "(SELECT value FROM jsonb_to_record(jsonb_build_object('value', %s -> %d)) AS field (value %s))"
              .formatted(values, index, type);
    }
  }

  private final SourceTable table;
  private final List<Column> columns = new ArrayList<>();
  private final String imageExpression;
  private final @Nullable String danglingCondition;

  /**
   * {@code imageExpression} is that of {@code lazyrep_internal.get_image_expression}, and {@code
   * danglingCondition} that of {@code lazyrep_internal.build_dangling_condition}.
   */
  ImageQuery(
      SourceTable table,
      List<Row> columnRows,
      String imageExpression,
      @Nullable String danglingCondition) {
    this.table = table;
    this.imageExpression = imageExpression;
    this.danglingCondition = danglingCondition;
    for (Row row : columnRows) {
      columns.add(
          new Column(
              row.getString(0),
              row.getString(1),
              row.getString(2),
              row.getNullableString(3),
              row.getNullableString(4),
              row.getNullableString(5)));
    }
  }

  /** Its parameter is the result of {@link #encodeRows}. */
  String buildSql() {
    String input =
        "(SELECT pair -> 0 AS old_values, pair -> 1 AS new_values"
            + " FROM jsonb_array_elements(jsonb_in(textout($1::text))) pair OFFSET 0) input";
    if (table.keyFields().isEmpty()) {
      return "SELECT %s, %s, false, %s FROM %s"
          .formatted(
              buildRowExpression(imageExpression, "old_values", field -> ""),
              buildRowExpression(imageExpression, "new_values", field -> ""),
              buildDanglingTest(field -> ""),
              input);
    }
    List<String> conditions = new ArrayList<>();
    for (int field : table.keyFields()) {
      Column column = findColumn(field);
      conditions.add(
          "k.%s %s %s"
              .formatted(
                  column.quoteName(),
                  column.comparison(),
                  column.formatInput("input.old_values", conditions.size())));
    }
    IntFunction<String> storedValues = field -> "stored.c" + columns.indexOf(findColumn(field));
    return """
        SELECT stored.image, CASE WHEN input.old_values = 'null' OR stored.image IS NOT NULL THEN %s END,
          input.old_values <> 'null' AND stored.image IS NULL,
          CASE WHEN input.old_values = 'null' OR stored.image IS NOT NULL THEN %s ELSE false END
        FROM %s LEFT JOIN LATERAL (
          SELECT %s AS image, t.* FROM (SELECT k.* FROM ONLY %s k WHERE input.old_values <> 'null' AND %s) t
          OFFSET 0) stored (image, %s) ON true"""
        .formatted(
            buildRowExpression(imageExpression, "new_values", storedValues),
            buildDanglingTest(storedValues),
            input,
            imageExpression,
            table.name().toSql(),
            String.join(" AND ", conditions),
            String.join(
                ", ", columns.stream().map(column -> "c" + columns.indexOf(column)).toList()));
  }

  private String buildDanglingTest(IntFunction<String> storedValues) {
    return danglingCondition == null
        ? "false"
        : buildRowExpression(danglingCondition, "new_values", storedValues) + " IS TRUE";
  }

  /**
   * Evaluates {@code expression} with the row of {@code valuesColumn} as {@code t}. {@code
   * storedValues} gives the SQL for an unchanged field, or nothing if there is none.
   */
  private String buildRowExpression(
      String expression, String valuesColumn, IntFunction<String> storedValues) {
    String values = "input." + valuesColumn;
    List<String> sourceNames = table.listColumnNames();
    List<String> plainColumns = new ArrayList<>();
    List<String> allColumns = new ArrayList<>();
    for (Column column : columns) {
      String alias = column.collation() + " AS " + column.quoteName();
      if (column.generation() != null) {
        allColumns.add(column.formatCast(column.generation()) + alias);
        continue;
      }
      int field = sourceNames.indexOf(column.name());
      String value = column.formatInput(values, field);
      String storedValue = storedValues.apply(field);
      plainColumns.add(
          (storedValue.isEmpty()
                  ? value
                  : "(CASE WHEN %s -> %d = 'true' THEN %s ELSE %s END)"
                      .formatted(values, field, storedValue, value))
              + alias);
      allColumns.add("plain." + column.quoteName());
    }
    return "CASE WHEN %s <> 'null' THEN (SELECT %s FROM (SELECT %s FROM (SELECT %s) plain) t) END"
        .formatted(
            values, expression, String.join(", ", allColumns), String.join(", ", plainColumns));
  }

  private Column findColumn(int field) {
    String name = table.columns().get(field).name();
    return columns.stream().filter(column -> column.name().equals(name)).findFirst().orElseThrow();
  }

  /** Returns JSON: a pair of value arrays for each row, in which {@code true} means unchanged. */
  static byte[] encodeRows(List<NetRow> rows) {
    StringBuilder json = new StringBuilder("[");
    for (NetRow row : rows) {
      json.append(json.length() == 1 ? "[" : ",[");
      appendValues(json, row.oldIdentity());
      appendValues(json.append(','), row.newValues());
      json.append(']');
    }
    return json.append(']').toString().getBytes(StandardCharsets.ISO_8859_1);
  }

  private static void appendValues(StringBuilder json, @Nullable List<String> values) {
    if (values == null) {
      json.append("null");
      return;
    }
    json.append('[');
    String separator = "";
    for (String value : values) {
      json.append(separator);
      separator = ",";
      switch (value) {
        case SourceMessage.NULL_VALUE -> json.append("null");
        case SourceMessage.UNCHANGED_VALUE -> json.append("true");
        default -> appendString(json, value);
      }
    }
    json.append(']');
  }

  private static void appendString(StringBuilder json, String value) {
    json.append('"');
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character < ' ') {
        json.append("\\u00").append(character >> 4).append(Character.forDigit(character & 15, 16));
      } else if (character == '"' || character == '\\') {
        json.append('\\').append(character);
      } else {
        json.append(character);
      }
    }
    json.append('"');
  }
}
