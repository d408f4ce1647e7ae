package io.lazyrep.core.execution;

import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.TableLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement can touch, at one schema version and for one role and search path.
 *
 * @param tables every table that it can read or write, named as in {@code TableAccess}; null if
 *     unknown, which includes statements that the engine cannot parse
 * @param isPlainRead whether it cannot write, lock or change session state
 * @param isDeterministic whether it is a plain read whose result depends only on its text, its
 *     parameters, the session's state and the rows of {@code tables}
 * @param isGroupable whether it is known not to observe its transaction, such as the start time or
 *     the id, so that it can share one with other autocommit statements
 * @param scopeKeys those of its one target table, if built-in equality conditions on their columns
 *     would bound the rows of that table that it depends on
 * @param isRepeatable whether it locks no row that it does not write, and its result and its writes
 *     depend only on its text, its parameters, the session's state and the rows of {@code tables}
 * @param isDiscardable whether {@code tables} are known and an execution that is rolled back leaves
 *     no effect, such as a drawn sequence value
 * @param checks present if they and {@code scopeKeys} cover all that a write depends on
 * @param definitions the {@code Definitions} keys of the names whose confined schema changes can
 *     affect this analysis or the statement; null for all, as for a statement that reads a catalog
 * @param locksRows whether a query is known to lock rows, also through a view or a function that it
 *     calls itself. It only selects the replica.
 * @param layout present for a deterministic read of one such table, with built-in operators only
 */
public record Analysis(
    @Nullable List<String> tables,
    boolean isPlainRead,
    boolean isDeterministic,
    boolean isGroupable,
    List<ScopeKey> scopeKeys,
    boolean isRepeatable,
    boolean isDiscardable,
    @Nullable ConstraintChecks checks,
    @Nullable List<Long> definitions,
    boolean locksRows,
    @Nullable TableLayout layout) {
  /**
   * The rows that the constraints of a write read.
   *
   * @param isInsertion whether it is an {@code INSERT} of values, which reads nothing else and
   *     either inserts them all or fails
   * @param keys one for each constraint, with the columns of the written table that supply its
   *     values. A key without columns stands for its whole table.
   * @param uniqueKeyCount how many of {@code keys}, which come first, are no foreign keys
   */
  public record ConstraintChecks(boolean isInsertion, List<ScopeKey> keys, int uniqueKeyCount) {}

  /**
   * Ends a {@code CALL} that {@link #ofNames} analyzes for a read-only transaction. That cannot
   * lock a row, so {@code locksRows} tells only whether the names reach a {@code LOCK TABLE}.
   */
  public static final String READ_ONLY_SUFFIX = " READ ONLY";

  public static final Analysis UNKNOWN = new Analysis(null, false);

  /** A query with unknown tables that locks rows. */
  public static final Analysis UNKNOWN_LOCKING = ofNames(null, true);

  /**
   * Returns the analysis of a {@code CALL}, which tells only what its names can reach.
   *
   * @param tables an upper bound under every role and search path, although it can run any code
   */
  public static Analysis ofNames(@Nullable List<String> tables, boolean locksRows) {
    return new Analysis(
        tables, false, false, false, List.of(), false, false, null, null, locksRows, null);
  }

  /** Creates an analysis that every schema change outdates. */
  public Analysis(
      @Nullable List<String> tables,
      boolean isPlainRead,
      boolean isDeterministic,
      boolean isGroupable,
      List<ScopeKey> scopeKeys,
      boolean isRepeatable,
      boolean isDiscardable,
      @Nullable ConstraintChecks checks) {
    this(
        tables,
        isPlainRead,
        isDeterministic,
        isGroupable,
        scopeKeys,
        isRepeatable,
        isDiscardable,
        checks,
        null,
        false,
        null);
  }

  /** Creates an analysis in which only a deterministic read is repeatable. */
  public Analysis(
      @Nullable List<String> tables,
      boolean isPlainRead,
      boolean isDeterministic,
      boolean isGroupable,
      List<ScopeKey> scopeKeys) {
    this(
        tables,
        isPlainRead,
        isDeterministic,
        isGroupable,
        scopeKeys,
        isDeterministic,
        tables != null && (isPlainRead || isGroupable),
        null);
  }

  public Analysis(@Nullable List<String> tables, boolean isPlainRead) {
    this(tables, isPlainRead, false, false, List.of());
  }
}
