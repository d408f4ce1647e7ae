package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.sql.StatementKind;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The portals of a transaction. As in PostgreSQL, each belongs to the innermost savepoint at its
 * Bind. The empty name is the unnamed portal.
 */
final class PortalTable {
  private static final int MAX_PORTALS = 10_000;

  /** Stands for a statement that only the engine interprets, so that its text is not retained. */
  private static final ParsedStatement ENGINE_STATEMENT =
      ParsedStatement.parse(Statement.of("FETCH"));

  /** A bound statement. */
  static final class Portal {
    final ParsedStatement statement;

    /** See {@link PreparedStatement#mayChangeContext}. */
    final boolean mayChangeContext;

    /** The value of {@code $1}, which is known for a command only. */
    @Nullable String parameter;

    /** Tests a column index. It is known for a command only. */
    IntPredicate isResultBinary = columnIndex -> false;

    /** Null unless statements are recorded. */
    @Nullable StatementCall call;

    /** Whether its command has been started. */
    boolean hasRun;

    /** Whether an error has aborted the savepoint or the transaction that it belongs to. */
    boolean isAborted;

    private int savepointDepth;

    Portal(ParsedStatement statement, boolean mayChangeContext) {
      boolean needsOnlyEngine =
          statement.command() == null
              && (statement.kind() == StatementKind.QUERY || statement.kind() == StatementKind.DML);
      this.statement = needsOnlyEngine ? ENGINE_STATEMENT : statement;
      this.mayChangeContext = mayChangeContext;
    }

    boolean isCommand() {
      return statement.command() != null;
    }
  }

  private final Map<String, Portal> portals = new HashMap<>();
  private int savepointDepth;

  /** Throws 34000, unless {@code name} exists or may be a cursor that only the engine knows. */
  Portal get(String name) {
    Portal portal = portals.get(name);
    if (portal == null && name.isEmpty()) {
      throw new SqlErrorException("34000", "portal \"\" does not exist");
    }
    return portal != null ? portal : new Portal(ENGINE_STATEMENT, false);
  }

  /** Returns the portal that {@code portal} replaces. The engine checks its own for duplicates. */
  @Nullable Portal add(String name, Portal portal) {
    Portal existing = name.isEmpty() ? null : portals.get(name);
    if (existing != null && (existing.isCommand() || portal.isCommand())) {
      throw new SqlErrorException("42P03", "cursor " + Identifiers.quote(name) + " already exists");
    }
    if (portals.size() >= MAX_PORTALS) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_PORTALS + " portals");
    }
    portal.savepointDepth = savepointDepth;
    return portals.put(name, portal);
  }

  /** Sets or, for null, removes a portal. Returns the previous one. */
  @Nullable Portal replace(String name, @Nullable Portal portal) {
    return portal == null ? portals.remove(name) : portals.put(name, portal);
  }

  /** Whether {@code portal} is older than the innermost savepoint. */
  boolean survivesError(Portal portal) {
    return portal.savepointDepth < savepointDepth;
  }

  void onSavepoint() {
    savepointDepth++;
  }

  /** {@code remainingCount} savepoints are left. */
  void onRelease(int remainingCount) {
    savepointDepth = remainingCount;
    portals
        .values()
        .forEach(portal -> portal.savepointDepth = Math.min(portal.savepointDepth, remainingCount));
  }

  /** {@code remainingCount} savepoints are left, of which the last was the target. */
  void onRollbackTo(int remainingCount) {
    savepointDepth = remainingCount;
    portals.values().removeIf(portal -> !survivesError(portal));
  }

  /** The transaction enters the failed state. */
  void onFailure() {
    portals.values().forEach(portal -> portal.isAborted = !survivesError(portal));
  }

  void onTransactionEnd() {
    savepointDepth = 0;
    portals.clear();
  }
}
