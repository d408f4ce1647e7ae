package io.lazyrep.system.applications;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Reuses a few prepared statements, of the protocol and of SQL, while the other session changes the
 * types and objects that they name, and their own session changes its settings.
 */
final class RandomPreparedStatements extends StepGenerator {
  private static final int GROUP_COUNT = 20;

  private static final String SETUP =
      """
      CREATE SCHEMA other;
      CREATE TABLE items (id int PRIMARY KEY, amount int, created timestamptz);
      CREATE TABLE other.items (id int CONSTRAINT other_key PRIMARY KEY, amount int, created timestamptz);
      INSERT INTO items SELECT id, 250, '2030-01-02 03:04Z' FROM generate_series(1, 4) id;
      INSERT INTO other.items SELECT id, 7, '2031-01-02 03:04Z' FROM generate_series(1, 4) id;
      CREATE VIEW totals AS SELECT 1 AS total;
      CREATE FUNCTION scale_amount(int) RETURNS int RETURN $1 * 2
      """;

  private static final List<SqlCommand> PREPARATIONS =
      SqlCommand.listOf(
          "PREPARE read_item AS SELECT amount FROM items WHERE id = $1",
          "PREPARE write_item AS UPDATE items SET amount = $1 WHERE id = 1");

  /** A string is sent without a type, so Parse infers one. The others are sent in binary. */
  private static final List<Object> AMOUNTS =
      List.of(500, 3L, 2.5, new BigDecimal("1.50"), "41", "42");

  RandomPreparedStatements(Random random) {
    super(random);
  }

  @Override
  List<List<Step>> generateGroups() {
    List<List<Step>> groups = new ArrayList<>();
    groups.add(
        List.of(
            new Step(SqlCommand.listOf(SETUP), List.of()), new Step(PREPARATIONS, PREPARATIONS)));
    for (int index = 0; index < GROUP_COUNT; index++) {
      SqlCommand repeated = generateExecution();
      List<SqlCommand> probes = new ArrayList<>(generateTransaction(() -> repeated));
      probes.addAll(generateTransaction(this::generateCommand));
      probes.add(repeated);
      groups.add(
          List.of(
              new Step(List.of(generateExecution()), List.of(repeated, repeated)),
              new Step(SqlCommand.listOf(generateDdl()), probes)));
    }
    return groups;
  }

  private SqlCommand generateCommand() {
    return switch (random.nextInt(8)) {
      case 0 -> SqlCommand.of(generateDdl());
      case 1, 2 -> SqlCommand.of(pickString("SET ", "SET ", "SET LOCAL ") + generateSetting());
      default -> generateExecution();
    };
  }

  private SqlCommand generateExecution() {
    int id = 1 + random.nextInt(4);
    Object amount = pickElement(AMOUNTS);
    return pickElement(
        List.of(
            SqlCommand.prepare("SELECT amount FROM items WHERE id = ?", id),
            SqlCommand.prepare("SELECT * FROM items WHERE id = ?", id),
            SqlCommand.prepare("SELECT id FROM items WHERE amount < ?", amount),
            SqlCommand.prepare("SELECT amount::text, created::text FROM items"),
            SqlCommand.prepare("SELECT * FROM totals"),
            SqlCommand.prepare("SELECT scale_amount(?)", "21"),
            SqlCommand.prepare("UPDATE items SET amount = ? WHERE id = ?", amount, id),
            // With a result, a cluster would report its changed type before an invalid parameter.
            SqlCommand.prepare("UPDATE items SET amount = ? WHERE id = 2", pickString("4", "4.5")),
            SqlCommand.prepare(
                "UPDATE items SET amount = ? WHERE id = ? RETURNING amount", amount, id),
            SqlCommand.prepare("UPDATE items SET created = ? WHERE id = ?", "03/04/2030 05:06", id),
            SqlCommand.prepare(
                "INSERT INTO items VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount"
                    + " RETURNING *",
                id,
                amount),
            SqlCommand.of("EXECUTE read_item (" + id + ")"),
            SqlCommand.of("EXECUTE write_item ('" + amount + "')")));
  }

  private String generateSetting() {
    return pickString(
        "search_path = other, public",
        "search_path = public",
        "TimeZone = 'Asia/Kathmandu'",
        "TimeZone = 'America/New_York'",
        "DateStyle = 'ISO, DMY'",
        "DateStyle = 'ISO, MDY'",
        "extra_float_digits = -14",
        "plan_cache_mode = force_generic_plan");
  }

  private String generateDdl() {
    String table = pickString("public.items", "public.items", "other.items");
    String type = pickString("int", "bigint", "float8", "float4", "numeric", "numeric(8, 1)");
    return pickString(
        "ALTER TABLE %s ALTER amount TYPE %s".formatted(table, type),
        "ALTER TABLE %s ALTER amount TYPE %s".formatted(table, type),
        "ALTER TABLE %s ALTER id TYPE %s".formatted(table, pickString("int", "bigint")),
        "ALTER TABLE %s ALTER created TYPE %s"
            .formatted(table, pickString("timestamp", "timestamptz", "date")),
        "ALTER TABLE %s ADD IF NOT EXISTS extra %s DEFAULT 1".formatted(table, type),
        "ALTER TABLE %s DROP IF EXISTS extra".formatted(table),
        "DROP VIEW public.totals; CREATE VIEW public.totals AS SELECT 2::%s AS total"
            .formatted(type),
        "DROP FUNCTION public.scale_amount; CREATE FUNCTION public.scale_amount(%s) RETURNS %s RETURN $1 * 3"
            .formatted(pickString("int", "float8"), type),
        "ALTER TABLE public.items RENAME TO moved; ALTER TABLE other.items SET SCHEMA public;"
            + " ALTER TABLE public.moved SET SCHEMA other; ALTER TABLE other.moved RENAME TO items");
  }
}
