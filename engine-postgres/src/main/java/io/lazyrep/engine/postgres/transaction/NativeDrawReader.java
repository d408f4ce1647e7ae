package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the backend report its position in each native lease at the end of a run, before the
 * remaining values are returned. A row can draw a value and never reach the row trigger that
 * reports it. See native-leases.sql.
 */
final class NativeDrawReader {
  private static final String REPORT_VALUES =
      "SELECT lazyrep_internal.report_final_values($1::pg_catalog.oid[])";

  private static final SqlError EARLIER_FAILURE =
      SqlError.of("25P02", "an earlier statement of the transaction has failed");

  private NativeDrawReader() {}

  /** Returns null if the backend has reported each draw that anything can have observed. */
  static @Nullable CompletableFuture<Void> readPositions(
      TransactionCalls calls, BackendConnection connection, RunExecutor executor) {
    OperationWriter writer = executor.getWriter();
    List<String> sequenceOids = calls.listSharedNativeSequences();
    boolean hasFailed = connection.getTransactionStatus() == 'E';
    // Without an error or a client's code, a value can be observed only after the row trigger.
    if (sequenceOids.isEmpty() || !(hasFailed || writer.getEffects().hasSessionEffects())) {
      return null;
    }
    String oidArray = "{" + String.join(",", sequenceOids) + "}";
    if (!hasFailed) {
      return connection.query(REPORT_VALUES, oidArray).thenRun(() -> {});
    }
    // currval survives a rollback, but a failed transaction cannot read it.
    RunSavepoint savepoint = executor.getSavepoint();
    String recoveryCommand =
        savepoint != null && savepoint.isDefined()
            ? "ROLLBACK TO " + RunSavepoint.NAME
            : writer.getSavepointStack().findRecoveryCommand();
    if (recoveryCommand == null) {
      calls.discardNativeLeases();
      return null;
    }
    connection.enqueueUncached(recoveryCommand);
    CompletableFuture<?> report = connection.enqueue(REPORT_VALUES, oidArray);
    StatementRefusals.writeError(EARLIER_FAILURE, connection, ReplyHandler.IGNORE);
    return connection
        .sync()
        .handle(
            (synced, expectedFailure) -> {
              if (report.isCompletedExceptionally()) {
                calls.discardNativeLeases();
              }
              return null;
            });
  }
}
