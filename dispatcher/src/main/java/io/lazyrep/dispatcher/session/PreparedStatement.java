package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.ParseResult;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.StatementCache;
import io.lazyrep.sql.StatementKind;
import org.jspecify.annotations.Nullable;

/** The statement of one Parse message, with what the engine has fixed at that message. */
final class PreparedStatement {
  private final long byteCount;
  private final long contextChangeCount;
  private final boolean mayChangeContext;
  private ParsedStatement statement;
  private boolean isAnswered;
  private boolean isReusable = true;
  private boolean isBound;
  private boolean isParsedAgain;

  /** Decoded on first use, because most unnamed statements are not used after their batch. */
  private byte @Nullable [] encodedResult;

  /** {@code contextChangeCount} counts the executions that satisfied {@link #mayChangeContext}. */
  PreparedStatement(ParsedStatement statement, long contextChangeCount) {
    this.statement = statement;
    this.contextChangeCount = contextChangeCount;
    byteCount = StatementCache.estimateBytes(statement.statement());
    mayChangeContext =
        statement.shape() == null
            ? statement.kind() != StatementKind.DML
            : statement.shape().contains("set_config");
  }

  /** Takes the body of the ParseComplete message, which is empty if nothing was fixed. */
  void onParsed(byte[] body) {
    isAnswered = true;
    encodedResult = body.length == 0 ? null : body;
  }

  ParsedStatement getStatement(StatementCache cache) {
    if (encodedResult != null) {
      ParseResult result = ParseResult.decodeBody(encodedResult);
      statement = cache.parse(result.createStatement(statement.statement().text()));
      isReusable = result.isReusable();
      encodedResult = null;
    }
    return statement;
  }

  /** Follows {@link #getStatement}. Throws 0A000 if its literals would change their values. */
  void recordBind() {
    if (isBound && !isReusable) {
      throw new SqlErrorException(ParseResult.NOT_REUSABLE);
    }
    isBound = true;
  }

  /** Whether it may change the schema or the settings under which statements are parsed. */
  boolean mayChangeContext() {
    return mayChangeContext;
  }

  /**
   * Whether its Parse is still in the batch, followed by an execution that may change its types.
   */
  boolean needsParseResult(long currentContextChangeCount) {
    return !isAnswered && (isParsedAgain || contextChangeCount != currentContextChangeCount);
  }

  /** Its batch has a later Parse of the same text, which the engine would take for this one. */
  void markParsedAgain() {
    isParsedAgain = true;
  }

  long getByteCount() {
    return byteCount;
  }
}
