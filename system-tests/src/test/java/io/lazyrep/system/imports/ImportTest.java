package io.lazyrep.system.imports;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportTest {
  private static final String SOURCE_SCHEMA =
      """
      CREATE ROLE shop LOGIN PASSWORD 'shop-password';
      CREATE ROLE auditor LOGIN BYPASSRLS REPLICATION PASSWORD 'auditor-password' IN ROLE pg_read_all_data;
      ALTER ROLE shop SET search_path = sales, public;
      ALTER ROLE shop SET session_replication_role = replica;
      ALTER ROLE shop SET log_replication_commands = on;
      CREATE ROLE lead;
      CREATE ROLE guest LOGIN PASSWORD 'guest-password';
      CREATE ROLE deputy LOGIN IN ROLE admin;
      COMMENT ON ROLE guest IS E'Can''t\\nconnect';
      REVOKE CONNECT ON DATABASE postgres FROM PUBLIC;
      GRANT CONNECT ON DATABASE postgres TO lead WITH GRANT OPTION;
      GRANT CONNECT ON DATABASE postgres TO pg_read_all_data;
      SET ROLE lead;
      GRANT CONNECT ON DATABASE postgres TO shop;
      RESET ROLE;
      CREATE EXTENSION citext;
      CREATE EXTENSION pg_stat_statements;
      CREATE SCHEMA sales AUTHORIZATION shop;
      SET ROLE shop;
      CREATE TYPE sales.tier AS ENUM ('basic', 'gold');
      CREATE TABLE sales.fans (id serial PRIMARY KEY, email citext UNIQUE, tier sales.tier, profile jsonb);
      CREATE TABLE sales.orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        fan_id int NOT NULL REFERENCES sales.fans, cents int CHECK (cents > 0),
        euros numeric GENERATED ALWAYS AS (cents / 100.0) STORED, created timestamptz DEFAULT now());
      CREATE TABLE sales."Odd 'name" ("a\\b" text, day date) PARTITION BY RANGE (day);
      CREATE TABLE sales.days PARTITION OF sales."Odd 'name" DEFAULT;
      CREATE SEQUENCE sales.unused START 7;
      INSERT INTO sales.fans (email, tier, profile)
        SELECT 'fän' || n || '@example.com', 'gold', jsonb_build_object('n', n) FROM generate_series(1, 1000) n;
      INSERT INTO sales.orders (fan_id, cents) SELECT n % 1000 + 1, n FROM generate_series(1, 50000) n;
      INSERT INTO sales."Odd 'name" VALUES (E'two\\nlines', '2030-01-01');
      CREATE MATERIALIZED VIEW sales.totals AS SELECT sum(cents) FROM sales.orders;
      CREATE FUNCTION sales.double_cents() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.cents := 2 * NEW.cents; RETURN NEW; END $$;
      CREATE TRIGGER double_cents BEFORE INSERT ON sales.orders FOR EACH ROW EXECUTE FUNCTION sales.double_cents();
      CREATE PROCEDURE sales.announce() LANGUAGE plpgsql AS 'BEGIN NOTIFY orders; END';
      RESET ROLE;
      CREATE UNLOGGED TABLE scratch (id int);
      CREATE RULE announce AS ON INSERT TO scratch DO NOTIFY changes;
      CREATE TABLE expiring (expires timestamptz CONSTRAINT in_future CHECK (expires > now()));
      SELECT lo_create(0);
      CREATE ROLE "App";
      ALTER DATABASE postgres OWNER TO "App";
      ALTER DATABASE postgres CONNECTION LIMIT 50;
      CREATE SCHEMA office;
      CREATE TABLE office.notes (id serial, body text);
      INSERT INTO office.notes (body) VALUES ('visible'), ('hidden');
      ALTER TABLE office.notes ENABLE ROW LEVEL SECURITY;
      CREATE POLICY all_rows ON office.notes TO pg_database_owner, lead USING (true);
      CREATE POLICY first_row ON office.notes AS RESTRICTIVE TO pg_database_owner USING (id = 1);
      GRANT USAGE ON SCHEMA office TO pg_database_owner;
      GRANT SELECT (body) ON office.notes TO pg_database_owner;
      GRANT USAGE ON office.notes_id_seq TO pg_database_owner;
      CREATE UNIQUE INDEX enforced ON expiring (expires);
      CREATE INDEX unfinished ON office.notes (id);
      UPDATE pg_index SET indisvalid = false WHERE indexrelid IN ('enforced'::regclass, 'office.unfinished'::regclass);
      REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC;
      CREATE TABLE tickets (id int);
      CREATE TABLE seated_tickets (seat int) INHERITS (tickets);
      ALTER TABLE tickets ADD price int;
      CREATE TABLE box_tickets () INHERITS (seated_tickets);
      CREATE TABLE standing_tickets (area int) INHERITS (tickets);
      """;

  @Test
  void listsWhatCannotBeReplicatedAndThenImportsTheRest(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.builder(EngineKind.POSTGRES).dispatchers(1).start();
        PostgresServer server = new PostgresServer(cluster.getConfig(), directory)) {
      String from = "--from=" + createSource(cluster, server);

      ProgramResult refusal = cluster.runOnDirectory("import", from);
      assertThat(refusal.exitCode()).as(refusal.stderr()).isEqualTo(1);
      assertThat(refusal.stdout())
          .as(refusal.stderr())
          .contains(
              "unlogged relation public.scratch",
              "check constraint in_future",
              "Call pg_notify(channel, payload). In: CREATE RULE announce",
              "1 large objects",
              "unique index public.enforced is enforced but invalid",
              "invalid index office.unfinished is left out",
              "connection limit of 50 is left out",
              "role \"App\" no longer owns the database",
              "extension pg_stat_statements is left out",
              "role deputy loses LOGIN",
              "every role may use language plpgsql",
              "role auditor loses the attribute REPLICATION",
              "session_replication_role of role shop is left out")
          .doesNotContain("_tickets");
      assertThat(cluster.getStatus().committedVersion()).isZero();

      cluster.kill("certifier-3");
      cluster.runOnDirectory("import", from).requireFailure("certifier-3 is unreachable");
      cluster.startNode("certifier-3");
      cluster.waitUntilUp();

      ProgramResult result =
          cluster.runOnDirectory(
              "import",
              from,
              "--exclude-table=scratch",
              "--exclude-table=expiring",
              "--exclude-large-objects");
      result.requireSuccess();
      assertThat(result.stdout())
          .contains(
              "equal      table sales.orders: 50000 rows",
              "3 constraints, 1 indexes",
              "left out   table public.scratch",
              "equal      sequence sales.fans_id_seq: next value after 1000",
              "2 replicas are identical at version 2",
              "equal to the copy");

      checkImportedDatabase(cluster);
      checkImportedPrivileges(cluster);
      try (Connection connection = cluster.connect()) {
        String idQuery =
            "SELECT ARRAY['sales'::regnamespace::oid, 'sales.fans'::regclass, 'sales.fans_pkey'::regclass]::text";
        String importedIds = Sql.queryValue(connection, idQuery);
        Sql.execute(connection, "CALL lazyrep_internal.renumber_relations()");
        assertThat(Sql.queryValue(connection, idQuery)).isEqualTo(importedIds);
        assertThat(
                Sql.queryValue(connection, "SELECT prosrc FROM pg_proc WHERE proname = 'announce'"))
            .contains("pg_notify('orders', '')");
      }
      assertThat(cluster.runOnDirectory("import", from).stderr())
          .contains("expected a new cluster");
      assertThat(
              cluster
                  .runOnDirectory("import", "--from=postgresql://shop:secret@127.0.0.1/shop")
                  .stderr())
          .contains("contains a password")
          .doesNotContain("secret");

      // The imported rows are in no writeset, so they must survive in the certifiers' backup.
      for (String nodeId : List.of("certifier-1", "replica-1", "replica-2")) {
        cluster.wipe(nodeId);
      }
      List.of("certifier-1", "replica-1", "replica-2").forEach(cluster::startNode);
      cluster.waitUntilUp();
      try (Connection connection = cluster.connect()) {
        assertThat(Sql.queryValue(connection, "SELECT count(*) FROM sales.orders"))
            .isEqualTo("50002");
      }
      cluster.assertReplicasIdentical();
    }
  }

  private static void checkImportedDatabase(TestCluster cluster) throws SQLException {
    try (Connection shop =
        DriverManager.getConnection(cluster.getJdbcUrl(1), "shop", "shop-password")) {
      for (int replicaNumber = 1; replicaNumber <= 2; replicaNumber++) {
        Sql.execute(shop, "SET lazyrep.replica = 'replica-" + replicaNumber + "'");
        assertThat(Sql.queryValue(shop, "INSERT INTO fans DEFAULT VALUES RETURNING id"))
            .isEqualTo(Integer.toString(1000 + replicaNumber));
        assertThat(
                Sql.queryValue(
                    shop,
                    "INSERT INTO orders (fan_id, cents) VALUES (1, 5) RETURNING id || ' ' || cents"))
            .isEqualTo((50000 + replicaNumber) + " 10");
      }
      assertThat(Sql.queryValue(shop, "SELECT nextval('unused')")).isEqualTo("7");
      assertThat(Sql.queryValue(shop, "SELECT * FROM totals")).isEqualTo("1250025000");
      assertThat(
              Sql.queryValue(
                  shop,
                  "SELECT string_agg(rolname, ' ' ORDER BY rolname) FROM pg_roles WHERE rolbypassrls AND NOT rolsuper"))
          .isEqualTo("admin auditor postgres");
      Sql.assertFails(shop, "INSERT INTO fans (email) VALUES ('FÄN1@example.com')", "23505");
      Sql.assertFails(shop, "INSERT INTO orders (fan_id, cents) VALUES (99999, 1)", "23503");
      Sql.assertFails(shop, "INSERT INTO orders (fan_id, cents) VALUES (1, -1)", "23514");
      Sql.execute(shop, "DELETE FROM \"Odd 'name\"");
    }
    cluster.execute(
        "ALTER TABLE sales.fans ADD COLUMN note text DEFAULT 'new'",
        "ALTER ROLE auditor NOLOGIN",
        "DROP EXTENSION citext CASCADE");
    cluster.assertReplicasIdentical();
  }

  private static void checkImportedPrivileges(TestCluster cluster) throws SQLException {
    String loginQuery =
        "SELECT rolname FROM pg_roles WHERE rolcanlogin AND NOT rolsuper"
            + " AND has_database_privilege(oid, 'lazyrep', 'CONNECT') ORDER BY 1";
    try (Connection owner = cluster.connect()) {
      assertThat(Sql.queryColumn(owner, loginQuery))
          .containsExactly("admin", "lazyrep", "postgres", "shop");
      Sql.execute(owner, "GRANT CONNECT ON DATABASE lazyrep TO guest");
      Sql.execute(owner, "REVOKE CONNECT ON DATABASE lazyrep FROM lead CASCADE");
      Sql.execute(owner, "ALTER ROLE auditor LOGIN");
      assertThat(Sql.queryColumn(owner, loginQuery))
          .containsExactly("admin", "auditor", "guest", "lazyrep", "postgres");
      assertThat(Sql.queryValue(owner, "SELECT shobj_description('guest'::regrole, 'pg_authid')"))
          .isEqualTo("Can't\nconnect");
      Sql.execute(owner, "CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS 'BEGIN END'");
      Sql.execute(owner, "SET ROLE \"App\"");
      assertThat(Sql.queryColumn(owner, "SELECT body FROM office.notes"))
          .containsExactly("visible");
      assertThat(Sql.queryValue(owner, "SELECT nextval('office.notes_id_seq')")).isEqualTo("3");
    }
  }

  /** The server has none of the agent's objects. Returns its connection string. */
  private static String createSource(TestCluster cluster, PostgresServer server)
      throws IOException, InterruptedException {
    String connectionString =
        "host=" + server.start().getParent() + " port=5432 user=lazyrep_agent dbname=postgres";
    String psql = PostgresInstallation.locate(cluster.getConfig()).locateProgram("psql").toString();
    BiConsumer<String, String> runSql =
        (target, sql) ->
            cluster
                .runProgram(
                    psql,
                    "-X",
                    target + " options='-c default_transaction_read_only=off'",
                    "-c",
                    sql)
                .requireSuccess();
    runSql.accept(connectionString, "CREATE ROLE admin SUPERUSER LOGIN");
    String adminConnection = connectionString.replace("lazyrep_agent", "admin");
    runSql.accept(adminConnection, "ALTER ROLE lazyrep_agent RENAME TO postgres");
    runSql.accept(adminConnection, SOURCE_SCHEMA);
    return adminConnection;
  }
}
