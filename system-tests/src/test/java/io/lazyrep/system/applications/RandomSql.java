package io.lazyrep.system.applications;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Generates statements for the current schema. Many of them fail on purpose.
 *
 * <p>No outcome may depend on the physical order of rows, which differs between servers. So a
 * statement that changes several rows assigns a constant, and no constraint but its foreign key
 * covers {@code parent_id}. Sequences are left out because a cluster's values have gaps.
 */
final class RandomSql {
  /** {@code columns} excludes {@code id} and {@code parent_id}. */
  record Table(String name, boolean hasPrimaryKey, boolean hasParent, List<Column> columns) {}

  record Column(String name, String type) {}

  private static final int MAX_TABLE_COUNT = 5;
  private static final int MAX_ID = 24;

  /** Among the values of a type are some that are equal and have different bytes. */
  private static final Map<String, List<String>> VALUES_BY_TYPE =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("integer", List.of("0", "1", "2", "-7", "13", "2147483647")),
              Map.entry("numeric", List.of("1.0", "1.00", "0", "-3.25", "NaN", "1e30")),
              Map.entry(
                  "double precision", List.of("0", "-0", "0.30000000000000004", "NaN", "5e-324")),
              Map.entry(
                  "text", List.of("", "a", "A", "b ", "it''s", "back\\slash", "(é,\"x\")", "NULL")),
              Map.entry("boolean", List.of("true", "false")),
              Map.entry("bytea", List.of("\\x", "\\x00ff", "\\x5c27")),
              Map.entry("jsonb", List.of("null", "{\"a\": 1.0}", "{\"a\": 1.00}", "[1, \"é\"]")),
              Map.entry("integer[]", List.of("{}", "{1,NULL}", "[0:1]={1,2}", "{{1},{2}}")),
              Map.entry(
                  "interval", List.of("1 day", "24 hours", "-1 mon 2 days", "-1 day -2 hours")),
              Map.entry(
                  "timestamp with time zone",
                  List.of("2030-01-02 03:04:05.678", "infinity", "0044-03-15 12:00Z BC"))));

  private static final List<String> SETTINGS =
      List.of(
          "TimeZone = 'Asia/Kathmandu'",
          "TimeZone = 'America/New_York'",
          "IntervalStyle = sql_standard",
          "IntervalStyle = iso_8601",
          "extra_float_digits = -3",
          "extra_float_digits = 1",
          "bytea_output = escape",
          "bytea_output = hex");

  static final List<String> SETUP =
      List.of(
          "CREATE TABLE audit (operation text, row_id int)",
          """
      CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO audit VALUES (TG_OP, coalesce(NEW.id, OLD.id));
        RETURN NULL;
      END $$
      """);

  private final Random random;
  private List<Table> tables = List.of();
  private int nameCount;

  RandomSql(Random random) {
    this.random = random;
  }

  void setTables(List<Table> tables) {
    this.tables = tables;
  }

  String generateQuery() {
    if (tables.isEmpty()) {
      return "TABLE audit";
    }
    String table = pick(tables).name();
    return switch (random.nextInt(4)) {
      case 0 -> "SELECT * FROM " + table;
      case 1 -> "SELECT * FROM " + table + generateFilter();
      case 2 ->
          "SELECT id, count(*) FROM %s a JOIN %s b USING (id) GROUP BY id"
              .formatted(table, pick(tables).name());
      default -> "SELECT operation, count(*), sum(row_id) FROM audit GROUP BY 1";
    };
  }

  String generateWrite() {
    if (tables.isEmpty()) {
      return "DELETE FROM audit WHERE row_id = " + generateId();
    }
    Table table = pick(tables);
    String name = table.name();
    return switch (random.nextInt(14)) {
      case 0, 1 -> generateInsert(table) + " RETURNING *";
      case 2, 3, 4 -> generateInsert(table) + " ON CONFLICT DO NOTHING";
      case 5 ->
          generateInsert(table) + " ON CONFLICT (id) DO UPDATE SET " + generateAssignment(table);
      case 6, 7 ->
          "UPDATE %s SET %s%s RETURNING *"
              .formatted(name, generateAssignment(table), generateFilter());
      case 8 -> "UPDATE %s SET id = %d WHERE id = %d".formatted(name, generateId(), generateId());
      case 9 -> "DELETE FROM " + name + generateFilter();
      case 10 ->
          "WITH moved AS (DELETE FROM %s WHERE id = %d RETURNING id) INSERT INTO audit SELECT 'moved', id FROM moved"
              .formatted(name, generateId());
      case 11 ->
          """
          MERGE INTO %s t USING (VALUES (%d)) s (key) ON t.id = s.key
          WHEN MATCHED THEN UPDATE SET %s WHEN NOT MATCHED THEN INSERT (id) VALUES (s.key)\
          """
              .formatted(name, generateId(), generateAssignment(table));
      case 12 ->
          """
          DO $$ BEGIN %s; %s;
          EXCEPTION WHEN integrity_constraint_violation THEN INSERT INTO audit VALUES ('caught', 0); END $$\
          """
              .formatted(generateInsert(table), generateInsert(pick(tables)));
      default ->
          "SELECT * FROM %s%s FOR %s"
              .formatted(name, generateFilter(), pick(List.of("UPDATE", "SHARE")));
    };
  }

  String generateSetting() {
    return switch (random.nextInt(4)) {
      case 0 -> "SET LOCAL " + pick(SETTINGS);
      case 1 -> "RESET " + pick(List.of("IntervalStyle", "bytea_output"));
      default -> "SET " + pick(SETTINGS);
    };
  }

  String generateSavepointCommand() {
    return pick(List.of("SAVEPOINT", "SAVEPOINT", "ROLLBACK TO", "RELEASE"))
        + " point"
        + random.nextInt(2);
  }

  String generateDdl() {
    if (random.nextInt(2 * MAX_TABLE_COUNT) < MAX_TABLE_COUNT - tables.size() || tables.isEmpty()) {
      return generateCreateTable();
    }
    Table table = pick(tables);
    String name = table.name();
    String alter = "ALTER TABLE " + name;
    if (table.columns().isEmpty()) {
      return alter + " ADD COLUMN " + generateColumnDefinition();
    }
    Column column = pick(table.columns());
    String alterColumn = alter + " ALTER COLUMN " + column.name();
    return switch (random.nextInt(19)) {
      case 0, 1 -> alter + " ADD COLUMN " + generateColumnDefinition();
      case 2 -> alter + " DROP COLUMN " + column.name() + " CASCADE";
      case 3 -> alter + " RENAME COLUMN " + column.name() + " TO " + generateName("c");
      case 4 -> alter + " RENAME TO " + generateName("t");
      case 5 -> alterColumn + " TYPE text";
      case 6 -> alterColumn + " TYPE integer USING id * 2";
      case 7 -> alterColumn + pick(List.of(" SET", " DROP")) + " NOT NULL";
      case 8 -> alterColumn + " SET DEFAULT " + generateValue(column.type());
      case 9 ->
          "CREATE %s %s ON %s (%s)%s"
              .formatted(
                  pick(List.of("INDEX", "UNIQUE INDEX")),
                  generateName("i"),
                  name,
                  column.name(),
                  pick(List.of("", " WHERE id % 2 = 0")));
      case 10 -> alter + " ADD UNIQUE (" + column.name() + ") DEFERRABLE INITIALLY DEFERRED";
      case 11 ->
          alter + " ADD CHECK (id <> " + generateId() + ")" + pick(List.of("", " NOT VALID"));
      case 12 -> "TRUNCATE " + name + pick(List.of("", " CASCADE"));
      case 13, 14 -> "DROP TABLE " + name + " CASCADE";
      case 15 ->
          "CREATE TABLE %s AS SELECT id, %s FROM %s"
              .formatted(generateName("t"), column.name(), name);
      case 16 ->
          "CREATE VIEW %s AS SELECT id, %s FROM %s"
              .formatted(generateName("v"), column.name(), name);
      case 17 -> alter + " ADD PRIMARY KEY (id)";
      default ->
          "CREATE TRIGGER %s AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION record_change()"
              .formatted(generateName("g"), name);
    };
  }

  private String generateCreateTable() {
    String name = generateName("t");
    List<String> columns =
        new ArrayList<>(List.of(random.nextInt(4) == 0 ? "id int" : "id int PRIMARY KEY"));
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      columns.add(generateColumnDefinition());
    }
    if (random.nextInt(4) == 0) {
      columns.add("doubled int GENERATED ALWAYS AS (id * 2) STORED");
    }
    List<Table> parents = tables.stream().filter(Table::hasPrimaryKey).toList();
    if (!parents.isEmpty() && random.nextBoolean()) {
      columns.add(
          "parent_id int REFERENCES "
              + pick(parents).name()
              + pick(
                  List.of(
                      "",
                      " ON DELETE CASCADE ON UPDATE CASCADE",
                      " ON DELETE SET NULL",
                      " DEFERRABLE INITIALLY DEFERRED")));
    }
    String create = "CREATE TABLE %s (%s)".formatted(name, String.join(", ", columns));
    if (random.nextInt(5) > 0) {
      return create;
    }
    return create
        + """
         PARTITION BY RANGE (id);
        CREATE TABLE %1$s_low PARTITION OF %1$s FOR VALUES FROM (0) TO (12);
        CREATE TABLE %1$s_high PARTITION OF %1$s DEFAULT\
        """
            .formatted(name);
  }

  private String generateColumnDefinition() {
    String type = pick(List.copyOf(VALUES_BY_TYPE.keySet()));
    return generateName("c")
        + " "
        + type
        + (random.nextInt(3) == 0 ? " DEFAULT " + generateValue(type) : "");
  }

  private String generateInsert(Table table) {
    Map<String, Supplier<String>> valuesByColumn = new LinkedHashMap<>();
    valuesByColumn.put("id", () -> Integer.toString(generateId()));
    if (table.hasParent() && random.nextBoolean()) {
      valuesByColumn.put("parent_id", () -> Integer.toString(generateId()));
    }
    for (Column column : table.columns()) {
      if (random.nextInt(4) > 0) {
        valuesByColumn.put(column.name(), () -> generateValue(column.type()));
      }
    }
    List<String> rows = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      rows.add(
          valuesByColumn.values().stream()
              .map(Supplier::get)
              .collect(Collectors.joining(", ", "(", ")")));
    }
    return "INSERT INTO %s (%s) VALUES %s"
        .formatted(
            table.name(), String.join(", ", valuesByColumn.keySet()), String.join(", ", rows));
  }

  private String generateAssignment(Table table) {
    if (table.hasParent() && random.nextInt(3) == 0) {
      return "parent_id = " + generateId();
    }
    if (table.columns().isEmpty()) {
      return "id = " + generateId();
    }
    Column column = pick(table.columns());
    return column.name() + " = " + generateValue(column.type());
  }

  private String generateFilter() {
    int id = generateId();
    return random.nextBoolean()
        ? " WHERE id = " + id
        : " WHERE id BETWEEN " + id + " AND " + (id + 4);
  }

  private String generateValue(String type) {
    return random.nextInt(5) == 0 ? "NULL" : "'" + pick(VALUES_BY_TYPE.get(type)) + "'";
  }

  private int generateId() {
    return random.nextInt(MAX_ID);
  }

  private String generateName(String prefix) {
    return prefix + ++nameCount;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
