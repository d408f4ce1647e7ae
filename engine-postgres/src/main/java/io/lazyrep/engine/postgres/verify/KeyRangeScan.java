package io.lazyrep.engine.postgres.verify;

import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.TableChecksums.KeyRange;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hashes consecutive ranges of a table's key. Each has the same number of rows, so equal replicas
 * find equal ranges. The workers find the ends of their ranges in turn, and hash them in parallel.
 */
final class KeyRangeScan {
  private final RangeKey key;
  private final int rangeRows;
  private final BooleanSupplier isExpired;
  private final BooleanSupplier isOverdue;

  /** In key order. An element is null until its range is complete. */
  private final List<@Nullable KeyRange> ranges = new ArrayList<>();

  /** The end of the last range that a worker has taken. */
  private CompletableFuture<@Nullable String> lastEndKey;

  private boolean hasEnded;

  /**
   * Once {@code isExpired}, only the first range still starts. Once {@code isOverdue}, running
   * ranges of more than one row are abandoned.
   */
  KeyRangeScan(
      RangeKey key,
      ChecksumPlan.Cursor cursor,
      BooleanSupplier isExpired,
      BooleanSupplier isOverdue) {
    this.key = key;
    this.isExpired = isExpired;
    this.isOverdue = isOverdue;
    rangeRows = cursor.rangeRows();
    lastEndKey = CompletableFuture.completedFuture(cursor.lastKey());
  }

  CompletableFuture<Void> runWorker(BackendConnection connection) {
    if (hasEnded || (!ranges.isEmpty() && isExpired.getAsBoolean())) {
      return CompletableFuture.completedFuture(null);
    }
    int index = ranges.size();
    ranges.add(null);
    CompletableFuture<@Nullable String> startKey = lastEndKey;
    CompletableFuture<@Nullable String> endKey =
        startKey.thenCompose(
            start ->
                index > 0 && start == null ? startKey : findEndKey(connection, start, rangeRows));
    lastEndKey = endKey;
    return endKey
        .thenCompose(
            end -> {
              hasEnded |= end == null;
              String start = startKey.join();
              return index > 0 && start == null
                  ? CompletableFuture.completedFuture(null)
                  : sumRows(connection, start, rangeRows)
                      .thenAccept(
                          sum ->
                              ranges.set(index, new KeyRange(end, sum.rowCount(), sum.getHash())));
            })
        .exceptionallyCompose(
            failure -> {
              hasEnded = true;
              return Futures.unwrap(failure) instanceof TimeoutException
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.failedFuture(failure);
            })
        .thenCompose(done -> runWorker(connection));
  }

  /** Returns the complete ranges up to the first incomplete one. */
  List<KeyRange> listRanges() {
    return ranges.stream().takeWhile(Objects::nonNull).map(Objects::requireNonNull).toList();
  }

  /** Completes with null if fewer than {@code rowCount} rows follow {@code startKey}. */
  private CompletableFuture<@Nullable String> findEndKey(
      BackendConnection connection, @Nullable String startKey, int rowCount) {
    int halfCount = (rowCount + 1) / 2;
    CompletableFuture<@Nullable String> endKey =
        runQuery(connection, key.selectEndKey(startKey, rowCount), rowCount, true)
            .thenApply(ScanStep::value);
    return replaceAfterTimeout(
        endKey,
        () ->
            findEndKey(connection, startKey, halfCount)
                .thenCompose(
                    middleKey ->
                        middleKey == null || halfCount == rowCount
                            ? CompletableFuture.completedFuture(middleKey)
                            : findEndKey(connection, middleKey, rowCount - halfCount)));
  }

  private CompletableFuture<RowSum> sumRows(
      BackendConnection connection, @Nullable String startKey, int rowCount) {
    return replaceAfterTimeout(
        runQuery(connection, key.selectRowSum(startKey, rowCount), rowCount, false)
            .thenApply(RowSum::parse),
        () -> sumHalves(connection, startKey, rowCount));
  }

  private CompletableFuture<RowSum> sumHalves(
      BackendConnection connection, @Nullable String startKey, int rowCount) {
    int halfCount = (rowCount + 1) / 2;
    return sumRows(connection, startKey, halfCount)
        .thenCompose(
            first ->
                first.rowCount() < halfCount || halfCount == rowCount
                    ? CompletableFuture.completedFuture(first)
                    : findEndKey(connection, startKey, halfCount)
                        .thenCompose(middle -> sumRows(connection, middle, rowCount - halfCount))
                        .thenApply(first::add));
  }

  /** One row may take any time. */
  private CompletableFuture<ScanStep> runQuery(
      BackendConnection connection, String query, int rowCount, boolean allowsIndexOnlyScan) {
    return rangeRows > 1 && isOverdue.getAsBoolean()
        ? CompletableFuture.failedFuture(new TimeoutException())
        : ScanStep.runQuery(
            connection,
            key.table(),
            query,
            ScanStep.SAVEPOINT,
            rowCount > 1,
            allowsIndexOnlyScan,
            ScanStep.PageRange.NONE);
  }

  private static <T extends @Nullable Object> CompletableFuture<T> replaceAfterTimeout(
      CompletableFuture<T> attempt, Supplier<CompletableFuture<T>> replacement) {
    return attempt.exceptionallyCompose(
        failure ->
            ScanStep.isTimeout(failure)
                ? replacement.get()
                : CompletableFuture.failedFuture(failure));
  }
}
