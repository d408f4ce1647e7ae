package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.sql.RelativeTime;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code 'now'}, {@code 'today'} and the like by their values at a statement's Parse. The
 * server tells for each such word whether it reads it as a date or time.
 */
public final class RelativeTimeLiterals {
  private static final String RESOLVE =
      "SELECT pg_catalog.lazyrep_resolve_relative_time("
          + "$1::pg_catalog.text::pg_catalog.oid[], $2, $3::pg_catalog.text::pg_catalog.int4)";

  /** The server parses the statement once for each word. This limits the total text length. */
  private static final long MAX_PARSED_CHARS = 4 << 20;

  private final String text;
  private final List<MatchResult> words;
  private final List<CompletableFuture<QueryResult>> values = new ArrayList<>(0);

  private RelativeTimeLiterals(String text, List<MatchResult> words) {
    this.text = text;
    this.words = words;
  }

  /** Adds the queries for {@code statement}, which is a query, DML or a SQL {@code PREPARE}. */
  public static RelativeTimeLiterals enqueueQueries(
      Statement statement, BackendConnection connection) {
    String text = statement.text();
    int maxWordCount = (int) (MAX_PARSED_CHARS / Math.max(1, text.length())) + 1;
    RelativeTimeLiterals literals =
        new RelativeTimeLiterals(text, RelativeTime.findInLiterals(text, maxWordCount));
    if (literals.isEmpty() || !literals.isResolvable()) {
      return literals;
    }
    List<Token> header = SqlLexer.tokenize(text, 2);
    boolean isPrepare = header.get(0).isWord("prepare");
    String definition = isPrepare ? text.substring(header.get(1).end()) : " AS " + text;
    String types =
        statement.parameterTypes().stream()
            .map(Integer::toUnsignedString)
            .collect(Collectors.joining(",", "{", "}"));
    for (MatchResult word : literals.words) {
      int offset = word.start() + definition.length() - text.length();
      literals.values.add(
          connection.enqueue(
              RESOLVE, types, PooledBackend.toBytes(definition), Integer.toString(offset)));
    }
    return literals;
  }

  public boolean isEmpty() {
    return words.isEmpty();
  }

  public boolean isResolvable() {
    return (long) words.size() * text.length() <= MAX_PARSED_CHARS;
  }

  /** Returns null if no word is a date or time. The queries must have been answered. */
  public @Nullable String createFixedText() {
    StringBuilder fixed = new StringBuilder();
    int copiedLength = 0;
    for (int index = 0; index < values.size(); index++) {
      QueryResult result = values.get(index).join();
      if (!result.getOnlyRow().isNull(0)) {
        fixed.append(text, copiedLength, words.get(index).start());
        fixed.append(result.getOnlyRow().getString(0));
        copiedLength = words.get(index).end();
      }
    }
    return copiedLength == 0 ? null : fixed.append(text, copiedLength, text.length()).toString();
  }
}
