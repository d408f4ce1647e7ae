package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a lock in a statement that a routine builds from data. No analysis of the routine shows it,
 * so the dispatcher has leased no table for it. See journal/bugs/lock-leases-no-table.md.
 *
 * <p><b>Invariant:</b> the result of a run with such a lock leaves the replica only under a lease
 * of all tables.
 */
final class DynamicLockCheck {
  /** The query with which the server checks a foreign key. It is a part of a write. */
  private static final Pattern FOREIGN_KEY_CHECK =
      Pattern.compile("SELECT 1 FROM (?>.*? OPERATOR\\().* FOR KEY SHARE OF x\\b");

  private final Supplier<CodeIndex> codeIndex;
  private final SessionVariables variables;
  private final boolean isReadOnly;

  /** Whether a checked statement can have left a deferred trigger, or a portal with dynamic SQL. */
  private boolean mayResumeCheckedCode;

  /** Whether a statement whose code shows a lock can have opened a cursor. */
  private boolean mayHavePlannedCursor;

  /** Whether a checked statement can have opened a cursor, or a portal with dynamic SQL. */
  private boolean mayHaveCheckedCursor;

  /** Whether the statement whose replies arrive is checked. */
  private boolean isActive;

  DynamicLockCheck(Supplier<CodeIndex> codeIndex, SessionVariables variables, boolean isReadOnly) {
    this.isReadOnly = isReadOnly;
    this.variables = variables;
    this.codeIndex = codeIndex;
  }

  /**
   * Precedes each traced statement, and returns the task that must precede its replies. A statement
   * whose code shows a lock has leased its tables. That does not hold for a lock in a literal
   * argument, which the dispatcher's probe omits.
   *
   * @param reach null for code that earlier statements have left
   */
  Runnable addStatement(CodeIndex.@Nullable Reach reach, boolean mayOpenCursor) {
    if (reach == null) {
      boolean isChecked = mayResumeCheckedCode;
      return () -> isActive = isChecked;
    }
    boolean isChecked =
        reach.lockUse().executesData()
            || !(reach.takesLocks(isReadOnly) || reach.mayFireLockingCode(isReadOnly));
    mayResumeCheckedCode |= isChecked && reach.mayWrite();
    mayHavePlannedCursor |= !isChecked && mayOpenCursor;
    mayHaveCheckedCursor |= isChecked && (mayOpenCursor || reach.lockUse().executesData());
    return () -> isActive = isChecked;
  }

  /**
   * As {@link #addStatement}. A {@code FETCH} runs the code for which its cursor has leased tables.
   */
  Runnable addFetch(CodeIndex.@Nullable Reach reach) {
    return mayHavePlannedCursor && !mayHaveCheckedCursor
        ? () -> isActive = false
        : addStatement(reach, false);
  }

  /** Whether {@code text}, which a routine has parsed, takes a lock that no analysis has shown. */
  boolean isUnplannedLock(String text) {
    return isActive
        && !FOREIGN_KEY_CHECK.matcher(text).lookingAt()
        && codeIndex.get().mayTakeLocks(text + ";" + findPreparedText(text));
  }

  /** Returns the client's {@code PREPARE} that {@code text} executes, or an empty text. */
  private String findPreparedText(String text) {
    List<Token> tokens = SqlLexer.tokenize(text, 2);
    return tokens.size() == 2 && tokens.get(0).isWord("execute")
        ? variables
            .getAll()
            .getOrDefault(SessionState.PREPARED_TEXT_PREFIX + tokens.get(1).value(), "")
        : "";
  }
}
