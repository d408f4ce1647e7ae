package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What user code has left in one backend. A cached plan contains the literals and the folded
 * constants of the session that first ran it. See journal/backend-isolation.md.
 */
public final class BackendCode {
  /** The owner of the plans of one session, until its next {@code DISCARD}. */
  public record SessionPlans(SessionId session, String generation) {}

  /** The effects of the routines that the catalog lacks: temporary and uncommitted ones. */
  public SessionEffects privateEffects = SessionEffects.NONE;

  /** Whether data can supply a condition of the dynamic SQL in those routines. */
  public boolean privateCodeExecutesData;

  /** The only session that may run user code here, if that code keeps more than plans. */
  private @Nullable SessionId exclusiveSession;

  /** The parsing key or the {@link SessionPlans} of the cached plans. Null if there are none. */
  private @Nullable Object planOwner;

  /** The owner once an unanswered {@code DISCARD PLANS} has succeeded. */
  private @Nullable Object nextPlanOwner;

  private boolean hasRunDdl;

  /** Returns whether {@code notice} reports the start of DDL, which no client must see. */
  public boolean acceptDdlNotice(ErrorFields notice) {
    boolean isDdlNotice = notice.getSqlState().equals("LZ100") && notice.getMessage().equals("ddl");
    hasRunDdl |= isDdlNotice;
    return isDdlNotice;
  }

  /**
   * Returns whether a routine can have been compiled against DDL of the transaction that has ended.
   * Neither a rollback nor any command resets the declared types of a compiled routine.
   */
  boolean endTransaction() {
    boolean mayHaveUncommittedTypes = hasRunDdl && planOwner != null;
    hasRunDdl = false;
    return mayHaveUncommittedTypes;
  }

  /** Must precede each request that can run user code for {@code owner}. It takes the snapshot. */
  public void claimPlans(Object owner, BackendConnection connection) {
    if (planOwner == null) {
      planOwner = owner;
    } else if (!owner.equals(Objects.requireNonNullElse(nextPlanOwner, planOwner))) {
      disownPlans();
      nextPlanOwner = owner;
      Object request = planOwner;
      connection
          .enqueue("DISCARD PLANS")
          .whenComplete(
              (result, failure) -> {
                if (request.equals(planOwner)) {
                  planOwner = failure == null ? owner : request;
                  nextPlanOwner = null;
                }
              });
    }
  }

  /** Makes the next {@link #claimPlans} discard the plans, whatever its owner. */
  public void disownPlans() {
    planOwner = new Object();
    nextPlanOwner = null;
  }

  public void addDefinitions(SessionEffects effects) {
    privateEffects = privateEffects.mergeWith(effects);
  }

  /** Takes a statement that a routine executes, which may define a routine. */
  public void addDynamicStatement(List<Token> tokens) {
    if (!tokens.isEmpty() && (tokens.get(0).isWord("create") || tokens.get(0).isWord("alter"))) {
      addDefinitions(SessionEffects.ofStatement(tokens, true));
    }
  }

  public void reserveFor(SessionId session) {
    exclusiveSession = session;
  }

  /** {@code session} is null for a borrower that runs no user code. */
  public boolean acceptsSession(@Nullable SessionId session) {
    return exclusiveSession == null || session == null || exclusiveSession.equals(session);
  }

  /** Whether user code of {@code session} would discard the plans that another session has here. */
  boolean hasPlansOfAnother(@Nullable SessionId session) {
    return session != null
        && planOwner instanceof SessionPlans plans
        && !session.equals(plans.session());
  }
}
