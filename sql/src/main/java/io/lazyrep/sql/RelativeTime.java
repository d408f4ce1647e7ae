package io.lazyrep.sql;

import java.util.List;
import java.util.regex.Pattern;

/** The date and time inputs that PostgreSQL evaluates with the clock when it reads them. */
public final class RelativeTime {
  private static final Pattern WORDS =
      Pattern.compile(
          "(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])", Pattern.CASE_INSENSITIVE);

  private RelativeTime() {}

  public static boolean occursIn(String text) {
    return WORDS.matcher(text).find();
  }

  /** Whether a string literal among {@code tokens} may be such an input. */
  public static boolean occursIn(List<Token> tokens) {
    for (Token token : tokens) {
      if (token.type() == Token.Type.STRING && occursIn(token.value())) {
        return true;
      }
    }
    return false;
  }
}
