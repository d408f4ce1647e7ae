package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.execution.Analysis;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement can do at one schema version.
 *
 * @param analysis has tables only if the statement can reach no user code
 * @param queriedTables the tables of {@code analysis} without those that only foreign keys reach
 * @param mayLockRows whether it can lock a row that it does not write, other than by a foreign key
 * @param mayWriteRows whether it can write a row, directly or through other code
 * @param returningClause present if that clause would report every row that it writes or locks
 * @param onlyTakesAdvisoryLocks whether it is opaque only because it takes transaction-level
 *     advisory locks
 */
public record StatementFacts(
    Analysis analysis,
    List<String> queriedTables,
    boolean mayLockRows,
    boolean mayWriteRows,
    @Nullable ReturningClause returningClause,
    DefinitionChanges.Validity validity,
    boolean onlyTakesAdvisoryLocks) {
  public static final StatementFacts UNKNOWN =
      new StatementFacts(
          Analysis.UNKNOWN,
          List.of(),
          true,
          true,
          null,
          DefinitionChanges.Validity.PERMANENT,
          false);

  /** A statement that touches no table and has no effect on its session. */
  static final StatementFacts INERT =
      new StatementFacts(
          new Analysis(List.of(), true),
          List.of(),
          false,
          false,
          null,
          DefinitionChanges.Validity.PERMANENT,
          false);

  /**
   * Returns the facts under which {@link #onlyTakesAdvisoryLocks} needs neither capture triggers
   * nor an extraction. A schema change during its run then aborts its transaction.
   */
  public StatementFacts toLockCallFacts() {
    return new StatementFacts(
        new Analysis(List.of(), false), List.of(), false, false, null, validity, true);
  }

  public boolean isPlainRead() {
    return analysis.isPlainRead();
  }

  /** Whether it can do anything, including a change of session state. */
  public boolean isOpaque() {
    return analysis.tables() == null;
  }
}
