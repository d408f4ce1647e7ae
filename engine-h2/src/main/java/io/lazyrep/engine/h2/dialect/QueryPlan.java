package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Objects;
import org.h2.api.ErrorCode;
import org.h2.command.query.ForUpdate;
import org.h2.command.query.Select;
import org.h2.engine.SessionLocal;
import org.h2.message.DbException;
import org.h2.table.Column;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT}, {@code WITH}, {@code VALUES} or {@code TABLE} statement. */
public final class QueryPlan implements Plan {
  private final SessionLocal session;
  private PreparedSql query;

  /** If set, each result row ends with hidden columns that hold its key in this table. */
  private @Nullable StoredTable lockedTable;

  private final Signature signature;
  private final Workspace.RowLockMode lockMode;
  private final boolean hasSideEffects;

  /** Otherwise its locks stay invisible, because others would skip too many rows. */
  private final boolean locksOnlyItsResult;

  public QueryPlan(NameScope scope, List<Token> tokens, List<Integer> declaredTypes) {
    StatementGrammar.checkQuery(scope, tokens);
    ExpressionTranslator translator = new ExpressionTranslator(scope, declaredTypes);
    session = scope.session();
    try {
      query = new PreparedSql(session, translator.translate(tokens), true);
    } catch (DbException exception) {
      throw H2Errors.refineNameError(exception, tokens, translator);
    }
    signature =
        new Signature(
            PreparedSql.inferParameterTypes(translator, List.of(query)),
            query.describeColumns(tokens));
    lockMode = translator.getRowLockMode();
    hasSideEffects = translator.hasSideEffects();
    if (lockMode != Workspace.RowLockMode.NONE) {
      selectLockedKeys(tokens, translator);
    }
    locksOnlyItsResult =
        lockedTable != null
            || (query.getStatement() instanceof Select select
                && select.getForUpdate() != null
                && select.getFetch() == null
                && !query.retainsResults());
  }

  /** H2 locks rows before it sorts and limits them. A query on one table locks only its result. */
  private void selectLockedKeys(List<Token> tokens, ExpressionTranslator translator) {
    StoredTable table = findOnlyTable();
    if (query.getStatement() instanceof Select select
        && select.getFetch() != null
        && select.getOffset() == null
        && tokens.stream().filter(token -> token.isWord("select") || token.isWord("from")).count()
            == 2
        && table != null
        && table.findPrimaryKey() != null) {
      DialectCursor cursor = new DialectCursor(tokens);
      StringBuilder sql = new StringBuilder(translator.translate(cursor.readUntil("from")));
      for (Column column : table.findPrimaryKey().getColumns()) {
        sql.append(
            ", %s AS pg_locked_key_%d "
                .formatted(SqlText.quoteIdentifier(column.getName()), column.getColumnId()));
      }
      // H2 would plan a locking query without the order of an index, and sort all rows.
      sql.append(translator.translate(cursor.readUntil("for")));
      cursor.readUntil("limit", "fetch");
      query = new PreparedSql(session, sql + translator.translate(cursor.readUntil()), true);
      ((Select) query.getStatement()).setForUpdate(select.getForUpdate());
      lockedTable = table;
    }
  }

  /** Returns the table if {@code FROM} names exactly one, and does not rename its columns. */
  @Nullable StoredTable findOnlyTable() {
    return query.getStatement() instanceof Select select
            && select.getTopTableFilter().getJoin() == null
            && select.getTopTableFilter().getNestedJoin() == null
            && !select.getTopTableFilter().hasDerivedColumnList()
            && select.getTopTableFilter().getTable() instanceof StoredTable table
        ? table
        : null;
  }

  /** Whether it can lock rows or change the session's state. */
  public boolean hasSideEffects() {
    return hasSideEffects;
  }

  @Override
  public boolean retainsResults() {
    return query.retainsResults();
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
    if (!locksOnlyItsResult) {
      return executeQuery(workspace, parameters);
    }
    boolean skipsLockedRows =
        ForUpdate.SKIP_LOCKED.equals(((Select) query.getStatement()).getForUpdate());
    Workspace.Mark mark = workspace.createMark();
    Result result = executeQuery(workspace, parameters);
    // Another thread can lock a row between its selection and the end of the query.
    while (!workspace.publishRowLocks(mark) && skipsLockedRows) {
      workspace.rollbackTo(mark);
      session.checkCanceled();
      result = executeQuery(workspace, parameters);
    }
    return result;
  }

  private Result executeQuery(Workspace workspace, List<Value> parameters) {
    workspace.beginStatement(session, lockedTable == null ? lockMode : Workspace.RowLockMode.NONE);
    try {
      List<Value[]> rows = query.executeQuery(parameters);
      if (lockedTable != null) {
        workspace.lockKeys(
            lockedTable, rows, Objects.requireNonNull(signature.columns()).size(), lockMode);
      }
      return new Result(null, rows);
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
