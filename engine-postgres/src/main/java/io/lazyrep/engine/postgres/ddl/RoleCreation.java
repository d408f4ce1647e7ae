package io.lazyrep.engine.postgres.ddl;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.TokenCursor;

/** Gives a new role its id from the log. {@code CREATE ROLE} fires no event trigger for that. */
public final class RoleCreation {
  private RoleCreation() {}

  /** Must follow the execution of the DDL statement {@code text}. */
  public static void writeRenumbering(
      String text, BackendConnection connection, ReplyHandler handler) {
    TokenCursor cursor = new TokenCursor(SqlLexer.tokenize(text, 2));
    if (cursor.accept("create") && cursor.acceptAny("role", "user", "group")) {
      connection.writeInternalStatement("SELECT lazyrep_internal.renumber_new_roles()", handler);
    }
  }
}
