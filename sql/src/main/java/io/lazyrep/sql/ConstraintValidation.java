package io.lazyrep.sql;

import java.util.List;

/** Recognizes an {@code ALTER TABLE} that only validates constraints, and so stops no writer. */
public final class ConstraintValidation {
  private static final int MAX_LENGTH = 10_000;

  private ConstraintValidation() {}

  public static boolean matches(String text) {
    return text.length() <= MAX_LENGTH && matches(SqlLexer.tokenize(text));
  }

  public static boolean matches(List<Token> tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    if (!cursor.accept("alter", "table")) {
      return false;
    }
    cursor.accept("if", "exists");
    cursor.accept("only");
    do {
      cursor.acceptToken();
    } while (cursor.accept("."));
    do {
      if (!cursor.accept("validate", "constraint") || cursor.acceptToken() == null) {
        return false;
      }
    } while (cursor.accept(","));
    cursor.accept(";");
    return cursor.isAtEnd();
  }
}
