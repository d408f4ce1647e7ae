package io.lazyrep.system.applications;

import static io.lazyrep.system.applications.WireSession.bind;
import static io.lazyrep.system.applications.WireSession.execute;
import static io.lazyrep.system.applications.WireSession.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client keeps from an earlier moment has its meaning on one server, or is refused. */
class RetainedValuesTest {
  @RegisterExtension static final ReferenceAndClusters SERVERS = new ReferenceAndClusters();

  @Test
  void readsRelativeTimesAtParse() throws Exception {
    try (WireSessionPair sessions = openSessions()) {
      sessions.run("CREATE TYPE due AS ENUM ('now', 'today')");
      sessions.compare(
          parse(
              "mixed",
              """
              SELECT timestamptz 'now' < now(), 'NOW'::timestamp < localtimestamp,
                     'now'::text::timestamptz = now(), 'now', 'today'::due, $1::int,
                     date 'tomorrow' - date 'yesterday', upper('[today,tomorrow)'::daterange) - date 'today',
                     time 'now' IS NOT NULL, timestamp 'today 10:00' - timestamp 'today'
              """));
      sessions.run("PREPARE earlier (int) AS SELECT timestamptz 'now' < now(), 'now', $1");
      for (String replicaId : List.of("replica-1", "replica-2")) {
        sessions.moveTo(replicaId);
        assertThat(sessions.compare(bind("", "mixed", "7"), execute("", 0)))
            .contains("D t t t now today 7 2 1 t 10:00:00");
        assertThat(sessions.run("EXECUTE earlier (7)")).contains("D t now 7");
      }
    }
  }

  @Test
  void keepsWhatParseFixedAcrossRoutineInOnePipeline() throws Exception {
    try (WireSessionPair sessions = openSessions()) {
      sessions.run(
          "CREATE FUNCTION migrate() RETURNS void LANGUAGE plpgsql"
              + " AS 'BEGIN ALTER TABLE visits ALTER page TYPE bigint; END'",
          "CREATE FUNCTION relocate() RETURNS void LANGUAGE plpgsql"
              + " AS $$BEGIN SET TimeZone = 'Asia/Tokyo'; END$$");
      assertThat(runAround(sessions, "types", "SELECT page FROM visits", "SELECT migrate()"))
          .contains("E 0A000 RevalidateCachedQuery");
      assertThat(
              runAround(
                  sessions, "zone", "SELECT timestamptz '2030-01-01 00:00'", "SELECT relocate()"))
          .contains("D 2030-01-01 09:00:00+09");
      sessions.run("RESET TimeZone");
      assertThat(
              sessions.compare(
                  parse("before", "SELECT timestamptz '2030-01-01 00:00'"),
                  parse("", "SELECT relocate()"),
                  bind("", ""),
                  execute("", 0),
                  parse("after", "SELECT timestamptz '2030-01-01 00:00'"),
                  bind("", "before"),
                  execute("", 0),
                  bind("", "after"),
                  execute("", 0)))
          .containsSubsequence("D 2030-01-01 09:00:00+09", "D 2030-01-01 00:00:00+09");
    }
  }

  @Test
  void acceptsRowAddressOnlyInItsTransaction() throws Exception {
    try (WireSessionPair sessions = openSessions();
        WireSession session = openClusterSession()) {
      sessions.run("INSERT INTO visits VALUES (1), (2), (3)");
      run(session, "BEGIN");
      String address = run(session, "SELECT ctid FROM visits WHERE page = 2").get(1).substring(2);
      String deletion = "DELETE FROM visits WHERE ctid = '" + address + "' RETURNING page";
      assertThat(run(session, deletion)).contains("D 2");
      run(session, "ROLLBACK");
      assertRefused(run(session, deletion));
      assertRefused(run(session, "UPDATE visits SET page = 0 WHERE xmin = '7' RETURNING xmin"));
      assertThat(sessions.run("SELECT sum(page) FROM visits")).contains("D 6");
    }
  }

