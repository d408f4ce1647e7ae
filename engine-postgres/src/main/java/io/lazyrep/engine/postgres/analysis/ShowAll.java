package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Set;

/** Finds {@code SHOW ALL}, which calls no function that could hide the settings of the trace. */
public final class ShowAll {
  /** What can follow the complete expression of a PL/pgSQL {@code EXECUTE}. */
  private static final Set<String> EXPRESSION_ENDS = Set.of(";", "into", "loop");

  private static final int MAX_TOKEN_COUNT = 4;

  private ShowAll() {}

  public static boolean startsAt(List<Token> tokens, int index) {
    return index + 1 < tokens.size()
        && tokens.get(index).isWord("show")
        && tokens.get(index + 1).isWord("all");
  }

  /** Whether the {@code EXECUTE} at {@code index} runs a literal that has only this command. */
  static boolean isExecutedAt(List<Token> tokens, int index) {
    if (index + 2 >= tokens.size()
        || tokens.get(index + 1).type() != Token.Type.STRING
        || tokens.get(index + 2).type() == Token.Type.STRING
        || !EXPRESSION_ENDS.contains(tokens.get(index + 2).value())) {
      return false;
    }
    List<Token> command = SqlLexer.tokenize(tokens.get(index + 1).value(), MAX_TOKEN_COUNT);
    return startsAt(command, 0)
        && (command.size() == 2 || (command.size() == 3 && command.get(2).isSymbol(";")));
  }
}
