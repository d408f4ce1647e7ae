package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code NOTIFY} calls no function and fires no trigger, so it is found in the statement text. */
public final class NotifyStatements {
  private static final Set<String> WORDS_BEFORE_STATEMENT =
      Set.of("begin", "then", "else", "loop", "do", "also", "instead");

  private static final int MAX_NESTING_DEPTH = 4;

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

  /** Returns the refusal of a routine, rule or DO block with a NOTIFY, which would be lost. */
  public static @Nullable SqlError findRefusal(String text) {
    List<Token> tokens = SqlLexer.tokenize(text);
    boolean definesCode =
        tokens.stream()
            .limit(4)
            .anyMatch(
                token ->
                    token.isWord("do")
                        || token.isWord("function")
                        || token.isWord("procedure")
                        || token.isWord("rule"));
    return definesCode && !tokens.get(0).isWord("comment") && containsNotify(tokens, 0)
        ? SqlError.ofUnsupported(
            "NOTIFY inside a routine, rule or DO block cannot be replicated",
            "Call pg_notify(channel, payload).")
        : null;
  }

  private static boolean containsNotify(List<Token> tokens, int depth) {
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.isWord("notify")
          && isStatementStart(tokens, index)
          && (index + 1 == tokens.size()
              || tokens.get(index + 1).isIdentifier()
              || tokens.get(index + 1).isSymbol("%"))) {
        return true;
      }
      if (token.type() == Token.Type.STRING
          && depth < MAX_NESTING_DEPTH
          && (depth == 0 || isDynamicSql(tokens, index))
          && containsNotify(SqlLexer.tokenize(token.value()), depth + 1)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isStatementStart(List<Token> tokens, int index) {
    if (index == 0) {
      return true;
    }
    Token previous = tokens.get(index - 1);
    return previous.isSymbol(";")
        || (previous.type() == Token.Type.WORD
            && WORDS_BEFORE_STATEMENT.contains(previous.value()));
  }

  /** Matches the string of {@code EXECUTE '...'} and of {@code EXECUTE format('...')}. */
  private static boolean isDynamicSql(List<Token> tokens, int index) {
    return tokens.subList(Math.max(0, index - 3), index).stream()
        .anyMatch(token -> token.isWord("execute"));
  }
}
