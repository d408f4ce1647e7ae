package io.lazyrep.system.applications;

import static io.lazyrep.system.applications.WireSession.bind;
import static io.lazyrep.system.applications.WireSession.execute;
import static io.lazyrep.system.applications.WireSession.parse;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a view, a routine or a deferred trigger sees is as on one server, or is refused. */
class IndirectValuesTest {
  @RegisterExtension static final ReferenceAndClusters SERVERS = new ReferenceAndClusters();

  @Test
  void readsUncommittedSequencePosition() throws Exception {
    try (WireSessionPair sessions = openSessions("counted", "id serial")) {
      sessions.run(
          "CREATE VIEW position_view AS SELECT last_value FROM counted_id_seq",
          "CREATE VIEW all_positions AS SELECT sequencename, last_value FROM pg_sequences",
          "CREATE FUNCTION get_position() RETURNS bigint LANGUAGE sql AS 'TABLE position_view'",
          """
          CREATE FUNCTION get_position(name text) RETURNS bigint LANGUAGE plpgsql AS $$
          DECLARE result bigint;
          BEGIN EXECUTE format('SELECT last_value FROM %I', name || '_id_seq') INTO result; RETURN result; END $$""",
          """
          CREATE FUNCTION draw_and_read() RETURNS bigint LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO counted SELECT FROM generate_series(1, 3); RETURN get_position(); END $$""");
      for (String query :
          List.of(
              "TABLE position_view",
              "SELECT last_value FROM all_positions WHERE sequencename = 'counted_id_seq'",
              "SELECT get_position()",
              "SELECT get_position('counted')",
              "SELECT draw_and_read()",
              "INSERT INTO counted SELECT FROM generate_series(1, 3); SELECT last_value FROM counted_id_seq",
              "BEGIN; ALTER SEQUENCE counted_id_seq INCREMENT 5; SELECT nextval('counted_id_seq');"
                  + " TABLE position_view; ROLLBACK")) {
        sessions.moveTo("replica-1");
        sessions.run("BEGIN", "INSERT INTO counted DEFAULT VALUES", "ROLLBACK");
        sessions.moveTo("replica-2");
        assertThat(sessions.run(query)).anyMatch(reply -> reply.startsWith("D "));
      }
    }
    try (WireSession session = openClusterSession()) {
      assertRefused(
          run(session, "DO $$BEGIN EXECUTE 'TABLE counted' || chr(95) || 'id_seq'; END$$"));
    }
  }

  @Test
  void acceptsDdlThatDependsOnASequence() throws Exception {
    try (WireSessionPair sessions = openSessions("copied", "id serial")) {
      sessions.run(
          "CREATE PROCEDURE run_ddl(sql text) LANGUAGE plpgsql AS $$BEGIN EXECUTE sql; END$$",
          "CREATE TABLE divided (id serial, part int) PARTITION BY LIST (part)");
      for (String sql :
          List.of(
              "CREATE TABLE first_copy (LIKE copied INCLUDING ALL)",
              "CREATE TABLE first_part PARTITION OF divided FOR VALUES IN (1)",
              "CALL run_ddl('CREATE TABLE second_copy () INHERITS (copied)')",
              "CALL run_ddl('CREATE TABLE second_part PARTITION OF divided FOR VALUES IN (2)')",
              "BEGIN; DECLARE parts CURSOR FOR SELECT 3;"
                  + " CALL run_ddl('CREATE TABLE third_part PARTITION OF divided DEFAULT'); COMMIT",
              "CALL run_ddl('CREATE TEMP TABLE staged (LIKE copied INCLUDING DEFAULTS); DROP TABLE staged')")) {
        sessions.run("SELECT last_value FROM copied_id_seq");
        assertThat(sessions.run(sql)).noneMatch(reply -> reply.startsWith("E"));
      }
    }
    String query = "TABLE copied' || chr(95) || 'id_seq'";
    for (String sql :
        List.of(
            "CALL run_ddl('CREATE TABLE third_copy (LIKE copied INCLUDING ALL); " + query + ")",
            "CALL run_ddl('DECLARE held CURSOR WITH HOLD FOR " + query + ")",
            "BEGIN; CALL run_ddl('DECLARE c CURSOR FOR "
                + query
                + "); SHOW TimeZone; FETCH c; COMMIT")) {
      try (WireSession session = openClusterSession()) {
        assertRefused(run(session, sql));
      }
    }
  }

