package io.lazyrep.engine.postgres.ddl;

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
