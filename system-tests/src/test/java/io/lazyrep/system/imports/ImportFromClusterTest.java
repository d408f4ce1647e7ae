package io.lazyrep.system.imports;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The way to a new major version of PostgreSQL. */
class ImportFromClusterTest {
  @Test
  void copiesRowsSequencesAndRolesThroughADispatcher() throws SQLException {
    try (TestCluster source = startCluster();
        TestCluster target = startCluster()) {
      source.execute(
          "CREATE TABLE fans (id serial PRIMARY KEY, name text)",
          "INSERT INTO fans (name) VALUES ('a'), ('b')",
          "CREATE ROLE reader; GRANT SELECT ON fans TO reader",
          "CREATE TABLE secrets (id int PRIMARY KEY)",
          "ALTER TABLE secrets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");

      String from = "--from=postgresql://lazyrep@" + source.getSqlAddresses().get(0) + "/lazyrep";
      assertThat(target.runOnDirectory("import", from, "--check").stdout())
          .contains(
              "cannot be replicated: row security applies to role lazyrep on table public.secrets");
      source.execute("ALTER ROLE lazyrep BYPASSRLS");
      assertThat(target.runOnDirectory("import", from).requireSuccess())
          .contains("equal      table public.fans: 2 rows")
          .doesNotContain("lazyrep_");

      try (Connection sourceConnection = source.connect();
          Connection connection = target.connect()) {
        String inheritanceQuery = "SELECT pg_has_role('reader', 'USAGE')";
        // A membership has no INHERIT option before version 16.
        if (connection.getMetaData().getDatabaseMajorVersion() >= 16) {
          assertThat(Sql.queryValue(connection, inheritanceQuery))
              .isEqualTo(Sql.queryValue(sourceConnection, inheritanceQuery));
        }
        Sql.execute(connection, "INSERT INTO fans (name) VALUES ('c'); SET ROLE reader");
        assertThat(Sql.queryColumn(connection, "SELECT id || name FROM fans ORDER BY id"))
            .containsExactly("1a", "2b", "3c");
      }
    }
  }

  private static TestCluster startCluster() {
    return TestCluster.builder(EngineKind.POSTGRES)
        .certifiers(1)
        .replicas(1)
        .dispatchers(1)
        .start();
  }
}