  @Test
  void defersWhatDeferredTriggerCauses() throws Exception {
    try (WireSessionPair sessions = openSessions("invoices", "id int PRIMARY KEY")) {
      sessions.run(
          "CREATE TABLE products (id int PRIMARY KEY)",
          "CREATE TABLE lines (product int REFERENCES products INITIALLY DEFERRED)",
          "CREATE TABLE totals (name text, line_count bigint)",
          """
          CREATE FUNCTION add_lines() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO lines VALUES (NEW.id); INSERT INTO lines VALUES (NEW.id);
            INSERT INTO products VALUES (NEW.id); RETURN NULL; END $$""",
          """
          CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO totals SELECT TG_NAME, count(*) FROM lines; RETURN NULL; END $$""",
          "CREATE CONSTRAINT TRIGGER expand AFTER INSERT ON invoices INITIALLY DEFERRED"
              + " FOR EACH ROW EXECUTE FUNCTION add_lines()",
          "CREATE CONSTRAINT TRIGGER late AFTER INSERT ON lines INITIALLY DEFERRED"
              + " FOR EACH ROW EXECUTE FUNCTION add_total()",
          "CREATE CONSTRAINT TRIGGER early AFTER INSERT ON lines DEFERRABLE"
              + " FOR EACH ROW EXECUTE FUNCTION add_total()");
      String totals = "SELECT * FROM totals ORDER BY 1, 2";
      assertThat(sessions.run("INSERT INTO invoices VALUES (1)", totals))
          .containsSubsequence("D early 1", "D early 2", "D late 2", "D late 2");
      assertThat(sessions.run("SELECT txid_current_if_assigned() IS NULL")).contains("D t");
      sessions.run("BEGIN", "SET CONSTRAINTS ALL DEFERRED", "INSERT INTO invoices VALUES (2), (3)");
      sessions.run("COMMIT", totals);
      sessions.run("BEGIN", "SAVEPOINT s", "INSERT INTO invoices VALUES (4)", "ROLLBACK TO s");
      sessions.run("INSERT INTO invoices VALUES (5)", "COMMIT", totals);
      sessions.run("BEGIN", "SET CONSTRAINTS early DEFERRED", "INSERT INTO invoices VALUES (6)");
      sessions.run("COMMIT", totals);
    }
    try (WireSession session = openClusterSession()) {
      run(session, "BEGIN; DO 'BEGIN SET CONSTRAINTS early DEFERRED; END'");
      run(session, "INSERT INTO invoices VALUES (7)");
      assertRefused(run(session, "COMMIT"));
      assertThat(run(session, "SELECT count(*) FROM invoices")).contains("D 5");
    }
  }

