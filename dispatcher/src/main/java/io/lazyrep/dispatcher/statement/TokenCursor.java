package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A position in the tokens of one statement. */
final class TokenCursor {
  private final List<Token> tokens;
  private int index;

  TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  boolean isAtEnd() {
    return index >= tokens.size();
  }

  /** Consumes {@code words} if all of them follow in this order. */
  boolean accept(String... words) {
    for (int offset = 0; offset < words.length; offset++) {
      if (index + offset >= tokens.size() || !tokens.get(index + offset).isWord(words[offset])) {
        return false;
      }
    }
    index += words.length;
    return true;
  }

  /** Consumes one word if it is among {@code words}. */
  boolean acceptAny(String... words) {
    return Arrays.stream(words).anyMatch(this::accept);
  }

  boolean acceptSymbol(String symbol) {
    boolean matches = !isAtEnd() && tokens.get(index).isSymbol(symbol);
    index += matches ? 1 : 0;
    return matches;
  }

  /** Consumes the next token if it has {@code type}, and returns its value. */
  @Nullable String acceptValue(Token.Type type) {
    return !isAtEnd() && tokens.get(index).type() == type ? tokens.get(index++).value() : null;
  }

  @Nullable String acceptIdentifier() {
    return !isAtEnd() && tokens.get(index).isIdentifier()
        ? Identifiers.truncate(tokens.get(index++).value())
        : null;
  }

  /** Consumes a dotted name and returns its parts, which are none if no name follows. */
  List<String> acceptQualifiedName() {
    List<String> parts = new ArrayList<>();
    for (String part = acceptIdentifier();
        part != null;
        part = acceptSymbol(".") ? acceptIdentifier() : null) {
      parts.add(part);
    }
    return parts;
  }

  /** Consumes everything up to and including the next {@code word}, or all if there is none. */
  boolean skipPast(String word) {
    while (!isAtEnd()) {
      if (readToken().isWord(word)) {
        return true;
      }
    }
    return false;
  }

  Token readToken() {
    require(!isAtEnd());
    return tokens.get(index++);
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
            : "syntax error at or near " + Identifiers.quote(tokens.get(index).value()));
  }
}
