package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that a session cannot set is no default of a role or the database either. */
class StoredDefaultTest extends SharedReplica {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DATABASE lazyrep SET default_transaction_isolation = 'serializable'",
        "ROLE lazyrep SET default_transaction_isolation = 'SERIALIZABLE'",
        "ROLE lazyrep IN DATABASE lazyrep SET standard_conforming_strings = no",
        "ROLE lazyrep SET client_encoding = 'Shift_JIS'"
      })
  void unsupportedDefaultIsRefused(String clause) {
    assertThat(session.run("ALTER " + clause).getSqlState()).isEqualTo("0A000");
  }

  @Test
  void existingUnsupportedDefaultsBlockNoRoleCommand() throws IOException {
    session.query("CREATE ROLE sales");
    session.query("CREATE ROLE billing");
    String assignment = "ALTER ROLE %s SET default_transaction_isolation = 'serializable';";
    BackendConnection superuser = replica.connectSuperuser();
    replica.await(
        () ->
            superuser.executeScript(
                assignment.formatted("sales")
                    + assignment.formatted("billing")
                    + "UPDATE lazyrep_internal.applied_shared_objects"
                    + " SET objects = lazyrep_internal.read_shared_objects()"));

    session.query("CREATE ROLE reports");
    assertThat(session.run(assignment.formatted("reports")).getSqlState()).isEqualTo("0A000");
    session.query("ALTER ROLE sales SET work_mem = '8MB'");
    session.query("ALTER ROLE sales RESET ALL");
    session.query("DROP ROLE sales, billing, reports");
  }

  @Test
  void storedSerializableIsRefusedUntilItIsReset() throws IOException {
    BackendConnection superuser = replica.connectSuperuser();
    replica.await(
        () ->
            superuser.executeScript(
                "ALTER ROLE lazyrep SET default_transaction_isolation = 'serializable'; COMMIT; CHECKPOINT"));
    replica.start();

    assertThat(session.run("SELECT 1").getSqlState()).isEqualTo("0A000");

    replica
        .openSession(Map.of("default_transaction_isolation", "repeatable read"))
        .query("ALTER ROLE lazyrep RESET default_transaction_isolation");
    assertThat(otherSession.query("SHOW transaction_isolation")).containsExactly("repeatable read");
  }
}
