package io.lazyrep.engine.postgres.verify;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.concurrent.CompletableFuture;

/** Sums an expression over consecutive pages of one table, on one connection and in short steps. */
final class ChecksumScan {
  private static final String LOCKED_SAVEPOINT = "locked";

  /** Unlike LOCK TABLE, PREPARE accepts a materialized view. It runs no client code. */
  private static final String LOCK_TABLE =
      "ROLLBACK TO %s; PREPARE lock_table AS SELECT FROM ONLY %s; DEALLOCATE lock_table; SAVEPOINT %s";

  private static final String STEP_QUERY =
      "SELECT %s FROM ONLY %s t WHERE t.ctid >= '(%d,0)'::tid AND t.ctid < '(%d,0)'::tid";

  private static final String BUILD_VALUE_HASH =
      "SELECT lazyrep_internal.build_fields_hash($1::oid, 't')";

  private static final int MAX_STEP_PAGES = 1024;
  private static final String UNPOPULATED_VIEW = "55000";

  private final BackendConnection connection;
  private final Table table;
  private final PageExpression expression;
  private final boolean holdsLock;
  private final CompletableFuture<RowSum> result = new CompletableFuture<>();
  private long firstPage;
  private long endPage = Long.MAX_VALUE;
  private int stepPages = 64;
  private RowSum sum = RowSum.ZERO;

  private ChecksumScan(
      BackendConnection connection, Table table, PageExpression expression, boolean holdsLock) {
    this.connection = connection;
    this.table = table;
    this.expression = expression;
    this.holdsLock = holdsLock;
  }

  /** Returns the checksum of all rows. With {@code holdsLock}, DDL waits for the whole scan. */
  static CompletableFuture<String> computeChecksum(
      BackendConnection connection, Table table, boolean holdsLock) {
    if (!holdsLock) {
      return hashRows(connection, table, false);
    }
    return connection
        .executeScript(
            LOCK_TABLE.formatted(ScanStep.SAVEPOINT, table.name().toSql(), LOCKED_SAVEPOINT))
        .thenCompose(locked -> hashRows(connection, table, true))
        .whenComplete(
            (checksum, failure) -> connection.executeScript("ROLLBACK TO " + ScanStep.SAVEPOINT));
  }

  /** Sums {@code expression} of each row t from {@code firstPage} to before {@code endPage}. */
  static CompletableFuture<RowSum> sumPages(
      BackendConnection connection,
      Table table,
      PageExpression expression,
      long firstPage,
      long endPage) {
    ChecksumScan scan = new ChecksumScan(connection, table, expression, false);
    scan.firstPage = firstPage;
    scan.endPage = endPage;
    return scan.startSteps();
  }

  /** If the text of one row exceeds 1 GB, all rows are hashed field by field instead. */
  private static CompletableFuture<String> hashRows(
      BackendConnection connection, Table table, boolean holdsLock) {
    return new ChecksumScan(
            connection, table, (first, end) -> RowSum.selectTextHash(table), holdsLock)
        .startSteps()
        .exceptionallyCompose(
            failure ->
                ScanStep.exceedsAllocationLimit(failure)
                    ? hashFields(connection, table, holdsLock)
                    : CompletableFuture.failedFuture(failure))
        .thenApply(RowSum::formatChecksum)
        .exceptionallyCompose(
            failure ->
                ScanStep.getSqlState(failure).equals(UNPOPULATED_VIEW)
                    ? CompletableFuture.completedFuture("unpopulated")
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<RowSum> hashFields(
      BackendConnection connection, Table table, boolean holdsLock) {
    return connection
        .query(BUILD_VALUE_HASH, table.oid())
        .thenCompose(
            rows ->
                new ChecksumScan(
                        connection,
                        table,
                        (first, end) -> rows.getOnlyRow().getString(0),
                        holdsLock)
                    .startSteps());
  }

  private CompletableFuture<RowSum> startSteps() {
    runStep();
    return result;
  }

  /** One page may take any time. */
  private void runStep() {
    long stepEnd = Math.min(endPage, firstPage + stepPages);
    ScanStep.runQuery(
            connection,
            table,
            STEP_QUERY.formatted(
                RowSum.selectSum(expression.formatSql(firstPage, stepEnd)),
                table.name().toSql(),
                firstPage,
                stepEnd),
            holdsLock ? LOCKED_SAVEPOINT : ScanStep.SAVEPOINT,
            stepPages > 1,
            false,
            new ScanStep.PageRange(firstPage, stepEnd))
        .thenAccept(step -> addStep(step, stepEnd))
        .exceptionally(
            failure -> {
              handleFailure(failure);
              return null;
            });
  }

  private void addStep(ScanStep step, long stepEnd) {
    sum = sum.add(RowSum.parse(step));
    firstPage = stepEnd;
    if (firstPage >= Math.min(endPage, step.pageCount())) {
      result.complete(sum);
    } else {
      stepPages = step.wasFast() ? Math.min(2 * stepPages, MAX_STEP_PAGES) : stepPages;
      runStep();
    }
  }

  private void handleFailure(Throwable failure) {
    if (holdsLock && ScanStep.getSqlState(failure).equals(ScanStep.LOCK_TIMEOUT)) {
      // The transaction that has locked an index can be waiting for the table's lock.
      result.completeExceptionally(new ScanStep.UnreadableTableException());
    } else if (ScanStep.isTimeout(failure)) {
      stepPages = Math.max(1, stepPages / 8);
      runStep();
    } else {
      result.completeExceptionally(failure);
    }
  }
}
