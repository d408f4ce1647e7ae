package io.lazyrep.dispatcher.statement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlScript;
import io.lazyrep.sql.StatementKind;
import java.util.HashMap;
import java.util.Map;

/** Shares the statements of Parse messages among the sessions of one event loop. */
public final class StatementCache {
  private static final long MAX_WEIGHT_BYTES = 16 << 20;
  private static final int MAX_CONTROL_STATEMENTS = 256;
  private static final int MAX_CONTROL_STATEMENT_BYTES = 128;

  private final Cache<Statement, ParsedStatement> statements =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_WEIGHT_BYTES)
          .weigher((Statement key, ParsedStatement value) -> estimateBytes(key))
          .build();

  private final Map<String, ParsedStatement> controlStatements = new HashMap<>();

  /** The memory that a parsed statement retains. */
  public static int estimateBytes(Statement statement) {
    return 256 + 2 * statement.text().length() + 20 * statement.parameterTypes().size();
  }

  /** Throws if the text holds several statements, or a malformed or unsupported command. */
  public ParsedStatement parse(Statement statement) {
    return statements.get(statement, StatementCache::parseSingle);
  }

  /**
   * Parses one statement of a Query message. Only those that control transactions are kept, because
   * the literals of the others seldom recur.
   */
  public ParsedStatement parseSimple(String text) {
    boolean isShort = text.length() <= MAX_CONTROL_STATEMENT_BYTES;
    ParsedStatement statement = isShort ? controlStatements.get(text) : null;
    if (statement == null) {
      statement = ParsedStatement.parse(Statement.of(text));
      if (isShort && controlsTransaction(statement.kind())) {
        if (controlStatements.size() >= MAX_CONTROL_STATEMENTS) {
          controlStatements.clear();
        }
        controlStatements.put(text, statement);
      }
    }
    return statement;
  }

  private static boolean controlsTransaction(StatementKind kind) {
    return switch (kind) {
      case BEGIN, COMMIT, ROLLBACK, SAVEPOINT, RELEASE, ROLLBACK_TO -> true;
      default -> false;
    };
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
