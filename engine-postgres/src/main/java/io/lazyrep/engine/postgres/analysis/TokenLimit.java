package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the texts that are tokenized whole: schema changes, routine bodies and dynamic SQL. Their
 * tokens take up to 100 times the size of the text. The engine's thread holds them only during one
 * task, so they need no reservation.
 */
public final class TokenLimit {
  /** A token, its value and its list entry, doubled to leave half of the budget to other uses. */
  private static final int TOKEN_BYTES = 200;

  /** A routine body is a string, and so is the dynamic SQL inside it. */
  private static final int MAX_STRING_DEPTH = 3;

  private TokenLimit() {}

  /** Returns 53200 if the tokens of {@code text} and of its strings exceed the memory budget. */
  public static @Nullable SqlError findRefusal(String text) {
    MemoryBudget budget = MemoryBudget.getNodeBudget();
    if ((long) text.length() * TOKEN_BYTES <= budget.getLimitBytes()) {
      return null;
    }
    long byteCount = countTokens(text, 0, budget.getLimitBytes() / TOKEN_BYTES) * TOKEN_BYTES;
    return byteCount <= budget.getLimitBytes()
        ? null
        : budget.createRefusal("the tokens of a statement on the replica", byteCount);
  }

  /** Stops counting above {@code maxCount}. */
  private static long countTokens(String text, int depth, long maxCount) {
    long count = 0;
    SqlLexer lexer = new SqlLexer(text);
    for (Token token = lexer.readToken();
        token != null && count <= maxCount;
        token = lexer.readToken()) {
      boolean mayBeCode = token.type() == Token.Type.STRING && depth < MAX_STRING_DEPTH;
      count += 1 + (mayBeCode ? countTokens(token.value(), depth + 1, maxCount - count) : 0);
    }
    return count;
  }
}
