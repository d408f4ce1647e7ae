package io.lazyrep.core.backup;

import io.lazyrep.core.backup.ChecksumPlan.Cursor;
import io.lazyrep.core.backup.ChecksumPlan.Phase;
import io.lazyrep.core.backup.TableChecksums.KeyRange;
import io.lazyrep.core.backup.TableChecksums.PageCheck;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The comparison of one large table, which continues over several rounds and versions. */
final class TableProgress {
  /** A round with this many ranges has had time for larger ones. */
  private static final int RANGES_BEFORE_GROWTH = 64;

  private static final int RANGE_SIZE_FACTOR = 8;

  private Cursor cursor = Cursor.START;
  private long rowCount;

  /** The share of the pages that all replicas have searched. */
  private double searchedShare;

  Cursor getCursor() {
    return cursor;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Each row counts once for its key range, and once for its page. */
  long estimateStepCount() {
    return rowCount + (long) (searchedShare * rowCount);
  }

  void requireWholeScan() {
    cursor = new Cursor(Phase.WHOLE, null, 0, 0);
  }

  /**
   * Advances past the ranges that all replicas have read. At the first that differs, it stays there
   * and returns each replica's description of it. Otherwise it returns null.
   */
  @Nullable Map<String, String> addRanges(Map<String, List<KeyRange>> rangesByReplica) {
    int commonCount = rangesByReplica.values().stream().mapToInt(List::size).min().orElse(0);
    for (int index = 0; index < commonCount; index++) {
      int rangeIndex = index;
      List<KeyRange> variants =
          rangesByReplica.values().stream().map(all -> all.get(rangeIndex)).distinct().toList();
      if (variants.size() > 1) {
        return describeEach(rangesByReplica, all -> describeRange(all.get(rangeIndex)));
      }
      String endKey = variants.get(0).endKey();
      rowCount += variants.get(0).rowCount();
      cursor = new Cursor(endKey == null ? Phase.PAGES : Phase.KEYS, endKey, cursor.rangeRows(), 0);
    }
    int rangeRows = cursor.rangeRows();
    if (commonCount == 0) {
      rangeRows = Math.max(1, rangeRows / RANGE_SIZE_FACTOR);
    } else if (commonCount >= RANGES_BEFORE_GROWTH) {
      rangeRows = Math.min(Cursor.START.rangeRows(), rangeRows * RANGE_SIZE_FACTOR);
    }
    cursor = new Cursor(cursor.phase(), cursor.lastKey(), rangeRows, 0);
    return null;
  }

  /** Returns each replica's final checksum, or null if pages remain. */
  @Nullable Map<String, String> addPageChecks(Map<String, PageCheck> checksByReplica) {
    long nextPage =
        checksByReplica.values().stream().mapToLong(PageCheck::nextPage).min().orElseThrow();
    long pageCount =
        checksByReplica.values().stream().mapToLong(PageCheck::pageCount).max().orElseThrow();
    searchedShare = Math.min(1, (double) nextPage / Math.max(1, pageCount));
    if (nextPage == PageCheck.END
        || checksByReplica.values().stream().anyMatch(PageCheck::hasUnindexedRows)) {
      return describeEach(
          checksByReplica,
          check ->
              rowCount
                  + " equal rows"
                  + (check.hasUnindexedRows() ? ", and a row that the primary key lacks" : ""));
    }
    cursor = new Cursor(Phase.PAGES, null, 0, nextPage);
    return null;
  }

  private String describeRange(KeyRange range) {
    return "%d:%016x from %s to %s"
        .formatted(
            range.rowCount(),
            range.hash(),
            cursor.lastKey() == null ? "the first key" : "after " + cursor.lastKey(),
            range.endKey() == null ? "the last key" : range.endKey());
  }

  private static <T> Map<String, String> describeEach(
      Map<String, T> resultsByReplica, Function<T, String> describer) {
    Map<String, String> descriptions = new LinkedHashMap<>();
    resultsByReplica.forEach((id, result) -> descriptions.put(id, describer.apply(result)));
    return descriptions;
  }
}
