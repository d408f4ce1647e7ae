package io.lazyrep.system.embedded;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates queries and DML over small tables with NULLs, duplicates and indexes. Every table and
 * subquery has the integer columns {@code id}, {@code x} and {@code y}, so aliases collide with
 * them.
 */
final class RandomQueries {
  static final String SCHEMA =
      """
      CREATE TABLE a (id int PRIMARY KEY, x int, y int);
      CREATE TABLE b (id int PRIMARY KEY, x int, y int);
      CREATE TABLE c (id int, x int, y int);
      CREATE TABLE e (id int PRIMARY KEY, x int, y int);
      CREATE TABLE target (id int PRIMARY KEY, x int DEFAULT 2, y int);
      CREATE INDEX ON b (x, y);
      CREATE INDEX ON b (y DESC);
      CREATE INDEX ON target (x);
      CREATE VIEW w AS SELECT a.id, b.x, coalesce(b.y, 1) AS y FROM a LEFT JOIN b ON a.x = b.id;
      INSERT INTO a VALUES (1, 2, NULL), (2, 2, 1), (3, NULL, 0), (4, 0, 3), (5, NULL, NULL);
      INSERT INTO b VALUES (0, 1, 1), (2, NULL, 2), (3, 1, NULL), (4, 3, 0), (6, 1, 1);
      INSERT INTO c VALUES (1, 1, 2), (1, 1, 2), (NULL, 2, 0), (3, NULL, NULL)""";

  private static final Pattern PLACEHOLDER = Pattern.compile("\\$[a-z]");
  private static final List<String> COLUMNS = List.of("id", "x", "y");
  private static final List<String> VALUES =
      TypeMatrix.split(
          """
          $v + $v;$v - $k;$v * $k;- $c;$c / 2;$c % 2;abs($v);coalesce($v, $v);nullif($c, $v);
          greatest($v, $v);least($c, $k);CASE WHEN $p THEN $v ELSE $v END;CASE WHEN $p THEN $v END;
          CASE $c WHEN $v THEN $v WHEN $k THEN $k END;$c::bigint;$s;$s""");
  private static final List<String> PREDICATES =
      TypeMatrix.split(
          """
          $c $o $v;$c = $c;$c = $k;$v $o $v;$c IS NULL;$v IS NOT NULL;$v IS DISTINCT FROM $v;
          $c IS NOT DISTINCT FROM $v;$c $n BETWEEN $v AND $v;$c $n IN ($k, $k, $k);$v $n IN ($v, $v);
          ($c, $c) $o ($v, $v);($c, $c) $o ($k, $k);($c, $c) $n IN (($k, $k), ($k, $k));
          ($c, $v) IN (($v, $k), ($k, $v));($p AND $p);($p OR $p);($p AND $p);($p OR $p);NOT ($p);
          ($p) IS $n TRUE;($p) = ($p);$v $n IN ($q);$c $n IN ($q);$n EXISTS ($q);$c $o ANY ($q);
          $c $o ALL ($q);($c, $c) $n IN ($r);true;false""");
  private static final List<String> AGGREGATES =
      TypeMatrix.split(
          """
          count(*);count($v);count(DISTINCT $c);sum($v);min($c);max($v);min($v);count(*) + 1;
          sum(DISTINCT $c);count(*) FILTER (WHERE $p);max($c) FILTER (WHERE $p);coalesce(max($c), 0)""");
  private static final List<String> WINDOWS =
      TypeMatrix.split(
          """
          rank() OVER (ORDER BY $c $d);dense_rank() OVER (PARTITION BY $c ORDER BY $v $d);
          count(*) OVER ();sum($v) OVER (PARTITION BY $c);count($c) OVER (ORDER BY $c $d);
          max($c) OVER (ORDER BY $c RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)""");

  private final Random random;
  private final List<String> tables = new ArrayList<>();
  private int ownTableIndex;
  private int aliasCount;
  private int budget;

  RandomQueries(long seed) {
    random = new Random(seed);
  }

  /** Returns a query. It ends in {@code ORDER BY} or a limit only if that order is total. */
  String generateQuery() {
    reset();
    return random.nextInt(8) == 0
        ? "WITH h AS (%s) SELECT * FROM h WHERE %s".formatted(createQuery(3), withTable("h", "$p"))
        : createQuery(3);
  }

  /** Returns a write to the table {@code target}. */
  String generateWrite() {
    reset();
    return switch (random.nextInt(5)) {
      case 0 -> withTable("target", "DELETE FROM target WHERE $p AND $p RETURNING *");
      case 1 ->
          withTable("target", "UPDATE target SET x = ($v) % 5, y = ($v) % 5 WHERE $p RETURNING *");
      case 2 -> withTable("target", "UPDATE target SET (y, x) = (($v) % 5, DEFAULT) WHERE $p");
      case 3 ->
          "INSERT INTO target SELECT id, min(x), max(y) FROM (%s) q WHERE id BETWEEN 0 AND 6 GROUP BY id ON CONFLICT DO NOTHING RETURNING *"
              .formatted(createQuery(3));
      default ->
          expand("INSERT INTO target VALUES ($k, $k, $k)")
              + withTable(
                  "target",
                  " ON CONFLICT (id) DO UPDATE SET x = excluded.y, y = ($v) % 5 WHERE $p RETURNING *");
    };
  }

  private void reset() {
    aliasCount = 0;
    budget = 2 + random.nextInt(10);
  }

  private String withTable(String table, String template) {
    return inScope(
        () -> {
          tables.add(table);
          return expand(template);
        });
  }

