package io.lazyrep.system.applications;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Generates statements that reach the table {@code source} without naming it: each {@link Path}
 * with a random expression. A probe first runs without its path, so that a stale analysis shows.
 */
final class RandomIndirectReads extends StepGenerator {
  /**
   * In both fields, {@code @t} is a table {@code (id, amount)} with the row 1, {@code @v} a view of
   * it, and {@code @e} the expression. The trigger function {@code @t_copy} stores it in the new
   * row, and {@code @t_report} raises it as a notice.
   */
  private record Path(String definition, String probe) {}

  private static final String UPDATE = "UPDATE @t SET amount = amount + 1 RETURNING amount";
  private static final String UPDATE_VIEW = "UPDATE @v SET amount = amount + 1 RETURNING amount";
  private static final String UPDATE_KEY = "UPDATE @t SET id = id + 1";
  private static final String INSERT = "INSERT INTO @t (id) VALUES (@n) RETURNING amount";
  private static final String UPSERT =
      "INSERT INTO @t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING amount";
  private static final String SELECT = "SELECT amount FROM @t WHERE id = 1";
  private static final String COPY_TRIGGER =
      "CREATE TRIGGER copy BEFORE UPDATE ON @t FOR EACH ROW EXECUTE FUNCTION @t_copy()";
  private static final String ENABLE_POLICIES =
      "ALTER TABLE @t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; ";

  private static final String SETUP =
      """
      CREATE TABLE source (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
      CREATE TABLE source_rows PARTITION OF source DEFAULT;
      INSERT INTO source VALUES (1, 0);
      CREATE VIEW source_view AS SELECT amount FROM source;
      CREATE FUNCTION read_sql() RETURNS int STABLE LANGUAGE sql AS 'SELECT amount FROM source';
      CREATE FUNCTION read_atomic() RETURNS int STABLE RETURN (SELECT amount FROM source_view);
      CREATE FUNCTION read_set() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT amount FROM source';
      CREATE FUNCTION read_dynamic(name text) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE amount int; BEGIN EXECUTE 'SELECT amount FROM ' || name INTO amount; RETURN amount; END $$;
      CREATE FUNCTION read_default(amount int = read_sql()) RETURNS int IMMUTABLE RETURN amount;
      CREATE FUNCTION add_source(int, int) RETURNS int STABLE LANGUAGE sql
        AS 'SELECT $1 + $2 + amount FROM source';
      CREATE OPERATOR +# (LEFTARG = int, RIGHTARG = int, FUNCTION = add_source);
      CREATE AGGREGATE sum_source(int) (SFUNC = add_source, STYPE = int, INITCOND = 0);
      CREATE TYPE token AS ENUM ('token');
      CREATE FUNCTION cast_token(token) RETURNS int STABLE LANGUAGE sql AS 'SELECT amount FROM source';
      CREATE CAST (token AS int) WITH FUNCTION cast_token(token)
      """;

  private static final List<String> CALLS =
      List.of(
          "read_sql()",
          "read_atomic()",
          "read_dynamic('source')",
          "read_default()",
          "(0 +# 0)",
          "'token'::token::int",
          "substring(table_to_xml('source', false, false, '')::text FROM 'amount>([0-9]+)')::int",
          "substring(query_to_xml('TABLE source_view', false, false, '')::text FROM 'amount>([0-9]+)')::int",
          "btrim(ts_rewrite('a', 'SELECT ''a''::tsquery, amount::text::tsquery FROM source')::text, '''')::int");

  private static final List<String> SUBQUERIES =
      List.of(
          "(SELECT amount FROM source WHERE id = 1)",
          "(SELECT amount FROM source_rows)",
          "(TABLE source_view)",
          "(WITH s AS MATERIALIZED (TABLE source) SELECT max(amount) FROM s)",
          "(SELECT * FROM read_set())",
          "(SELECT sum_source(0))",
          "(SELECT sum_source(0) OVER ())",
          "(SELECT word::int FROM ts_stat('SELECT amount::text::tsvector FROM source'))");

