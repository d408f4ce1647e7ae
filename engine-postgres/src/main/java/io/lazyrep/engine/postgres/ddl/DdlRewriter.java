package io.lazyrep.engine.postgres.ddl;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;

/** Edits of DDL text. */
public final class DdlRewriter {
  private DdlRewriter() {}

  /**
   * Removes {@code CONCURRENTLY} from {@code CREATE INDEX}, {@code DROP INDEX}, {@code REINDEX} and
   * {@code DETACH PARTITION}, which PostgreSQL runs in several transactions. Spaces replace it, so
   * that error positions stay right.
   */
  public static String removeConcurrently(String text) {
    List<Token> tokens = SqlLexer.tokenize(text);
    for (int index = 2; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      boolean followsIndex = index <= 3 && tokens.get(index - 1).isWord("index");
      boolean endsDetach =
          index == tokens.size() - 1 && tokens.stream().anyMatch(word -> word.isWord("detach"));
      if (token.isWord("concurrently")
          && (followsIndex
              || endsDetach
              || (tokens.get(0).isWord("reindex") && tokens.get(index - 1).isIdentifier()))) {
        return text.substring(0, token.start())
            + " ".repeat(token.end() - token.start())
            + text.substring(token.end());
      }
    }
    return text;
  }

  /** Replaces each {@code FOR VALUES} clause by the one that the origin has evaluated. */
  static String replaceBounds(String text, List<String> bounds) {
    List<Token> tokens = SqlLexer.tokenize(text);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    int boundCount = 0;
    for (int index = 0; index + 3 < tokens.size(); index++) {
      if (tokens.get(index).isWord("for")
          && tokens.get(index + 1).isWord("values")
          && tokens.get(index + 3).isSymbol("(")
          && boundCount++ < bounds.size()) {
        int lastIndex = findClosingIndex(tokens, index + 3);
        if (tokens.get(index + 2).isWord("from")) {
          lastIndex = findClosingIndex(tokens, lastIndex + 2);
        }
        result.append(text, copiedEnd, tokens.get(index).start());
        result.append(bounds.get(boundCount - 1));
        copiedEnd = tokens.get(lastIndex).end();
      }
    }
    if (boundCount != bounds.size()) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "the statement has %d partition bounds, but created %d"
                  .formatted(boundCount, bounds.size()),
              "Create each partition in a statement of its own."));
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  private static int findClosingIndex(List<Token> tokens, int openingIndex) {
    int index = openingIndex;
    for (int depth = 1; depth > 0; ) {
      Token token = tokens.get(++index);
      depth += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
    }
    return index;
  }

  /** Makes a {@code CREATE MATERIALIZED VIEW} that runs its query end in {@code WITH NO DATA}. */
  static String omitData(String text) {
    List<Token> tokens = SqlLexer.tokenize(text);
    int end = tokens.size();
    while (tokens.get(end - 1).isSymbol(";")) {
      end--;
    }
    if (tokens.get(end - 1).isWord("data") && tokens.get(end - 2).isWord("with")) {
      end -= 2;
    }
    return text.substring(0, tokens.get(end - 1).end()) + " WITH NO DATA";
  }
}
