package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.execution.Credentials;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.activity.SessionDirectory;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads what decides whether a role can log in. A local role cannot, on any replica. */
final class CredentialLookup {
  private static final String QUERY =
      """
      SELECT rolpassword, role_key, coalesce(isfinite(rolvaliduntil), false),
        (SELECT rolconnlimit FROM pg_roles r WHERE r.oid = login_roles.oid)
      FROM lazyrep_internal.login_roles JOIN lazyrep_internal.role_keys USING (oid)
      WHERE convert_to(rolname, 'UTF8') = $1
      """;

  private CredentialLookup() {}

  /** {@code connection} is a superuser's. The result is empty if {@code user} cannot log in. */
  static CompletableFuture<Optional<Credentials>> fetchCredentials(
      BackendConnection connection, SessionDirectory directory, String user) {
    return connection
        .query(QUERY, (Object) user.getBytes(StandardCharsets.UTF_8))
        .thenCompose(
            result ->
                result.rows().isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : addSessionCount(result.getOnlyRow(), directory).thenApply(Optional::of));
  }

  private static CompletableFuture<Credentials> addSessionCount(
      Row row, SessionDirectory directory) {
    String roleKey = row.getString(1);
    int connectionLimit = row.getInt(3);
    CompletableFuture<Long> sessionCount = new CompletableFuture<>();
    if (connectionLimit < 0) {
      sessionCount.complete(0L);
    } else {
      directory.listSessions(
          0,
          result ->
              sessionCount.complete(
                  result.sessions().stream()
                      .filter(session -> session.user().equals(roleKey))
                      .count()));
    }
    return sessionCount.thenApply(
        count ->
            new Credentials(
                row.getString(0), roleKey, row.getBoolean(2), connectionLimit, count.intValue()));
  }
}
