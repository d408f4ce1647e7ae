package io.lazyrep.engine.postgres.execution;

import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The open portals of one transaction, and the result columns that the engine has added to them.
 */
final class Portals {
  private final TransactionEffects effects;

  /** The portals whose statements need more than an Execute message. */
  private final Map<String, StatementProfile> specialPortals = new HashMap<>();

  /** The portals whose statements have the clause. */
  private final Map<String, ReturningClause> returningPortals = new HashMap<>();

  private final Set<String> executedPortals = new HashSet<>();

  private boolean awaitsLockedRows;

  Portals(TransactionEffects effects) {
    this.effects = effects;
  }

  void addPortal(
      String portal,
      StatementProfile profile,
      boolean hasLockColumn,
      @Nullable ReturningClause clause) {
    if (profile.shape() == null || hasLockColumn) {
      specialPortals.put(portal, profile);
    } else {
      specialPortals.remove(portal);
    }
    executedPortals.remove(portal);
    if (clause == null) {
      returningPortals.remove(portal);
    } else {
      returningPortals.put(portal, clause);
    }
  }

  /** Returns false if {@code portal} has been executed before. */
  boolean markExecuted(String portal) {
    return executedPortals.add(portal);
  }

  void removePortal(String portal) {
    executedPortals.remove(portal);
    returningPortals.remove(portal);
  }

  @Nullable StatementProfile findSpecialStatement(String portal) {
    return specialPortals.get(portal);
  }

  @Nullable ReturningClause findReturningClause(String portal) {
    return returningPortals.get(portal);
  }

  /** Returns a handler that hides the added column of {@code portal} from {@code handler}. */
  ReplyHandler filterReplies(String portal, ReplyHandler handler) {
    StatementProfile profile = specialPortals.get(portal);
    return filterReplies(
        profile != null && profile.mayHaveLockingClause(), returningPortals.get(portal), handler);
  }

  ReplyHandler filterReplies(
      boolean hasLockColumn, @Nullable ReturningClause clause, ReplyHandler handler) {
    if (clause != null) {
      return ReturnedRowFilter.create(clause, handler, image -> {});
    } else if (!hasLockColumn) {
      return handler;
    }
    awaitsLockedRows = true;
    return new AppendedColumnFilter(
        handler, column -> Objects.requireNonNull(effects.getCapture()).onLockedRow(column));
  }

  /** Returns the Bind {@code arguments} with a result format for the added column. */
  static byte[] adaptArguments(
      byte[] arguments, boolean hasLockColumn, @Nullable ReturningClause clause) {
    if (clause != null) {
      return ReturnedRowFilter.adaptArguments(clause, arguments);
    }
    return hasLockColumn ? AppendedColumnFilter.extendArguments(arguments) : arguments;
  }

  /** Whether the requests since the previous call can return rows that the capture must know. */
  boolean takeAwaitsLockedRows() {
    boolean awaited = awaitsLockedRows;
    awaitsLockedRows = false;
    return awaited;
  }
}
