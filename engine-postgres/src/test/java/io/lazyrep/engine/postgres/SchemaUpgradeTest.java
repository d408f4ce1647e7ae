package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SchemaInstaller;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts on the agent's SQL objects of each earlier format. {@code schema-N.sql.gz} is the script
 * that the release with format N installed.
 */
class SchemaUpgradeTest {
  /** pg_dump prints the privileges that differ from the initial ones. */
  private static final String LIST_OBJECTS =
      """
      SELECT concat_ws(' ', p.oid::regprocedure, proacl, 'initial', initprivs,
        md5(regexp_replace(pg_get_functiondef(p.oid), '[0-9a-f]{64}', 'secret hash', 'g')))
      FROM pg_proc p LEFT JOIN pg_init_privs ON (classoid, objoid) = (p.tableoid, p.oid)
      WHERE prokind <> 'a' AND (p.oid >= 16384 OR proname ~ '^lazyrep')
      UNION ALL
      SELECT concat_ws(' ', c.oid::regclass, md5(pg_get_viewdef(c.oid)), relacl, 'initial', initprivs,
        ARRAY(SELECT attname || ' ' || atttypid::regtype FROM pg_attribute
          WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY 1))
      FROM pg_class c LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (c.tableoid, c.oid, 0)
      WHERE relnamespace <> 'pg_toast'::regnamespace
      """;

  private static List<String> expectedObjects = List.of();

  @BeforeAll
  static void listObjectsOfNewDatabase(@TempDir Path directory) throws Exception {
    try (TestPostgres postgres = new TestPostgres(directory)) {
      expectedObjects = installAndListObjects(postgres);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void installsTheObjectsOfANewDatabase(int formatVersion, @TempDir Path directory)
      throws Exception {
    try (TestPostgres postgres = new TestPostgres(directory)) {
      installFormat(postgres, formatVersion);

      List<String> objects = installAndListObjects(postgres);
      assertThat(expectedObjects)
          .isNotEmpty()
          .filteredOn(object -> !objects.contains(object))
          .isEmpty();
    }
  }

  @Test
  void migratesTheIdentityTriggersOfFormat4(@TempDir Path directory) throws Exception {
    try (TestPostgres postgres = new TestPostgres(directory)) {
      BackendConnection connection = installFormat(postgres, 4);
      postgres.await(
          () ->
              connection.executeScript(
                  """
                  CREATE TABLE public.orders (id int GENERATED ALWAYS AS IDENTITY);
                  SELECT lazyrep_internal.install_identity_triggers('public.orders'::regclass, true)
                  """));
      assertThat(listTriggerFunctions(postgres, connection))
          .containsExactly("replace_identity", "replace_identity");

      List<String> objects = installAndListObjects(postgres);
      assertThat(listTriggerFunctions(postgres, connection))
          .containsExactlyInAnyOrder("lease_identity_values", "lease_identity_values on TRUNCATE");
      assertThat(objects)
          .filteredOn(object -> object.contains("identit") || object.contains("refresh_storage"))
          .isSubsetOf(expectedObjects);
    }
  }

  private static List<String> listTriggerFunctions(
      TestPostgres postgres, BackendConnection connection) {
    String sql =
        """
        SELECT proname || CASE WHEN tgtype & 32 <> 0 THEN ' on TRUNCATE' ELSE '' END
        FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
        WHERE tgrelid = 'public.orders'::regclass AND tgname ~ 'identity'
        """;
    return postgres.await(() -> connection.query(sql)).rows().stream()
        .map(row -> row.getString(0))
        .toList();
  }

  private static BackendConnection installFormat(TestPostgres postgres, int formatVersion)
      throws IOException {
    String script = readScript(formatVersion);
    Connector connector = postgres.createConnector("lazyrep");
    postgres.await(
        () -> SchemaInstaller.createDatabase(connector, TestPostgres.createCluster(Map.of())));
    BackendConnection connection =
        postgres.await(
            () -> connector.connectAsSuperuser(SessionSettings.createApplierSettings(100)));
    postgres.await(() -> connection.executeScript(script));
    return connection;
  }

  private static List<String> installAndListObjects(TestPostgres postgres) {
    // A view calls the replacement of a built-in function only from the second start on.
    postgres.openApplierConnection();
    BackendConnection connection = postgres.openApplierConnection();
    return postgres.await(() -> connection.query(LIST_OBJECTS)).rows().stream()
        .map(row -> row.getString(0))
        .toList();
  }

  private static String readScript(int formatVersion) throws IOException {
    String name = "schema-" + formatVersion + ".sql.gz";
    try (InputStream input =
        new GZIPInputStream(
            Objects.requireNonNull(SchemaUpgradeTest.class.getResourceAsStream(name), name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
