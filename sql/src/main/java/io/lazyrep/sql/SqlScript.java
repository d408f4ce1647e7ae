package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Splits the text of a Query message into statements. */
public final class SqlScript implements Iterator<String> {
  private final String text;
  private final SqlLexer lexer;
  private int start;
  private @Nullable String nextStatement;

  /** Iterates over the statements of {@link #split} without holding all of them in memory. */
  public SqlScript(String text) {
    this.text = text;
    lexer = new SqlLexer(text);
    nextStatement = readStatement();
  }

  /**
   * Returns the statements without their semicolons, and omits those without a token. Semicolons in
   * parentheses and in a {@code BEGIN ATOMIC} body do not end a statement.
   */
  public static List<String> split(String text) {
    List<String> statements = new ArrayList<>();
    new SqlScript(text).forEachRemaining(statements::add);
    return statements;
  }

  @Override
  public boolean hasNext() {
    return nextStatement != null;
  }

  @Override
  public String next() {
    String statement = nextStatement;
    if (statement == null) {
      throw new NoSuchElementException();
    }
    nextStatement = readStatement();
    return statement;
  }

  private @Nullable String readStatement() {
    int parenthesisDepth = 0;
    boolean isInBody = false;
    boolean isCreate = false;
    Token previous = null;
    for (Token token = lexer.readToken(); token != null; token = lexer.readToken()) {
      if (token.isSymbol(";") && parenthesisDepth <= 0 && !isInBody) {
        int statementStart = start;
        start = token.end();
        if (previous != null) {
          return text.substring(statementStart, token.start());
        }
        continue;
      }
      if (token.isSymbol("(")) {
        parenthesisDepth++;
      } else if (token.isSymbol(")")) {
        parenthesisDepth--;
      } else if (previous == null) {
        isCreate = token.isWord("create");
      } else if (isCreate
          && parenthesisDepth == 0
          && previous.isWord("begin")
          && token.isWord("atomic")) {
        isInBody = true;
      } else if (token.isWord("end") && (previous.isSymbol(";") || previous.isWord("atomic"))) {
        // The END of a body follows a semicolon or ATOMIC, and the END of a CASE does not.
        isInBody = false;
      }
      previous = token;
    }
    return previous == null ? null : text.substring(start);
  }
}
