package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the tables that one statement can query before it runs {@code LOCK TABLE}. The server does
 * not report the order of a statement's locks, so this reads its routines in the order of their
 * calls.
 */
final class LockOrder {
  private static final int MAX_CALL_DEPTH = 100;
  private static final Set<String> COMMAND_PREFIXES = Set.of("begin", "then", "else", "loop");
  private static final Set<String> BRANCH_WORDS = Set.of("if", "case", "loop", "exception");
  private static final Set<String> QUERY_WORDS = Set.of("from", "table", "only", "using", "update");
  private static final Set<String> WEAK_MODES =
      Set.of("access share", "row share", "row exclusive", "share update");

  private final Map<String, List<String>> textsByName;
  private final boolean hasDynamicSql;
  private final boolean reversesCalls;
  private final Set<String> visitedNames = new HashSet<>();
  private final Set<String> lockedNames = new HashSet<>();

  /** Those of {@link #lockedNames} whose lock is in no branch, and blocks writers. */
  private final Set<String> protectedNames = new HashSet<>();

  private final Set<String> unlockedReads = new HashSet<>();
  private final Set<String> unprotectedReads = new HashSet<>();
  private final Set<String> readsBeforeLock = new HashSet<>();

  private LockOrder(
      Map<String, List<String>> textsByName, boolean hasDynamicSql, boolean reversesCalls) {
    this.textsByName = textsByName;
    this.hasDynamicSql = hasDynamicSql;
    this.reversesCalls = reversesCalls;
  }

  /**
   * Returns unqualified names, which include other words of the queries.
   *
   * @param hasBody whether the strings of {@code statement} are code, as in a {@code DO} block
   * @param textsByName the definitions of {@link CodeIndex}
   */
  static Set<String> findReadsBeforeLock(
      String statement,
      boolean hasBody,
      boolean hasDynamicSql,
      Map<String, List<String>> textsByName) {
    Set<String> names = new HashSet<>();
    // The calls of one command can run in either order.
    for (boolean reversesCalls : new boolean[] {false, true}) {
      LockOrder order = new LockOrder(textsByName, hasDynamicSql, reversesCalls);
      order.visitText(statement, hasBody || hasDynamicSql, false, 0);
      order.visitName("", true, 0);
      names.addAll(order.readsBeforeLock);
    }
    return names;
  }

  private void visitName(String name, boolean isConditional, int depth) {
    List<String> texts = textsByName.get(name);
    if (texts != null && visitedNames.add(name)) {
      texts.forEach(
          text -> visitText(text, hasDynamicSql, isConditional || texts.size() > 1, depth));
    }
  }

  private void visitText(String text, boolean readsStrings, boolean isConditional, int depth) {
    List<Token> tokens = SqlLexer.tokenize(text, CodeWords.MAX_TOKEN_COUNT);
    boolean followsBranch = isConditional;
    int start = 0;
    for (int index = 0; index <= tokens.size(); index++) {
      if (index == tokens.size() || tokens.get(index).isSymbol(";") || startsLock(tokens, index)) {
        List<Token> command = tokens.subList(start, index);
        if (!command.isEmpty() && command.get(0).isWord("lock")) {
          addLock(command, followsBranch);
        } else {
          addReads(command);
          visitCalls(command, readsStrings, followsBranch, depth + 1);
        }
        start = index;
      } else {
        followsBranch |= isAnyWord(tokens.get(index), BRANCH_WORDS);
      }
    }
  }

  private static boolean startsLock(List<Token> tokens, int index) {
    return index > 0
        && tokens.get(index).isWord("lock")
        && (tokens.get(index - 1).isSymbol(";")
            || isAnyWord(tokens.get(index - 1), COMMAND_PREFIXES));
  }

  private void visitCalls(
      List<Token> command, boolean readsStrings, boolean isConditional, int depth) {
    if (depth > MAX_CALL_DEPTH) {
      readsBeforeLock.addAll(unprotectedReads);
      return;
    }
    List<Token> tokens = new ArrayList<>(command);
    if (reversesCalls) {
      Collections.reverse(tokens);
    }
    for (Token token : tokens) {
      if (token.isIdentifier()) {
        visitName(token.value(), isConditional, depth);
      } else if (readsStrings && token.type() == Token.Type.STRING) {
        visitText(token.value(), hasDynamicSql, isConditional, depth);
      }
    }
  }

  private void addReads(List<Token> command) {
    boolean isInQuery = false;
    for (Token token : command) {
      if (isInQuery && token.isIdentifier() && !protectedNames.contains(token.value())) {
        unprotectedReads.add(token.value());
        if (!lockedNames.contains(token.value())) {
          unlockedReads.add(token.value());
        }
      }
      isInQuery |= isAnyWord(token, QUERY_WORDS);
    }
  }

  /**
   * Every unlocked read counts, because the lock can name its partition, its view or a variable.
   */
  private void addLock(List<Token> command, boolean isConditional) {
    List<String> words = command.stream().map(Token::value).toList();
    List<String> names = words.stream().takeWhile(word -> !word.equals("in")).toList();
    String mode = String.join(" ", words.stream().skip(names.size() + 1L).limit(2).toList());
    readsBeforeLock.addAll(unlockedReads);
    unlockedReads.clear();
    names.stream().filter(unprotectedReads::contains).forEach(readsBeforeLock::add);
    lockedNames.addAll(names);
    if (!isConditional && !WEAK_MODES.contains(mode)) {
      protectedNames.addAll(names);
    }
  }

  private static boolean isAnyWord(Token token, Set<String> words) {
    return token.type() == Token.Type.WORD && words.contains(token.value());
  }
}
