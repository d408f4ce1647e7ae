package io.lazyrep.engine.postgres.ddl;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The option {@code BYPASSRLS} or {@code NOBYPASSRLS} of a role command. The server would refuse it
 * for the database's owner, so the command runs without it, and a function of roles.sql follows.
 */
public record BypassRlsOption(Token role, Token option) {
  private static final int MAX_TOKEN_COUNT = 1000;

  /** The words that precede a role's name in the options. */
  private static final Set<String> LIST_WORDS = Set.of("role", "group", "user", "admin");

  private static final Set<String> SPECIAL_ROLES =
      Set.of("current_role", "current_user", "session_user");

  /** Returns null unless {@code text} is a role command that needs the function. */
  public static @Nullable BypassRlsOption findOption(String text) {
    TokenCursor cursor = new TokenCursor(SqlLexer.tokenize(text, MAX_TOKEN_COUNT));
    boolean isCreation = cursor.isAt("create");
    if (!cursor.acceptAny("create", "alter") || !cursor.acceptAny("role", "user", "group")) {
      return null;
    }
    Token role = cursor.acceptToken();
    if (role == null
        || !role.isIdentifier()
        || cursor.acceptAny("set", "reset", "rename", "for", "if")
        || cursor.isAt("in", "database")) {
      return null;
    }
    List<Token> options = new ArrayList<>();
    boolean isName = false;
    for (Token token = cursor.acceptToken(); token != null; token = cursor.acceptToken()) {
      if (!isName && (token.isWord("bypassrls") || token.isWord("nobypassrls"))) {
        options.add(token);
      }
      isName = !isName && (token.isSymbol(",") || LIST_WORDS.stream().anyMatch(token::isWord));
    }
    // The server rejects a repeated option, and needs no privilege for the default of a new role.
    return options.size() != 1 || (isCreation && options.get(0).isWord("nobypassrls"))
        ? null
        : new BypassRlsOption(role, options.get(0));
  }

  /** Spaces replace the option, so that error positions stay right. */
  public static String removeOption(String text) {
    BypassRlsOption found = findOption(text);
    if (found == null) {
      return text;
    }
    int start = found.option.start();
    int end = found.option.end();
    return text.substring(0, start) + " ".repeat(end - start) + text.substring(end);
  }

  /** Writes the call that applies the option, behind its command. */
  public void writeCall(BackendConnection connection, ReplyHandler handler) {
    boolean isGranted = option.isWord("bypassrls");
    if (SPECIAL_ROLES.stream().anyMatch(role::isWord)) {
      connection.writeInternalStatement(
          "SELECT lazyrep_internal.set_bypassrls(" + role.value() + ", $1)", handler, isGranted);
    } else {
      connection.writeInternalStatement(
          "SELECT lazyrep_internal.set_bypassrls($1::pg_catalog.text::pg_catalog.name, $2)",
          handler,
          role.value().getBytes(StandardCharsets.ISO_8859_1),
          isGranted);
    }
  }
}
