package io.lazyrep.system.embedded;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares random writes to a chain, a self reference and a composite key with random actions. */
final class RandomForeignKeys {
  private static final List<String> TABLES = List.of("parent", "tree", "pair", "leaf");
  private static final int ROW_COUNT = 6;

  /** Each query counts the rows that violate one unique or foreign key. */
  private static final List<String> VIOLATION_QUERIES =
      List.of(
          "SELECT count(*) - count(DISTINCT id) AS n FROM parent",
          "SELECT count(ref) - count(DISTINCT ref) AS n FROM parent",
          "SELECT count(*) - count(DISTINCT id) AS n FROM tree",
          "SELECT count(*) FROM (SELECT id, ref FROM pair WHERE id + ref IS NOT NULL GROUP BY id, ref HAVING count(*) > 1) duplicates",
          formatOrphanQuery("tree", "c.ref", "tree", "p.id = c.ref"),
          formatOrphanQuery("pair", "c.id", "parent", "p.id = c.id"),
          formatOrphanQuery("pair", "c.ref", "tree", "p.id = c.ref"),
          formatOrphanQuery("leaf", "c.code", "parent", "p.ref = c.code"),
          formatOrphanQuery("leaf", "c.id + c.ref", "pair", "p.id = c.id AND p.ref = c.ref"));

  private final Random random;
  private final Comparison comparison;

  RandomForeignKeys(long seed, Comparison comparison) {
    random = new Random(seed);
    this.comparison = comparison;
  }

  /** Creates a schema, and compares all rows after each of {@code writeCount} writes. */
  void compareWrites(int writeCount) {
    String schema =
        """
        DROP TABLE IF EXISTS leaf, pair, tree, parent;
        CREATE TABLE parent (id int PRIMARY KEY, ref int UNIQUE);
        CREATE TABLE tree (id int PRIMARY KEY, ref int DEFAULT 1 REFERENCES tree %s, tag int);
        CREATE TABLE pair (id int DEFAULT 1 REFERENCES parent %s, ref int DEFAULT 1 REFERENCES tree %s,
          tag int, UNIQUE (id, ref));
        CREATE TABLE leaf (id int, ref int, code int DEFAULT 2 REFERENCES parent (ref) %s, tag int,
          FOREIGN KEY (id, ref) REFERENCES pair (id, ref) %s)"""
            .formatted(IntStream.range(0, 5).mapToObj(index -> createActions()).toArray());
    comparison.executeSetup(schema);
    for (int index = 0; index < writeCount; index++) {
      // PostgreSQL visits rows in the order of their insertion, which decides whether a shift
      // works.
      boolean isDescending = random.nextBoolean();
      comparison.executeSetup(createRows(isDescending));
      String write = createWrite(isDescending ? "+ 1" : "- 1");
      String context = " /* after " + write + " in " + schema + " */";
      if (comparison.compareOrderDependentWrite(write)) {
        TABLES.forEach(
            table ->
                comparison.compareOrderedRows(
                    "SELECT * FROM "
                        + table
                        + " ORDER BY 1, 2"
                        + (table.equals("parent") ? "" : table.equals("leaf") ? ", 4" : ", 3")
                        + context));
      } else {
        // The rows differ, but the reference has no violation either.
        VIOLATION_QUERIES.forEach(query -> comparison.compareRows(query + context));
      }
    }
  }

  private static String formatOrphanQuery(
      String childTable, String key, String parentTable, String condition) {
    return "SELECT count(*) FROM %s c WHERE %s IS NOT NULL AND NOT EXISTS (SELECT 1 FROM %s p WHERE %s)"
        .formatted(childTable, key, parentTable, condition);
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }

  private String createActions() {
    String[] actions = {
      "CASCADE",
      "CASCADE",
      "CASCADE",
      "CASCADE",
      "SET NULL",
      "SET NULL",
      "SET DEFAULT",
      "NO ACTION",
      "RESTRICT"
    };
    return "ON UPDATE " + pick(actions) + " ON DELETE " + pick(actions);
  }

  private String createRows(boolean isDescending) {
    List<Integer> keys = new ArrayList<>(IntStream.rangeClosed(1, ROW_COUNT).boxed().toList());
    if (isDescending) {
      Collections.reverse(keys);
    }
    return """
        TRUNCATE leaf, pair, tree, parent;
        INSERT INTO parent VALUES %s;
        INSERT INTO tree VALUES %s;
        INSERT INTO pair SELECT p.id, t.id, p.id * 10 + t.id FROM parent p, tree t
          WHERE (p.id * %d + t.id) %% 5 = 0 ORDER BY 3 %s;
        INSERT INTO leaf SELECT id, ref, ref, tag FROM pair WHERE tag %% 3 <> %d"""
        .formatted(
            keys.stream()
                .map(key -> "(" + key + ", " + key + ")")
                .collect(Collectors.joining(", ")),
            keys.stream()
                .map(
                    key ->
                        "(%d, nullif(%d, 0), %d)"
                            .formatted(key, random.nextInt(ROW_COUNT + 1), key))
                .collect(Collectors.joining(", ")),
            random.nextInt(5),
            isDescending ? "DESC" : "",
            random.nextInt(3));
  }

  private String createWrite(String shift) {
    String table = pick("parent", "parent", "tree", "tree", "pair");
    int key = 1 + random.nextInt(ROW_COUNT);
    String where =
        pick("", "", " WHERE id + 0 > " + key, " WHERE id + 0 < " + key, " WHERE id = " + key);
    return pick(
            "UPDATE @ SET id = id " + shift + where,
            "UPDATE @ SET id = id " + shift + where,
            "UPDATE @ SET ref = ref " + shift + where,
            "UPDATE @ SET id = id " + shift + ", ref = ref " + shift + where,
            "UPDATE @ SET id = id + 10" + where,
            "UPDATE @ SET id = 7 - id" + where,
            "DELETE FROM @" + where,
            "INSERT INTO parent VALUES (%d, 20), (%d, 21) ON CONFLICT (id) DO UPDATE SET id = 9"
                .formatted(key, key))
        .replace("@", table);
  }
}
