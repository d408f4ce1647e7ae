package io.lazyrep.dispatcher.statement;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Set;

/** Recognizes the schema changes that can run before the previous one is applied. */
public final class TableCreation {
  private static final int MAX_TOKENS = 10_000;

  /** With these, it reads the definition of another table. */
  private static final Set<String> DEPENDENT_WORDS = Set.of("like", "references");

  private TableCreation() {}

  /**
   * Whether {@code statement} is {@code CREATE TABLE name (...)}. That reads no rows, and either
   * fails or has a writeset, whose certification compares it with every change that it has missed.
   */
  public static boolean isStandalone(ParsedStatement statement) {
    if (statement.kind() != StatementKind.DDL) {
      return false;
    }
    List<Token> tokens = SqlLexer.tokenize(statement.statement().text(), MAX_TOKENS);
    CommandCursor cursor = new CommandCursor(tokens);
    if (!cursor.accept("create", "table")
        || cursor.acceptQualifiedName().isEmpty()
        || !cursor.accept("(")) {
      return false;
    }
    int depth = 1;
    while (depth > 0 && !cursor.isAtEnd()) {
      Token token = cursor.readToken();
      if (token.type() == Token.Type.WORD && DEPENDENT_WORDS.contains(token.value())) {
        return false;
      }
      depth += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
    }
    cursor.accept(";");
    return depth == 0 && cursor.isAtEnd() && tokens.size() < MAX_TOKENS;
  }
}
