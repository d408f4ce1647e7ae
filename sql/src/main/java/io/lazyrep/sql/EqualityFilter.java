package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the conditions {@code column = value} that every row must meet for a {@code SELECT} or
 * {@code UPDATE} of one table to depend on it. The result is meaningful only if the statement is
 * valid.
 */
public final class EqualityFilter {
  private static final int MAX_NESTING = 8;

  /** The words that can bring in other rows. */
  private static final Set<String> OTHER_SOURCES =
      Set.of(
          "select",
          "table",
          "values",
          "with",
          "join",
          "union",
          "intersect",
          "except",
          "tablesample");

  private static final Set<String> CLAUSE_WORDS =
      Set.of("group", "having", "window", "order", "limit", "offset", "fetch", "for", "returning");

  /** The words that are no column unless they are quoted. */
  private static final Set<String> VALUE_WORDS = Set.of("user", "true", "false", "null");

  private static final List<String> VALUE_WORD_PREFIXES =
      List.of("current_", "session_", "system_", "local");

  private final List<Token> tokens;
  private final Map<String, Token> values = new HashMap<>();

  private EqualityFilter(List<Token> tokens) {
    this.tokens = tokens;
  }

  /**
   * Returns a parameter, number or string token by column name. It is empty for other statements.
   */
  public static Map<String, Token> parse(List<Token> tokens) {
    if (tokens.isEmpty() || !(tokens.get(0).isWord("select") || tokens.get(0).isWord("update"))) {
      return Map.of();
    }
    for (int index = 1; index < tokens.size(); index++) {
      if (isAnyWord(tokens.get(index), OTHER_SOURCES)) {
        return Map.of();
      }
    }
    EqualityFilter filter = new EqualityFilter(tokens);
    filter.parseStatement();
    return Map.copyOf(filter.values);
  }

  private void parseStatement() {
    List<Integer> outer = listOuterIndexes(0, tokens.size());
    List<Integer> fromIndexes = findWord(outer, "from");
    List<Integer> whereIndexes = findWord(outer, "where");
    if (whereIndexes.size() != 1) {
      return;
    }
    int whereIndex = whereIndexes.get(0);
    // After these tokens, the word is the name of a column.
    if (whereIndex == 0
        || tokens.get(whereIndex - 1).isSymbol(".")
        || tokens.get(whereIndex - 1).isWord("as")) {
      return;
    }
    boolean hasOneTable =
        tokens.get(0).isWord("update")
            ? fromIndexes.isEmpty()
            : tokens.get(0).isWord("select")
                && fromIndexes.size() == 1
                && isTableName(fromIndexes.get(0) + 1, whereIndex);
    if (hasOneTable) {
      parseConjunction(whereIndex + 1, tokens.size(), 0);
    }
  }

  /** Whether the range is a name with an optional alias, which renames no column. */
  private boolean isTableName(int start, int end) {
    for (int index = start; index < end; index++) {
      if (!tokens.get(index).isIdentifier() && !tokens.get(index).isSymbol(".")) {
        return false;
      }
    }
    return start < end;
  }

  private void parseConjunction(int start, int end, int depth) {
    List<Integer> outer = listOuterIndexes(start, end);
    if (depth > MAX_NESTING
        || !findWord(outer, "or").isEmpty()
        || !findWord(outer, "case").isEmpty()) {
      return;
    }
    int termStart = start;
    int openBetweenCount = 0;
    for (int index : outer) {
      Token token = tokens.get(index);
      if (isAnyWord(token, CLAUSE_WORDS) || token.isSymbol(";")) {
        parseTerm(termStart, index, depth);
        return;
      } else if (token.isWord("between")) {
        openBetweenCount++;
      } else if (token.isWord("and") && openBetweenCount > 0) {
        openBetweenCount--;
      } else if (token.isWord("and")) {
        parseTerm(termStart, index, depth);
        termStart = index + 1;
      }
    }
    parseTerm(termStart, end, depth);
  }

  private void parseTerm(int start, int end, int depth) {
    if (end - start < 3) {
      return;
    }
    if (tokens.get(start).isSymbol("(") && listOuterIndexes(start, end).size() == 1) {
      parseConjunction(start + 1, end - 1, depth + 1);
    } else if (tokens.get(end - 2).isSymbol("=") && tokens.get(start).isIdentifier()) {
      addCondition(tokens.subList(start, end - 2), tokens.get(end - 1));
    } else if (tokens.get(start + 1).isSymbol("=")) {
      addCondition(tokens.subList(start + 2, end), tokens.get(start));
    }
  }

  private void addCondition(List<Token> name, Token value) {
    Token column = name.get(name.size() - 1);
    boolean isColumn =
        column.isIdentifier()
            && (name.size() == 1
                ? column.type() != Token.Type.WORD || !isValueWord(column.value())
                : name.size() == 3 && name.get(0).isIdentifier() && name.get(1).isSymbol("."));
    boolean isValue =
        value.type() == Token.Type.PARAMETER
            || value.type() == Token.Type.NUMBER
            || value.type() == Token.Type.STRING;
    if (isColumn && isValue) {
      values.put(column.value(), value);
    }
  }

  /** Returns the indexes outside brackets, and those of the outermost opening brackets. */
  private List<Integer> listOuterIndexes(int start, int end) {
    List<Integer> indexes = new ArrayList<>();
    int depth = 0;
    for (int index = start; index < end; index++) {
      Token token = tokens.get(index);
      if (depth == 0) {
        indexes.add(index);
      }
      if (token.isSymbol("(") || token.isSymbol("[")) {
        depth++;
      } else if (token.isSymbol(")") || token.isSymbol("]")) {
        depth--;
      }
    }
    return indexes;
  }

  private List<Integer> findWord(List<Integer> indexes, String word) {
    List<Integer> found = new ArrayList<>(0);
    for (int index : indexes) {
      if (tokens.get(index).isWord(word)) {
        found.add(index);
      }
    }
    return found;
  }

  static boolean isValueWord(String word) {
    for (String prefix : VALUE_WORD_PREFIXES) {
      if (word.startsWith(prefix)) {
        return true;
      }
    }
    return VALUE_WORDS.contains(word);
  }

  private static boolean isAnyWord(Token token, Set<String> words) {
    return token.type() == Token.Type.WORD && words.contains(token.value());
  }
}
