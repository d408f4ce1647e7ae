package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Locale;

/**
 * Refuses the statements that change a whole server. A replica runs every statement in a
 * transaction, so PostgreSQL would blame a transaction block that the client has not opened.
 */
final class ServerCommands {
  private ServerCommands() {}

  static void requireSupported(List<Token> tokens) {
    CommandCursor cursor = new CommandCursor(tokens);
    if (cursor.accept("alter", "system")) {
      throw createRefusal(
          tokens,
          "each replica has its own server",
          "Use ALTER DATABASE ... SET, or the settings in lazyrep.toml.");
    } else if (!cursor.acceptAny("create", "drop")) {
      return;
    }
    if (cursor.accept("database")) {
      throw createRefusal(
          tokens,
          "a cluster has exactly one database",
          "Use the database of this connection, with CREATE SCHEMA and DROP SCHEMA to separate or"
              + " delete data. A second database, such as one for tests, needs a second cluster.");
    } else if (cursor.accept("tablespace")) {
      throw createRefusal(
          tokens, "each replica keeps all data in its data directory", "Omit the tablespace.");
    } else if (cursor.accept("subscription")) {
      throw createRefusal(
          tokens,
          "its rows would reach only one replica",
          "Use lazyrep import to copy a database.");
    }
  }

  private static SqlErrorException createRefusal(
      List<Token> tokens, String cause, String alternative) {
    String name = (tokens.get(0).value() + " " + tokens.get(1).value()).toUpperCase(Locale.ROOT);
    return new SqlErrorException(
        SqlError.ofUnsupported(name + " is not supported, because " + cause, alternative));
  }
}
