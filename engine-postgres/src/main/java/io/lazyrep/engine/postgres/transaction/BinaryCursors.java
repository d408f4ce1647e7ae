package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;

/**
 * In a Query message, {@code FETCH} has its cursor's format. The Bind that runs it must request
 * that.
 */
final class BinaryCursors {
  private static final String VARIABLE_PREFIX = "binary_cursor:";

  /** The arguments of a Bind without parameters and with binary results. */
  private static final byte[] BINARY_RESULTS = {0, 0, 0, 0, 0, 1, 0, 1};

  /** {@code DECLARE}, the name, and the options before {@code CURSOR}. */
  private static final int MAX_HEADER_TOKENS = 7;

  private BinaryCursors() {}

  static void recordDeclaration(String declare, SessionVariables variables, int operationIndex) {
    List<Token> tokens = SqlLexer.tokenize(declare, MAX_HEADER_TOKENS);
    String key = VARIABLE_PREFIX + tokens.get(Math.min(1, tokens.size() - 1)).value();
    if (tokens.stream()
            .skip(2)
            .takeWhile(token -> !token.isWord("cursor"))
            .anyMatch(token -> token.isWord("binary"))
        && variables.hasCapacity(key.length())) {
      variables.update(operationIndex, all -> all.put(key, ""));
    } else if (variables.getAll().containsKey(key)) {
      variables.update(operationIndex, all -> all.remove(key));
    }
  }

  static byte[] getBindArguments(String fetch, SessionVariables variables) {
    List<Token> tokens = SqlLexer.tokenize(fetch);
    return variables.getAll().containsKey(VARIABLE_PREFIX + tokens.get(tokens.size() - 1).value())
        ? BINARY_RESULTS
        : OperationWriter.NO_ARGUMENTS;
  }
}
