package io.lazyrep.engine.postgres.schema;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.engine.EngineUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps a replica out of service if its data was ordered by another collation than it has now:
 * after a library upgrade, or a copy from a machine with other libraries. See also collations.sql.
 */
public final class CollationCheck {
  private static final String LIST_REBUILDS =
      """
      SELECT format('SELECT lazyrep_internal.rebuild_index(%L::oid)', indexrelid)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE indrelid >= '16384' AND relkind = 'i' AND relpersistence <> 't' AND indisvalid""";

  private CollationCheck() {}

  /** Fails with {@link EngineUnavailableException} unless the database can be used. */
  public static CompletableFuture<Void> checkDatabase(Connector connector, ClusterConfig cluster) {
    return connector
        .connectAsSuperuser(SessionSettings.createAgentSettings())
        .thenCompose(
            connection ->
                checkLocale(connection, cluster)
                    .thenCompose(checked -> checkVersions(connection, cluster))
                    .whenComplete((done, failure) -> connection.close()));
  }

  private static CompletableFuture<Void> checkLocale(
      BackendConnection connection, ClusterConfig cluster) {
    return connection
        .query("SELECT collation_name, ctype_name FROM lazyrep_internal.database_locale")
        .thenAccept(
            result -> {
              Row row = result.getOnlyRow();
              DatabaseLocale actual = new DatabaseLocale(row.getString(0), row.getString(1));
              DatabaseLocale expected = DatabaseLocale.findConfigured(cluster).orElse(actual);
              if (!expected.isEquivalentTo(actual)) {
                throw new EngineUnavailableException(
                    "the database was created with %s, which cannot change to %s"
                        .formatted(actual, expected));
              }
            });
  }

  private static CompletableFuture<Void> checkVersions(
      BackendConnection connection, ClusterConfig cluster) {
    return connection
        .query(
            """
            SELECT format('%s has version %s, and the data was ordered with %s', name, library_version, recorded_version),
              refresh_statement
            FROM lazyrep_internal.used_collations WHERE recorded_version <> library_version""")
        .thenCompose(
            changes -> {
              if (changes.rows().isEmpty()) {
                return CompletableFuture.completedFuture(null);
              } else if (!cluster.get(PostgresSettings.ACCEPT_COLLATION_VERSIONS)) {
                throw new EngineUnavailableException(
                    changes.rows().stream()
                            .map(row -> row.getString(0))
                            .collect(Collectors.joining("; "))
                        + ". Install the earlier library, or see "
                        + PostgresSettings.ACCEPT_COLLATION_VERSIONS.key());
              }
              List<String> statements = new ArrayList<>();
              return connection
                  .query(LIST_REBUILDS)
                  .thenCompose(
                      rebuilds -> {
                        rebuilds.rows().forEach(row -> statements.add(row.getString(0)));
                        changes.rows().forEach(row -> statements.add(row.getString(1)));
                        return Futures.forEachInOrder(statements, connection::executeScript);
                      });
            });
  }
}
