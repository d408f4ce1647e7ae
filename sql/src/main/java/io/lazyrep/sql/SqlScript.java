package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.List;

/** Splits the text of a Query message into statements. */
public final class SqlScript {
  private SqlScript() {}

  /**
   * Returns the statements without their semicolons, and omits those without a token. Semicolons in
   * parentheses and in a {@code BEGIN ATOMIC} body do not end a statement.
   */
  public static List<String> split(String text) {
    List<String> statements = new ArrayList<>();
    SqlLexer lexer = new SqlLexer(text);
    int start = 0;
    int parenthesisDepth = 0;
    boolean isInBody = false;
    boolean isCreate = false;
    Token previous = null;
    for (Token token = lexer.readToken(); token != null; token = lexer.readToken()) {
      if (token.isSymbol(";") && parenthesisDepth <= 0 && !isInBody) {
        if (previous != null) {
          statements.add(text.substring(start, token.start()));
        }
        start = token.end();
        parenthesisDepth = 0;
        previous = null;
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
    if (previous != null) {
      statements.add(text.substring(start));
    }
    return statements;
  }
}
