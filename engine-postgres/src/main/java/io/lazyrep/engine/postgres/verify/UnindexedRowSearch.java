package io.lazyrep.engine.postgres.verify;

/**
 * Counts the rows that the index of a table's key does not return. A lookup for each row takes four
 * times as long as a scan. So while the rows are mostly stored in key order, one scan of the index
 * from the first row of some pages confirms most of their rows, and only the rest are looked up.
 */
final class UnindexedRowSearch implements PageExpression {
  /** The value of a row that the index lacks. That of another row that a scan missed is 1. */
  private static final long UNINDEXED = 1L << 32;

  /** The number of sums without an index scan, after one in which it confirmed few rows. */
  private static final int BACKOFF_COUNT = 16;

  private final RangeKey key;
  private long rowsPerPage;
  private int remainingBackoffCount;
  private boolean hasUnindexedRows;

  /** The next scan is then first counted, which needs no hash table. */
  private boolean wasLastScanComplete;

  UnindexedRowSearch(RangeKey key) {
    this.key = key;
  }

  @Override
  public String formatSql(long firstPage, long endPage) {
    if (rowsPerPage == 0 || remainingBackoffCount > 0) {
      return "CASE WHEN %s THEN 0 ELSE %d END".formatted(key.selectIsFound(), UNINDEXED);
    }
    long rowCount = rowsPerPage * (endPage - firstPage);
    return "CASE WHEN %s THEN 0 WHEN %s THEN 0 WHEN %s THEN 1 ELSE %d END"
        .formatted(
            wasLastScanComplete ? key.selectAreAllInScan(firstPage, endPage, rowCount) : "false",
            key.selectIsInScan(firstPage, endPage, rowCount),
            key.selectIsFound(),
            UNINDEXED);
  }

  @Override
  public void recordSum(RowSum sum, int pageCount) {
    long value = sum.hashSum().longValueExact();
    hasUnindexedRows |= value >= UNINDEXED;
    wasLastScanComplete = value == 0;
    if (remainingBackoffCount > 0) {
      remainingBackoffCount--;
    } else if (value > sum.rowCount() * 3 / 4) {
      remainingBackoffCount = BACKOFF_COUNT;
    }
    rowsPerPage = Math.max(rowsPerPage, sum.rowCount() / pageCount + 1);
  }

  boolean hasUnindexedRows() {
    return hasUnindexedRows;
  }
}
