package io.lazyrep.dispatcher.statement;

import io.lazyrep.sql.StatementSyntax;
import io.lazyrep.sql.Token;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/** The locking clauses in the text of a statement, at any depth. They only select optimizations. */
public enum RowLocking {
  NONE,
  /** {@code FOR UPDATE}, {@code FOR NO KEY UPDATE}, {@code FOR SHARE} or {@code FOR KEY SHARE}. */
  WAITS,
  /** A clause with {@code NOWAIT}. */
  NOWAIT,
  /** A clause with {@code SKIP LOCKED}. */
  SKIPS;

  private static final List<String> STRENGTH_WORDS = List.of("update", "share", "no", "key");

  /** Whether the result depends on the locks that others hold at the moment. */
  public boolean observesLocks() {
    return this == NOWAIT || this == SKIPS;
  }

  static RowLocking find(StatementSyntax syntax) {
    return switch (syntax.kind()) {
      case DDL, PREPARE -> NONE;
      case PROCEDURAL ->
          syntax.tokens().stream()
              .filter(token -> token.type() == Token.Type.STRING)
              .map(body -> scanText(body.value()))
              .max(Comparator.naturalOrder())
              .orElse(NONE);
      default ->
          syntax.isTruncated() ? scanText(syntax.text()) : scanTokens(syntax.tokens().iterator());
    };
  }

  /** Reads {@code text} in constant memory. */
  public static RowLocking scanText(String text) {
    return scanTokens(LockProbe.streamTokens(text).iterator());
  }

  private static RowLocking scanTokens(Iterator<Token> tokens) {
    RowLocking locking = NONE;
    boolean followsFor = false;
    boolean followsSkip = false;
    while (tokens.hasNext()) {
      Token token = tokens.next();
      if (locking == NONE) {
        locking = followsFor && STRENGTH_WORDS.stream().anyMatch(token::isWord) ? WAITS : NONE;
      } else if (followsSkip && token.isWord("locked")) {
        return SKIPS;
      } else if (token.isWord("nowait")) {
        locking = NOWAIT;
      }
      followsFor = token.isWord("for");
      followsSkip = token.isWord("skip");
    }
    return locking;
  }
}