  @Test
  void refusesRowAddressThatARoutineAssignsFromText() throws Exception {
    try (WireSessionPair sessions = openSessions("chairs", "id int");
        WireSession session = openClusterSession()) {
      sessions.run(
          "INSERT INTO chairs VALUES (1), (2), (2), (3), (4)",
          "CREATE TABLE bookmarks (address text)",
          "INSERT INTO bookmarks SELECT ctid::text FROM chairs WHERE id = 1");
      String block =
          "DO 'DECLARE target tid; chair record; BEGIN %s; DELETE FROM chairs WHERE ctid = target; END'";
      for (String assignment :
          List.of(
              "SELECT address INTO target FROM bookmarks",
              "FOR chair IN TABLE bookmarks LOOP target := chair.address; END LOOP",
              "PERFORM ctid FROM chairs; SELECT address FROM bookmarks INTO target",
              "SELECT ctid, address INTO chair FROM bookmarks; target := chair.address",
              "PERFORM ctid FROM chairs; target := (SELECT address FROM bookmarks)")) {
        assertRefused(run(session, block.formatted(assignment)));
      }
      sessions.run(
          block.formatted("SELECT ctid INTO target FROM chairs WHERE id = 1"),
          block.formatted(
              "SELECT ctid AS address INTO chair FROM chairs WHERE id = 3; target := chair.address"),
          "DO 'BEGIN DELETE FROM chairs a USING chairs b WHERE a.id = b.id AND a.ctid < b.ctid; END'");
      assertThat(sessions.run("SELECT sum(id) FROM chairs")).contains("D 6");
    }
  }

  @Test
  void splicesOnlySelectedRowAddressesIntoDynamicSql() throws Exception {
    try (WireSessionPair sessions = openSessions("lockers", "id int, label text");
        WireSession session = openClusterSession()) {
      String block =
          "DO $$DECLARE r record; target tid; targets tid[]; template text; BEGIN"
              + " SELECT ctid, ctid AS row_id, label INTO r FROM lockers; target := r.ctid;"
              + " targets := ARRAY[target]; %s; END$$";
      for (String form :
          List.of(
              "EXECUTE format('DELETE FROM %I WHERE ctid = %L', 'lockers', @)",
              "EXECUTE format('DELETE FROM %2$I WHERE id > 0 AND ctid IN (''%1$s'')', @, 'lockers')",
              "EXECUTE format('DELETE FROM lockers l WHERE %L = l.ctid', @::text)",
              "EXECUTE 'DELETE FROM lockers WHERE ctid = ' || quote_literal(@) || ' AND id > 0'",
              "EXECUTE 'DELETE FROM lockers WHERE ctid = ''' || @ || ''''",
              "EXECUTE 'DELETE FROM lockers WHERE ' || quote_literal(@) || ' = ctid'",
              "EXECUTE concat('DELETE FROM lockers WHERE ctid = ', quote_literal(@))",
              "template := 'DELETE FROM lockers WHERE ctid = %L'; EXECUTE format(template, @)")) {
        for (String value : List.of("r.ctid", "r.row_id", "target", "targets[1]")) {
          sessions.run("INSERT INTO lockers VALUES (1, NULL)");
          sessions.run(block.formatted(form.replace("@", value)));
          assertThat(sessions.run("SELECT count(*) FROM lockers")).as(form).contains("D 0");
        }
        assertRefused(run(session, block.formatted(form.replace("@", "r.label"))));
      }
    }
  }

  @Test
  void refusesRowAddressFromADocumentOrAUserDefinedType() throws Exception {
    try (WireSessionPair sessions = openSessions("hooks", "id int");
        WireSession session = openClusterSession()) {
      for (String sql :
          List.of(
              "CREATE EXTENSION IF NOT EXISTS citext",
              "CREATE TYPE position_pair AS (page int, line int)",
              "CREATE TYPE hook_reference AS (address tid)",
              "CREATE DOMAIN hook_address AS tid",
              "CREATE TABLE marks (word citext, pair position_pair, document jsonb)",
              "INSERT INTO hooks VALUES (1)",
              "INSERT INTO marks SELECT ctid::text, ctid::text::position_pair, to_jsonb(h)"
                  + " FROM (SELECT ctid, ctid AS address FROM hooks) h")) {
        assertThat(run(session, sql)).as(sql).noneMatch(message -> message.startsWith("E"));
      }
      String block =
          "DO $$DECLARE target tid; BEGIN PERFORM ctid FROM hooks; SELECT %s INTO target;"
              + " DELETE FROM hooks WHERE ctid = target; END$$";
      for (String source :
          List.of(
              "word FROM marks",
              "pair FROM marks",
              "address FROM marks, jsonb_to_record(document) AS r (address tid)",
              "address FROM marks, jsonb_to_record(document) AS r (address hook_address)",
              "address FROM marks, jsonb_populate_record(NULL::hook_reference, document)")) {
        assertRefused(run(session, block.formatted(source)));
      }
      sessions.run(block.formatted("ctid FROM hooks, jsonb_to_record('{}') AS r (id int)"));
    }
  }

