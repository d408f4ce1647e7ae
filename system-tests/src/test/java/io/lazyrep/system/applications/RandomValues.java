package io.lazyrep.system.applications;

import static java.util.Objects.requireNonNull;

import io.lazyrep.system.support.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Generates writes of every built-in type, plain or nested in arrays, domains, composites and
 * ranges, under changing input and output settings. The tables have no key, an integer key, or a
 * unique column of the type.
 */
final class RandomValues extends StepGenerator {
  /** {@code isOrdered} means that the type has a default B-tree operator class. */
  record BuiltInType(String name, boolean isOrdered, List<String> literals) {}

  private record Column(String name, String type, boolean isOrdered, Supplier<String> values) {}

  private static final int COLUMN_COUNT = 6;
  private static final int MAX_ID = 4;

  private static final List<String> SETTINGS =
      List.of(
          "SET TimeZone = 'Asia/Kathmandu'",
          "SET DateStyle = 'ISO, DMY'",
          "SET IntervalStyle = sql_standard",
          "SET extra_float_digits = -3",
          "SET bytea_output = escape",
          "SET xmloption = document",
          "SET array_nulls = off",
          "SET quote_all_identifiers = on",
          "SET search_path = public, information_schema",
          "RESET ALL");

  private final List<BuiltInType> types;
  private final List<String> definitions = new ArrayList<>();
  private int typeCount;

  RandomValues(Random random, List<BuiltInType> types) {
    super(random);
    this.types = new ArrayList<>(types);
  }

  /** Fails if {@code pg_type} has a type without a line in {@code type-literals.txt}. */
  static List<BuiltInType> readBuiltInTypes(Connection connection)
      throws SQLException, IOException {
    Map<String, List<String>> literals = new HashMap<>();
    for (String line : Files.readAllLines(ApplicationCluster.getResource("type-literals.txt"))) {
      List<String> fields = List.of(line.split(" ; ", -1));
      literals.put(fields.get(0), fields.subList(1, fields.size()));
    }
    List<String> orderedNames =
        Sql.queryColumn(
            connection,
            """
            SELECT typname FROM pg_type t WHERE typtype IN ('r', 'm') OR EXISTS (SELECT FROM pg_opclass
              JOIN pg_am ON pg_am.oid = opcmethod WHERE amname = 'btree' AND opcdefault AND opcintype = t.oid)
            """);
    // gtsvector has no input function, like the internal types without an array type.
    return Sql.queryColumn(
            connection,
            """
            SELECT typname FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace AND typarray <> 0
              AND typtype IN ('b', 'r', 'm') AND typname <> 'gtsvector' ORDER BY typname
            """)
        .stream()
        .map(
            name ->
                new BuiltInType(
                    name,
                    orderedNames.contains(name),
                    requireNonNull(literals.get(name), "no literals of the type " + name)))
        .toList();
  }

  @Override
  List<List<Step>> generateGroups() {
    Collections.shuffle(types, random);
    List<List<Step>> groups = new ArrayList<>();
    for (int start = 0; start < types.size(); start += COLUMN_COUNT) {
      definitions.clear();
      List<Column> columns = new ArrayList<>();
      for (BuiltInType type : types.subList(start, Math.min(types.size(), start + COLUMN_COUNT))) {
        Column column = createColumn(type);
        for (int depth = random.nextInt(4); depth > 0; depth--) {
          column = nestType(column);
        }
        columns.add(column);
      }
      groups.addAll(generateTableGroups("t" + start, columns));
    }
    return groups;
  }

  private Column createColumn(BuiltInType type) {
    String name = "pg_catalog.\"" + type.name() + "\"";
    return new Column(
        "c_" + type.name(),
        name,
        type.isOrdered(),
        () -> "'" + pickElement(type.literals()).replace("'", "''") + "'::" + name);
  }

