package io.lazyrep.sql;

import java.util.List;

/**
 * A statement without the values of its literals. Statements of one shape resolve to the same
 * tables, functions and operators, because each literal keeps the type that PostgreSQL gives it.
 */
public record StatementShape(String text) {
  public static StatementShape of(List<Token> tokens) {
    StringBuilder shape = new StringBuilder(8 * tokens.size());
    int previousEnd = 0;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      // Adjacent symbols can form one operator, so adjacency is part of the shape.
      if (token.start() != previousEnd) {
        shape.append(' ');
      }
      previousEnd = token.end();
      switch (token.type()) {
        case STRING -> shape.append("''");
        case BIT_STRING -> shape.append("b''");
        case NUMBER ->
            shape.append(
                isFloatPrecision(tokens, index) ? token.value() : getTypeExample(token.value()));
        case QUOTED_IDENTIFIER -> shape.append(SqlText.quoteIdentifier(token.value()));
        default -> shape.append(token.value());
      }
    }
    return new StatementShape(shape.toString());
  }

  /** The precision in {@code float(p)} selects the type. */
  private static boolean isFloatPrecision(List<Token> tokens, int index) {
    return index >= 2
        && tokens.get(index - 1).isSymbol("(")
        && tokens.get(index - 2).isWord("float");
  }

  /** Returns one number for each type. Those at a type's limit, where a sign matters, stay. */
  private static String getTypeExample(String number) {
    for (int index = 0; index < number.length(); index++) {
      if (!Character.isDigit(number.charAt(index))) {
        return "0.0";
      }
    }
    if (number.length() > 19
        || (number.length() == 19 && number.compareTo("9223372036854775807") > 0)) {
      return number;
    }
    long value = Long.parseLong(number);
    if (value == Integer.MAX_VALUE + 1L) {
      return number;
    }
    return value <= Integer.MAX_VALUE ? "0" : "9999999999";
  }
}
