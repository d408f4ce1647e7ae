package io.lazyrep.sql;

import java.util.List;
import java.util.Set;

/**
 * Guesses from its text whether an {@code ALTER TABLE} only adds columns, without reading a row.
 */
public final class ColumnAddition {
  private static final int MAX_TOKENS = 500;
  private static final Set<String> SCANNING_WORDS =
      Set.of(
          "alter",
          "check",
          "constraint",
          "exclude",
          "generated",
          "primary",
          "references",
          "unique",
          "serial",
          "smallserial",
          "bigserial",
          "validate",
          "gen_random_uuid",
          "nextval");

  private ColumnAddition() {}

  public static boolean matches(String text) {
    List<Token> tokens = SqlLexer.tokenize(text, MAX_TOKENS);
    TokenCursor cursor = new TokenCursor(tokens);
    return cursor.accept("alter", "table")
        && cursor.skipPast("add")
        && tokens.stream()
            .skip(1)
            .noneMatch(
                token -> token.type() == Token.Type.WORD && SCANNING_WORDS.contains(token.value()));
  }
}
