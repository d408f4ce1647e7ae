package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.SqlError;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the commands in a routine, rule or DO block whose effect the local rollback would lose.
 * They call no function and fire no trigger, so only the text shows them.
 */
public final class RoutineRefusals {
  private static final SqlError NOTIFY =
      SqlError.ofUnsupported(
          "NOTIFY inside a routine, rule or DO block cannot be replicated",
          "Call pg_notify(channel, payload).");
  private static final SqlError LISTEN =
      SqlError.ofUnsupported(
          "LISTEN and UNLISTEN inside a routine or DO block cannot reach the session",
          "Send them as statements of their own.");
  private static final SqlError COMPUTED_SET =
      SqlError.ofUnsupported(
          "SET and RESET of a parameter that the routine's source does not name cannot reach the session",
          "Call set_config(name, value, false).");

  private static final Set<String> CODE_WORDS = Set.of("do", "function", "procedure", "rule");
  private static final Set<String> WORDS_BEFORE_STATEMENT =
      Set.of("begin", "then", "else", "loop", "do", "also", "instead");
  private static final int MAX_NESTING_DEPTH = 4;

  /** A string that ends, or has a placeholder, before the parameter's name is complete. */
  private static final Pattern INCOMPLETE_SET =
      Pattern.compile(
          "\\s*+(?:set(?:\\s++session)?+|reset)\\s++[\\w.]*+(?:(?<placeholder>%)|\\z)",
          Pattern.CASE_INSENSITIVE);

  /** A string with a channel command, which can reach {@code EXECUTE} through a variable. */
  private static final Pattern CHANNEL_COMMAND =
      Pattern.compile(
          "\\s*+(notify|listen|unlisten)\\s++\\S*+\\s*+(?:[,;]|(?<=[,;]\\s?)|\\z)",
          Pattern.CASE_INSENSITIVE);

  private RoutineRefusals() {}

  /** Returns the refusal of the DDL statement or DO block {@code text}, or null. */
  public static @Nullable SqlError findRefusal(String text) {
    return findDefinitionRefusal(SqlLexer.tokenize(text));
  }

  /**
   * Returns the refusal of one statement that a routine is about to execute, or null.
   *
   * @param acceptsChange whether the session will get the effect of a {@code SET} or {@code RESET}
   */
  public static @Nullable SqlError findNestedRefusal(
      List<Token> tokens, Predicate<SettingChange> acceptsChange) {
    if (tokens.isEmpty()) {
      return null;
    } else if (tokens.get(0).isWord("set") || tokens.get(0).isWord("reset")) {
      SettingChange change = SettingChange.parse(tokens, 0);
      return change == null || acceptsChange.test(change) ? null : COMPUTED_SET;
    }
    SqlError refusal = findCommandRefusal(tokens, 0);
    return refusal == null ? findDefinitionRefusal(tokens) : refusal;
  }

  private static @Nullable SqlError findDefinitionRefusal(List<Token> tokens) {
    boolean definesCode =
        tokens.stream().limit(4).anyMatch(token -> CODE_WORDS.stream().anyMatch(token::isWord));
    return definesCode && !tokens.get(0).isWord("comment") ? scanTokens(tokens, 0) : null;
  }

  private static @Nullable SqlError scanTokens(List<Token> tokens, int depth) {
    boolean hasExecute = tokens.stream().anyMatch(token -> token.isWord("execute"));
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      SqlError refusal = null;
      if (token.type() == Token.Type.WORD) {
        refusal = findCommandRefusal(tokens, index);
      } else if (token.type() == Token.Type.STRING && depth < MAX_NESTING_DEPTH) {
        boolean isDynamicSql = depth > 0 && followsExecute(tokens, index);
        if (isDynamicSql && isComputedSet(tokens, index)) {
          refusal = COMPUTED_SET;
        } else if (depth == 0
            || isDynamicSql
            || (hasExecute && CHANNEL_COMMAND.matcher(token.value()).lookingAt())) {
          refusal = scanTokens(SqlLexer.tokenize(token.value()), depth + 1);
        }
      }
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private static @Nullable SqlError findCommandRefusal(List<Token> tokens, int index) {
    SqlError refusal =
        switch (tokens.get(index).value()) {
          case "notify" -> NOTIFY;
          case "listen", "unlisten" -> LISTEN;
          default -> null;
        };
    if (refusal == null || !isStatementStart(tokens, index)) {
      return null;
    }
    Token channel = index + 1 < tokens.size() ? tokens.get(index + 1) : null;
    return channel == null
            || channel.isIdentifier()
            || channel.isSymbol("%")
            || channel.isSymbol("*")
        ? refusal
        : null;
  }

  private static boolean isComputedSet(List<Token> tokens, int index) {
    Matcher matcher = INCOMPLETE_SET.matcher(tokens.get(index).value());
    return matcher.lookingAt()
        && (matcher.group("placeholder") != null
            || (index + 1 < tokens.size() && tokens.get(index + 1).isSymbol("|")));
  }

  private static boolean isStatementStart(List<Token> tokens, int index) {
    return index == 0
        || tokens.get(index - 1).isSymbol(";")
        || WORDS_BEFORE_STATEMENT.stream().anyMatch(tokens.get(index - 1)::isWord);
  }

  /** Matches the string of {@code EXECUTE '...'} and of {@code EXECUTE format('...')}. */
  private static boolean followsExecute(List<Token> tokens, int index) {
    return tokens.subList(Math.max(0, index - 3), index).stream()
        .anyMatch(token -> token.isWord("execute"));
  }
}