  @Test
  void acceptsOnlyValuesOfCtidInEachFormOfAssignment() throws Exception {
    List<String> forms =
        List.of(
            "SELECT ctid, label INTO r FROM stools; target := r.@",
            "SELECT ctid, stools.@ INTO STRICT n, target FROM stools",
            "SELECT @ INTO target FROM stools ORDER BY ctid",
            "SELECT INTO target @ FROM stools",
            "SELECT INTO n, target id, @ FROM stools",
            "SELECT min(@) FROM stools WHERE ctid > target OR true INTO target",
            "SELECT min(@) INTO r FROM stools; target := r.min",
            "SELECT @ AS address, label INTO r FROM stools; IF found THEN target = r.address; END IF",
            "WITH c AS (SELECT id, @ address FROM stools) SELECT array_agg(address) INTO targets FROM c",
            "SELECT array_agg(address) INTO targets FROM (SELECT @ FROM stools) batch (address)",
            "targets := ARRAY(WITH batch AS (SELECT @, id FROM stools) SELECT @ FROM batch)",
            "targets := ARRAY(SELECT @ FROM stools ORDER BY ctid); target := targets[1]; target := NULL",
            "targets := ARRAY(SELECT @ FROM stools)::tid[]",
            "FOR r IN SELECT ctid, * FROM stools LOOP targets[1] := r.@; END LOOP",
            "FOR n, target IN SELECT id, @ FROM stools LOOP NULL; END LOOP",
            "FOR target IN (SELECT @ FROM stools) LOOP NULL; END LOOP",
            "FOR target IN SELECT * FROM unnest(ARRAY(SELECT @ FROM stools)) LOOP NULL; END LOOP",
            "FOREACH target IN ARRAY ARRAY(SELECT @ FROM stools) LOOP NULL; END LOOP",
            "INSERT INTO stools VALUES (2) RETURNING @ INTO target",
            "INSERT INTO stools (id) SELECT 2 RETURNING @ INTO target",
            "OPEN c FOR SELECT @ FROM stools; FETCH NEXT FROM c INTO target",
            "DECLARE d CURSOR FOR SELECT id, @ FROM stools; BEGIN OPEN d; FETCH d INTO n, target; END",
            "EXECUTE format('SELECT @ FROM %I;', 'stools') INTO target",
            "n := 'SELECT @ FROM stools'; EXECUTE n INTO target",
            "SELECT ctid, label INTO r FROM stools; DECLARE other CONSTANT tid := r.@; BEGIN target := other; END",
            "DECLARE other stool_address; BEGIN SELECT @ INTO other FROM stools; target := other; END",
            "DECLARE pair stool_pair; BEGIN SELECT id, @ INTO pair FROM stools; target := pair.address; END",
            "SELECT ctid, label INTO r FROM stools; target := coalesce(r.@, r.@)");
    String block =
        "DO $$DECLARE target tid; targets tid[] := '{}'; r record; n text; c refcursor; BEGIN"
            + " PERFORM ctid FROM stools; %s; DELETE FROM stools WHERE ctid = ANY (targets || target);"
            + " ASSERT found; END$$";
    try (WireSession session = openClusterSession()) {
      run(
          session,
          "CREATE TABLE stools (id int, label text DEFAULT '(0,1)', code varchar DEFAULT '(0,1)');"
              + " CREATE DOMAIN stool_address AS tid; CREATE TYPE stool_pair AS (id int, address tid);"
              + " CREATE TABLE saved_stools (address stool_address, pair stool_pair);"
              + " INSERT INTO stools VALUES (1)");
      for (String form : forms) {
        run(session, "BEGIN");
        assertThat(run(session, block.formatted(form.replace("@", "ctid"))))
            .as(form)
            .contains("C DO");
        run(session, "ROLLBACK");
        assertRefused(run(session, block.formatted(form.replace("@", "label"))));
      }
      for (String assignment :
          List.of(
              "SELECT code INTO target FROM stools",
              "SELECT label::name INTO target FROM stools",
              "SELECT to_json(label) INTO target FROM stools",
              "SELECT to_jsonb(label) INTO target FROM stools",
              "SELECT array_agg(to_jsonb(label)) INTO targets FROM stools",
              "SELECT label::point INTO target FROM stools",
              "SELECT array_agg(label)::text INTO targets FROM stools",
              "SELECT address INTO target FROM saved_stools")) {
        assertRefused(run(session, block.formatted(assignment)));
      }
      assertThat(run(session, "SELECT label::tid, ARRAY[label]::text::tid[] IS NULL FROM stools"))
          .anyMatch(message -> message.startsWith("D (0,1)"));
      assertThat(run(session, "CREATE VIEW parsed_stools AS SELECT label::tid FROM stools"))
          .contains("C CREATE VIEW");
      assertThat(
              run(
                  session,
                  "ALTER TABLE stools ALTER code DROP DEFAULT, ALTER code TYPE tid USING code::tid"))
          .contains("C ALTER TABLE");
    }
  }

