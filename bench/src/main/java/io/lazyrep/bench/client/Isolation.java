package io.lazyrep.bench.client;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Locale;

/** The isolation level that a session requests. lazyrep raises weaker levels to repeatable read. */
public enum Isolation {
  READ_COMMITTED(Connection.TRANSACTION_READ_COMMITTED),
  REPEATABLE_READ(Connection.TRANSACTION_REPEATABLE_READ),
  SERIALIZABLE(Connection.TRANSACTION_SERIALIZABLE);

  private final int jdbcLevel;

  Isolation(int jdbcLevel) {
    this.jdbcLevel = jdbcLevel;
  }

  /** Sets the level only if it differs, so that a session on lazyrep has no setting to replay. */
  void applyTo(Connection connection) throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SHOW transaction_isolation")) {
      if (!rows.next() || !rows.getString(1).equalsIgnoreCase(name().replace('_', ' '))) {
        connection.setTransactionIsolation(jdbcLevel);
      }
    }
  }

  /** Returns the command line spelling. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
