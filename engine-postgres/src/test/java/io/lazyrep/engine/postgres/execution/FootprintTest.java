package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.engine.EngineTransaction;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The predicted tables of statements with user code, against the locks that the server takes. */
class FootprintTest extends SharedReplica {
  private static final String LIST_LOCKED_TABLES =
      """
      SELECT DISTINCT relname FROM lazyrep_internal.list_own_locks()
        JOIN pg_class ON oid = coalesce(pg_partition_root(relation_id::oid)::oid, relation_id::oid)
      WHERE relkind IN ('r', 'p', 'v') AND relnamespace = 'public'::regnamespace""";

  @BeforeEach
  void createSchema() {
    session.query("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    session.query(
        "CREATE TABLE audit (id int)",
        "CREATE TABLE prices (id int)",
        "CREATE TABLE unrelated (id int)",
        "CREATE TABLE seats (id int PRIMARY KEY)",
        "INSERT INTO seats VALUES (1)",
        "CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM prices); END'",
        "CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (1); RETURN NULL; END'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT get_price()              | prices |
          SELECT pg_backend_pid()         |        |
          SELECT FROM seats               | seats  | CREATE TRIGGER t AFTER DELETE ON seats EXECUTE FUNCTION write_audit()
          DELETE FROM seats               | audit seats | CREATE TRIGGER t AFTER DELETE ON seats EXECUTE FUNCTION write_audit()
          DELETE FROM seats               | audit seats | CREATE CONSTRAINT TRIGGER t AFTER DELETE ON seats INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION write_audit()
          DELETE FROM seats               | audit prices seats | CREATE TRIGGER t AFTER DELETE ON seats FOR EACH ROW WHEN (get_price() = 0) EXECUTE FUNCTION write_audit()
          DELETE FROM free                | audit free seats | CREATE VIEW free AS TABLE seats; CREATE TRIGGER t AFTER DELETE ON seats EXECUTE FUNCTION write_audit()
          DELETE FROM free                | audit free seats | CREATE VIEW free AS SELECT id + 0 FROM seats; CREATE TRIGGER t INSTEAD OF DELETE ON free FOR EACH ROW EXECUTE FUNCTION write_audit()
          DELETE FROM seats               | audit holds seats | CREATE TABLE holds (id int REFERENCES seats ON DELETE CASCADE); INSERT INTO holds VALUES (1); CREATE TRIGGER t AFTER DELETE ON holds EXECUTE FUNCTION write_audit()
          INSERT INTO holds VALUES (1)    | holds seats | CREATE TABLE holds (id int REFERENCES seats); CREATE TRIGGER t AFTER DELETE ON seats EXECUTE FUNCTION write_audit()
          INSERT INTO scans VALUES (1)    | audit scans | CREATE TABLE scans (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF scans DEFAULT; CREATE TRIGGER t AFTER INSERT ON part FOR EACH ROW EXECUTE FUNCTION write_audit()
          DELETE FROM seats               | audit prices seats | CREATE RULE r AS ON DELETE TO seats DO ALSO DELETE FROM prices; CREATE TRIGGER t AFTER DELETE ON prices EXECUTE FUNCTION write_audit()
          INSERT INTO seats DEFAULT VALUES | prices seats | ALTER TABLE seats ALTER id SET DEFAULT get_price()
          INSERT INTO seats VALUES (2)    | prices seats | ALTER FUNCTION get_price IMMUTABLE; ALTER TABLE seats ADD CHECK (id > get_price())
          SELECT FROM seats               | prices seats | ALTER TABLE seats ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON seats USING (id IN (TABLE prices))
          SELECT 1::price                 | prices | ALTER FUNCTION get_price IMMUTABLE; CREATE DOMAIN price AS int CHECK (VALUE > get_price())
          SELECT 1 ### 1                  | prices | CREATE FUNCTION add(int, int) RETURNS int RETURN get_price(); CREATE OPERATOR ### (function = add, leftarg = int, rightarg = int)
          SELECT total(1)                 | prices | CREATE FUNCTION add(int, int) RETURNS int RETURN get_price(); CREATE AGGREGATE total(int) (sfunc = add, stype = int)
          SELECT quote()                  | prices | CREATE FUNCTION quote(price int DEFAULT get_price()) RETURNS int LANGUAGE sql AS 'SELECT price'
          CALL free()                     | audit seats | CREATE PROCEDURE free() BEGIN ATOMIC DELETE FROM seats;END; CREATE TRIGGER t AFTER DELETE ON seats EXECUTE FUNCTION write_audit()
          SELECT "Übersicht"()          | seats  | CREATE FUNCTION "Übersicht"() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) AS comment FROM public.SEATS'
          """)
  void predictionHasTheTablesThatTheServerLocks(
      String statement, String tables, String definitions) {
    if (definitions != null) {
      session.query(definitions.split("; ", -1));
    }
    List<String> expected = tables == null ? List.of() : List.of(tables.split(" ", -1));
    TestSession.Transaction transaction = session.begin();
    transaction.query(statement, "SET CONSTRAINTS ALL IMMEDIATE");
    List<String> locked = transaction.query(LIST_LOCKED_TABLES);
    transaction.call(EngineTransaction::abort);

    assertThat(locked).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(predictTables(statement))
        .containsExactlyElementsOf(expected.stream().map("public."::concat).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE 'TABLE ' || 'sea' || 'ts'",
        "PERFORM query_to_xml('TABLE ' || 'sea' || 'ts', true, true, '')",
        "PERFORM FROM ts_stat('SELECT ''a''::tsvector')",
        "PERFORM FROM exported",
        "DECLARE procedure text := 'TABLE sea' || 'ts'; BEGIN EXECUTE procedure; END",
        "PERFORM 'a\\'",
        "LOCK seats",
        "TRUNCATE seats",
        "IF true THEN DROP TABLE seats; END IF",
        "CREATE INDEX ON seats (id)",
        "PERFORM FROM seats_with_a_name_that_the_server_truncates_after_its_63rd_byte_and_more"
      })
  void codeThatNeedNotNameItsTablesOrLocksThemHasNoPrediction(String command) {
    session.query(
        "CREATE VIEW exported AS SELECT schema_to_xml('public', true, true, '')",
        "CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$BEGIN " + command + "; END$$");

    assertThat(predictTables("SELECT run()")).isNull();
    assertThat(predictTables("SELECT get_price()")).containsExactly("public.prices");
  }

  @Test
  void predictionFollowsASchemaChange() {
    assertThat(predictTables("DELETE FROM seats")).containsExactly("public.seats");
    session.query("CREATE TRIGGER t AFTER DELETE ON seats EXECUTE FUNCTION write_audit()");
    session.query("ALTER TABLE prices RENAME TO tariffs");

    assertThat(predictTables("DELETE FROM seats")).containsExactly("public.audit", "public.seats");
    assertThat(predictTables("TABLE tariffs")).containsExactly("public.tariffs");
  }

  @Test
  void serverRefusesAWriteThatAPredictionLacks() {
    session.query("CREATE TRIGGER t AFTER DELETE ON seats EXECUTE FUNCTION write_audit()");
    LeasedAttempt attempt = new LeasedAttempt(replica, true, TableSet.of("public.seats"));

    assertThat(attempt.transaction.run("DELETE FROM seats").getOutcome())
        .isInstanceOf(Outcome.LeaseRefused.class);
  }

  /** Analyzes the names of {@code statement}, as a dispatcher's probe does. */
  private List<String> predictTables(String statement) {
    return session.analyze(WireFormat.encodeUtf8("CALL " + statement)).tables();
  }
}
