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

  /** The server gets the next insertion while it runs this one. */
  private CompletableFuture<Void> lastInsertion = CompletableFuture.completedFuture(null);

  BulkRunner(BackendConnection connection, StepRunner runner) {
    this.runner = runner;
    inserter = new BulkInserter(connection);
    deleter = new BulkDeleter(connection);
  }

  /** One call may be in flight at a time. */
  CompletableFuture<?> runStep(Step step) {
    inserter.recordStep(step);
    if (!(step instanceof Step.Rows rows) || runner.getMode() == ApplyMode.FALLBACK) {
      return runAfterPending(step);
    }
    return runner
        .getPlanner()
        .thenCompose(planner -> runRows(planner.getTable(rows.table()), rows));
  }

  private CompletableFuture<?> runRows(Table table, Step.Rows rows) {
    if (BulkDeleter.supportsRows(table, rows)) {
      return lastInsertion.thenCompose(inserted -> deleter.addRows(table, rows.deleted()));
    }
    if (rows.inserted().size() < MIN_COPIED_ROWS || !BulkInserter.supportsTable(table)) {
      return runAfterPending(rows);
    }
    return (rows.deleted().isEmpty() && rows.updated().isEmpty()
            ? deleter.flushRows()
            : runAfterPending(
                new Step.Rows(rows.table(), rows.deleted(), rows.updated(), List.of())))
        .thenCompose(
            done -> {
              CompletableFuture<Void> previous = lastInsertion;
              lastInsertion = inserter.insertRows(table, rows.inserted());
              return previous;
            });
  }

  private CompletableFuture<Void> runAfterPending(Step step) {
    return awaitPending().thenCompose(done -> runner.runSteps(List.of(step), 0));
  }

  private CompletableFuture<Void> awaitPending() {
    return lastInsertion.thenCompose(inserted -> deleter.flushRows());
  }

  CompletableFuture<Void> finishSteps() {
    return awaitPending().thenCompose(done -> inserter.analyzeTables());
  }
}
