package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.StatementKind;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A savepoint around one run, which the client does not see. With it, a run that has waited for a
 * {@link TableClosure} can be undone and repeated, while its transaction keeps its earlier locks.
 */
final class RunSavepoint {
  static final String NAME = "\"lazyrep:run\"";

  /** These neither use the client's savepoints nor move a cursor. */
  private static final Set<StatementKind> REPEATABLE_KINDS =
      EnumSet.of(
          StatementKind.QUERY,
          StatementKind.DML,
          StatementKind.EXECUTE,
          StatementKind.PROCEDURAL,
          StatementKind.LOCK,
          StatementKind.TRUNCATE,
          StatementKind.DDL);

  private static final SqlError FAILED_RUN =
      SqlError.of("25P02", "the statement of a subtransaction has failed");

  private final OperationWriter writer;
  private final BackendConnection connection;

  /** Whether the server has confirmed it, and not yet its end. */
  private boolean isDefined;

  /** Adds its definition to the segment. */
  RunSavepoint(OperationWriter writer, BackendConnection connection) {
    this.writer = writer;
    this.connection = connection;
    writer.beforeHiddenSavepoint();
    connection.enqueue("SAVEPOINT " + NAME).thenRun(() -> isDefined = true);
  }

  /** Whether a rollback to a savepoint undoes all that {@code run} can do in its backend. */
  static boolean canUndo(Run run) {
    Set<String> boundPortals = new HashSet<>(2);
    for (int index = 0; index < run.entries().length; index++) {
      ProfileCache.Entry entry = run.entries()[index];
      Operation operation = run.operations().get(index);
      if (entry != null && !REPEATABLE_KINDS.contains(entry.profile.kind())) {
        return false;
      } else if (operation instanceof Operation.Bind bind) {
        boundPortals.add(bind.portal());
      } else if (operation instanceof Operation.Execute execute
          && !boundPortals.contains(execute.portal())) {
        return false;
      }
    }
    return true;
  }

  boolean isDefined() {
    return isDefined && connection.getTransactionStatus() != 'I';
  }

  /** Keeps the effects of a run that has succeeded. */
  CompletableFuture<Void> release() {
    isDefined = false;
    connection.enqueue("RELEASE " + NAME);
    return connection.sync();
  }

  /** As {@link #release}, which would also restore the access mode, after a run with user code. */
  CompletableFuture<Void> releaseKeepingReadOnly() {
    CompletableFuture<QueryResult> mode = connection.enqueue("SHOW transaction_read_only");
    return release()
        .thenCompose(released -> mode)
        .thenCompose(
            result -> {
              if (!result.getOnlyRow().getString(0).equals("on")) {
                return CompletableFuture.completedFuture(null);
              }
              connection.enqueue("SET TRANSACTION READ ONLY");
              return connection.sync();
            });
  }

  /** Undoes the run. */
  CompletableFuture<Void> rollBack() {
    String command = "ROLLBACK TO " + NAME;
    connection.enqueue(command);
    writer.afterHiddenRollback(new Operation.Query(Statement.of(command)));
    return release();
  }

  /** Passes the error of the run on to the enclosing level, which then releases its locks. */
  CompletableFuture<Void> propagateError() {
    return rollBack()
        .thenCompose(
            released -> {
              StatementRefusals.writeError(FAILED_RUN, connection, ReplyHandler.IGNORE);
              return connection.sync().exceptionally(expected -> null);
            });
  }
}