  @Test
  void followsRowAddressesThroughParametersAndResults() throws Exception {
    try (WireSessionPair sessions = openSessions("benches", "id int, label text");
        WireSession session = openClusterSession()) {
      String function =
          "CREATE FUNCTION %s LANGUAGE plpgsql AS 'DECLARE result tid; BEGIN %s; END'";
      sessions.run(
          "INSERT INTO benches VALUES (1, '(0,2)'), (2, '(0,2)'), (3, '(0,2)')",
          function.formatted(
              "find_bench() RETURNS tid", "RETURN (SELECT ctid FROM benches WHERE id = 1)"),
          function.formatted(
              "read_label() RETURNS tid",
              "RETURN (SELECT label FROM benches ORDER BY ctid LIMIT 1)"),
          function.formatted(
              "load_label(OUT target tid)", "SELECT label INTO target FROM benches ORDER BY ctid"),
          function.formatted(
              "delete_bench(target tid) RETURNS void",
              "result := target; IF result IS NULL THEN result := find_bench(); END IF;"
                  + " DELETE FROM benches WHERE ctid = result"),
          "SELECT delete_bench(NULL)",
          "DO 'DECLARE batch tid[]; total int := 0; BEGIN LOOP total := 1;"
              + " SELECT array_agg(ctid) INTO batch FROM benches WHERE id > 2; EXIT WHEN batch IS NULL;"
              + " DELETE FROM benches WHERE ctid = ANY (batch); END LOOP; END'");
      assertRefused(run(session, "SELECT delete_bench(read_label())"));
      assertRefused(run(session, "SELECT delete_bench(load_label())"));
      assertThat(sessions.run("SELECT sum(id) FROM benches")).contains("D 2");
    }
  }

  @Test
  void acceptsSelectedRowAddressBesideTheNameTid() throws Exception {
    try (WireSessionPair sessions = openSessions("transfers", "tid int")) {
      String block =
          "DO 'DECLARE %s; DELETE FROM transfers WHERE ctid IN (SELECT ctid FROM transfers LIMIT 1); END'";
      sessions.run(
          "INSERT INTO transfers VALUES (1), (1), (1)",
          block.formatted(
              "total int; BEGIN SELECT count(*) INTO total FROM transfers WHERE tid = 1"),
          block.formatted("total int := (SELECT max(tid) FROM transfers); BEGIN NULL"),
          block.formatted("tid int; BEGIN SELECT count(*) INTO tid FROM transfers"));
      assertThat(sessions.run("SELECT count(*) FROM transfers")).contains("D 0");
    }
  }

