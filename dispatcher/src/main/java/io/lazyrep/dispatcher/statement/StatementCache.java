package io.lazyrep.dispatcher.statement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlScript;

/** Shares the statements of Parse messages among the sessions of one event loop. */
public final class StatementCache {
  private static final long MAX_WEIGHT_BYTES = 16 << 20;

  private final Cache<Statement, ParsedStatement> statements =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_WEIGHT_BYTES)
          .weigher((Statement key, ParsedStatement value) -> estimateBytes(key))
          .build();

  /** The memory that a parsed statement retains. */
  public static int estimateBytes(Statement statement) {
    return 256 + 2 * statement.text().length() + 20 * statement.parameterTypes().size();
  }

  /** Throws if the text holds several statements, or a malformed or unsupported command. */
  public ParsedStatement parse(Statement statement) {
    return statements.get(statement, StatementCache::parseSingle);
  }

  private static ParsedStatement parseSingle(Statement statement) {
    SqlScript script = new SqlScript(statement.text());
    String text = script.hasNext() ? script.next() : "";
    if (script.hasNext()) {
      throw new SqlErrorException(
          "42601", "cannot insert multiple commands into a prepared statement");
    }
    return ParsedStatement.parse(
        new Statement(text, statement.parameterTypes(), statement.signature()));
  }
}
