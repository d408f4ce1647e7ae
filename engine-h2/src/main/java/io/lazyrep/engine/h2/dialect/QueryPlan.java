package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.Token;
import java.util.List;
import org.h2.api.ErrorCode;
import org.h2.engine.SessionLocal;
import org.h2.message.DbException;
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
    try {
      query = new PreparedSql(session, translator.translate(tokens), true);
    } catch (DbException exception) {
      if (exception.getErrorCode() == ErrorCode.AMBIGUOUS_COLUMN_NAME_1
          && tokens.stream().anyMatch(token -> token.isWord("using") || token.isWord("natural"))) {
        throw Refusals.create(
            "this unqualified reference to a column of a join",
            "Qualify the column with its table.");
      }
      throw exception;
    }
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
    try {
      return new Result(null, query.executeQuery(parameters));
    } catch (DbException exception) {
      // A query assigns to no column, so this is H2 converting the value of an index lookup.
      if (exception.getErrorCode() == ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE_2) {
        throw Refusals.create(
            "an IN list with a value outside the range of its column", "Remove the value.");
      }
      throw exception;
    }
  }
}
