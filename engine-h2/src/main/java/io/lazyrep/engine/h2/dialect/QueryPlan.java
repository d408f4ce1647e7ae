package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.sql.Token;
import java.util.List;
import org.h2.engine.SessionLocal;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT}, {@code WITH}, {@code VALUES} or {@code TABLE} statement. */
public final class QueryPlan implements Plan {
  private final SessionLocal session;
  private final PreparedSql query;
  private final Signature signature;
  private final Workspace.RowLockMode lockMode;
  private final boolean hasSideEffects;

  public QueryPlan(NameScope scope, List<Token> tokens, List<Integer> declaredTypes) {
    ExpressionTranslator translator = new ExpressionTranslator(scope, declaredTypes);
    session = scope.session();
    query = new PreparedSql(session, translator.translate(tokens), true);
    signature =
        new Signature(
            PreparedSql.inferParameterTypes(translator, List.of(query)),
            query.describeColumns(tokens));
    lockMode = translator.getRowLockMode();
    hasSideEffects = translator.hasSideEffects();
  }

  /** Whether it can lock rows or change the session's state. */
  public boolean hasSideEffects() {
    return hasSideEffects;
  }

  @Override
  public Signature getSignature() {
    return signature;
  }

  @Override
  public @Nullable String getWriteCommand() {
    return lockMode == Workspace.RowLockMode.NONE ? null : "SELECT FOR UPDATE";
  }

  @Override
  public Result execute(Workspace workspace, List<Value> parameters) {
    workspace.beginStatement(session, lockMode);
    return new Result(null, query.executeQuery(parameters));
  }
}