  @Test
  void refusesToReadCustomDefaultFromAfterLogin() throws Exception {
    try (WireSession session = openClusterSession()) {
      // Without a superuser, only the parameter of a loaded extension can get a default.
      String name = "pg_trgm.similarity_threshold";
      String query = "SELECT current_setting('" + name + "', true)";
      String alteration = "SELECT similarity('a', 'b'); ALTER ROLE CURRENT_USER ";
      run(session, "CREATE EXTENSION pg_trgm");
      assertThat(run(session, alteration + "SET " + name + " = 0.5")).contains("C ALTER ROLE");
      assertRefused(run(session, query));
      assertRefused(run(session, "SHOW " + name));
      run(
          session,
          "CREATE FUNCTION get_threshold() RETURNS text LANGUAGE sql AS $$" + query + "$$");
      assertRefused(run(session, "SELECT get_threshold()"));
      assertThat(run(session, "SET " + name + " = 0.7; " + query)).contains("D 0.7");
      try (WireSession later = openClusterSession()) {
        assertThat(run(later, query)).contains("D 0.5");
        run(later, alteration + "RESET " + name);
      }
    }
  }

  @Test
  void keepsSeedThatViewOrRoutineHasSet() throws Exception {
    try (WireSessionPair sessions = openSessions()) {
      sessions.run(
          "CREATE VIEW seeded AS SELECT setseed(0.25)::text",
          "CREATE FUNCTION seed() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); END'");
      for (String call : List.of("TABLE seeded", "SELECT seed()")) {
        sessions.run(call, "SELECT random()");
        assertThat(sessions.run("SELECT random()", "DISCARD ALL")).contains("C DISCARD ALL");
      }
    }
  }

  @Test
  void refusesSessionCommandsThatRoutineWouldLose() throws Exception {
    try (WireSession session = openClusterSession()) {
      assertRefused(run(session, "DO 'BEGIN DISCARD SEQUENCES; END'"));
      assertRefused(run(session, "DO $$BEGIN EXECUTE 'DEALLOCATE ' || 'ALL'; END$$"));
    }
    try (Connection connection = SERVERS.get(EngineKind.POSTGRES).connect()) {
      // The driver sends TimeZone in its startup message.
      assertThatThrownBy(() -> Sql.execute(connection, "SELECT set_config('TimeZone', NULL, true)"))
          .hasMessageContaining("startup parameter");
      assertThat(Sql.queryValue(connection, "SELECT set_config('work_mem', NULL, true)"))
          .isEqualTo(Sql.queryValue(connection, "SHOW work_mem"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"get_tenant(lower('A')) = VALUE", "is_tenant(VALUE)"})
  void keepsFoldedCallOfDomainInItsSession(String check) throws Exception {
    try (WireSessionPair sessions = openSessions();
        WireSession first = openClusterSession();
        WireSession second = openClusterSession()) {
      sessions.run(
          "CREATE FUNCTION get_tenant(text) RETURNS text LANGUAGE plpgsql IMMUTABLE"
              + " AS $$BEGIN RETURN current_setting('application_name'); END$$",
          "CREATE FUNCTION is_tenant(text) RETURNS boolean IMMUTABLE RETURN $1 = get_tenant('a')",
          "CREATE DOMAIN tenant AS text CHECK (" + check + ")");
      run(first, "SET lazyrep.replica = 'replica-1'; SET application_name = 'first'");
      run(second, "SET lazyrep.replica = 'replica-1'; SET application_name = 'second'");
      for (int count = 0; count < 5; count++) {
        assertThat(run(first, "SELECT 'first'::text::tenant")).contains("D first");
        assertThat(run(second, "SELECT 'second'::text::tenant")).contains("D second");
      }
      sessions.run("DROP DOMAIN tenant", "DROP FUNCTION is_tenant, get_tenant");
    }
  }

  private static List<String> runAround(
      WireSessionPair sessions, String name, String query, String call) throws IOException {
    return sessions.compare(
        parse(name, query),
        parse("", call),
        bind("", ""),
        execute("", 0),
        bind("", name),
        execute("", 0));
  }

  private static void assertRefused(List<String> replies) {
    assertThat(replies.get(0)).startsWith("E 0A000");
  }

  private static List<String> run(WireSession session, String sql) throws IOException {
    return session.exchange(List.of(WireSession.query(sql)));
  }

  private static WireSession openClusterSession() throws Exception {
    return new WireSession(SERVERS.get(EngineKind.POSTGRES).getSqlPort(1));
  }

  private static WireSessionPair openSessions() throws Exception {
    return SERVERS.openSessions(EngineKind.POSTGRES, "visits", "page int");
  }
}