  /** These paths allow no subquery. */
  private static final List<Path> CALL_PATHS =
      List.of(
          new Path("ALTER TABLE @t ALTER amount SET DEFAULT @e", INSERT),
          new Path("ALTER VIEW @v ALTER amount SET DEFAULT @e", INSERT.replace("@t", "@v")),
          new Path(
              "ALTER TABLE @t ALTER amount SET DEFAULT @e",
              "UPDATE @t SET amount = DEFAULT RETURNING amount"),
          new Path(
              "CREATE DOMAIN @t_domain AS int DEFAULT @e; ALTER TABLE @t ADD extra @t_domain",
              "INSERT INTO @t (id) VALUES (@n) RETURNING *"),
          new Path(
              """
              CREATE TRIGGER copy BEFORE UPDATE ON @t FOR EACH ROW WHEN (@e % 2 = 0)
                EXECUTE FUNCTION suppress_redundant_updates_trigger()
              """,
              "UPDATE @t SET amount = amount"),
          new Path(
              """
              INSERT INTO @t SELECT generate_series(2, 9);
              CREATE TABLE @t_child (parent_id int DEFAULT 2 + @e % 8 REFERENCES @t ON UPDATE SET DEFAULT);
              INSERT INTO @t_child VALUES (1)
              """,
              "UPDATE @t SET id = -id - 1 WHERE id < 2"));

  private static final List<Path> PATHS =
      List.of(
          new Path("", "SELECT @e AS amount FROM @t WHERE id = 1"),
          new Path("", "UPDATE @t SET amount = 0 WHERE id = 1 RETURNING @e AS amount"),
          new Path("", "SELECT g FROM generate_series(1, 9) g ORDER BY g LIMIT @e % 8"),
          new Path("", UPSERT.replace("amount = 0", "amount = @e")),
          new Path("CREATE OR REPLACE VIEW @v AS SELECT id, @e AS amount FROM @t", "TABLE @v"),
          new Path(
              "CREATE OR REPLACE VIEW @v AS SELECT * FROM @t WHERE @e % 2 = 0 WITH CHECK OPTION",
              INSERT.replace("@t", "@v")),
          new Path(
              "CREATE TRIGGER copy INSTEAD OF UPDATE ON @v FOR EACH ROW EXECUTE FUNCTION @t_copy()",
              UPDATE_VIEW),
          new Path(
              """
              CREATE RULE copy AS ON UPDATE TO @v
                DO INSTEAD UPDATE @t SET amount = @e WHERE id = OLD.id RETURNING @t.*
              """,
              UPDATE_VIEW),
          new Path(
              """
              CREATE TABLE @t_log (amount int);
              CREATE RULE log AS ON UPDATE TO @t DO ALSO INSERT INTO @t_log VALUES (@e)
              """,
              UPDATE),
          new Path(
              "CREATE RULE skip AS ON UPDATE TO @t WHERE @e % 2 = 0 DO INSTEAD NOTHING",
              "UPDATE @t SET amount = amount + 1"),
          new Path(
              "CREATE RULE report AS ON INSERT TO @t DO INSTEAD SELECT @e AS amount",
              "INSERT INTO @t VALUES (@n, 0)"),
          new Path(
              "CREATE RULE report AS ON UPDATE TO @t DO ALSO SELECT @e AS amount",
              "UPDATE @t SET amount = amount + 1"),
          new Path(COPY_TRIGGER, UPDATE),
          new Path(COPY_TRIGGER, UPDATE_VIEW),
          new Path(COPY_TRIGGER, UPSERT),
          new Path(COPY_TRIGGER, "WITH changed AS (" + UPDATE + ") TABLE changed"),
          new Path(
              COPY_TRIGGER,
              "MERGE INTO @t USING (VALUES (1)) s (id) ON @t.id = s.id"
                  + " WHEN MATCHED THEN UPDATE SET amount = 0"),
          new Path(
              "CREATE TRIGGER report AFTER DELETE ON @t EXECUTE FUNCTION @t_report()",
              "DELETE FROM @t WHERE id = 0"),
          new Path(
              """
              CREATE CONSTRAINT TRIGGER report AFTER UPDATE ON @t INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION @t_report()
              """,
              UPDATE),
          new Path(
              """
              CREATE TABLE @t_child () INHERITS (@t); INSERT INTO @t_child VALUES (2, 0);
              CREATE TRIGGER copy BEFORE UPDATE ON @t_child FOR EACH ROW EXECUTE FUNCTION @t_copy()
              """,
              UPDATE),
          new Path(
              """
              CREATE TABLE @t_child (id int REFERENCES @t ON UPDATE CASCADE, amount int)
                PARTITION BY LIST (id);
              CREATE TABLE @t_rows PARTITION OF @t_child DEFAULT;
              INSERT INTO @t_child SELECT id FROM @t;
              CREATE TRIGGER report AFTER UPDATE ON @t_rows FOR EACH ROW EXECUTE FUNCTION @t_report()
              """,
              UPDATE_KEY),
          new Path(ENABLE_POLICIES + "CREATE POLICY even ON @t USING (@e % 2 = 0)", SELECT),
          new Path(
              ENABLE_POLICIES + "CREATE POLICY even ON @t USING (true) WITH CHECK (@e % 2 = 0)",
              UPDATE));

