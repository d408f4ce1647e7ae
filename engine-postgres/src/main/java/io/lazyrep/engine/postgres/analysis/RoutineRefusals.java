package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.SqlError;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the commands in a routine or DO block whose effect the local rollback would lose. They call
 * no function and fire no trigger. Static ones are refused with their definition, and dynamic ones
 * when the server reports their text.
 */
public final class RoutineRefusals {
  public static final SqlError NOTIFY =
      SqlError.ofUnsupported(
          "NOTIFY in a rule or in dynamic SQL cannot be replicated",
          "Call pg_notify(channel, payload).");
  private static final SqlError LISTEN =
      SqlError.ofUnsupported(
          "LISTEN and UNLISTEN inside a routine or DO block cannot reach the session",
          "Send them as statements of their own.");
  private static final SqlError UNTRACKED_SET =
      SqlError.ofUnsupported(
          "this SET or RESET inside a routine or DO block cannot reach the session",
          "Call set_config(name, value, false).");

  private static final SqlError DISCARD =
      SqlError.ofUnsupported(
          "DEALLOCATE ALL and DISCARD SEQUENCES inside a routine or DO block cannot reach the session",
          "Send them as statements of their own.");

  private static final int MAX_NESTING_DEPTH = 8;
  private static final SqlError TOO_DEEP =
      SqlError.of(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "routine definitions are nested more than " + MAX_NESTING_DEPTH + " deep");

  private static final Set<String> WORDS_BEFORE_STATEMENT =
      Set.of("begin", "then", "else", "loop", "do", "also", "instead");

  private RoutineRefusals() {}

  /** Returns the refusal of the DDL statement or DO block {@code text}, or null. */
  public static @Nullable SqlError findRefusal(String text) {
    return findDefinitionRefusal(SqlLexer.tokenize(text), 0);
  }

  /**
   * Returns the refusal of one statement that a routine is about to execute, or null.
   *
   * @param acceptsChange whether the session will get the effect of a {@code SET} or {@code RESET}
   */
  public static @Nullable SqlError findNestedRefusal(
      List<Token> tokens, Predicate<SettingChange> acceptsChange) {
    if (isWord(tokens, 0, "set") || isWord(tokens, 0, "reset")) {
      SettingChange change = SettingChange.parse(tokens, 0);
      if (change != null) {
        return acceptsChange.test(change) ? null : UNTRACKED_SET;
      }
    }
    SqlError refusal = tokens.isEmpty() ? null : findCommandRefusal(tokens, 0);
    return refusal == null ? findDefinitionRefusal(tokens, 0) : refusal;
  }

  /** Whether {@code tokens} are a DO block, or create a function or procedure. */
  static boolean definesRoutine(List<Token> tokens) {
    return isWord(tokens, 0, "do") || creates(tokens, "function") || creates(tokens, "procedure");
  }

  private static boolean creates(List<Token> tokens, String objectType) {
    return isWord(tokens, 0, "create")
        && isWord(tokens, isWord(tokens, 1, "or") ? 3 : 1, objectType);
  }

  private static @Nullable SqlError findDefinitionRefusal(List<Token> tokens, int depth) {
    if (!definesRoutine(tokens)) {
      return creates(tokens, "rule") ? scanCommands(tokens, depth) : null;
    } else if (depth > MAX_NESTING_DEPTH) {
      return TOO_DEEP;
    }
    for (Token token : tokens) {
      SqlError refusal =
          token.type() == Token.Type.STRING
              ? scanCommands(SqlLexer.tokenize(token.value()), depth)
              : null;
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private static @Nullable SqlError scanCommands(List<Token> tokens, int depth) {
    SqlError refusal = null;
    BitSet declarations = findDeclarations(tokens);
    int index = 0;
    while (index < tokens.size() && refusal == null) {
      if (declarations.get(index)) {
        index++;
      } else if (isStatementStart(tokens, index)
          && definesRoutine(tokens.subList(index, tokens.size()))) {
        int end = findStatementEnd(tokens, index);
        refusal = findDefinitionRefusal(tokens.subList(index, end), depth + 1);
        index = end;
      } else {
        refusal = findCommandRefusal(tokens, index++);
      }
    }
    return refusal;
  }

  /**
   * Returns the indexes of the tokens in the DECLARE sections of PL/pgSQL, which have no commands.
   * No BEGIN follows the DECLARE command of an SQL routine.
   */
  static BitSet findDeclarations(List<Token> tokens) {
    BitSet declarations = new BitSet();
    int start = -1;
    for (int index = 0; index < tokens.size(); index++) {
      if (start < 0) {
        // A label or a compiler option can precede it.
        if (isWord(tokens, index, "declare")
            && (isStatementStart(tokens, index)
                || tokens.get(index - 1).value().endsWith(">")
                || (index >= 3 && tokens.get(index - 3).isSymbol("#")))) {
          start = index;
        }
      } else if (isWord(tokens, index, "begin")
          && (tokens.get(index - 1).isSymbol(";") || isWord(tokens, index - 1, "declare"))) {
        declarations.set(start, index);
        start = -1;
      }
    }
    return declarations;
  }

  private static int findStatementEnd(List<Token> tokens, int start) {
    int end = start;
    while (end < tokens.size() && !tokens.get(end).isSymbol(";")) {
      end++;
    }
    return end;
  }

  private static @Nullable SqlError findCommandRefusal(List<Token> tokens, int index) {
    if (isWord(tokens, index, "notify")) {
      return isChannelCommand(tokens, index) ? NOTIFY : null;
    } else if (isWord(tokens, index, "listen") || isWord(tokens, index, "unlisten")) {
      return isChannelCommand(tokens, index) ? LISTEN : null;
    } else if ((isWord(tokens, index, "discard") && isWord(tokens, index + 1, "sequences"))
        || (isWord(tokens, index, "deallocate")
            && isWord(
                tokens, isWord(tokens, index + 1, "prepare") ? index + 2 : index + 1, "all"))) {
      return isStatementStart(tokens, index) ? DISCARD : null;
    }
    return isWord(tokens, index, "set")
            && isWord(tokens, index + 1, "session")
            && isWord(tokens, index + 2, "characteristics")
        ? UNTRACKED_SET
        : null;
  }

  /** Whether the word at {@code index} is a command with a channel, and not a column's name. */
  static boolean isChannelCommand(List<Token> tokens, int index) {
    return isStatementStart(tokens, index)
        && index + 1 < tokens.size()
        && (tokens.get(index + 1).isIdentifier() || tokens.get(index + 1).isSymbol("*"))
        && !isWord(tokens, index + 1, "end")
        && (index + 2 == tokens.size()
            || tokens.get(index + 2).isSymbol(";")
            || tokens.get(index + 2).isSymbol(","));
  }

  private static boolean isStatementStart(List<Token> tokens, int index) {
    return index == 0
        || tokens.get(index - 1).isSymbol(";")
        || WORDS_BEFORE_STATEMENT.stream().anyMatch(tokens.get(index - 1)::isWord);
  }

  private static boolean isWord(List<Token> tokens, int index, String word) {
    return index < tokens.size() && tokens.get(index).isWord(word);
  }
}
