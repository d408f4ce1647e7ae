package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.List;

/** Finds the parts of a statement that can be data or a password, and so must not be shown. */
public final class Constants {
  private Constants() {}

  /** Whether {@code token} is a constant among the result of {@link #tokenize}. */
  public static boolean isConstant(Token token) {
    return switch (token.type()) {
      case STRING, BIT_STRING, NUMBER, UNTERMINATED -> true;
      default -> false;
    };
  }

  /**
   * Like {@link SqlLexer#tokenize}, but each constant is one token of a constant's type, in any
   * notation. {@code text} may be invalid or truncated.
   */
  public static List<Token> tokenize(String text) {
    List<Token> tokens = joinNumbers(SqlLexer.tokenize(text));
    TokenCursor cursor = new TokenCursor(tokens);
    boolean isAssignment = cursor.isAt("set");
    boolean isDefinition = cursor.acceptAny("create", "alter");
    cursor.accept("or", "replace");
    boolean isRoleCommand = isDefinition && cursor.acceptAny("role", "user", "group");
    boolean storesSetting =
        isRoleCommand
            || (isDefinition
                && cursor.acceptAny("database", "system", "function", "procedure", "routine"));
    boolean isInValue = false;
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      Token token = tokens.get(index);
      if (isRoleCommand && previous.isWord("password") && !isConstant(token)) {
        // The server rejects a password without single quotes, but it is a password nevertheless.
        tokens.set(index, token.isWord("null") ? token : toConstant(token));
        return tokens.subList(0, index + 1);
      }
      isAssignment |= storesSetting && previous.isWord("set");
      boolean followsName = previous.isSymbol("=") || previous.isWord("to");
      isInValue |= isAssignment && followsName;
      // The clauses of a routine can follow the list of values.
      if (isInValue
          && (followsName || previous.type() == Token.Type.SYMBOL)
          && token.isIdentifier()
          && !token.isWord("default")) {
        tokens.set(index, toConstant(token));
      }
    }
    return tokens;
  }

  /** The lexer splits the notations of PostgreSQL 16, such as {@code 1_000} and {@code 0x1f}. */
  private static List<Token> joinNumbers(List<Token> tokens) {
    List<Token> joined = new ArrayList<>(tokens.size());
    for (Token token : tokens) {
      Token previous = joined.isEmpty() ? null : joined.get(joined.size() - 1);
      if (previous != null
          && previous.type() == Token.Type.NUMBER
          && previous.end() == token.start()
          && (token.type() == Token.Type.WORD || token.type() == Token.Type.NUMBER)) {
        joined.set(
            joined.size() - 1, new Token(Token.Type.NUMBER, "", previous.start(), token.end()));
      } else {
        joined.add(token);
      }
    }
    return joined;
  }

  private static Token toConstant(Token token) {
    return new Token(Token.Type.STRING, token.value(), token.start(), token.end());
  }
}
