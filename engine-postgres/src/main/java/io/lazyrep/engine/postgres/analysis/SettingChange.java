package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@code SET} or {@code RESET} of a run-time parameter.
 *
 * @param name in lower case, one char for each byte; {@link #ALL} for {@code RESET ALL}
 */
public record SettingChange(String name, boolean isLocal, boolean isReset, boolean isFromCurrent) {
  public static final String ALL = "*";
  public static final String LOCK_TIMEOUT = "lock_timeout";
  public static final String MESSAGE_LEVEL = "client_min_messages";

  /** The parameters that have a syntax of their own, by its first two words or its first word. */
  private static final Map<String, String> SPECIAL_NAMES =
      Map.of(
          "time zone", "timezone",
          "xml option", "xmloption",
          "session authorization", "session_authorization",
          "names", "client_encoding",
          "schema", "search_path",
          "all", ALL);

  /** Parses the command that starts at {@code start}. Returns null if it changes no parameter. */
  static @Nullable SettingChange parse(List<Token> tokens, int start) {
    int index = start + 1;
    boolean isQualified = isSymbol(tokens, index + 1, ".");
    boolean isLocal = !isQualified && getWord(tokens, index).equals("local");
    if (isLocal
        || (!isQualified
            && getWord(tokens, index).equals("session")
            && !getWord(tokens, index + 1).equals("authorization"))) {
      index++;
    }
    if (index >= tokens.size() || !tokens.get(index).isIdentifier()) {
      return null;
    }
    String firstWord = getWord(tokens, index);
    StringBuilder name = new StringBuilder(tokens.get(index++).value());
    while (isSymbol(tokens, index, ".") && index + 1 < tokens.size()) {
      name.append('.').append(tokens.get(index + 1).value());
      index += 2;
      firstWord = "";
    }
    if (Set.of("constraints", "transaction", "characteristics").contains(firstWord)) {
      return null;
    }
    String special = SPECIAL_NAMES.get(firstWord + " " + getWord(tokens, index));
    if (special != null || isSymbol(tokens, index, "=") || getWord(tokens, index).equals("to")) {
      index++;
    }
    String value = getWord(tokens, index);
    String parameter =
        special != null ? special : SPECIAL_NAMES.getOrDefault(firstWord, foldCase(name));
    return new SettingChange(
        // Only the login is a valid value, so its effect is to end the role, with the same scope.
        parameter.equals("session_authorization") ? "role" : parameter,
        isLocal,
        tokens.get(start).isWord("reset")
            || index >= tokens.size()
            || value.equals("default")
            || ("timezone".equals(special) && value.equals("local")),
        value.equals("from"));
  }

  /** Whether PostgreSQL creates the parameter {@code name} on its first assignment. */
  public static boolean isCustom(String name) {
    return name.indexOf('.') >= 0;
  }

  /** Whether a value of {@code name} can change what a statement's text means. */
  public static boolean affectsParsing(String name) {
    return !isCustom(name) && !name.equals("application_name") && !name.endsWith("_timeout");
  }

  /** Parameter names ignore the case of ASCII letters only. */
  static String foldCase(CharSequence name) {
    StringBuilder folded = new StringBuilder();
    name.chars()
        .forEach(code -> folded.append((char) (code >= 'A' && code <= 'Z' ? code | 0x20 : code)));
    return folded.toString();
  }

  private static String getWord(List<Token> tokens, int index) {
    return index < tokens.size() && tokens.get(index).type() == Token.Type.WORD
        ? tokens.get(index).value()
        : "";
  }

  private static boolean isSymbol(List<Token> tokens, int index, String symbol) {
    return index < tokens.size() && tokens.get(index).isSymbol(symbol);
  }
}
