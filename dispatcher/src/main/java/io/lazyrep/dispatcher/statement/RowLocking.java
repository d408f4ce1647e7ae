package io.lazyrep.dispatcher.statement;

import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;

/** The locking clauses in the text of a statement, at any depth. They only select its replica. */
public enum RowLocking {
  NONE,
  /** {@code FOR UPDATE}, {@code FOR NO KEY UPDATE}, {@code FOR SHARE} or {@code FOR KEY SHARE}. */
  LOCKS,
  /** Such a clause with {@code SKIP LOCKED}. */
  SKIPS;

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
        locking = LOCKS;
      } else if (locking == LOCKS && previous.isWord("skip") && token.isWord("locked")) {
        return SKIPS;
      }
    }
    return locking;
  }
}
