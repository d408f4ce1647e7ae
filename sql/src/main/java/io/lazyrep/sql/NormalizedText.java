package io.lazyrep.sql;

import java.util.List;

/** Removes the constants from a statement, so that its text has no data and no password. */
public final class NormalizedText {
  private NormalizedText() {}

  /**
   * Replaces each constant of {@code text} with a new parameter symbol, and omits the comments.
   * {@code text} may be invalid or truncated.
   */
  public static String normalizeStatement(String text) {
    List<Token> tokens = Constants.tokenize(text);
    int parameterNumber = findHighestParameter(tokens);
    StringBuilder result = new StringBuilder();
    Token previous = null;
    for (Token token : tokens) {
      if (previous != null) {
        String separator = text.substring(previous.end(), token.start());
        result.append(separator.isBlank() ? separator : " ");
      }
      if (Constants.isConstant(token)) {
        result.append('$').append(++parameterNumber);
      } else {
        result.append(text, token.start(), token.end());
      }
      previous = token;
    }
    return result.toString();
  }

  private static int findHighestParameter(List<Token> tokens) {
    return tokens.stream()
        .filter(
            token -> token.type() == Token.Type.PARAMETER && token.value().matches("\\$\\d{1,5}"))
        .mapToInt(token -> Integer.parseInt(token.value().substring(1)))
        .max()
        .orElse(0);
  }
}
