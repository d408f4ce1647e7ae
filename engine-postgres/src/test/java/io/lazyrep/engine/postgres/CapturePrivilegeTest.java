package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapturePrivilegeTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2BP01 | DROP TRIGGER lazyrep_capture_row ON t
          42501 | ALTER TABLE t DISABLE TRIGGER ALL
          42501 | SET session_replication_role = replica
          42501 | INSERT INTO lazyrep_internal.events (kind) VALUES ('Q')
          42501 | SELECT lazyrep_internal.record_agent_statement('SELECT 1')
          42501 | SELECT lazyrep_internal.extract_rows('guess')
          42501 | SELECT lazyrep_internal.seal_transaction(NULL, 99, 0)
          42501 | GRANT pg_execute_server_program TO lazyrep
          0A000 | DO $$ BEGIN SET LOCAL lazyrep_internal.is_agent = off; INSERT INTO t VALUES (1); END $$
          """)
  void clientCannotEvadeOrForgeCapture(String sqlState, String statement) {
    PAIR.commit("CREATE TABLE t (id int)");
    assertThat(PAIR.getSqlState(statement)).isEqualTo(sqlState);
  }

  @Test
  void disablingUserTriggersKeepsCapture() {
    PAIR.commit("CREATE TABLE t (id int)", "ALTER TABLE t DISABLE TRIGGER USER");
    PAIR.commit("INSERT INTO t VALUES (1)");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1");
  }

  @Test
  void checkThatIsWronglyDeclaredImmutableDoesNotStopApply() {
    PAIR.commit(
        """
        CREATE FUNCTION is_open() RETURNS bool IMMUTABLE LANGUAGE plpgsql
          AS $$ BEGIN RETURN current_setting('app.state') = 'open'; END $$""",
        "CREATE TABLE t (id int CHECK (id < 0 OR is_open()))");
    PAIR.commit("SET LOCAL app.state = 'open'", "INSERT INTO t VALUES (1)");
    assertThat(PAIR.queryRows("TABLE t")).containsExactly("1");
    assertThat(PAIR.queryRows("SELECT relchecks FROM pg_class WHERE relname = 't'"))
        .containsExactly("1");
  }

  @Test
  void keyDerivationReadsNoImageAsANewerType() {
    PAIR.commit(
        "CREATE DOMAIN checked AS text CHECK (1 / length(VALUE) >= 0)",
        "CREATE TABLE t (name text, note text)",
        "CREATE UNIQUE INDEX ON t (lower(name))");
    TestPostgres server = PAIR.first.server;
    BackendConnection applier =
        server.await(
            () -> PAIR.first.connector.connectAsSuperuser(SessionSettings.createAgentSettings()));
    String change =
        "SELECT lazyrep_internal.exclude_row_type_readers(); ALTER TABLE public.t ALTER note TYPE ";
    // The change waits for the client's rollback, and the catalog does not learn of it.
    Runnable queueChange =
        () -> {
          server.getEventLoop().execute(() -> applier.executeScript(change + "public.checked"));
          while (PAIR.first
              .queryRows("SELECT 1 FROM pg_lock_status() WHERE NOT granted")
              .isEmpty()) {
            PAIR.first.execute("SELECT pg_sleep(0.01)");
          }
        };
    // The domain's check, which the superuser must not run, would reject the empty note.
    assertThatThrownBy(() -> PAIR.first.capture(queueChange, "INSERT INTO t VALUES ('a', '')"))
        .hasMessageStartingWith("40001");
    server.await(() -> applier.executeScript(change + "text").thenRun(applier::close));
  }

  @Test
  void applierRunsClientCodeAsTheOwner() {
    PAIR.commit(
        """
        CREATE FUNCTION get_users(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN current_user || '' '' || session_user; END'""",
        "CREATE DOMAIN checked AS int CHECK (get_users(VALUE) = 'lazyrep lazyrep')",
        "CREATE TABLE as_binary (id int PRIMARY KEY, users text GENERATED ALWAYS AS (get_users(id)) STORED)",
        "CREATE TABLE as_text (id checked PRIMARY KEY)",
        "ALTER TABLE as_text ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE POLICY tenant ON as_text USING (current_setting('app.tenant', true) = 'a')");
    PAIR.commit(
        "SET LOCAL app.tenant = 'a'",
        "INSERT INTO as_binary VALUES (1)",
        "INSERT INTO as_text VALUES (1)");
    assertThat(PAIR.queryRows("TABLE as_binary")).containsExactly("1|lazyrep lazyrep");
    assertThat(PAIR.queryRows("TABLE as_text")).isEmpty();
    assertThat(PAIR.second.computeChecksums().get("public.as_text")).startsWith("1:");
  }
}
