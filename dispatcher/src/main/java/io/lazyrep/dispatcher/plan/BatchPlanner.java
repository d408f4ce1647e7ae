package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.sql.StatementKind;
import java.util.List;

/** Derives the {@link BatchPlan} of a batch. It reads only its arguments, and changes nothing. */
final class BatchPlanner {
  /**
   * What is known of one statement.
   *
   * @param analysis one with tables only if that describes the statement in its transaction
   * @param locksRows whether it is known to lock rows, also through a view or a function. In a
   *     read-only transaction, whether its code can lock a table.
   * @param footprint an upper bound of its tables, under the committed schema
   */
  record StatementFacts(
      ParsedStatement statement, Analysis analysis, boolean locksRows, TableSet footprint) {}

  /**
   * What is known of a batch.
   *
   * @param hasSeveralExecutions also holds for repetitions of one statement
   * @param resumesEarlierWork whether it commits or continues a portal, and so can run what an
   *     earlier batch has deferred
   * @param finish whether it commits
   */
  record BatchFacts(
      List<StatementFacts> statements,
      boolean hasSeveralExecutions,
      boolean resumesEarlierWork,
      boolean finish) {}

  /**
   * The state of its transaction.
   *
   * @param earlier the merged plans of its earlier batches
   * @param hasRowLocks false if the engine's row locks need no home
   * @param isContended whether it, or the transactions that begin like it, keep losing conflicts
   * @param busyTables see {@code LeaseTracker.getBusyTables}
   */
  record TransactionFacts(
      BatchPlan earlier,
      boolean isReadCommitted,
      boolean isReadOnly,
      boolean hasRowLocks,
      boolean isContended,
      TableSet busyTables) {}

  private static final BatchPlan UNKNOWN_READ =
      new BatchPlan(TableSet.NONE, TableSet.NONE, TableSet.ALL, false, false, false, true);

  /** Stands for the effects of code without tables. Only a lease of all tables overlaps it. */
  private static final TableSet OTHER_EFFECTS = TableSet.of("(other effects)");

  private BatchPlanner() {}

  static BatchPlan planBatch(BatchFacts batch, TransactionFacts transaction) {
    BatchPlan earlier = transaction.earlier();
    BatchPlan plan = batch.resumesEarlierWork() ? earlier : BatchPlan.EMPTY;
    for (StatementFacts statement : batch.statements()) {
      plan = plan.merge(planStatement(statement, batch.finish(), transaction));
    }
    if (!transaction.isReadCommitted()) {
      return plan;
    }
    boolean isMultiSnapshot =
        plan.isOpaque() || (batch.hasSeveralExecutions() && !plan.lockedTables().isEmpty());
    boolean leasesReads = isMultiSnapshot && !InjectedFault.SKIP_READ_LEASES.isEnabled();
    TableSet leased =
        leasesReads ? plan.leasedTables().union(plan.accessedTables()) : plan.leasedTables();
    TableSet heldTables = earlier.leasedTables().union(leased);
    // What the earlier batches have only read cannot matter to a commit without triggers.
    TableSet dependencies =
        batch.statements().isEmpty() && batch.finish()
            ? plan.lockedTables()
            : plan.accessedTables();
    return new BatchPlan(
        leased,
        plan.lockedTables(),
        plan.accessedTables(),
        // An attempt at this level cannot join the lease later.
        plan.needsHome() || !(batch.finish() || transaction.isReadOnly()),
        plan.isOpaque(),
        isMultiSnapshot,
        !heldTables.isAll() && (!heldTables.containsAll(dependencies) || plan.isOpaque()));
  }

