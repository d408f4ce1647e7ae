package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Set;

/**
 * Makes an {@code UNLOGGED} table or sequence an ordinary one. A crash would empty it on one
 * replica only, and a rebuild would not copy it.
 */
final class UnloggedRewriter {
  private static final Set<String> OBJECT_WORDS = Set.of("table", "sequence");

  private UnloggedRewriter() {}

  /** Spaces replace the removed letters, so that error positions stay right. */
  static String removeUnlogged(String text, List<Token> tokens) {
    StringBuilder result = null;
    for (int index = 1; index < tokens.size(); index++) {
      if (!tokens.get(index).isWord("unlogged")) {
        continue;
      }
      Token previous = tokens.get(index - 1);
      Token next = index + 1 < tokens.size() ? tokens.get(index + 1) : null;
      boolean isCreation =
          previous.isWord("create") && next != null && OBJECT_WORDS.contains(next.value());
      boolean isChange =
          previous.isWord("set") && (next == null || next.isSymbol(",") || next.isSymbol(";"));
      if (isCreation || isChange) {
        result = result == null ? new StringBuilder(text) : result;
        Token token = tokens.get(index);
        result.replace(token.start(), token.end(), isCreation ? "        " : "  LOGGED");
      }
    }
    return result == null ? text : result.toString();
  }
}
