package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.session.ClientSettings;
import java.util.stream.Stream;

/**
 * Suspends the client's {@code statement_timeout} for the statements that do the work of its {@code
 * COMMIT}. The server disables that timer before a commit. No assignment is journaled.
 */
final class StatementTimeouts {
  private static final String SUSPEND =
      """
      SELECT pg_catalog.lazyrep_set_config(
        'lazyrep_internal.statement_timeout', pg_catalog.current_setting('statement_timeout'), true),
        pg_catalog.lazyrep_set_config('statement_timeout', '0', true)
      """;

  /** A deferred trigger can have assigned another value. */
  private static final String RESUME =
      """
      SELECT pg_catalog.lazyrep_set_config(
        'statement_timeout', pg_catalog.current_setting('lazyrep_internal.statement_timeout', true), true)
      WHERE pg_catalog.current_setting('statement_timeout') OPERATOR(pg_catalog.=) '0'
      """;

  private StatementTimeouts() {}

  /** Whether a transaction can start with a timeout. */
  static boolean hasTimeout(ClientSettings settings) {
    return Stream.concat(
            settings.getValues().keySet().stream(),
            settings.getLogin().defaults().keySet().stream())
        .anyMatch("statement_timeout"::equalsIgnoreCase);
  }

  static void enqueueSuspension(BackendConnection connection) {
    connection.enqueue(SUSPEND);
  }

  /** Must precede a query that reads the session's settings. */
  static void enqueueResumption(BackendConnection connection) {
    connection.enqueue(RESUME);
  }
}
