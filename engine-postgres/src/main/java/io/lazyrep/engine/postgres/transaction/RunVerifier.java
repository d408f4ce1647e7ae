package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.home.LockConflicts;
import io.lazyrep.engine.postgres.server.ReloadMonitor;
import io.lazyrep.sql.StatementKind;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Withholds the result of one run until it is known to be valid, and then decides its outcome. */
final class RunVerifier {
  private final PostgresTransaction transaction;
  private final TransactionServices services;
  private final TransactionStart start;
  private final RunExecutor executor;
  private final OperationWriter writer;
  private final BackendConnection connection;
  private final boolean finishes;
  private boolean areDrawsChecked;
  private boolean isConfigurationChecked;

  RunVerifier(
      PostgresTransaction transaction, TransactionServices services, TransactionStart start) {
    this.transaction = transaction;
    this.services = services;
    this.start = start;
    executor = transaction.getExecutor();
    writer = executor.getWriter();
    connection = transaction.getBackend().connection;
    finishes = transaction.getRun().finishes();
  }

  /** Starts again after each wait, because a wait can outdate the earlier checks. */
  void verifyRun() {
    if (awaitCheck(startDrawCheck())
        || awaitCheck(executor.getNotices().releaseSequenceLeases())
        || transaction.getProtocol().withholdResult(this::verifyRun)
        || awaitCheck(startSnapshotCheck())
        || awaitCheck(startSchemaChangeCheck())
        || awaitCheck(startConfigurationCheck())) {
      return;
    }
    executor.recordCost();
    SqlError abort = findAbort();
    PostgresException error = executor.getError();
    TransactionFinisher finisher = executor.getFinisher();
    if (abort != null) {
      transaction.abortWith(abort);
    } else if (error != null) {
      transaction.completeRun(executor.createFailure(error));
    } else if (finisher != null) {
      finisher.finish();
    } else if (finishes) {
      transaction.completeRun(new Outcome.Finished(null, null, start.isPinned(), false));
    } else if (mayHaveSetIdleTimeout()) {
      transaction.continueAfter(
          writer.getEffects().getSettingTracker().readIdleTimeout(), this::completeOpenRun);
    } else {
      completeOpenRun(null);
    }
  }

  private boolean awaitCheck(@Nullable CompletableFuture<Void> check) {
    if (check != null) {
      transaction.continueAfter(check, checked -> verifyRun());
    }
    return check != null;
  }

  private @Nullable CompletableFuture<Void> startDrawCheck() {
    TransactionCalls calls = executor.getNotices().findCalls();
    if (calls == null || areDrawsChecked) {
      return null;
    }
    areDrawsChecked = true;
    return NativeDrawReader.readPositions(calls, connection, executor);
  }

  private @Nullable CompletableFuture<Void> startSnapshotCheck() {
    SnapshotCheck check = writer.getSnapshotCheck();
    if (check.needsAnalyses(executor.getSnapshotVersion())) {
      return check.completeAnalyses();
    }
    return executor.getError() == null && check.needsLocks(executor.getSnapshotVersion())
        ? check.readLocks(start.isPinned())
        : null;
  }

  private @Nullable CompletableFuture<Void> startSchemaChangeCheck() {
    return executor.getError() == null && executor.canRenewSnapshot()
        ? writer.getSnapshotCheck().readLockedNames(executor.getSnapshotVersion())
        : null;
  }

