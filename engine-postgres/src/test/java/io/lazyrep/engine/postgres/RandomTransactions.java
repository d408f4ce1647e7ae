package io.lazyrep.engine.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates tables and transactions whose expressions depend on settings and on the table {@code
 * options}. One server accepts each statement, or rejects it with an ordinary error.
 */
final class RandomTransactions {
  /** The objects that the tables use. Their owner has no privilege on the schema {@code hidden}. */
  static final List<String> SETUP =
      List.of(
          "DROP SCHEMA IF EXISTS hidden CASCADE",
          "CREATE SCHEMA hidden",
          "CREATE COLLATION hidden.codes (locale = 'C')",
          "CREATE TYPE hidden.digit AS ENUM ('0', '1', '2', '3', '4', '5', '6', '7', '8', '9')",
          "CREATE DOMAIN digit AS hidden.digit",
          "CREATE DOMAIN nested_digit AS digit",
          "CREATE DOMAIN digits AS hidden.digit[]",
          "CREATE DOMAIN span AS int4range",
          "CREATE TYPE hidden.pair AS (number int, digit digit)",
          "CREATE DOMAIN pair AS hidden.pair",
          "CREATE EXTENSION citext SCHEMA hidden",
          "CREATE TABLE options AS SELECT 0 AS value",
          "GRANT ALL ON SCHEMA public TO PUBLIC",
          "GRANT SELECT ON options TO PUBLIC",
          "CREATE FUNCTION get_option() RETURNS int STABLE RETURN (SELECT nullif(value, 0) FROM options)",
          "CREATE FUNCTION require_option(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql"
              + " AS 'BEGIN ASSERT public.get_option() IS DISTINCT FROM 2; RETURN n; END'");

  /** A key type, with an expression of the digit {@code i} for its values. */
  private record Key(String type, String value) {}

  private static final List<Key> KEYS =
      List.of(
          new Key("int", "i"),
          new Key("int", "-i"),
          new Key("numeric", "i / 4.0"),
          new Key("text COLLATE hidden.codes", "i::text"),
          new Key("hidden.citext", "i::text"),
          new Key("hidden.digit", "i::text::hidden.digit"),
          new Key("nested_digit", "i::text::hidden.digit"),
          new Key("digits", "ARRAY[i::text::hidden.digit]"),
          new Key("span", "int4range(i, i + 1)"),
          new Key("pair", "ROW(i, '1')::hidden.pair"),
          new Key("int[]", "ARRAY[i]"));

  private static final List<String> EXPRESSIONS =
      List.of(
          "age(ends_at, starts_at)",
          "(starts_at AT TIME ZONE 'IST')",
          "(n * 2)",
          "require_option(n)",
          "(label::int)",
          "lower(label)");

  private static final List<String> CONDITIONS =
      List.of(
          "age(ends_at, starts_at) >= '1 month'",
          "extract(minute FROM starts_at AT TIME ZONE 'IST') = 30",
          "require_option(n) = n",
          "n < 8");

  private final Random random;
  private final List<Key> tableKeys = new ArrayList<>();
  private int nameCount;

  RandomTransactions(Random random) {
    this.random = random;
  }

  /** Creates the table {@code tN}, where N is the number of earlier calls. */
  List<String> createTable() {
    String table = "t" + tableKeys.size();
    Key key = choose(KEYS);
    tableKeys.add(key);
    List<String> statements = new ArrayList<>();
    statements.add(
        ("CREATE TABLE %s (id %s %s, n int, label text, starts_at timestamptz DEFAULT '2027-01-31 23:00+00',"
                + " ends_at timestamptz DEFAULT '2027-02-28 23:00+00')")
            .formatted(table, key.type(), choose("PRIMARY KEY", "PRIMARY KEY", "UNIQUE", "")));
    if (random.nextBoolean()) {
      statements.add("ALTER TABLE " + table + " OWNER TO table_owner");
      statements.add(choose("SELECT", "REVOKE UPDATE ON " + table + " FROM table_owner"));
      statements.add("GRANT ALL ON " + table + " TO lazyrep");
    }
    return statements;
  }

  List<String> createTransaction(int tableIndex) {
    List<String> statements = new ArrayList<>();
    statements.add("SET LOCAL TimeZone = " + choose("'Europe/Berlin'", "'Europe/Berlin'", "'UTC'"));
    statements.add(
        "SET LOCAL timezone_abbreviations = " + choose("'India'", "'India'", "'Default'"));
    statements.add(
        "SET LOCAL "
            + choose(
                "DateStyle = 'SQL, DMY'",
                "IntervalStyle = sql_standard",
                "default_toast_compression = lz4"));
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      statements.add(
          (random.nextInt(4) == 0 ? createDdl() : createDml(tableKeys.get(tableIndex)))
              .replace("TARGET", "t" + tableIndex));
    }
    return statements;
  }

  String createOptionUpdate() {
    return "UPDATE options SET value = " + choose("0", "0", "1", "1", "2");
  }

  private String createDml(Key key) {
    int number = random.nextInt(9);
    String label = choose("'17'", "'4'", "'unknown'", "NULL");
    String insert =
        "INSERT INTO TARGET (id, n, label) SELECT %s, i, %s FROM generate_series(%d, %d) i ON CONFLICT DO NOTHING"
            .formatted(key.value(), label, number, number + 1);
    return choose(
        insert,
        insert,
        "UPDATE TARGET SET label = %s WHERE n >= %d".formatted(label, number),
        "UPDATE TARGET SET label = '0' WHERE label = 'unknown'",
        "UPDATE TARGET SET starts_at = starts_at WHERE n <= " + number,
        "DELETE FROM TARGET WHERE label = 'unknown' OR n = " + number);
  }

  private String createDdl() {
    String addition = "ALTER TABLE TARGET ADD c" + nameCount++ + " ";
    return choose(
        addition
            + choose(
                "interval GENERATED ALWAYS AS (age(ends_at, starts_at)) STORED",
                "timestamp GENERATED ALWAYS AS (starts_at AT TIME ZONE 'IST') STORED",
                "int GENERATED ALWAYS AS (require_option(n)) STORED",
                "int[] GENERATED ALWAYS AS (ARRAY[n, NULL]) STORED"),
        addition
            + choose(
                "int DEFAULT get_option()",
                "int NOT NULL DEFAULT get_option()",
                "timestamptz DEFAULT now()",
                "float8 DEFAULT random()"),
        "ALTER TABLE TARGET ADD CHECK (%s) %s"
            .formatted(choose(CONDITIONS), choose("", "NOT VALID")),
        "CREATE INDEX ON TARGET USING %s (%s)"
            .formatted(choose("btree", "hash", "brin"), choose(EXPRESSIONS)),
        "CREATE INDEX ON TARGET "
            + choose(
                "(n) WHERE " + choose(CONDITIONS),
                "USING gin ((ARRAY[label]))",
                "USING gist (tstzrange(starts_at, ends_at))"),
        "ALTER TABLE TARGET ALTER "
            + choose(
                "label TYPE varchar(" + (10 + random.nextInt(50)) + ")",
                "label SET NOT NULL",
                "label DROP NOT NULL"));
  }

  private String choose(String... options) {
    return choose(List.of(options));
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
