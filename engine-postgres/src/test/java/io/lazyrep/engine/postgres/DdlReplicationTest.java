package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DdlReplicationTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  @Test
  void keepsDdlAndRowsInStatementOrder() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY, name text)", "INSERT INTO t VALUES (1, 'a')");
    PAIR.commit(
        "UPDATE t SET name = 'first'",
        "ALTER TABLE t RENAME TO renamed",
        "CREATE TYPE mood AS ENUM ('sad')",
        "ALTER TABLE renamed ADD moods mood[]",
        "UPDATE renamed SET moods = '{sad}'",
        "SAVEPOINT s",
        "DROP TABLE renamed",
        "ROLLBACK TO s",
        "CREATE TABLE t (id int)",
        "INSERT INTO t VALUES (5)",
        "TRUNCATE t",
        "INSERT INTO t VALUES (6)",
        "ALTER TABLE renamed DROP name",
        "INSERT INTO renamed SELECT id FROM t");
    assertThat(PAIR.queryRows("TABLE renamed ORDER BY id")).containsExactly("1|{sad}", "6|null");
  }

  @Test
  void givesExistingRowsTheValuesOfTheOrigin() {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, score int)",
        "CREATE TABLE child (id int REFERENCES t)",
        "INSERT INTO t SELECT i, i FROM generate_series(1, 20) i",
        "INSERT INTO child VALUES (1)");
    PAIR.commit("ALTER TABLE t ADD at timestamptz DEFAULT now(), ADD UNIQUE (at, id)");
    assertThat(PAIR.queryRows("SELECT at FROM t")).hasSize(20);
    PAIR.commit("DELETE FROM t WHERE id = 20");
    PAIR.commit("ALTER TABLE t ADD token uuid UNIQUE DEFAULT gen_random_uuid(), ADD n serial");
    PAIR.commit("ALTER TABLE t ALTER score TYPE float8 USING random(), ALTER id TYPE bigint");
    assertThat(PAIR.queryRows("SELECT count(DISTINCT token), count(DISTINCT score) FROM t"))
        .containsExactly("19|19");
    assertThat(PAIR.queryRows("SELECT convalidated FROM pg_constraint WHERE contype = 'f'"))
        .containsExactly("t");
    Writeset cast = PAIR.commit("ALTER TABLE t ALTER n TYPE bigint USING n::bigint");
    assertThat(cast.changes()).hasSizeLessThan(1000);
  }

  @Test
  void evaluatesQueriesOfTablesAndMaterializedViewsOnce() {
    PAIR.commit(
        "CREATE TABLE t AS SELECT i, random(), 'a'::varchar(3) COLLATE \"POSIX\" AS s FROM generate_series(1, 3) i",
        "SELECT *, now() INTO copied FROM t",
        "CREATE MATERIALIZED VIEW m AS SELECT i, random() FROM t -- comment",
        "CREATE UNIQUE INDEX ON m (i)",
        "CREATE MATERIALIZED VIEW unpopulated AS SELECT 1 WITH NO DATA");
    assertThat(PAIR.queryRows("TABLE m ORDER BY i")).hasSize(3);
    PAIR.commit("DELETE FROM t WHERE i = 1", "REFRESH MATERIALIZED VIEW CONCURRENTLY m");
    PAIR.commit("REFRESH MATERIALIZED VIEW unpopulated");
    assertThat(PAIR.queryRows("SELECT i FROM m UNION ALL TABLE unpopulated ORDER BY 1"))
        .containsExactly("1", "2", "3");
    PAIR.commit("REFRESH MATERIALIZED VIEW m WITH NO DATA");
    assertThat(PAIR.getSqlState("TABLE m")).isEqualTo("55000");
  }

  @Test
  void replicatesDdlInsideDoBlocksAndFunctions() {
    PAIR.commit(
        """
        CREATE FUNCTION add_table(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE format('CREATE TABLE %1$I (id int); INSERT INTO %1$I VALUES (1); ALTER TABLE %1$I ADD "x" int', name);
        END $$""");
    PAIR.commit(
        """
        DO $$ DECLARE n int := 7; BEGIN
          CREATE TABLE a (note text DEFAULT '"
        PL/pgSQL function ');
          PERFORM add_table('b' || i) FROM generate_series(1, 2) i;
          BEGIN CREATE TABLE a (); EXCEPTION WHEN duplicate_table THEN INSERT INTO a DEFAULT VALUES; END;
          CREATE TABLE c AS SELECT n AS id, 0 AS x;
        END $$""");
    assertThat(PAIR.queryRows("TABLE b1 UNION ALL TABLE b2 UNION ALL TABLE c"))
        .containsExactly("1|null", "1|null", "7|0");
    assertThat(PAIR.queryRows("SELECT length(note) FROM a")).containsExactly("20");
  }

  @Test
  void repeatsDdlUnderTheSettingsOfTheClient() {
    PAIR.commit(
        "CREATE SCHEMA tenant",
        "SET LOCAL search_path = tenant",
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "SET LOCAL DateStyle = DMY",
        "CREATE TABLE t (at timestamptz DEFAULT '01/02/2030 09:00')");
    PAIR.commit("INSERT INTO tenant.t DEFAULT VALUES");
    assertThat(PAIR.queryRows("TABLE tenant.t")).containsExactly("2030-02-01 00:00:00+00");
    PAIR.commit("DROP SCHEMA tenant CASCADE");
  }

  @Test
  void omitsTemporaryObjectsAndStatementsWithoutEffect() {
    PAIR.commit("CREATE TABLE t (id int)");
    assertThat(
            PAIR.first.capture(
                "CREATE TABLE IF NOT EXISTS t (id int)",
                "DROP TABLE IF EXISTS absent",
                "CREATE TEMP TABLE staging (id serial PRIMARY KEY CHECK (id < random() + 5))",
                "CREATE INDEX ON staging (id)",
                "CREATE TEMP VIEW staging_view AS TABLE t",
                "INSERT INTO staging DEFAULT VALUES",
                "TRUNCATE staging",
                "DROP TABLE staging"))
        .isNull();
  }

  @Test
  void givesNewTypesTheSameOidsOnEveryReplica() {
    PAIR.second.capture("CREATE TEMP TABLE staging (id text PRIMARY KEY)");
    Writeset writeset =
        PAIR.first.capture(
            "CREATE TABLE t (id int)", "CREATE EXTENSION hstore", "CREATE TYPE mood AS ENUM ()");
    PAIR.apply(PAIR.first, List.of(writeset));
    PAIR.apply(PAIR.second, List.of(writeset));
    assertThat(PAIR.queryRows("SELECT 'hstore'::regtype::oid, 'mood[]'::regtype::oid")).hasSize(1);
  }

  @Test
  void keepsTheGrantorOfADatabasePrivilege() {
    String lead = "\"lead=c/\"\"\"";
    String grant = "GRANT CREATE, TEMP ON DATABASE lazyrep TO direct, cascaded";
    String listHolders =
        "SELECT rolname FROM pg_roles WHERE rolname IN ('direct', 'cascaded')"
            + " AND has_database_privilege(oid, 'lazyrep', 'CREATE') ORDER BY 1";
    PAIR.commit(
        "CREATE ROLE direct; CREATE ROLE cascaded; CREATE ROLE " + lead,
        "GRANT " + lead + " TO lazyrep",
        "GRANT ALL ON DATABASE lazyrep TO " + lead + " WITH GRANT OPTION");
    PAIR.commit("SET LOCAL ROLE " + lead, grant);
    assertThat(PAIR.queryRows(listHolders)).containsExactly("cascaded", "direct");
    assertThat(PAIR.getSqlState("DROP ROLE direct")).isEqualTo("2BP01");
    PAIR.commit("SET LOCAL ROLE " + lead, "REVOKE ALL ON DATABASE lazyrep FROM direct");
    assertThat(PAIR.queryRows(listHolders)).containsExactly("cascaded");
    PAIR.commit("REVOKE ALL ON DATABASE lazyrep FROM PUBLIC, lazyrep, " + lead + " CASCADE");
    assertThat(PAIR.queryRows("SELECT datacl FROM pg_database WHERE datname = 'lazyrep'"))
        .containsExactly("{}");
    PAIR.commit(
        "DROP ROLE direct, cascaded, " + lead,
        "GRANT ALL ON DATABASE lazyrep TO lazyrep",
        "GRANT CONNECT, TEMP ON DATABASE lazyrep TO PUBLIC");
  }

  @Test
  void swapsTheNamesOfRoles() {
    PAIR.commit(
        "CREATE ROLE blue LOGIN; CREATE ROLE green", "GRANT CREATE ON DATABASE lazyrep TO blue");
    PAIR.commit(
        "ALTER ROLE blue RENAME TO other",
        "ALTER ROLE green RENAME TO blue",
        "ALTER ROLE other RENAME TO green");
    assertThat(
            PAIR.queryRows(
                "SELECT rolname, rolcanlogin, has_database_privilege(oid, 'lazyrep', 'CREATE')"
                    + " FROM pg_roles WHERE rolname IN ('blue', 'green') ORDER BY 1"))
        .containsExactly("blue|f|f", "green|t|t");
  }

  @Test
  void renamesLocalRolesWhoseNamesTheLogUses() {
    PAIR.second.executeAsSuperuser("CREATE ROLE monitor SUPERUSER");
    PAIR.second.executeAsSuperuser("CREATE ROLE \"It's\" SUPERUSER");
    PAIR.commit("CREATE ROLE monitor; CREATE ROLE observer");
    PAIR.commit("ALTER ROLE observer RENAME TO \"It's\"");
    assertThat(
            PAIR.queryRows("SELECT rolsuper FROM pg_roles WHERE rolname IN ('monitor', 'It''s')"))
        .containsExactly("f", "f");
    List<String> localRoles =
        PAIR.second.queryRows("SELECT oid::regrole FROM pg_roles WHERE rolname ~ '^local_[0-9]+_'");
    assertThat(localRoles).hasSize(2);
    PAIR.second.executeAsSuperuser("DROP ROLE " + String.join(", ", localRoles));
    PAIR.commit("DROP ROLE monitor, \"It's\"");
  }

  @Test
  void neverRepeatsDdlOnTheTableThatATemporaryOneHides() {
    String hide = "CREATE TEMP TABLE payments (id text) ON COMMIT DROP";
    PAIR.commit("CREATE TABLE payments (id int)", "CREATE TABLE other (id int)");
    assertThat(PAIR.first.capture(hide, "GRANT SELECT ON payments TO PUBLIC")).isNull();
    assertThat(PAIR.first.capture(hide, "GRANT SELECT (id) ON payments TO PUBLIC")).isNull();
    for (String statement :
        List.of(
            "GRANT SELECT ON payments, other TO PUBLIC",
            "CREATE TABLE export (LIKE \"payments\")",
            "CREATE TABLE export (payment payments[])",
            "CREATE DOMAIN export AS payments",
            "CREATE FUNCTION export() RETURNS payments.id%TYPE LANGUAGE plpgsql AS 'BEGIN END'")) {
      assertThat(PAIR.getSqlState(hide, statement)).as(statement).isEqualTo("0A000");
    }
    PAIR.commit(
        hide,
        "CREATE TABLE export (LIKE public.payments)",
        "ALTER TABLE export ADD payments int",
        "COMMENT ON TABLE export IS 'copy of payments'",
        "CREATE VIEW round AS SELECT payments.id FROM public.payments WHERE id::text LIKE '%0'",
        "GRANT SELECT ON public.payments TO PUBLIC",
        "CREATE TABLE copied AS TABLE payments");
    assertThat(PAIR.queryRows("SELECT has_table_privilege('public', 'payments', 'SELECT')"))
        .containsExactly("t");
  }

  @Test
  void replicatesRolesWithoutPasswords() {
    Writeset writeset =
        PAIR.commit(
            "CREATE TABLE t (id int)",
            "DO $$ BEGIN CREATE ROLE readers; GRANT SELECT ON t TO readers; END $$",
            "CREATE USER alice PASSWORD 'clear text' IN ROLE readers",
            "ALTER ROLE alice SET search_path = a, \"B\"",
            "COMMENT ON ROLE alice IS 'it''s her'",
            "GRANT alice TO CURRENT_USER",
            "GRANT CREATE ON SCHEMA public TO alice",
            "GRANT CREATE ON DATABASE lazyrep TO alice",
            "ALTER TABLE t OWNER TO alice");
    assertThat(new String(writeset.changes(), StandardCharsets.ISO_8859_1))
        .contains("SCRAM-SHA-256")
        .doesNotContain("clear text");
    PAIR.commit("ALTER ROLE alice RENAME TO bob");
    assertThat(
            PAIR.queryRows(
                """
                SELECT rolconfig, pg_has_role(oid, 'readers', 'member'), shobj_description(oid, 'pg_authid'),
                  has_database_privilege(oid, 'lazyrep', 'CREATE')
                FROM pg_roles WHERE rolname = 'bob'"""))
        .containsExactly("{\"search_path=a, \\\"B\\\"\"}|t|it's her|t");
    PAIR.commit(
        "REASSIGN OWNED BY bob TO SESSION_USER",
        "DROP OWNED BY bob",
        "REVOKE ALL ON t FROM readers",
        "DROP ROLE bob, readers");
    assertThat(PAIR.queryRows("SELECT rolname FROM pg_roles WHERE oid >= 16384"))
        .containsExactly("lazyrep");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE UNLOGGED TABLE u (id int)",
        "ALTER TABLE t SET UNLOGGED",
        "ALTER TABLE t ADD CHECK (at < now())",
        "ALTER TABLE t ADD CHECK (at::date::text <> '')",
        "CREATE DOMAIN d AS date CHECK (VALUE < current_date)",
        "ALTER FUNCTION is_valid VOLATILE",
        "ALTER TABLE t ENABLE ALWAYS TRIGGER audit",
        "ALTER TABLE t ALTER at SET DEFAULT 'now'",
        "ALTER TABLE t ALTER at SET DEFAULT 'today'",
        "CREATE TABLE h (m mood) PARTITION BY HASH (m)",
        "EXPLAIN ANALYZE CREATE TABLE e AS SELECT 1",
        "CREATE TABLE e AS SELECT add_column()",
        "DO 'BEGIN CREATE TEMP TABLE x (); DROP TABLE x, t; END'",
        "CREATE OPERATOR pg_temp.=#= (leftarg = int, rightarg = int, function = int4eq, negator = OPERATOR(public.=##=))",
        "DO 'BEGIN CREATE TEMP TABLE x (); CREATE TABLE y (LIKE x); END'",
        "DO 'BEGIN CREATE DOMAIN d int; ALTER DOMAIN d ADD CHECK (VALUE > 0) NOT VALID; END'",
        "ALTER DATABASE lazyrep CONNECTION LIMIT 1",
        "ALTER DATABASE lazyrep SET local_preload_libraries = absent",
        "ALTER TRIGGER lazyrep_capture_row ON t RENAME TO other"
      })
  void refusesWhatReplicasCouldNotRepeat(String statement) {
    PAIR.commit(
        "CREATE TYPE mood AS ENUM ('sad')",
        "CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT true'",
        "CREATE TABLE t (id int CHECK (is_valid(id)), at timestamptz)",
        "CREATE FUNCTION add_column() RETURNS int LANGUAGE sql AS 'ALTER TABLE t ADD x int; SELECT 1'",
        "CREATE TRIGGER audit BEFORE UPDATE ON t FOR EACH ROW"
            + " EXECUTE FUNCTION suppress_redundant_updates_trigger()");
    assertThat(PAIR.getSqlState(statement)).isEqualTo("0A000");
  }
}
