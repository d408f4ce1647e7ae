package io.lazyrep.engine.postgres.verify;

/** SQL for a number that a scan sums over the rows t of consecutive pages. */
@FunctionalInterface
interface PageExpression {
  /** Returns the SQL for the rows from {@code firstPage} to before {@code endPage}. */
  String formatSql(long firstPage, long endPage);

  /** Receives the sum of {@code pageCount} pages, by which later SQL can be tuned. */
  default void recordSum(RowSum sum, int pageCount) {}
}
