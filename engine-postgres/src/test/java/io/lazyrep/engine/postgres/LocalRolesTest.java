package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Chunks;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Roles and privileges that an operator creates directly on one server. */
class LocalRolesTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT builders TO deployer                   | REVOKE builders FROM deployer
          GRANT CREATE ON DATABASE lazyrep TO deployer | REVOKE CREATE ON DATABASE lazyrep FROM deployer
          GRANT CREATE ON DATABASE lazyrep TO PUBLIC   | REVOKE CREATE ON DATABASE lazyrep FROM PUBLIC
          ALTER ROLE deployer SUPERUSER                | ALTER ROLE deployer NOSUPERUSER
          """)
  void refusesDdlWithALocalPrivilege(String grant, String revoke) {
    String[] ddl = {"SET LOCAL ROLE deployer", "CREATE SCHEMA shop"};
    PAIR.commit(
        "CREATE ROLE builders; CREATE ROLE deployer ROLE lazyrep",
        "GRANT CREATE ON DATABASE lazyrep TO builders");
    PAIR.first.executeAsSuperuser(grant);
    try {
      assertThat(PAIR.getSqlState(ddl)).isEqualTo("0A000");
      // A later change of the same catalogs does not make the privilege one of the log.
      applyStatements(
          "SELECT lazyrep_internal.store_database_privilege('builders', 'lazyrep', 'TEMPORARY', false)");
      assertThat(PAIR.getSqlState(ddl)).isEqualTo("0A000");
    } finally {
      PAIR.first.executeAsSuperuser(revoke);
    }
    // The stored state of the first replica still has the revoked privilege.
    PAIR.commit(grant.startsWith("GRANT") ? grant : "GRANT builders TO deployer");
    PAIR.commit(ddl);
    assertThat(PAIR.queryRows("SELECT to_regnamespace('shop')")).containsExactly("shop");
    PAIR.commit(
        "DROP SCHEMA shop",
        "REVOKE ALL ON DATABASE lazyrep FROM builders, deployer",
        "REVOKE CREATE ON DATABASE lazyrep FROM PUBLIC",
        "DROP ROLE builders, deployer");
  }

  @Test
  void acceptsDdlOfAMemberOfAMonitoringRole() {
    // Since PostgreSQL 16, the owner has a membership in pg_monitor, which a REVOKE would remove.
    PAIR.commit("CREATE ROLE observers", "GRANT observers TO lazyrep");
    PAIR.first.executeAsSuperuser("GRANT pg_monitor TO observers");
    try {
      assertThat(PAIR.getSqlState("CREATE TABLE sales (id int)")).isEqualTo("00000");
    } finally {
      PAIR.first.executeAsSuperuser("REVOKE pg_monitor FROM observers");
      PAIR.commit("DROP ROLE observers");
    }
  }

  /** Formats 1 to 3 neither list the local roles of a step nor assign keys. */
  @Test
  void replaysAnOldLogThatNamesLocalRoles() {
    PAIR.commit("CREATE TABLE sales (id int)");
    PAIR.first.executeAsSuperuser("CREATE ROLE exporter LOGIN");
    PAIR.first.executeAsSuperuser("CREATE ROLE \"Audit \"\"Log\"\"\" LOGIN");
    applySteps(
        new Step.Ddl("{\"role\": \"lazyrep\"}", "GRANT SELECT ON public.sales TO exporter"),
        new Step.AgentStatement("CREATE ROLE readers; GRANT readers TO \"Audit \"\"Log\"\"\""));

    assertThat(
            PAIR.second.queryRows(
                "SELECT has_table_privilege('exporter', 'sales', 'SELECT'), rolcanlogin,"
                    + " pg_has_role('Audit \"Log\"', 'readers', 'MEMBER')"
                    + " FROM pg_roles WHERE rolname = 'exporter'"))
        .containsExactly("t|f|t");
    assertThat(PAIR.second.computeChecksums())
        .containsKey("role readers (definition)")
        .doesNotContainKey("role exporter (definition)");
    applyStatements("DROP OWNED BY exporter; DROP ROLE readers, exporter, \"Audit \"\"Log\"\"\"");
  }

  @Test
  void replaysAnOldLargeTransactionThatNamesALocalRole() {
    PAIR.commit("CREATE TABLE sales (id int)");
    PAIR.first.executeAsSuperuser("CREATE ROLE archiver LOGIN");
    byte[] chunk =
        Chunks.encodeChunk(
            List.of(
                new Step.Ddl(
                    "{\"role\": \"lazyrep\"}", "GRANT SELECT ON public.sales TO archiver")));
    applyChanges(
        false, new LargeRecord.Part(1, 0, LargeRecord.End.TRANSACTION, false, chunk).encode());
    applyChanges(true, new LargeRecord.Commit(1, new Changes(List.of()).encode()).encode());

    assertThat(
            PAIR.second.queryRows(
                "SELECT has_table_privilege('archiver', 'sales', 'SELECT'), rolcanlogin"
                    + " FROM pg_roles WHERE rolname = 'archiver'"))
        .containsExactly("t|f");
    applyStatements("DROP OWNED BY archiver; DROP ROLE archiver");
  }

  private static void applyStatements(String script) {
    applySteps(new Step.AgentStatement(script));
  }

  private static void applySteps(Step... steps) {
    applyChanges(true, new Changes(List.of(steps)).encode());
  }

  private static void applyChanges(boolean changesSchema, byte[] changes) {
    Writeset writeset = new Writeset(0, changesSchema, List.of(), List.of(), changes);
    PAIR.apply(PAIR.first, List.of(writeset));
    PAIR.apply(PAIR.second, List.of(writeset));
  }
}
