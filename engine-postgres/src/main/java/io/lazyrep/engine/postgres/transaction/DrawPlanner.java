package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.analysis.IdentityInsertion;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.SequenceDraw;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the backend before a statement whether it draws identity values, so that it leases no more
 * than it needs. For {@code nextval} and an {@link IdentityInsertion} it passes the value if
 * possible, which saves the wait for the agent's reply. See {@code
 * journal/interactive-transaction-cost.md}.
 *
 * <p><b>Invariant:</b> a value is planned only for the first execution of a run, so the values of a
 * session rise in the order of its statements.
 */
final class DrawPlanner {
  private static final String STORE_PLAN =
      "SELECT pg_catalog.lazyrep_set_config('lazyrep_internal.planned_draw', $1, true)";

  private final TransactionServices services;
  private final BackendConnection connection;

  /** That of the transaction's start. A later definition of a sequence is not in its snapshot. */
  private final long schemaEpoch;

  private @Nullable Supplier<TransactionCalls> callSource;
  private boolean hasRunExecuted;
  private boolean hasPlan;

  /** The value for the statement that {@link #planIdentity} has last rewritten. */
  private @Nullable String identityPlan;

  DrawPlanner(TransactionServices services, BackendConnection connection) {
    this.services = services;
    this.connection = connection;
    schemaEpoch = services.getSchemaEpoch();
  }

  void setCallSource(Supplier<TransactionCalls> source) {
    callSource = source;
  }

  void beginRun() {
    hasRunExecuted = false;
  }

  /**
   * Precedes the Parse for the operation at {@code index}. Returns the clause to use, which is
   * another one only if that operation or its successor executes it with a planned value.
   */
  ReturningClause planIdentity(
      ReturningClause clause, List<Operation> operations, int index, ReplyCollector replies) {
    IdentityInsertion insertion = clause.identityInsertion();
    if (insertion == null || !isExecutedAtOnce(clause, operations, index)) {
      return clause;
    }
    identityPlan = planValue(insertion.sequenceOid());
    if (identityPlan == null) {
      return clause;
    }
    replies.shiftErrorPosition(index, insertion.countAddedCharacters());
    return clause.withPlannedIdentity();
  }

  /** A row limit would resume the capture triggers, and a plan ends with its run. */
  private static boolean isExecutedAtOnce(
      ReturningClause clause, List<Operation> operations, int index) {
    if (!(operations.get(index) instanceof Operation.Bind)) {
      return operations.get(index) instanceof Operation.Query;
    }
    for (Operation next : operations.subList(index + 1, operations.size())) {
      if (!(next instanceof Operation.DescribePortal || next instanceof Operation.Echo)) {
        return next instanceof Operation.Execute execute
            && execute.portal().isEmpty()
            && (execute.maxRows() <= 0 || !clause.extendsResult());
      }
    }
    return false;
  }

  /** Must directly precede the Execute of a statement whose capture triggers are suspended. */
  void writePlan(SequenceDraw draw, ReplyHandler errorHandler) {
    String plan =
        switch (draw.kind()) {
          case NEXTVAL -> planValue(draw.sequenceOid());
          case IDENTITY -> "identity";
          case PLANNED_IDENTITY -> identityPlan;
          case IDENTITIES -> "identities";
        };
    if (plan != null) {
      hasPlan = true;
      connection.writeInternalStatement(STORE_PLAN, errorHandler, plan);
    }
  }

  /** An earlier statement of the run could still draw, and would get a later value. */
  private @Nullable String planValue(long sequenceOid) {
    return hasRunExecuted || services.isSchemaChanging() || schemaEpoch != services.getSchemaEpoch()
        ? null
        : Objects.requireNonNull(callSource).get().planDraw(sequenceOid);
  }

  /** Must follow each Execute. After a failure, the rollback removes the plan. */
  void afterExecute(Supplier<ReplyHandler> errorHandler) {
    hasRunExecuted = !InjectedFault.PLAN_DRAW_AFTER_EXECUTE.isEnabled();
    if (hasPlan) {
      hasPlan = false;
      connection.writeInternalStatement(STORE_PLAN, errorHandler.get(), "");
    }
  }
}
