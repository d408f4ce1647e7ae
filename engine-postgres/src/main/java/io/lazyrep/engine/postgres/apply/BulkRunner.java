package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the steps of a large transaction, with cheaper statements for those that have many rows. */
final class BulkRunner {
  private static final int MIN_COPIED_ROWS = 100;

  private final StepRunner runner;
  private final BulkInserter inserter;
  private final BulkDeleter deleter;

  BulkRunner(BackendConnection connection, StepRunner runner) {
    this.runner = runner;
    inserter = new BulkInserter(connection);
    deleter = new BulkDeleter(connection);
  }

  /** One call may be in flight at a time. */
  CompletableFuture<?> runStep(Step step) {
    inserter.recordStep(step);
    if (!(step instanceof Step.Rows rows)) {
      return deleter.flushRows().thenCompose(flushed -> runner.runSteps(List.of(step), 0));
    }
    return runner
        .getPlanner()
        .thenCompose(planner -> runRows(planner.getTable(rows.table()), rows));
  }

  private CompletableFuture<?> runRows(Table table, Step.Rows rows) {
    if (BulkDeleter.supportsRows(table, rows)) {
      return deleter.addRows(table, rows.deleted());
    }
    boolean isCopied =
        rows.inserted().size() >= MIN_COPIED_ROWS && BulkInserter.supportsTable(table);
    Step rest =
        isCopied ? new Step.Rows(rows.table(), rows.deleted(), rows.updated(), List.of()) : rows;
    return deleter
        .flushRows()
        .thenCompose(flushed -> runner.runSteps(List.of(rest), 0))
        .thenCompose(
            done ->
                isCopied
                    ? inserter.insertRows(table, rows.inserted())
                    : CompletableFuture.completedFuture(null));
  }

  CompletableFuture<Void> finishSteps() {
    return deleter.flushRows().thenCompose(flushed -> inserter.analyzeTables());
  }
}
