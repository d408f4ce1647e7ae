package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.RowAddresses;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.StatementSyntax;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * How a statement uses {@code ctid} and {@code xmin}. Both differ between replicas, and change when
 * the row's writer commits, so a value from another transaction can match the wrong row version.
 */
public enum RowAddressUse {
  NONE,
  /** It can return a {@code ctid}. */
  READS_ADDRESS,
  /** It compares {@code ctid} with a value that it has not read itself. */
  PASSES_ADDRESS,
  /** Likewise with a stored value, or in a {@code PREPARE}, which can run in any transaction. */
  STORES_COMPARISON,
  /** It compares {@code xmin} or {@code xmax} with a value from the client. */
  PASSES_VERSION;

  private static final Pattern COLUMN_NAME =
      Pattern.compile("ctid|xmin|xmax", Pattern.CASE_INSENSITIVE);
  private static final Set<Integer> ADDRESS_TYPE_IDS = Set.of(27, 1010);
  private static final Set<Integer> VERSION_TYPE_IDS = Set.of(28, 1011);

  /** The tokens on each side of a column that are inspected. */
  private static final int CONTEXT_TOKEN_COUNT = 12;

  private static final Set<String> COMPARISONS = Set.of("=", "<", ">", "!", "in", "between");

  /** What can stand between a column and the operator, or between the operator and a value. */
  private static final Set<String> OPERAND_SYNTAX =
      Set.of(
          "(",
          ")",
          "[",
          "::",
          "as",
          "cast",
          "not",
          "is",
          "distinct",
          "any",
          "all",
          "array",
          "values",
          "tid",
          "xid",
          "text",
          "varchar",
          "bigint",
          "int8",
          "int",
          "integer");