  @Test
  void refusesRowAddressOfAnotherTransaction() throws Exception {
    try (WireSessionPair sessions = openSessions("pages", "page int");
        WireSession session = openClusterSession()) {
      sessions.run(
          "INSERT INTO pages VALUES (1), (2), (3), (3)",
          "CREATE VIEW addressed AS SELECT ctid AS address, page FROM pages",
          "CREATE TABLE saved (address tid)",
          "CREATE FUNCTION remove(target tid) RETURNS void LANGUAGE plpgsql"
              + " AS 'BEGIN DELETE FROM pages WHERE ctid = target; END'");
      for (String sql :
          List.of(
              "SELECT remove('(0,1)')",
              "SELECT remove(address) FROM saved",
              "DO 'BEGIN DELETE FROM pages WHERE ctid::text IN (SELECT current_user); END'",
              "DELETE FROM addressed WHERE address = '(0,1)'",
              "DO $$BEGIN DELETE FROM pages WHERE ctid = '(0,1)'; END$$",
              "SELECT page FROM (SELECT ctid AS address, page FROM pages) p WHERE address = '(0,1)'")) {
        assertRefused(run(session, sql));
      }
      assertRefused(
          session.exchange(
              List.of(parse("", "SELECT remove($1)"), bind("", "", "(0,1)"), execute("", 0))));
      run(session, "BEGIN");
      run(session, "SELECT ctid FROM pages WHERE page = 1");
      assertRefused(run(session, "DELETE FROM pages WHERE ctid = '(0,9)'"));
      run(session, "ROLLBACK");
      run(session, "BEGIN ISOLATION LEVEL READ COMMITTED");
      String address = run(session, "SELECT ctid FROM pages WHERE page = 2").get(1).substring(2);
      assertThat(run(session, "DELETE FROM pages WHERE ctid = '" + address + "' RETURNING page"))
          .contains("D 2");
      run(session, "ROLLBACK");
      sessions.run("SELECT remove(max(address)) FROM addressed WHERE page = 3");
      assertThat(sessions.run("SELECT sum(page) FROM pages")).contains("D 6");
    }
  }

  @Test
  void showsOnlyTheMessageLevelOfTheClient() throws Exception {
    try (WireSessionPair sessions = openSessions("levels", "level text");
        WireSession session = openClusterSession()) {
      String read = "current_setting('client_min_messages')";
      sessions.run(
          "CREATE FUNCTION run_sql(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'",
          "CREATE FUNCTION get_level() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN %s; END$$"
              .formatted(read),
          "INSERT INTO levels VALUES (" + read + ")",
          "DO $$BEGIN INSERT INTO levels VALUES (" + read + "); END$$",
          "CREATE VIEW traced AS SELECT setting FROM pg_settings WHERE name ~ '^(client_min|log_parser)'",
          "TABLE traced");
      assertThat(sessions.run("TABLE levels")).containsSubsequence("D notice", "D notice");
      assertThat(
              sessions.compare(
                  parse("", "SELECT current_setting($1), get_level()"),
                  bind("", "", "client_min_messages"),
                  execute("", 0)))
          .contains("D notice notice");
      assertRefused(run(session, "SELECT get_level()"));
    }
  }

  private static void assertRefused(List<String> replies) {
    assertThat(replies).anyMatch(reply -> reply.startsWith("E 0A000"));
  }

  private static List<String> run(WireSession session, String sql) throws IOException {
    return session.exchange(List.of(WireSession.query(sql)));
  }

  private static WireSession openClusterSession() throws Exception {
    return new WireSession(SERVERS.get(EngineKind.POSTGRES).getSqlPort(1));
  }

  private static WireSessionPair openSessions(String table, String columns) throws Exception {
    return SERVERS.openSessions(EngineKind.POSTGRES, table, columns);
  }
}