  private int sourceAmount;

  RandomIndirectReads(Random random) {
    super(random);
  }

  @Override
  List<List<Step>> generateGroups() {
    List<Path> paths = new ArrayList<>(PATHS);
    paths.addAll(CALL_PATHS);
    Collections.shuffle(paths, random);
    List<List<Step>> groups = new ArrayList<>();
    groups.add(List.of(new Step(SqlCommand.listOf(SETUP), List.of())));
    for (Path path : paths) {
      boolean isCall = CALL_PATHS.contains(path) || random.nextBoolean();
      groups.add(
          generateSteps(path, "t" + groups.size(), pickElement(isCall ? CALLS : SUBQUERIES)));
    }
    return groups;
  }

  private List<Step> generateSteps(Path path, String table, String expression) {
    String objects =
        """
        CREATE TABLE @t (id int PRIMARY KEY, amount int); INSERT INTO @t VALUES (1, 0);
        CREATE VIEW @v AS TABLE @t;
        CREATE FUNCTION @t_copy() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN NEW.amount = @e; RETURN NEW; END $$;
        CREATE FUNCTION @t_report() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN RAISE NOTICE 'amount %', @e; RETURN NULL; END $$
        """;
    List<String> writes = new ArrayList<>(List.of(objects, path.definition()));
    for (int count = 0; count < 3; count++) {
      writes.add("UPDATE source SET amount = " + ++sourceAmount + " WHERE id = 1");
    }
    boolean isPrepared = random.nextBoolean();
    List<Step> steps = new ArrayList<>();
    for (String write : writes) {
      String probe = expandTemplate(path.probe(), table, expression);
      int newId = 100 + steps.size();
      SqlCommand command;
      if (!isPrepared) {
        command = SqlCommand.of(probe.replace("@n", Integer.toString(newId)));
      } else if (probe.contains("@n")) {
        command = SqlCommand.prepare(probe.replace("@n", "?"), newId);
      } else {
        command = SqlCommand.prepare(probe);
      }
      steps.add(
          new Step(SqlCommand.listOf(expandTemplate(write, table, expression)), List.of(command)));
    }
    // pg_dump refuses a table whose policies apply to its owner.
    String cleanup =
        path.definition().startsWith(ENABLE_POLICIES)
            ? "ALTER TABLE @t NO FORCE ROW LEVEL SECURITY"
            : "TABLE @t";
    steps.add(new Step(SqlCommand.listOf(expandTemplate(cleanup, table, expression)), List.of()));
    return steps;
  }

  private static String expandTemplate(String template, String table, String expression) {
    return template.replace("@v", "@t_view").replace("@t", table).replace("@e", expression);
  }
}