  private Column nestType(Column inner) {
    String name = "type_" + typeCount++;
    Supplier<String> values = inner.values();
    int kind = random.nextInt(4);
    if (kind == 0 && !inner.type().endsWith("[]")) {
      String type = inner.type() + "[]";
      return new Column(
          inner.name(),
          type,
          inner.isOrdered(),
          () -> "ARRAY[%s, NULL, %s]::%s".formatted(values.get(), values.get(), type));
    }
    Supplier<String> outerValues;
    if (kind == 1) {
      definitions.add("CREATE TYPE %s AS (value %s, label text)".formatted(name, inner.type()));
      outerValues =
          () -> "ROW(%s, %s)::%s".formatted(values.get(), pickString("NULL", "'\"(,'"), name);
    } else if (kind == 2 && inner.isOrdered()) {
      definitions.add("CREATE TYPE %s AS RANGE (SUBTYPE = %s)".formatted(name, inner.type()));
      outerValues = () -> "%s(%s, NULL)".formatted(name, values.get());
    } else {
      definitions.add("CREATE DOMAIN %s AS %s".formatted(name, inner.type()));
      outerValues = () -> "(%s)::%s".formatted(values.get(), name);
    }
    return new Column(inner.name(), name, inner.isOrdered(), outerValues);
  }

  private List<List<Step>> generateTableGroups(String prefix, List<Column> columns) {
    String columnList =
        columns.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", "));
    List<String> tables = new ArrayList<>(List.of(prefix + "_keyed", prefix + "_keyless"));
    definitions.add("CREATE TABLE %s_keyed (id int PRIMARY KEY, %s)".formatted(prefix, columnList));
    definitions.add("CREATE TABLE %s_keyless (id int, %s)".formatted(prefix, columnList));
    List<Column> orderedColumns = columns.stream().filter(Column::isOrdered).toList();
    if (!orderedColumns.isEmpty()) {
      tables.add(prefix + "_unique");
      definitions.add(
          "CREATE TABLE %s_unique (id int UNIQUE, %s, %s (%s))"
              .formatted(
                  prefix,
                  columnList,
                  pickString("PRIMARY KEY", "UNIQUE"),
                  pickElement(orderedColumns).name()));
    }
    List<List<Step>> groups = new ArrayList<>();
    groups.add(List.of(new Step(SqlCommand.listOf(String.join("; ", definitions)), List.of())));
    for (String table : tables) {
      List<SqlCommand> writes = new ArrayList<>(SqlCommand.listOf("RESET ALL"));
      for (int id = 1; id < MAX_ID; id++) {
        writes.add(SqlCommand.of(generateInsertion(table, columns, id)));
      }
      writes.add(SqlCommand.of(pickElement(SETTINGS)));
      for (int count = 0; count < 2; count++) {
        writes.addAll(generateTransaction(() -> generateWrite(table, columns)));
      }
      SqlCommand query = SqlCommand.prepare("SELECT * FROM " + table + " WHERE id > ?", -9);
      groups.add(List.of(new Step(writes, List.of(query, generateWrite(table, columns), query))));
    }
    groups.add(
        List.of(
            new Step(
                SqlCommand.listOf(
                    pickElement(SETTINGS), generateDdl(prefix + "_keyless", pickElement(columns))),
                SqlCommand.listOf("UPDATE " + prefix + "_keyless SET id = id + 1 RETURNING *"))));
    return groups;
  }

  private String generateInsertion(String table, List<Column> columns, int id) {
    return columns.stream()
        .map(column -> random.nextInt(8) == 0 ? "NULL" : column.values().get())
        .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES (" + id + ", ", ")"));
  }

  private SqlCommand generateWrite(String table, List<Column> columns) {
    int id = 1 + random.nextInt(MAX_ID);
    Column column = pickElement(columns);
    String returning = pickString("", " RETURNING *");
    return switch (random.nextInt(5)) {
      case 0 -> SqlCommand.of(generateInsertion(table, columns, id) + " ON CONFLICT DO NOTHING");
      case 1 -> SqlCommand.prepare("DELETE FROM " + table + " WHERE id = ?" + returning, id);
      case 2 ->
          SqlCommand.prepare("UPDATE " + table + " SET id = -id WHERE id = ?" + returning, id);
      default ->
          SqlCommand.of(
              "UPDATE %s SET %s = %s WHERE id = %d%s"
                  .formatted(table, column.name(), column.values().get(), id, returning));
    };
  }

  private String generateDdl(String table, Column column) {
    return pickString(
        "ALTER TABLE %s ADD extra %s DEFAULT %s"
            .formatted(table, column.type(), column.values().get()),
        "ALTER TABLE %s ALTER %s TYPE text".formatted(table, column.name()),
        "ALTER TABLE %1$s ALTER %2$s TYPE %3$s USING coalesce(%2$s, %4$s)"
            .formatted(table, column.name(), column.type(), column.values().get()),
        "CREATE TABLE %1$s_copy AS TABLE %1$s".formatted(table));
  }
}
