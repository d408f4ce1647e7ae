package io.lazyrep.dispatcher.statement;

import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;

/** The locking clauses in the text of a statement, at any depth. They only select optimizations. */
public enum RowLocking {
  NONE,
  /** {@code FOR UPDATE}, {@code FOR NO KEY UPDATE}, {@code FOR SHARE} or {@code FOR KEY SHARE}. */
  ALL_ROWS,
  /** Such a clause in a statement that may limit its rows or write. */
  OTHER,
  /** A clause with {@code NOWAIT}. */
  NOWAIT,
  /** A clause with {@code SKIP LOCKED}. */
  SKIPS;

  private static final List<String> OTHER_WORDS =
      List.of("limit", "fetch", "offset", "with", "into");

  /** Whether the result depends on the locks that others hold at the moment. */
  public boolean observesLocks() {
    return this == NOWAIT || this == SKIPS;
  }

  static RowLocking find(StatementKind kind, List<Token> tokens) {
    RowLocking locking = NONE;
    if (kind == StatementKind.DDL || kind == StatementKind.PREPARE) {
      return locking;
    }
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      Token token = tokens.get(index);
      if (previous.isWord("for")
          && (token.isWord("update")
              || token.isWord("share")
              || token.isWord("no")
              || token.isWord("key"))) {
        locking = ALL_ROWS;
      } else if (locking == ALL_ROWS && previous.isWord("skip") && token.isWord("locked")) {
        return SKIPS;
      }
    }
    if (locking == ALL_ROWS && tokens.stream().anyMatch(token -> token.isWord("nowait"))) {
      return NOWAIT;
    }
    return locking == ALL_ROWS
            && tokens.stream().anyMatch(token -> OTHER_WORDS.stream().anyMatch(token::isWord))
        ? OTHER
        : locking;
  }
}
