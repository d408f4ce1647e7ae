package io.lazyrep.dispatcher.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.activity.DispatcherMessage;
import io.lazyrep.core.activity.ReplicaMessage;
import io.lazyrep.core.activity.StatementStatistics;
import io.lazyrep.core.activity.StatementStatistics.Durations;
import java.util.List;
import java.util.function.UnaryOperator;

/** One event loop's part of {@code pg_stat_statements}. It evicts rarely called statements. */
final class StatementTable {
  private static final int MAX_ENTRY_COUNT = 5000;

  /** An entry with a longer text counts as several. */
  private static final int ENTRY_CHARS = 256;

  private static final class Entry {
    final String query;
    final long startNanos;
    long extremesStartNanos;
    long cachedCallCount;
    long rowCount;
    Durations durations = Durations.NONE;

    Entry(String query, long nowNanos) {
      this.query = query;
      startNanos = nowNanos;
      extremesStartNanos = nowNanos;
    }
  }

  private long evictionCount;
  private long resetNanos;
  private final Cache<StatementStatistics.Key, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_ENTRY_COUNT * ENTRY_CHARS)
          .weigher(
              (StatementStatistics.Key key, Entry entry) ->
                  Math.max(ENTRY_CHARS, entry.query.length()))
          .evictionListener((key, entry, cause) -> evictionCount++)
          .build();

  StatementTable(long nowNanos) {
    resetNanos = nowNanos;
  }

  /** {@code decoder} converts a text from the client's encoding. */
  void addCall(String user, StatementCall call, UnaryOperator<String> decoder, long nowNanos) {
    StatementStatistics.Key key = new StatementStatistics.Key(user, call.queryId);
    Entry entry = entries.getIfPresent(key);
    if (entry == null) {
      entry = new Entry(call.formatText(decoder), nowNanos);
      entries.put(key, entry);
    }
    entry.cachedCallCount += call.isCached ? 1 : 0;
    entry.rowCount += call.rowCount;
    entry.durations = entry.durations.merge(Durations.ofCall(call.durationNanos));
  }

  /** {@code clockOffsetMicros} converts the scheduler's time to that since 1970. */
  DispatcherMessage.Statements createReply(long requestId, long clockOffsetMicros) {
    List<StatementStatistics> statements =
        entries.asMap().entrySet().stream()
            .map(pair -> describeEntry(pair.getKey(), pair.getValue(), clockOffsetMicros))
            .toList();
    return new DispatcherMessage.Statements(
        requestId, statements, evictionCount, resetNanos / 1000 + clockOffsetMicros);
  }

  private static StatementStatistics describeEntry(
      StatementStatistics.Key key, Entry entry, long clockOffsetMicros) {
    return new StatementStatistics(
        key,
        entry.query,
        entry.cachedCallCount,
        entry.rowCount,
        entry.durations,
        entry.startNanos / 1000 + clockOffsetMicros,
        entry.extremesStartNanos / 1000 + clockOffsetMicros);
  }

  void resetEntries(ReplicaMessage.ResetStatements request, long nowNanos) {
    for (var pair : List.copyOf(entries.asMap().entrySet())) {
      StatementStatistics.Key key = pair.getKey();
      if ((request.user() != null && !request.user().equals(key.user()))
          || (request.queryId() != 0 && request.queryId() != key.queryId())) {
        continue;
      }
      if (request.resetsOnlyExtremes()) {
        pair.getValue().durations = pair.getValue().durations.resetExtremes();
        pair.getValue().extremesStartNanos = nowNanos;
      } else {
        entries.invalidate(key);
      }
    }
    if (request.user() == null && request.queryId() == 0 && !request.resetsOnlyExtremes()) {
      evictionCount = 0;
      resetNanos = nowNanos;
    }
  }
}
