package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row of an {@code INSERT INTO table [(columns)] VALUES (values)} with one row. It is
 * meaningful only if the statement is valid.
 *
 * @param columns empty if the values are in the order of the table's columns
 * @param values a parameter, number or string token, or null for any other expression
 */
public record InsertedRow(List<String> columns, List<@Nullable Token> values) {
  /** Returns null for any other statement. */
  public static @Nullable InsertedRow parse(List<Token> tokens) {
    if (!isWord(tokens, 0, "insert") || !isWord(tokens, 1, "into")) {
      return null;
    }
    int index = isSymbol(tokens, 3, ".") ? 5 : 3;
    List<String> columns = new ArrayList<>();
    if (isSymbol(tokens, index, "(")) {
      do {
        if (index + 1 >= tokens.size() || !tokens.get(index + 1).isIdentifier()) {
          return null;
        }
        columns.add(tokens.get(index + 1).value());
        index += 2;
      } while (isSymbol(tokens, index, ","));
      if (!isSymbol(tokens, index++, ")")) {
        return null;
      }
    }
    return isWord(tokens, index, "values") && isSymbol(tokens, index + 1, "(")
        ? parseValues(tokens, index + 2, columns)
        : null;
  }

  /** Returns the index in {@code values} of the column {@code name} at {@code position}, or -1. */
  public int findIndex(String name, int position) {
    int index = columns.isEmpty() ? position : columns.indexOf(name);
    return index < values.size() ? index : -1;
  }

  private static @Nullable InsertedRow parseValues(
      List<Token> tokens, int start, List<String> columns) {
    List<@Nullable Token> values = new ArrayList<>();
    int valueStart = start;
    int depth = 0;
    for (int index = start; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (depth == 0 && (token.isSymbol(",") || token.isSymbol(")"))) {
        Token first = tokens.get(valueStart);
        values.add(index == valueStart + 1 && isValue(first) ? first : null);
        valueStart = index + 1;
        if (token.isSymbol(")")) {
          boolean isOnlyRow =
              valueStart == tokens.size()
                  || isSymbol(tokens, valueStart, ";")
                  || isWord(tokens, valueStart, "returning");
          return isOnlyRow ? new InsertedRow(columns, values) : null;
        }
      } else if (token.isSymbol(".") && isSymbol(tokens, index + 1, "*")) {
        // (row).* expands to an unknown number of values, also inside parentheses.
        return null;
      } else if (token.isSymbol("(") || token.isSymbol("[")) {
        depth++;
      } else if (token.isSymbol(")") || token.isSymbol("]")) {
        depth--;
      }
    }
    return null;
  }

  private static boolean isValue(Token token) {
    return token.type() == Token.Type.PARAMETER
        || token.type() == Token.Type.NUMBER
        || token.type() == Token.Type.STRING;
  }

  private static boolean isWord(List<Token> tokens, int index, String word) {
    return index < tokens.size() && tokens.get(index).isWord(word);
  }

  private static boolean isSymbol(List<Token> tokens, int index, String symbol) {
    return index < tokens.size() && tokens.get(index).isSymbol(symbol);
  }
}