  private static BatchPlan planStatement(
      StatementFacts facts, boolean finish, TransactionFacts transaction) {
    ParsedStatement statement = facts.statement();
    if (transaction.isReadOnly() && !transaction.earlier().needsHome() && !locksAsReader(facts)) {
      return UNKNOWN_READ;
    } else if (statement.touchesNoTable()) {
      return BatchPlan.EMPTY;
    }
    return switch (statement.kind()) {
      case DDL, TRUNCATE, LOCK -> planSchemaLock(transaction);
      // SET CONSTRAINTS runs deferred triggers.
      case FETCH, SET -> transaction.earlier();
      case EMPTY, LISTEN, UNLISTEN, DISCARD -> BatchPlan.EMPTY;
      // These lock no row, but the home checks all table locks at READ COMMITTED.
      case PREPARE, MAINTENANCE ->
          finish || !transaction.isReadCommitted()
              ? UNKNOWN_READ
              : planUnknownTables(facts, false, transaction);
      default -> {
        List<String> tables = facts.analysis().tables();
        if (!statement.takesSnapshot()) {
          yield BatchPlan.EMPTY;
        }
        yield tables == null
            ? planUnknownTables(facts, finish, transaction)
            : planKnownTables(facts, TableSet.copyOf(tables), transaction);
      }
    };
  }

  /** The only lock of a read-only transaction is that of a {@code LOCK TABLE}. */
  private static boolean locksAsReader(StatementFacts facts) {
    ParsedStatement statement = facts.statement();
    return facts.locksRows()
        || ((statement.kind() == StatementKind.LOCK || statement.kind() == StatementKind.PROCEDURAL)
            && !statement.tableLocks().tables().isEmpty());
  }

  /** At snapshot isolation, the tables that its text names are resolved and added separately. */
  private static BatchPlan planSchemaLock(TransactionFacts transaction) {
    TableSet leased = transaction.isReadCommitted() ? TableSet.ALL : TableSet.NONE;
    return new BatchPlan(leased, TableSet.ALL, TableSet.ALL, true, true, false, false);
  }

  private static BatchPlan planKnownTables(
      StatementFacts facts, TableSet tables, TransactionFacts transaction) {
    if (facts.analysis().isPlainRead() && !facts.locksRows()) {
      return new BatchPlan(TableSet.NONE, TableSet.NONE, tables, false, false, false, false);
    }
    TableSet leased = TableSet.NONE;
    if (transaction.isReadCommitted() || (transaction.hasRowLocks() && facts.locksRows())) {
      leased = tables;
    } else if (transaction.hasRowLocks() && transaction.isContended()) {
      leased = tables.filter(table -> !transaction.busyTables().contains(table));
    }
    // The writeset of a draw names its sequence, which a lease of all tables covers.
    TableSet locked = tables.isEmpty() ? OTHER_EFFECTS : tables;
    return new BatchPlan(leased, locked, tables, !leased.isEmpty(), false, false, false);
  }

  private static BatchPlan planUnknownTables(
      StatementFacts facts, boolean finish, TransactionFacts transaction) {
    ParsedStatement statement = facts.statement();
    // A query of the catalog stays on the replica whose object ids the client knows.
    boolean readsCatalog =
        statement.kind() == StatementKind.QUERY
            && !facts.locksRows()
            && !IndirectLocks.mayWriteRows(statement);
    if (readsCatalog && finish && !transaction.earlier().needsHome()) {
      return UNKNOWN_READ;
    }
    if (transaction.isReadCommitted()) {
      // After DDL, which leases all tables, the transaction has a schema of its own.
      TableSet tables =
          transaction.earlier().leasedTables().isAll() ? TableSet.ALL : facts.footprint();
      return new BatchPlan(tables, tables, tables, true, true, false, false);
    }
    boolean takesLocks = transaction.hasRowLocks() && facts.locksRows();
    // A DO block can contain DDL.
    boolean needsHome = takesLocks || !statement.tableLocks().tables().isEmpty();
    TableSet tables = facts.footprint().isEmpty() ? OTHER_EFFECTS : facts.footprint();
    return new BatchPlan(
        takesLocks ? facts.footprint() : TableSet.NONE,
        tables,
        tables,
        needsHome,
        true,
        false,
        false);
  }
}
