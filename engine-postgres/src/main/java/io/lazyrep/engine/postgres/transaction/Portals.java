package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.reply.ReturnedRowFilter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The open portals of one transaction, and the result columns that the engine has added to them.
 */
final class Portals {
  /** The portals whose statements need more than an Execute message. */
  private final Map<String, StatementProfile> specialPortals = new HashMap<>();

  /** The portals whose statements have the clause. */
  private final Map<String, ReturningClause> returningPortals = new HashMap<>();

  private final Set<String> executedPortals = new HashSet<>();

  void addPortal(String portal, StatementProfile profile, @Nullable ReturningClause clause) {
    if (profile.shape() == null) {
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
    return hideColumn(returningPortals.get(portal), handler);
  }

  static ReplyHandler hideColumn(@Nullable ReturningClause clause, ReplyHandler handler) {
    return clause == null ? handler : ReturnedRowFilter.create(clause, handler, image -> {});
  }

  /** Returns the Bind {@code arguments} with a result format for the added column. */
  static byte[] adaptArguments(byte[] arguments, @Nullable ReturningClause clause) {
    return clause == null ? arguments : ReturnedRowFilter.adaptArguments(clause, arguments);
  }
}
