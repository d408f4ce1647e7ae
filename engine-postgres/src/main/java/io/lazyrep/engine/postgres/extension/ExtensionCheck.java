package io.lazyrep.engine.postgres.extension;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.ListedExtensions;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.replica.engine.EngineUnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Keeps a replica out of service if its server lacks an extension. See extensions.sql. */
public final class ExtensionCheck {
  private ExtensionCheck() {}

  /** Stores the configured list, and fails with {@link EngineUnavailableException} for a lack. */
  public static CompletableFuture<Void> checkServer(Connector connector, ClusterConfig cluster) {
    return connector.useSuperuserConnection(
        SessionSettings.createAgentSettings(),
        connection ->
            connection
                .query(
                    "SELECT lazyrep_internal.configure_extensions(string_to_array($1::text, ','))",
                    String.join(",", ListedExtensions.listNames(cluster)))
                .thenAccept(
                    problems -> {
                      if (!problems.rows().isEmpty()) {
                        throw new EngineUnavailableException(
                            problems.rows().stream()
                                .map(row -> row.getString(0))
                                .collect(Collectors.joining("; ")));
                      }
                    }));
  }
}
