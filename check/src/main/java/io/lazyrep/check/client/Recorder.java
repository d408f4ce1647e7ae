package io.lazyrep.check.client;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.report.Json;
import io.lazyrep.check.history.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Numbers and counts all clients' attempts, and writes them to the history file. Thread-safe. */
public final class Recorder {
  private final long originNanos = System.nanoTime();
  private final @Nullable Writer historyWriter;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<String, Long> outcomes = new TreeMap<>();
  private final Map<String, Long> errors = new TreeMap<>();
  private long lastCommitNanos;
  private long longestCommitGapNanos;
  private long committedWriteCount;

  private record HistoryLine(
      long id,
      String name,
      long startNanos,
      long endNanos,
      Outcome outcome,
      @Nullable String sqlState,
      @Nullable String transactionId,
      List<Attempt.Exchange> statements) {}

  public Recorder(@Nullable Writer historyWriter) {
    this.historyWriter = historyWriter;
  }

  public long readClock() {
    return System.nanoTime() - originNanos;
  }

  Attempt startAttempt(String name, Session session) {
    return new Attempt(lastId.incrementAndGet(), name, readClock(), session);
  }

  /** Records the outcome that the client saw. A later status query is an attempt of its own. */
  synchronized void finishAttempt(Attempt attempt) {
    outcomes.merge(attempt.outcome.name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    if (attempt.sqlState != null) {
      errors.merge(attempt.sqlState, 1L, Long::sum);
    }
    if (attempt.isCommitted() && attempt.changedRows) {
      committedWriteCount++;
      longestCommitGapNanos = Math.max(longestCommitGapNanos, attempt.endNanos - lastCommitNanos);
      lastCommitNanos = Math.max(lastCommitNanos, attempt.endNanos);
    }
    if (historyWriter != null) {
      try {
        historyWriter.write(
            Json.MAPPER.writeValueAsString(
                    new HistoryLine(
                        attempt.id,
                        attempt.name,
                        attempt.startNanos,
                        attempt.endNanos,
                        attempt.outcome,
                        attempt.sqlState,
                        attempt.transactionId,
                        attempt.exchanges))
                + "\n");
      } catch (IOException error) {
        throw new UncheckedIOException("cannot write the history file", error);
      }
    }
    attempt.exchanges.clear();
  }

  synchronized void countResolution(Outcome outcome) {
    outcomes.merge("unknown_resolved_as_" + outcome.name().toLowerCase(Locale.ROOT), 1L, Long::sum);
  }

  /** Starts the measurement of commit gaps. */
  public synchronized void markLoadStart() {
    lastCommitNanos = readClock();
  }

  /** Returns the longest interval without an acknowledged write, up to {@code loadEndNanos}. */
  public synchronized double getLongestCommitGapMs(long loadEndNanos) {
    return Math.max(longestCommitGapNanos, loadEndNanos - lastCommitNanos) / 1e6;
  }

  public synchronized long getCommittedWriteCount() {
    return committedWriteCount;
  }

  public synchronized Map<String, Long> getOutcomes() {
    return new TreeMap<>(outcomes);
  }

  public synchronized Map<String, Long> getErrors() {
    return new TreeMap<>(errors);
  }
}
