package io.lazyrep.engine.postgres.calls;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** {@code NOTIFY} calls no function and fires no trigger, so it is found in the statement text. */
public final class NotifyStatements {
  private NotifyStatements() {}

  /** Writes the {@code pg_notify} call that captures a NOTIFY, behind that statement. */
  public static void writeCapture(String text, BackendConnection connection, ReplyHandler handler) {
    List<Token> tokens =
        SqlLexer.tokenize(text).stream()
            .filter(token -> token.type() != Token.Type.SYMBOL)
            .toList();
    // The server has rejected any other form, and skips this call.
    String channel = tokens.size() > 1 ? tokens.get(1).value() : "";
    String payload = tokens.size() > 2 ? tokens.get(2).value() : "";
    connection.writeInternalStatement(
        "SELECT pg_catalog.pg_notify($1::pg_catalog.text::pg_catalog.name::pg_catalog.text, $2::pg_catalog.text)",
        handler,
        channel.getBytes(StandardCharsets.ISO_8859_1),
        payload.getBytes(StandardCharsets.ISO_8859_1));
  }
}
