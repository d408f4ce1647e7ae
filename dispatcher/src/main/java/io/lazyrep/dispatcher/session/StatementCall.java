package io.lazyrep.dispatcher.session;

import io.lazyrep.core.Hashing;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.sql.NormalizedText;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementShape;
import java.util.function.UnaryOperator;

/** The measurements of one execution of a statement. A portal's can span several fetches. */
final class StatementCall {
  private static final int MAX_TEXT_BYTES = 4096;
  private static final int MAX_HASHED_TOKENS = 2000;

  /** Equal on every dispatcher for statements that differ only in constants and comments. */
  final long queryId;

  /** Whether the dispatcher runs it after the batch that precedes it. */
  final boolean isCommand;

  long durationNanos;
  long rowCount;
  boolean isCached;

  /** Whether its row of the statistics must not get it, or has it already. */
  boolean isCounted;

  private final String textPrefix;
  private final boolean isTruncated;

  StatementCall(ParsedStatement statement) {
    String text = statement.statement().text();
    isTruncated = text.length() > MAX_TEXT_BYTES;
    textPrefix = isTruncated ? text.substring(0, MAX_TEXT_BYTES) : text;
    isCommand = statement.command() != null;
    String shape = statement.shape();
    queryId =
        Hashing.hash(
            0,
            shape != null
                ? shape
                : StatementShape.of(SqlLexer.tokenize(text, MAX_HASHED_TOKENS)).text());
  }

  /** Returns the text without constants. {@code decoder} converts it from the client's encoding. */
  String formatText(UnaryOperator<String> decoder) {
    return decoder.apply(NormalizedText.normalizeStatement(textPrefix))
        + (isTruncated ? " ..." : "");
  }
}
