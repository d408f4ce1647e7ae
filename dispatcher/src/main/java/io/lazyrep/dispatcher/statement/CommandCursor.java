package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cursor of the dispatcher's own commands, which reports syntax errors as PostgreSQL does. */
final class CommandCursor extends TokenCursor {

  CommandCursor(List<Token> tokens) {
    super(tokens);
  }

  @Nullable String acceptIdentifier() {
    return peek(0).isIdentifier() ? Identifiers.truncate(readToken().value()) : null;
  }

  /** Consumes a dotted name and returns its parts, which are none if no name follows. */
  List<String> acceptQualifiedName() {
    List<String> parts = new ArrayList<>();
    for (String part = acceptIdentifier();
        part != null;
        part = accept(".") ? acceptIdentifier() : null) {
      parts.add(part);
    }
    return parts;
  }

  Token readToken() {
    Token token = acceptToken();
    if (token == null) {
      throw createSyntaxError();
    }
    return token;
  }

  String readIdentifier() {
    String identifier = acceptIdentifier();
    if (identifier == null) {
      throw createSyntaxError();
    }
    return identifier;
  }

  /** Throws a syntax error at the current token unless {@code condition} holds. */
  void require(boolean condition) {
    if (!condition) {
      throw createSyntaxError();
    }
  }

  private SqlErrorException createSyntaxError() {
    return new SqlErrorException(
        "42601",
        isAtEnd()
            ? "syntax error at end of input"
            : "syntax error at or near " + Identifiers.quote(peek(0).value()));
  }
}
