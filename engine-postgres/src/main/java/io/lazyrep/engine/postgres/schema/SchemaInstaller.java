package io.lazyrep.engine.postgres.schema;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Creates the replicated database with its owner, and installs the agent's SQL objects in it. */
public final class SchemaInstaller {
  private static final List<String> SCRIPTS =
      List.of(
          "base.sql",
          "secret.sql",
          "images.sql",
          "scan.sql",
          "visibility-maps.sql",
          "collations.sql",
          "capture.sql",
          "roles.sql",
          "local-roles.sql",
          "pending-indexes.sql",
          "footprint.sql",
          "ddl-checks.sql",
          "row-addresses.sql",
          "bulk-copy.sql",
          "side-effects.sql",
          "repeatability.sql",
          "index-builds.sql",
          "invalid-indexes.sql",
          "value-checks.sql",
          "ddl-replay.sql",
          "temporary-names.sql",
          "ddl-work.sql",
          "ddl-capture.sql",
          "row-locks.sql",
          "extract.sql",
          "trace.sql",
          "apply.sql",
          "ids/renumber-trees.sql",
          "ids/renumber.sql",
          "ids/renumber-arrays.sql",
          "ids/objects.sql",
          "ids/capture.sql",
          "ids/replay.sql",
          "ids/legacy.sql",
          "ids/upgrade.sql",
          "ids/indexes.sql",
          "index-changes.sql",
          "clustered-index.sql",
          "lanes.sql",
          "parts.sql",
          "session.sql",
          "agent-calls.sql",
          "tcn.sql",
          "old-identity.sql",
          "sequences.sql",
          "native-leases.sql",
          "identity.sql",
          "sequence-reads.sql",
          "deferred-triggers.sql",
          "transaction-ids.sql",
          "exported-snapshots.sql",
          "activity.sql",
          "client-context.sql",
          "held-cursors.sql",
          "in-place.sql",
          "extensions.sql",
          "statement-statistics.sql",
          "monitoring.sql",
          "slots.sql",
          "publications.sql",
          "function-guards.sql",
          "rebind-calls.sql",
          "activate.sql");

  /**
   * The events table is mostly dead rows, so its statistics would suggest a sequential scan.
   * Planning each call would cost more than running it.
   */
  private static final String EVENT_PLANNER_SETTINGS =
      "SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan";

  /** pg_dump forbids non-system views, such as the agent's. Older minor versions lack the name. */
  private static final String ALLOW_VIEWS = " SET restrict_nonsystem_relation_kind = ''";

  private SchemaInstaller() {}

  /** Creates the database and its owner unless they exist. An interrupted call can be repeated. */
  public static CompletableFuture<Void> createDatabase(Connector connector, ClusterConfig cluster) {
    return connector
        .connectAsSuperuser(Map.of("database", "postgres"))
        .thenCompose(
            connection ->
                connection
                    .query("SELECT FROM pg_database WHERE datname = $1::name", cluster.database())
                    .thenCompose(
                        existing ->
                            Futures.forEachInOrder(
                                existing.rows().isEmpty()
                                    ? listCreateStatements(cluster)
                                    : List.of(),
                                connection::executeScript))
                    .whenComplete((done, failure) -> connection.close()));
  }

  private static List<String> listCreateStatements(ClusterConfig cluster) {
    String owner = SqlText.quoteIdentifier(cluster.owner());
    return List.of(
        "DROP ROLE IF EXISTS " + owner,
        "CREATE ROLE %s LOGIN CREATEROLE PASSWORD %s"
            .formatted(owner, SqlText.quoteLiteral(cluster.ownerVerifier())),
        "CREATE DATABASE %s OWNER %s %s"
            .formatted(
                SqlText.quoteIdentifier(cluster.database()),
                owner,
                DatabaseLocale.formatCreateOptions(cluster)));
  }

  /** Runs the scripts in one transaction. The extraction functions then require {@code secret}. */
  public static CompletableFuture<Void> installObjects(
      BackendConnection connection, byte[] secret) {
    return connection
        .query("SELECT current_setting('restrict_nonsystem_relation_kind', true) IS NOT NULL")
        .thenCompose(result -> runScripts(connection, secret, result.getOnlyRow().getBoolean(0)));
  }

  private static CompletableFuture<Void> runScripts(
      BackendConnection connection, byte[] secret, boolean canRestrictViews) {
    String outputSettings =
        SessionSettings.OUTPUT.entrySet().stream()
            .map(entry -> "SET " + entry.getKey() + " = " + SqlText.quoteLiteral(entry.getValue()))
            .collect(Collectors.joining(" ", "SET search_path = pg_catalog, pg_temp ", ""));
    String script =
        readScripts(SCRIPTS)
            .replace("@OUTPUT_SETTINGS@", outputSettings)
            .replace("@EVENT_PLANNER_SETTINGS@", EVENT_PLANNER_SETTINGS + "@ALLOW_VIEWS@")
            .replace("@ALLOW_VIEWS@", canRestrictViews ? ALLOW_VIEWS : "")
            .replace("'@SECRET_HASH@'", "pg_catalog.decode('" + hashSecret(secret) + "', 'hex')");
    return connection
        .executeScript(script)
        .thenCompose(
            installed ->
                connection.executeScript("SELECT lazyrep_internal.stop_outdated_vacuums()"))
        .thenAccept(result -> {});
  }

  private static String hashSecret(byte[] secret) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(secret));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has SHA-256", exception);
    }
  }

  private static String readScripts(List<String> names) {
    return names.stream().map(SchemaInstaller::readScript).collect(Collectors.joining("\n"));
  }

  private static String readScript(String name) {
    try (InputStream input = SchemaInstaller.class.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(input, name).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
