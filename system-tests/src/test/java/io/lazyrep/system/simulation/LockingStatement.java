package io.lazyrep.system.simulation;

import io.lazyrep.core.execution.Analysis;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@link ListStatement}, or a statement that locks a show or sells its ticket. */
record LockingStatement(List<Step> steps, Analysis analysis, boolean returnsRow) {
  /** Each takes its own snapshot at READ COMMITTED. */
  enum Action {
    LOCK,
    LOCK_FOR_WRITE,
    READ,
    APPEND,
    /** Adds a row under {@code row} that conflicts with no other. */
    INSERT,
    INSERT_IF_READ_WAS_EMPTY
  }

  /** {@code row} is the table and the key, separated by a space. */
  record Step(Action action, String row, String element) {}

  private static final String LOCKING_CLAUSE = " FOR UPDATE";
  private static final String HIDDEN_LOCK = "SELECT reserve(";
  private static final Pattern SALE =
      Pattern.compile("(SELECT sell|INSERT INTO tickets VALUES )\\((\\d+), '(\\w+)'\\)");

  static String formatLock(int show) {
    return formatLock("shows " + show);
  }

  static String formatLock(String row) {
    return ListStatement.formatRead(row) + LOCKING_CLAUSE;
  }

  /** A function that locks the show, and whose analysis does not tell that. */
  static String formatHiddenLock(int show) {
    return HIDDEN_LOCK + show + ")";
  }

  static String formatInsert(int show, String ticket) {
    return "INSERT INTO tickets VALUES (" + show + ", '" + ticket + "')";
  }

  /** A routine that locks the show, returns its tickets, and inserts {@code ticket} without any. */
  static String formatSale(int show, String ticket) {
    return "SELECT sell(" + show + ", '" + ticket + "')";
  }

  static LockingStatement parse(String text) {
    if (text.startsWith(HIDDEN_LOCK)) {
      String row = "shows " + text.substring(HIDDEN_LOCK.length(), text.length() - 1);
      return new LockingStatement(List.of(new Step(Action.LOCK, row, "")), Analysis.UNKNOWN, false);
    }
    Matcher sale = SALE.matcher(text);
    if (sale.matches()) {
      String tickets = "tickets " + sale.group(2);
      return text.startsWith("INSERT")
          ? new LockingStatement(
              List.of(new Step(Action.INSERT, tickets, sale.group(3))),
              analyzeTable(tickets, false, false),
              false)
          : new LockingStatement(
              List.of(
                  new Step(Action.LOCK, "shows " + sale.group(2), ""),
                  new Step(Action.READ, tickets, ""),
                  new Step(Action.INSERT_IF_READ_WAS_EMPTY, tickets, sale.group(3))),
              Analysis.UNKNOWN_LOCKING,
              true);
    }
    ListStatement statement = ListStatement.parse(text.replace(LOCKING_CLAUSE, ""));
    String row = statement.row();
    Step read = new Step(Action.READ, row, "");
    if (statement.element() != null) {
      return new LockingStatement(
          List.of(
              new Step(Action.LOCK_FOR_WRITE, row, ""),
              new Step(Action.APPEND, row, statement.element())),
          analyzeTable(row, false, false),
          false);
    }
    return text.endsWith(LOCKING_CLAUSE)
        ? new LockingStatement(
            List.of(new Step(Action.LOCK, row, ""), read), analyzeTable(row, false, true), true)
        : new LockingStatement(List.of(read), analyzeTable(row, true, false), true);
  }

  private static Analysis analyzeTable(String row, boolean isRead, boolean locksRows) {
    return new Analysis(
        List.of(ListEngine.getTable(row)),
        isRead,
        isRead,
        false,
        List.of(),
        !locksRows,
        true,
        null,
        null,
        locksRows,
        null);
  }
}
