package io.lazyrep.engine.postgres.verify;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Sums an expression over the pages of one table. Each worker takes the next unread ones. */
final class ParallelPageScan {
  private static final int PAGES_PER_TASK = 128;

  private final Table table;
  private final PageExpression expression;
  private final long firstPage;
  private final long pageCount;
  private final BooleanSupplier isExpired;
  private long nextPage;
  private RowSum sum = RowSum.ZERO;
  private boolean hasFailed;

  /** Once {@code isExpired}, only the first task still starts. */
  ParallelPageScan(
      Table table,
      PageExpression expression,
      long firstPage,
      long pageCount,
      BooleanSupplier isExpired) {
    this.table = table;
    this.expression = expression;
    this.firstPage = firstPage;
    this.pageCount = pageCount;
    this.isExpired = isExpired;
    nextPage = firstPage;
  }

  CompletableFuture<Void> runWorker(BackendConnection connection) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    runTask(connection, end);
    return end;
  }

  RowSum getSum() {
    return sum;
  }

  /** The first page that no worker has read. */
  long getNextPage() {
    return nextPage;
  }

  private void runTask(BackendConnection connection, CompletableFuture<Void> end) {
    if (hasFailed || nextPage >= pageCount || (nextPage > firstPage && isExpired.getAsBoolean())) {
      end.complete(null);
      return;
    }
    nextPage += PAGES_PER_TASK;
    ChecksumScan.sumPages(connection, table, expression, nextPage - PAGES_PER_TASK, nextPage)
        .thenAccept(
            part -> {
              sum = sum.add(part);
              expression.recordSum(part, PAGES_PER_TASK);
              runTask(connection, end);
            })
        .exceptionally(
            failure -> {
              hasFailed = true;
              end.completeExceptionally(failure);
              return null;
            });
  }
}
