package io.lazyrep.sql;

import java.util.List;
import java.util.function.Predicate;

/**
 * One statement after a single pass of the lexer, from which a node derives all that it needs.
 *
 * @param isTruncated whether {@code text} may continue after {@code tokens}
 */
public record StatementSyntax(
    String text, List<Token> tokens, StatementKind kind, boolean isTruncated) {
  public static StatementSyntax parse(String text, int maxTokenCount) {
    List<Token> tokens = SqlLexer.tokenize(text, maxTokenCount);
    return new StatementSyntax(
        text, tokens, StatementKind.classify(tokens), tokens.size() >= maxTokenCount);
  }

  /** The server ignores empty statements, so {@code ;COMMIT} is one statement. */
  public StatementSyntax skipLeadingSemicolons() {
    int count = 0;
    while (count < tokens.size() && tokens.get(count).isSymbol(";")) {
      count++;
    }
    if (count == 0) {
      return this;
    }
    List<Token> rest = tokens.subList(count, tokens.size());
    return new StatementSyntax(text, rest, StatementKind.classify(rest), isTruncated);
  }

  public boolean isQueryOrDml() {
    return kind == StatementKind.QUERY || kind == StatementKind.DML;
  }

  /** False only if no identifier of the whole text satisfies {@code matchesName}. */
  public boolean mayHaveIdentifier(Predicate<String> matchesName) {
    for (Token token : tokens) {
      if (token.isIdentifier() && matchesName.test(token.value())) {
        return true;
      }
    }
    return isTruncated;
  }

  /** Whether a string literal among {@code tokens} may stand for the current date or time. */
  public boolean hasRelativeTime() {
    return RelativeTime.occursIn(tokens);
  }

  public StatementShape createShape() {
    return StatementShape.of(tokens);
  }
}
