package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Set;

/** Finds what is a syntax error in PostgreSQL too. H2's own may mean an unsupported feature. */
public final class SyntaxErrors {
  /** Reserved words and symbols that an operand or a name must follow. */
  private static final Set<String> OPENERS =
      Set.of(",", "+", "-", "/", "=", "<", ">", "where", "from", "into");

  /** Reserved words and symbols that cannot begin one. */
  private static final Set<String> CLOSERS =
      Set.of(",", ";", ")", "from", "where", "order", "having", "limit", "and", "or");

  private SyntaxErrors() {}

  /** Throws 42601 for such an error in any of the statements that {@code tokens} contain. */
  public static void checkTokens(List<Token> tokens) {
    int depth = 0;
    boolean needsOperand = false;
    boolean isQuery = false;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token previous = tokens.get(Math.max(0, index - 1));
      if (depth == 0 && (index == 0 || previous.isSymbol(";")) && !token.isSymbol(";")) {
        StatementKind kind = StatementKind.classify(List.of(token));
        require(kind != StatementKind.OTHER, token);
        isQuery = kind == StatementKind.QUERY || kind == StatementKind.DML;
      }
      depth += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
      require(depth >= 0 && !(needsOperand && isIn(token, CLOSERS)), token);
      require(!isInvalidSequence(tokens, index), token);
      // Every keyword can be a column's name after a dot or AS. An operator can follow USING.
      boolean mayBeName =
          previous.isSymbol(".") || previous.isWord("as") || previous.isWord("using");
      needsOperand = isQuery && isIn(token, OPENERS) && !mayBeName;
    }
    if (depth > 0 || needsOperand) {
      throw new SqlErrorException("42601", "syntax error at end of input");
    }
  }

  /**
   * Whether the token at {@code index} cannot follow its predecessors. H2 accepts some of these.
   */
  private static boolean isInvalidSequence(List<Token> tokens, int index) {
    if (index < 2 || tokens.get(index - 2).isSymbol(".") || tokens.get(index - 2).isWord("as")) {
      return false;
    }
    Token beforePrevious = tokens.get(index - 2);
    Token previous = tokens.get(index - 1);
    Token token = tokens.get(index);
    boolean followsNumber = previous.type() == Token.Type.NUMBER;
    return (isLiteral(previous) && isLiteral(token))
        || (followsNumber && token.type() == Token.Type.WORD && token.start() == previous.end())
        || (followsNumber && beforePrevious.isWord("limit") && token.isSymbol(","))
        || (previous.isSymbol(",") && token.isSymbol(")"))
        || (previous.isSymbol("=") && token.isSymbol("=") && token.start() > previous.end())
        || (beforePrevious.isWord("in") && previous.isSymbol("(") && token.isSymbol(")"));
  }

  private static boolean isLiteral(Token token) {
    return token.type() == Token.Type.NUMBER || token.type() == Token.Type.STRING;
  }

  private static boolean isIn(Token token, Set<String> values) {
    return (token.type() == Token.Type.WORD || token.type() == Token.Type.SYMBOL)
        && values.contains(token.value());
  }

  private static void require(boolean condition, Token token) {
    if (!condition) {
      throw new SqlErrorException("42601", "syntax error at or near \"" + token.value() + "\"");
    }
  }
}