  /**
   * Throws 0A000 unless the statement is safe in its transaction.
   *
   * @param hasReadValues whether the transaction has read each address that the statement contains
   */
  void checkAllowed(boolean hasReadAddress, boolean hasReadValues) {
    if (this == PASSES_VERSION) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "xmin and xmax cannot identify a row version, because they differ between replicas",
              "Use a version column that each UPDATE increments."));
    } else if (!hasReadValues
        || this == STORES_COMPARISON
        || (this == PASSES_ADDRESS && !hasReadAddress)) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "a ctid is valid only in the transaction that has read it",
              "Use the primary key, or select and use the ctid in one statement or transaction."));
    }
  }

  static RowAddressUse find(Statement statement, StatementSyntax syntax) {
    StatementKind kind = syntax.kind();
    boolean hasQuery =
        switch (kind) {
          case QUERY, DML, DECLARE, COPY_OUT, EXPLAIN, PREPARE -> true;
          default -> false;
        };
    if (!hasQuery) {
      return NONE;
    }
    Scan scan = new Scan();
    if (syntax.isTruncated()
        ? COLUMN_NAME.matcher(statement.text()).find()
        : syntax.mayHaveIdentifier(RowAddressUse::isColumnName)) {
      scan.readText(statement.text());
    }
    List<Integer> types = statement.parameterTypes();
    if (scan.passesVersion || !Collections.disjoint(types, VERSION_TYPE_IDS)) {
      return PASSES_VERSION;
    } else if (scan.passesAddress() || !Collections.disjoint(types, ADDRESS_TYPE_IDS)) {
      return kind == StatementKind.PREPARE ? STORES_COMPARISON : PASSES_ADDRESS;
    } else if (scan.addressComparisonCount == 1 && !scan.selectsAddress) {
      // A single comparison without another source of addresses takes them from a table.
      return scan.hasParameter && kind != StatementKind.PREPARE
          ? PASSES_ADDRESS
          : STORES_COMPARISON;
    }
    return scan.selectsAddress || scan.returnsAddress ? READS_ADDRESS : NONE;
  }

  private static boolean isColumnName(String name) {
    return name.length() == "ctid".length() && COLUMN_NAME.matcher(name).matches();
  }

  /** Reads a text of any length with a window of tokens. */
  private static final class Scan {
    private static final Token PADDING = new Token(Token.Type.SYMBOL, ";", 0, 0);

    private final List<Token> window =
        new ArrayList<>(Collections.nCopies(2 * CONTEXT_TOKEN_COUNT + 1, PADDING));
    private boolean isAfterReturning;
    private boolean selectsAddress;
    private boolean returnsAddress;
    private boolean hasAddressLiteral;
    private boolean hasParameter;
    private boolean comparesAddressWithValue;
    private int addressComparisonCount;
    private boolean passesVersion;

    void readText(String text) {
      SqlLexer lexer = new SqlLexer(text);
      for (Token token = lexer.readToken(); token != null; token = lexer.readToken()) {
        addToken(token);
      }
      for (int count = 0; count < CONTEXT_TOKEN_COUNT; count++) {
        addToken(PADDING);
      }
    }

    boolean passesAddress() {
      return comparesAddressWithValue || (addressComparisonCount > 0 && hasAddressLiteral);
    }

    private void addToken(Token next) {
      window.remove(0);
      window.add(next);
      Token token = window.get(CONTEXT_TOKEN_COUNT);
      if (token.type() == Token.Type.STRING) {
        hasAddressLiteral |= RowAddresses.occursIn(token.value());
      } else if (token.type() == Token.Type.PARAMETER) {
        hasParameter = true;
      } else if (token.isWord("returning") || token.isWord("select")) {
        isAfterReturning = token.isWord("returning");
      } else if (token.isIdentifier() && isColumnName(token.value())) {
        addColumn(token.value().equals("ctid"));
      }
    }

    private void addColumn(boolean isAddress) {
      if (isFunctionArgument()) {
        selectsAddress |= isAddress;
        return;
      }
      boolean isCompared = false;
      for (int step : new int[] {1, -1}) {
        int index = CONTEXT_TOKEN_COUNT + step;
        while (step < 0 && index > 1 && window.get(index).isSymbol(".")) {
          index -= 2;
        }
        boolean isCast = false;
        String operator = "";
        for (; index > 0 && index < window.size() - 1; index += step) {
          Token token = window.get(index);
          if (isSyntax(token, COMPARISONS)) {
            operator += token.value();
          } else if (!isSyntax(token, OPERAND_SYNTAX)) {
            break;
          }
          isCast |= operator.isEmpty() && (token.isSymbol("::") || token.isWord("as"));
        }
        Token.Type operand = window.get(index).type();
        boolean hasValue =
            !operator.isEmpty()
                && (operand == Token.Type.STRING
                    || operand == Token.Type.PARAMETER
                    || operand == Token.Type.NUMBER);
        isCompared |= !operator.isEmpty();
        if (isAddress) {
          comparesAddressWithValue |= hasValue;
        } else {
          // The type has no order, so an ordered xmin is a user's alias. An upsert tests xmax = 0.
          passesVersion |=
              hasValue
                  && !window.get(index).value().equals("0")
                  && (isCast || Set.of("=", "<>", "><", "!=", "=!", "in").contains(operator));
        }
      }
      if (isAddress) {
        addressComparisonCount += isCompared ? 1 : 0;
        selectsAddress |= !isCompared && !isAfterReturning;
        returnsAddress |= !isCompared && isAfterReturning;
      }
    }

    /** An aggregate or {@code age(xmin)} selects no row by its address or version. */
    private boolean isFunctionArgument() {
      int index = CONTEXT_TOKEN_COUNT - (window.get(CONTEXT_TOKEN_COUNT - 1).isSymbol(".") ? 3 : 1);
      return window.get(index).isSymbol("(")
          && isSyntax(window.get(index - 1), Set.of("count", "age", "min", "max"));
    }

    private static boolean isSyntax(Token token, Set<String> values) {
      return (token.type() == Token.Type.WORD || token.type() == Token.Type.SYMBOL)
          && values.contains(token.value());
    }
  }
}
