package io.lazyrep.sql;

import java.util.List;

/** The command of a statement, by its leading words. It says nothing about hidden writes. */
public enum StatementKind {
  EMPTY,
  /** {@code SELECT}, {@code WITH}, {@code VALUES}, {@code TABLE} or a parenthesized query. */
  QUERY,
  /** {@code INSERT}, {@code UPDATE}, {@code DELETE} or {@code MERGE}. */
  DML,
  /** {@code CREATE}, {@code ALTER}, {@code DROP}, {@code GRANT}, {@code COMMENT} and the like. */
  DDL,
  TRUNCATE,
  LOCK,
  /** {@code COPY ... FROM}. */
  COPY_IN,
  COPY_OUT,
  BEGIN,
  COMMIT,
  ROLLBACK,
  SAVEPOINT,
  RELEASE,
  ROLLBACK_TO,
  /** {@code PREPARE TRANSACTION}, {@code COMMIT PREPARED} or {@code ROLLBACK PREPARED}. */
  TWO_PHASE,
  /** Every {@code SET} and {@code RESET}. */
  SET,
  SHOW,
  DISCARD,
  PREPARE,
  EXECUTE,
  DEALLOCATE,
  DECLARE,
  /** {@code FETCH} or {@code MOVE}. */
  FETCH,
  CLOSE,
  LISTEN,
  UNLISTEN,
  NOTIFY,
  /** {@code DO} or {@code CALL}. */
  PROCEDURAL,
  EXPLAIN,
  /** {@code VACUUM}, {@code ANALYZE}, {@code REINDEX}, {@code CLUSTER} or {@code CHECKPOINT}. */
  MAINTENANCE,
  OTHER;

  /** Classifies one statement from all of its tokens. */
  public static StatementKind classify(List<Token> tokens) {
    if (tokens.isEmpty()) {
      return EMPTY;
    }
    Token first = tokens.get(0);
    if (first.type() != Token.Type.WORD) {
      return first.isSymbol("(") ? QUERY : OTHER;
    }
    return switch (first.value()) {
      case "select", "with", "values", "table" -> QUERY;
      case "insert", "update", "delete", "merge" -> DML;
      case "create",
          "alter",
          "drop",
          "grant",
          "revoke",
          "comment",
          "security",
          "refresh",
          "reassign",
          "import" ->
          DDL;
      case "truncate" -> TRUNCATE;
      case "lock" -> LOCK;
      case "copy" -> classifyCopy(tokens);
      case "begin", "start" -> BEGIN;
      case "commit", "end" -> hasWord(tokens, 1, "prepared") ? TWO_PHASE : COMMIT;
      case "rollback", "abort" -> classifyRollback(tokens);
      case "savepoint" -> SAVEPOINT;
      case "release" -> RELEASE;
      case "set", "reset" -> SET;
      case "show" -> SHOW;
      case "discard" -> DISCARD;
      case "prepare" ->
          hasWord(tokens, 1, "transaction")
                  && tokens.size() > 2
                  && tokens.get(2).type() == Token.Type.STRING
              ? TWO_PHASE
              : PREPARE;
      case "execute" -> EXECUTE;
      case "deallocate" -> DEALLOCATE;
      case "declare" -> DECLARE;
      case "fetch", "move" -> FETCH;
      case "close" -> CLOSE;
      case "listen" -> LISTEN;
      case "unlisten" -> UNLISTEN;
      case "notify" -> NOTIFY;
      case "do", "call" -> PROCEDURAL;
      case "explain" -> EXPLAIN;
      case "vacuum", "analyze", "analyse", "reindex", "cluster", "checkpoint" -> MAINTENANCE;
      default -> OTHER;
    };
  }

  private static StatementKind classifyRollback(List<Token> tokens) {
    if (hasWord(tokens, 1, "prepared")) {
      return TWO_PHASE;
    }
    return hasWord(tokens, 1, "to") || hasWord(tokens, 2, "to") ? ROLLBACK_TO : ROLLBACK;
  }

  private static StatementKind classifyCopy(List<Token> tokens) {
    int depth = 0;
    Token previous = tokens.get(0);
    for (Token token : tokens) {
      if (token.isSymbol("(")) {
        depth++;
      } else if (token.isSymbol(")")) {
        depth--;
      } else if (depth == 0
          && !previous.isSymbol(".")
          && (token.isWord("from") || token.isWord("to"))) {
        return token.isWord("from") ? COPY_IN : COPY_OUT;
      }
      previous = token;
    }
    return COPY_OUT;
  }

  private static boolean hasWord(List<Token> tokens, int index, String word) {
    return index < tokens.size() && tokens.get(index).isWord(word);
  }
}
