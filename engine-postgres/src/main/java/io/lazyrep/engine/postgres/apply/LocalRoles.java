package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The applier's calls of {@code local-roles.sql}. */
final class LocalRoles {
  /** The error has no field for the name. The server's {@code lc_messages} is {@code C}. */
  private static final Pattern MISSING_ROLE =
      Pattern.compile("(?:42704|22023): role \"(.+)\" does not exist", Pattern.DOTALL);

  private LocalRoles() {}

  static void enqueueConfiguration(BackendConnection connection, ClusterConfig cluster) {
    connection.enqueue(
        "SELECT lazyrep_internal.configure_role_adoption($1::boolean)",
        !cluster.get(PostgresSettings.ATTACHED_REPLICAS).isBlank());
    // The old roles have their keys only now.
    connection.enqueue("SELECT lazyrep_internal.derive_old_ids(false)");
  }

  /** Returns the name of the role whose absence has caused {@code failure}, or null. */
  static @Nullable String findMissingRole(Throwable failure) {
    if (!(Futures.unwrap(failure) instanceof PostgresException error)) {
      return null;
    }
    Matcher matcher = MISSING_ROLE.matcher(String.valueOf(error.getMessage()));
    return matcher.matches() ? matcher.group(1) : null;
  }

  /** Returns a future of whether {@code roleName} was created, as a local role without login. */
  static CompletableFuture<Boolean> createRole(BackendConnection connection, String roleName) {
    return connection
        .query("SELECT lazyrep_internal.create_unlisted_role($1::text::name)", roleName)
        .thenApply(result -> result.getOnlyRow().getBoolean(0));
  }
}
