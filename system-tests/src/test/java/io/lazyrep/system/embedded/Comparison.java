package io.lazyrep.system.embedded;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.util.PSQLException;

/** Runs statements on the embedded engine, and those that it does not refuse on PostgreSQL too. */
final class Comparison {
  /** Whether these occur depends on the order of evaluation, which SQL leaves open. */
  private static final Set<String> EVALUATION_ERRORS = Set.of("22012", "22003", "21000");

  /** {@code lines} has the columns with their type OIDs and then the rows, or the update count. */
  record Result(String sqlState, List<String> lines) {
    boolean isSuccess() {
      return sqlState.isEmpty();
    }

    Result sortRows() {
      List<String> sorted = new ArrayList<>(lines);
      Collections.sort(sorted.subList(1, sorted.size()));
      return new Result(sqlState, sorted);
    }
  }

  private final Function<String, Result> embedded;
  private final Function<String, Result> reference;
  private final List<String> differences = new ArrayList<>();
  private int equalCount;
  private int refusedCount;

  Comparison(Function<String, Result> embedded, Function<String, Result> reference) {
    this.embedded = embedded;
    this.reference = reference;
  }

  static Result execute(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return new Result("", List.of(String.valueOf(statement.getUpdateCount())));
      }
      ResultSet rows = statement.getResultSet();
      List<String> lines = new ArrayList<>();
      do {
        List<String> fields = new ArrayList<>();
        for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
          fields.add(
              lines.isEmpty()
                  ? rows.getMetaData().getColumnLabel(index)
                      + ":"
                      + rows.unwrap(PgResultSet.class).getColumnOID(index)
                  : Objects.requireNonNullElse(rows.getString(index), "NULL"));
        }
        lines.add(String.join(",", fields));
      } while (rows.next());
      return new Result("", lines);
    } catch (SQLException exception) {
      return new Result(exception.getSQLState(), List.of(((PSQLException) exception).getMessage()));
    }
  }

  /** Runs a statement that must succeed on both. */
  void executeSetup(String sql) {
    for (Result result : List.of(embedded.apply(sql), reference.apply(sql))) {
      if (!result.isSuccess()) {
        throw new AssertionError(sql + ": " + result);
      }
    }
  }

  /** Compares the rows in any order. Returns whether the engine ran the statement. */
  boolean compareRows(String sql) {
    return compareResults(sql, Result::sortRows, false);
  }

  void compareOrderedRows(String sql) {
    compareResults(sql, Function.identity(), false);
  }

  /** For a query whose constants and conditions PostgreSQL may evaluate earlier or later. */
  void compareQuery(String sql, boolean isOrdered) {
    compareResults(sql, isOrdered ? Function.identity() : Result::sortRows, true);
  }

  /**
   * For a write that PostgreSQL can reject only because of the order in which it visits the rows or
   * the constraints. Returns false if it has, in which case the databases differ.
   */
  boolean compareOrderDependentWrite(String sql) {
    Result actual = embedded.apply(sql);
    Result expected = reference.apply(sql);
    if (actual.isSuccess() && Set.of("23505", "23503").contains(expected.sqlState())) {
      return false;
    }
    recordOutcome(sql, expected.sortRows(), actual.sortRows());
    return true;
  }

  private boolean compareResults(
      String sql, Function<Result, Result> normalizer, boolean allowsEvaluationErrors) {
    Result actual = embedded.apply(sql);
    if (actual.sqlState().equals("0A000")) {
      refusedCount++;
      if (!actual.lines().get(0).contains("--engine postgres")) {
        differences.add(sql + "\n  the refusal names no other engine: " + actual);
      }
      return false;
    }
    Result expected = reference.apply(sql);
    if (!allowsEvaluationErrors
        || !(EVALUATION_ERRORS.contains(expected.sqlState())
            || EVALUATION_ERRORS.contains(actual.sqlState()))) {
      recordOutcome(sql, normalizer.apply(expected), normalizer.apply(actual));
    }
    return actual.isSuccess();
  }

  /** A statement with several faults may fail for any of them. */
  private void recordOutcome(String sql, Result expected, Result actual) {
    if (expected.equals(actual) && actual.isSuccess()) {
      equalCount++;
    } else if (expected.isSuccess() || actual.isSuccess() || actual.sqlState().startsWith("XX")) {
      differences.add(sql + "\n  expected " + expected + "\n  actual   " + actual);
    }
  }

  List<String> getDifferences() {
    return differences;
  }

  /** The number of statements that succeeded on both, with the same result. */
  int getEqualCount() {
    return equalCount;
  }

  int getRefusedCount() {
    return refusedCount;
  }
}