  /** Checks the configuration that the run has used, if the server is attached. */
  private @Nullable CompletableFuture<Void> startConfigurationCheck() {
    ReloadMonitor monitor = services.getReloadMonitor();
    if (monitor == null
        || isConfigurationChecked
        || executor.getError() != null
        || connection.getTransactionStatus() == 'E'
        || !(finishes || executor.hasTakenSnapshot())) {
      return null;
    }
    isConfigurationChecked = true;
    return connection
        .query(ReloadMonitor.LOAD_TIME_QUERY)
        .thenCompose(monitor::checkLoadTime)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new SqlErrorException(ExecutionErrors.ENGINE_FAILED)));
  }

  /** Returns the error that ends the whole transaction instead of the run, or null. */
  private @Nullable SqlError findAbort() {
    if (!writer.getEffects().checkCaptureAfterRun() || !executor.isSnapshotValid()) {
      return ExecutionErrors.SCHEMA_CHANGED;
    }

    PostgresException error = executor.getError();
    if (error == null) {
      return null;
    } else if (ExecutionErrors.isStaleStatement(error, connection)) {
      connection.clearStatementCache();
      return ExecutionErrors.SCHEMA_CHANGED;
    } else if (error.isCatalogConflict()
        || (error.isInternalError() && hasDdl() && executor.overlapsReindex())) {
      // Concurrent index changes write the catalogs outside the log, partly without a table lock.
      return ExecutionErrors.SCHEMA_CHANGED;
    } else if (ExecutionErrors.isStorageFailure(error)) {
      return ExecutionErrors.createStorageFailure(error);
    }
    // If BEGIN itself has failed, a later run would be outside any transaction.
    return !finishes && connection.getTransactionStatus() == 'I' ? error.toSqlError() : null;
  }

  private boolean hasDdl() {
    return Arrays.stream(transaction.getRun().entries())
        .anyMatch(entry -> entry != null && entry.profile.kind() == StatementKind.DDL);
  }

  private boolean mayHaveSetIdleTimeout() {
    TransactionEffects effects = writer.getEffects();
    return connection.getTransactionStatus() == 'T'
        && effects.hasSessionEffects()
        && effects.getSettingTracker().mayHaveSetIdleTimeout();
  }

  private void completeOpenRun(@Nullable String idleTimeout) {
    CompletableFuture<Optional<Writeset>> locks = findContendedLocks();
    if (locks == null) {
      reportOpenRun(idleTimeout);
      return;
    }
    transaction.continueAfter(
        locks,
        writeset ->
            writeset
                .map(
                    found ->
                        getLockConflicts()
                            .checkRun(start.session(), found, transaction.canRepeatRun()))
                .ifPresentOrElse(this::reportLockConflict, () -> reportOpenRun(idleTimeout)));
  }

  private void reportOpenRun(@Nullable String idleTimeout) {
    boolean hasEffects = writer.getEffects().getCapture() != null;
    transaction.completeRun(
        new Outcome.Open(hasEffects, transaction.getProtocol().buildPreview(), idleTimeout));
  }

  /** As a failure of the statement, the conflict makes the losers of the row take turns. */
  private void reportLockConflict(String table) {
    transaction.end();
    transaction
        .getReporter()
        .reportStatementConflict(
            ExecutionErrors.createRowConflict(table), executor.getSnapshotVersion());
  }

  /** Returns the keys that {@link LockConflicts} must check, or null if the run cannot lose. */
  private @Nullable CompletableFuture<Optional<Writeset>> findContendedLocks() {
    long snapshotVersion = executor.getSnapshotVersion();
    // No replay can hide the conflict once the client knows of the lock.
    boolean hasLockingClause =
        writer.getTracker().hasLockingClauseInRun()
            || executor.getNotices().hasUnplannedLockInRun();
    TransactionCapture capture = writer.getEffects().getCapture();
    if (capture == null
        || !transaction.isAtHome()
        || start.isReadCommitted()
        || !(hasLockingClause || transaction.canRepeatRun())
        || transaction.getReporter().hasStreamedOutput()
        || !getLockConflicts().mayLose(snapshotVersion)) {
      return null;
    } else if (!hasLockingClause || !capture.tracksRowLocks()) {
      return CompletableFuture.completedFuture(
          Optional.ofNullable(transaction.getPreviewer().findWriteset(writer, snapshotVersion)));
    } else if (connection.getTransactionStatus() != 'T' || !executor.hasTakenSnapshot()) {
      return null;
    }
    CompletableFuture<CapturedChanges> sample = capture.enqueueLockSample(connection);
    return connection
        .sync()
        .thenCompose(replied -> sample)
        .thenCompose(
            changes ->
                changes
                    .buildWriteset(snapshotVersion, UnaryOperator.identity())
                    // The commit reports an error of the build.
                    .handle((writeset, failure) -> Optional.ofNullable(writeset)));
  }

  private LockConflicts getLockConflicts() {
    return services.getInPlaceCommitter().getLockConflicts();
  }
}