  private String inScope(Supplier<String> generator) {
    int outerIndex = ownTableIndex;
    ownTableIndex = tables.size();
    String sql = generator.get();
    tables.subList(ownTableIndex, tables.size()).clear();
    ownTableIndex = outerIndex;
    return sql;
  }

  private String pick(String... options) {
    return pick(List.of(options));
  }

  private String pick(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }

  private String expand(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(createPart(match.group().charAt(1))));
  }

  private String createPart(char kind) {
    return switch (kind) {
      case 'c' -> createColumn();
      case 'k' -> pick("0", "1", "1", "2", "2", "3", "4", "NULL::int");
      case 'o' -> pick("=", "<>", "<", "<=", ">", ">=");
      case 'n' -> pick("", "NOT");
      case 'd' -> pick("", "", "DESC", "NULLS FIRST", "DESC NULLS LAST");
      case 'v' ->
          expand(random.nextInt(3) == 0 && budget-- > 0 ? pick(VALUES) : pick("$c", "$c", "$k"));
      case 'p' -> expand(pick(budget-- > 0 ? PREDICATES : PREDICATES.subList(0, 6)));
      case 'q' -> createQuery(1);
      case 'r' -> createQuery(2);
      case 'a' -> expand(pick(AGGREGATES));
      case 'f' -> createFrom();
      default ->
          inScope(
              () -> {
                String from = createFrom();
                return expand(
                        pick(
                            "(SELECT $a FROM % WHERE $p)",
                            "(SELECT $v FROM % WHERE $p ORDER BY 1 $d LIMIT 1)"))
                    .replace("FROM %", "FROM " + from);
              });
    };
  }

  private String createColumn() {
    int first = random.nextInt(4) == 0 ? 0 : ownTableIndex;
    boolean isBare =
        tables.size() - ownTableIndex == 1 && random.nextInt(3) == 0 && !tables.contains("target");
    return (isBare ? "" : pick(tables.subList(first, tables.size())) + ".") + pick(COLUMNS);
  }

  private String createTable() {
    String source = pick("a", "a", "b", "b", "b", "c", "c", "e", "w", "target");
    if (random.nextInt(4) == 0 && budget-- > 0) {
      List<String> outerTables = List.copyOf(tables);
      int outerIndex = ownTableIndex;
      tables.clear();
      source = "(" + createQuery(3) + ")";
      tables.addAll(outerTables);
      ownTableIndex = outerIndex;
    }
    String alias = "t" + ++aliasCount;
    tables.add(alias);
    return source + " " + alias;
  }

  private String createFrom() {
    String from = createTable();
    for (int count = 0; count < 2 && random.nextInt(3) == 0 && budget-- > 0; count++) {
      String join = pick(" JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ");
      from +=
          switch (random.nextInt(9)) {
            case 0 -> " CROSS JOIN " + createTable();
            case 1 -> join + createTable() + " USING (" + pick("id", "x", "y, x") + ")";
            case 2 ->
                join
                    + "("
                    + createTable()
                    + pick(" JOIN ", " LEFT JOIN ")
                    + createTable()
                    + " ON t%d.x = t%d.id)"
                        .replace("t%d.x", tables.get(tables.size() - 1) + ".x")
                        .replace("t%d", tables.get(tables.size() - 2))
                    + expand(" ON $p");
            default ->
                join + createTable() + expand(pick(" ON $p", " ON $c = $c", " ON $c = $c AND $p"));
          };
    }
    return random.nextInt(12) == 0 ? from + ", " + createTable() : from;
  }

  private String createQuery(int columnCount) {
    List<String> names = new ArrayList<>(COLUMNS.subList(0, columnCount));
    String query = inScope(() -> createSelect(names));
    while (random.nextInt(7) == 0 && budget-- > 0) {
      query +=
          pick(" UNION ", " UNION ALL ", " INTERSECT ", " EXCEPT ")
              + inScope(() -> createSelect(names));
    }
    if (random.nextInt(3) > 0) {
      return query;
    }
    int firstIndex = random.nextInt(columnCount);
    return query
        + IntStream.range(0, columnCount)
            .map(index -> (firstIndex + index) % columnCount)
            .mapToObj(index -> pick(names.get(index), "" + (index + 1)) + expand(" $d"))
            .collect(Collectors.joining(", ", " ORDER BY ", ""))
        + pick(" LIMIT 99", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1", " LIMIT 0");
  }

  private String createSelect(List<String> names) {
    String from = createFrom();
    String where = expand(pick("", " WHERE $p", " WHERE $p", " WHERE $p AND $p"));
    List<String> keys = List.of(expand(pick("$c", "$c", "$c + 1")), expand(pick("$c", "abs($c)")));
    int form = random.nextInt(10);
    List<String> items = new ArrayList<>();
    for (String name : names) {
      String item =
          switch (form) {
            case 0 -> pick("$a", "$a", "$k");
            case 1 -> pick("$a", keys.get(0), keys.get(0), "$s");
            case 2 -> pick("$a", keys.get(0), keys.get(1));
            case 3 -> pick("$c", pick(WINDOWS));
            default -> pick("$c", "$c", "$v", "$v", "($p)::int");
          };
      items.add(expand(item) + " AS " + name);
    }
    String grouping =
        form == 1 || form == 2
            ? " GROUP BY "
                + String.join(", ", keys.subList(0, form))
                + expand(pick("", "", " HAVING $a $o $k", " HAVING " + keys.get(0) + " $o $k"))
            : "";
    return "SELECT "
        + pick("", "", "", "", "DISTINCT ")
        + String.join(", ", items)
        + " FROM "
        + from
        + where
        + grouping;
  }
}
