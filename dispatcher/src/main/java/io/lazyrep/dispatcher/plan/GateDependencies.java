package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.lease.RowDependencies;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.dispatcher.barrier.RowSet;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives the rows for whose pending commits the batches of one transaction wait at home. A commit
 * of other rows cannot change their outcome, so they need not see it. See journal/locking-speed.md.
 */
final class GateDependencies {
  /** What the deferred constraints of the ended batches can read. */
  private RowDependencies deferredRows = RowDependencies.NONE;

  /** The same for the planned batch. */
  private RowDependencies batchDeferredRows = RowDependencies.NONE;

  private RowDependencies batchRows = RowDependencies.NONE;

  /** {@code plan} is that of {@code batch} and its {@code statements}. */
  void planBatch(
      Batch batch, List<BatchPlanner.StatementFacts> statements, BatchPlan plan, boolean finish) {
    batchRows = RowDependencies.NONE;
    batchDeferredRows = RowDependencies.NONE;
    if (plan.isOpaque() || batch.resumesPortal() || !statements.stream().allMatch(this::isPlain)) {
      batchRows = RowDependencies.ofTables(plan.accessedTables());
      batchDeferredRows = batchRows;
      return;
    }
    for (BatchPlanner.StatementFacts facts : statements) {
      RowDependencies rows = listRows(batch, facts.statement(), facts.analysis());
      batchRows = batchRows.union(rows);
      // The analysis of a query that also writes does not report its locks.
      if (!facts.analysis().isPlainRead() && !facts.analysis().locksRows()) {
        batchDeferredRows = batchDeferredRows.union(rows);
      }
    }
    if (finish) {
      batchRows = batchRows.union(deferredRows);
    }
  }

  /** Those of the planned batch. */
  RowDependencies getBatchRows() {
    return batchRows;
  }

  void recordBatchEnd() {
    deferredRows = deferredRows.union(batchDeferredRows);
    batchDeferredRows = RowDependencies.NONE;
  }

  private boolean isPlain(BatchPlanner.StatementFacts facts) {
    StatementKind kind = facts.statement().kind();
    return facts.statement().touchesNoTable()
        || ((kind == StatementKind.QUERY || kind == StatementKind.DML)
            && facts.analysis().tables() != null);
  }

  private static RowDependencies listRows(
      Batch batch, ParsedStatement statement, Analysis analysis) {
    if (statement.touchesNoTable()) {
      return RowDependencies.NONE;
    }
    // The scopes of a writeset can omit a row that it has only locked.
    boolean hasValues =
        batch.findOnlyExecution() != null && !statement.rowLocking().observesLocks();
    List<RowSet> rowSets =
        RowSet.listDependencies(
            analysis, hasValues ? statement.scopeFilter() : null, batch.getArguments());
    Analysis.ConstraintChecks checks = analysis.checks();
    if (checks != null && checks.isInsertion()) {
      // A unique or exclusion check finds the rows of a pending commit, and waits for it natively.
      rowSets = rowSets.subList(checks.uniqueKeyCount(), rowSets.size());
    }
    List<String> tables = new ArrayList<>(0);
    List<RowDependencies.Scope> scopes = new ArrayList<>(rowSets.size());
    for (RowSet rows : rowSets) {
      if (rows.isScope()) {
        scopes.add(new RowDependencies.Scope(rows.table(), rows.scope()));
      } else {
        tables.add(rows.table());
      }
    }
    return new RowDependencies(tables.isEmpty() ? TableSet.NONE : TableSet.copyOf(tables), scopes);
  }
}
