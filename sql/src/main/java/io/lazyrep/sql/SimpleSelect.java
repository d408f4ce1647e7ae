package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@code SELECT} of plain columns from one table, whose {@code WHERE} clause is a conjunction of
 * comparisons with values. It is meaningful only if the statement is valid, and if each name is a
 * column of that table.
 *
 * @param columns empty for {@code *}
 * @param operands parameters, numbers, plain strings without a backslash, {@code true} or {@code
 *     false}
 * @param limitIndex an index of {@code operands}, or {@link #NO_OPERAND}
 */
public record SimpleSelect(
    List<String> columns,
    List<Condition> conditions,
    List<SortKey> sortKeys,
    int limitIndex,
    List<Token> operands) {
  public static final int NO_OPERAND = -1;

  /** The operator of a condition. */
  public enum Comparison {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    IS_NULL,
    IS_NOT_NULL
  }

  /** {@code operandIndex} is {@link #NO_OPERAND} for a test for NULL. */
  public record Condition(String column, Comparison comparison, int operandIndex) {}

  /** An item of {@code ORDER BY}, with the default position of NULL. */
  public record SortKey(String column, boolean isDescending) {}

  /** Returns null for any other statement. {@code tokens} are those of {@code text}. */
  public static @Nullable SimpleSelect parse(String text, List<Token> tokens) {
    return tokens.isEmpty() || !tokens.get(0).isWord("select") || text.indexOf('\\') >= 0
        ? null
        : new Parser(text, tokens).parseSelect();
  }

  /** Each {@code accept} method returns whether it has matched. A mismatch ends the parse. */
  private static final class Parser extends TokenCursor {
    private static final int MAX_NESTING = 8;

    private final String text;
    private final List<String> columns = new ArrayList<>();
    private final Set<String> aliases = new HashSet<>();
    private final List<Condition> conditions = new ArrayList<>();
    private final List<SortKey> sortKeys = new ArrayList<>(0);
    private final List<Token> operands = new ArrayList<>();

    Parser(String text, List<Token> tokens) {
      super(tokens);
      this.text = text;
    }

    @Nullable SimpleSelect parseSelect() {
      boolean isValid =
          accept("select")
              && acceptSelectList()
              && accept("from")
              && acceptTable()
              && accept("where")
              && acceptConjunction(0)
              && (!accept("order", "by") || acceptSortKeys());
      int limitIndex = isValid && accept("limit") ? operands.size() : NO_OPERAND;
      isValid &= limitIndex == NO_OPERAND || acceptOperand();
      accept(";");
      return isValid && isAtEnd()
          ? new SimpleSelect(columns, conditions, sortKeys, limitIndex, operands)
          : null;
    }

    private boolean acceptSelectList() {
      if (peek(0).isIdentifier() && peek(1).isSymbol(".") && peek(2).isSymbol("*")) {
        return acceptIdentifier() && accept(".", "*");
      } else if (accept("*")) {
        return true;
      }
      do {
        String column = readColumn();
        if (column == null) {
          return false;
        }
        columns.add(column);
        if (accept("as")) {
          String alias = peek(0).value();
          if (!acceptIdentifier()) {
            return false;
          } else if (!alias.equals(column)) {
            aliases.add(alias);
          }
        }
      } while (accept(","));
      return true;
    }

    private boolean acceptTable() {
      return acceptIdentifier()
          && (!accept(".") || acceptIdentifier())
          && (isAt("where") || (accept("as") && acceptIdentifier()) || acceptIdentifier());
    }

    private boolean acceptConjunction(int depth) {
      do {
        boolean isValid =
            accept("(")
                ? depth < MAX_NESTING && acceptConjunction(depth + 1) && accept(")")
                : acceptCondition();
        if (!isValid) {
          return false;
        }
      } while (accept("and"));
      return true;
    }

    private boolean acceptCondition() {
      String column = readColumn();
      if (column == null) {
        return false;
      } else if (accept("is", "null")) {
        return conditions.add(new Condition(column, Comparison.IS_NULL, NO_OPERAND));
      } else if (accept("is", "not", "null")) {
        return conditions.add(new Condition(column, Comparison.IS_NOT_NULL, NO_OPERAND));
      } else if (accept("between")) {
        return acceptComparison(column, Comparison.GREATER_OR_EQUAL)
            && accept("and")
            && acceptComparison(column, Comparison.LESS_OR_EQUAL);
      }
      Comparison comparison = readOperator();
      return comparison != null && acceptComparison(column, comparison);
    }

    private @Nullable Comparison readOperator() {
      if (accept("=")) {
        return Comparison.EQUAL;
      } else if (accept("<", ">") || accept("!", "=")) {
        return Comparison.NOT_EQUAL;
      } else if (accept("<")) {
        return accept("=") ? Comparison.LESS_OR_EQUAL : Comparison.LESS;
      } else if (accept(">")) {
        return accept("=") ? Comparison.GREATER_OR_EQUAL : Comparison.GREATER;
      }
      return null;
    }

    private boolean acceptComparison(String column, Comparison comparison) {
      conditions.add(new Condition(column, comparison, operands.size()));
      return acceptOperand();
    }

    private boolean acceptOperand() {
      Token token = peek(0);
      operands.add(token);
      return (token.type() == Token.Type.PARAMETER
              || token.type() == Token.Type.NUMBER
              || (token.type() == Token.Type.STRING && text.charAt(token.start()) == '\'')
              || token.isWord("true")
              || token.isWord("false"))
          && acceptToken() != null;
    }

    /** An unqualified name means a column of the result before one of the table. */
    private boolean acceptSortKeys() {
      do {
        boolean isQualified = peek(1).isSymbol(".");
        String column = readColumn();
        if (column == null || (!isQualified && mayBeAlias(column))) {
          return false;
        }
        sortKeys.add(new SortKey(column, !accept("asc") && accept("desc")));
      } while (accept(","));
      return true;
    }

    /** The server truncates a long alias. */
    private boolean mayBeAlias(String name) {
      return aliases.stream()
          .anyMatch(alias -> alias.length() > 63 ? alias.startsWith(name) : alias.equals(name));
    }

    private @Nullable String readColumn() {
      boolean isQualified = peek(1).isSymbol(".") && acceptIdentifier() && accept(".");
      Token name = peek(0);
      boolean isKeyword =
          !isQualified
              && name.type() == Token.Type.WORD
              && (name.isWord("all") || EqualityFilter.isValueWord(name.value()));
      return !isKeyword && acceptIdentifier() ? name.value() : null;
    }

    private boolean acceptIdentifier() {
      return peek(0).isIdentifier() && acceptToken() != null;
    }
  }
}
