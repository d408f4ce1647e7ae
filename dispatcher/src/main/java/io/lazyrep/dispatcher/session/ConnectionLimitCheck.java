package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.pgwire.WireFormat;

/** Enforces a role's {@code CONNECTION LIMIT} across all dispatchers. */
final class ConnectionLimitCheck {
  private ConnectionLimitCheck() {}

  /**
   * Closes {@code connection} or runs {@code continuation}. The new session must already be listed,
   * so that of two concurrent logins at least one counts the other.
   */
  static Cancellable checkLimit(
      SqlServer server, ClientConnection connection, String user, Runnable continuation) {
    return Handshake.fetchCredentials(
        server,
        connection,
        WireFormat.decodeUtf8(user),
        credentials -> {
          if (credentials
              .filter(Credentials::hasConnectionLimit)
              .filter(role -> role.sessionCount() > role.connectionLimit())
              .isPresent()) {
            connection.close(
                SqlError.of("53300", "too many connections for role " + Identifiers.quote(user)));
          } else {
            connection.getGuard().execute(continuation);
          }
        });
  }
}
