package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.transaction.SettingTracker.SessionChanges;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a transaction whose statements have succeeded, and builds its outcome.
 *
 * <p>The backend normally rolls it back. That would discard temporary tables and held cursors, so a
 * transaction with such effects stays open until its dispatcher resolves it. {@link
 * ApplyCoordinator} then commits it, as its version if it has a writeset.
 */
final class TransactionFinisher {
  /** Finds held cursors and temporary sequences, which a rollback does not move back. */
  private static final String HAS_UNREPEATABLE_STATE =
      """
      SELECT EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)
        OR EXISTS (SELECT FROM pg_catalog.pg_sequence, pg_catalog.pg_class c
                   WHERE c.oid OPERATOR(pg_catalog.=) seqrelid
                     AND relnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema())
      """;

  private final PostgresTransaction transaction;
  private final TransactionServices services;
  private final TransactionStart start;
  private final PooledBackend backend;
  private final OperationWriter writer;
  private final TransactionEffects effects;
  private final LongSupplier snapshotVersion;
  private @Nullable CompletableFuture<CapturedChanges> extraction;
  private @Nullable CompletableFuture<QueryResult> sessionProbe;
  private @Nullable Map<String, String> newSettings;
  private boolean isCommitRunning;
  private boolean isBuildingWithLocks;

  /** Whether the held cursors or temporary objects have changed, until the cursors are stored. */
  private boolean mayHaveUnstoredCursors;

  /** Whether its own table lock has made a build of its writeset fail. */
  private boolean wasBlockedByOwnLock;

  /** Replaces the 57014 of a commit that {@link #cancelCommit} has interrupted. */
  private @Nullable SqlError cancellationError;

  TransactionFinisher(
      PostgresTransaction transaction,
      TransactionServices services,
      TransactionStart start,
      PooledBackend backend,
      OperationWriter writer,
      LongSupplier snapshotVersion) {
    this.transaction = transaction;
    this.services = services;
    this.start = start;
    this.backend = backend;
    this.writer = writer;
    this.effects = writer.getEffects();
    this.snapshotVersion = snapshotVersion;
  }

  /** Adds the extraction to the last segment, and the ROLLBACK too if nothing can prevent it. */
  void writeStatements(int operationCount) {
    TransactionCapture capture = effects.getCapture();
    if (capture != null && effects.needsExtraction()) {
      if (effects.hasSessionEffects() || StatementTimeouts.hasTimeout(transaction.getSettings())) {
        StatementTimeouts.enqueueSuspension(backend.connection);
      }
      effects.getTrace().start();
      if (effects.getReachableCode().mayHaveDeferredTriggers()) {
        writer.getSnapshotCheck().addDeferredTriggers(start.isPinned());
      }
      effects.getReachableCode().enqueueDeferredTriggers(start.isExplicit());
      capture.enqueueDeferredChecks(backend.connection);
      effects.getTrace().stop();
      extraction = capture.enqueueExtraction(backend.connection);
      if (effects.hasSessionEffects()) {
        StatementTimeouts.enqueueResumption(backend.connection);
      }
    }
    if (effects.hasSessionEffects()) {
      sessionProbe = effects.getSettingTracker().enqueueProbe();
    } else if (capture == null || !transaction.isAtHome()) {
      writer.writeCommand("ROLLBACK", operationCount);
      return;
    }
    transaction.getProtocol().endFinish();
  }

  /** Continues after that segment has succeeded. */
  void finish() {

    TransactionCapture capture = effects.getCapture();
    if (extraction != null) {
      transaction.continueAfter(extraction, this::finishWithChanges);
    } else if (capture != null) {
      transaction.continueAfter(
          CompletableFuture.completedFuture(capture)
              .thenApply(TransactionCapture::collectReturnedRows),
          this::finishWithChanges);
    } else {
      transaction.completeRun(new Outcome.Finished(null, null, start.isPinned(), false));
    }
  }

  private void finishWithChanges(CapturedChanges changes) {
    if (sessionProbe != null) {
      SessionChanges session =
          effects.getSettingTracker().interpretProbe(sessionProbe.join(), start.isReadCommitted());
      newSettings = session.settings();
      mayHaveUnstoredCursors = !session.localObjects().equals(backend.localObjects);
      boolean changedLocalState = session.wroteTemporaryTable() || mayHaveUnstoredCursors;
      if (changedLocalState || (start.isPinned() && changes.isEmpty())) {
        keepLocalState(changes);
        return;
      }
    }
    Map<String, String> committedParameters =
        transaction.getProtocol().canCommitInPlace(changes)
            ? predictParameters(mergeReportedSettings())
            : null;
    if (committedParameters != null) {
      submitWithLocks(changes, committedParameters);
    } else {
      submitWithoutLocks(changes);
    }
  }

  private void submitWithoutLocks(CapturedChanges changes) {
    transaction.getProtocol().releaseLocksEarly(() -> rollBackAndSubmit(changes));
  }

  private void rollBackAndSubmit(CapturedChanges changes) {
    Map<String, String> lookupSettings = mergeReportedSettings();
    if (lookupSettings.equals(start.state().settings())
        && !transaction.getExecutor().hasChangedParameters()
        && !wasBlockedByOwnLock) {
      submitChanges(changes);
      return;
    }
    // The values that the session has after the commit are those of a backend with its settings.
    ClientSettings committed = services.findSettings(start.state(), lookupSettings);
    transaction.continueAfter(
        backend.connection.executeScript("ROLLBACK"),
        rolledBack ->
            transaction.continueAfter(
                backend.applySettings(committed), applied -> submitChanges(changes)));
  }

  /**
   * Returns the old settings with the new values of those that ParameterStatus reports. Another new
   * value, such as a role, may name an object that exists only once the writeset is applied.
   */
  private Map<String, String> mergeReportedSettings() {
    if (newSettings == null) {
      return start.state().settings();
    }
    Map<String, String> merged = new HashMap<>(start.state().settings());
    for (String reportedName : backend.connection.getReportedParameters().keySet()) {
      String name = reportedName.toLowerCase(Locale.ROOT);
      String value = newSettings.get(name);
      merged.compute(name, (key, previous) -> value);
    }
    return merged;
  }

  /** Returns the ParameterStatus values under {@code settings}, or null if one has been reset. */
  private @Nullable Map<String, String> predictParameters(Map<String, String> settings) {
    Map<String, String> initial = transaction.getExecutor().getInitialParameters();
    if (settings.equals(start.state().settings())) {
      return initial;
    }
    Map<String, String> parameters = new HashMap<>(initial);
    for (String reportedName : initial.keySet()) {
      String name = reportedName.toLowerCase(Locale.ROOT);
      String value = settings.get(name);
      if (!Objects.equals(value, start.state().settings().get(name))) {
        if (value == null) {
          return null;
        }
        parameters.put(reportedName, value);
      }
    }
    return parameters;
  }

  /** Rolls back first, because building a writeset with DDL needs the transaction's locks. */
  private void submitChanges(CapturedChanges changes) {
    Map<String, String> parameters = backend.connection.getReportedParameters();
    transaction.releaseBackend();
    transaction.continueAfter(
        buildWriteset(changes),
        writeset ->
            transaction.completeRun(
                new Outcome.Finished(writeset, newSettings, start.isPinned(), false), parameters));
  }

  /** Leaves the transaction open for its commit in place. */
  private void submitWithLocks(CapturedChanges changes, Map<String, String> parameters) {

    transaction.getProtocol().beginBuildWithLocks(changes);
    buildWithLocks(
        changes,
        failure -> submitWithoutLocks(changes),
        writeset -> {
          Writeset offered =
              writeset == null ? null : transaction.getProtocol().offerWriteset(changes, writeset);
          transaction.completeRun(
              new Outcome.Finished(offered, newSettings, start.isPinned(), false), parameters);
        });
  }

  /** Calls {@code blockedCallback} if the writeset cannot be built before a rollback. */
  private void buildWithLocks(
      CapturedChanges changes,
      Consumer<Throwable> blockedCallback,
      Consumer<@Nullable Writeset> resultCallback) {
    changes.setKeepsLocks(true);
    isBuildingWithLocks = true;
    CompletableFuture<@Nullable Writeset> build = buildWriteset(changes);
    transaction.continueAfter(
        build.handle((writeset, failure) -> Optional.ofNullable(failure)),
        failure -> {
          if (failure.filter(changes::isBlockedByOwnLock).isPresent()) {
            wasBlockedByOwnLock = true;
            changes.setKeepsLocks(false);
            blockedCallback.accept(failure.orElseThrow());
          } else {
            isBuildingWithLocks = false;
            transaction.continueAfter(build, resultCallback);
          }
        });
  }

  /** After a build that its own lock has blocked, this holds until the rollback. */
  boolean isBuildingWithLocks() {
    return isBuildingWithLocks;
  }

  private CompletableFuture<@Nullable Writeset> buildWriteset(CapturedChanges changes) {
    LockProtocol protocol = transaction.getProtocol();
    protocol.beginBuild(changes);
    CompletableFuture<@Nullable Writeset> build =
        writer
            .getTracker()
            .buildWriteset(changes, snapshotVersion.getAsLong())
            .<@Nullable Writeset>thenCompose(protocol::finishWriteset);
    // The next holder of the table lock would block it again, and conflicts with this transaction.
    return wasBlockedByOwnLock ? services.abortKeyBlockers(build) : build;
  }

  private void keepLocalState(CapturedChanges changes) {
    if (!start.isPinned() && !services.getPool().canPinSession()) {
      transaction.abortWith(ExecutionErrors.TOO_MANY_PINNED_SESSIONS);
      return;
    }
    if (changes.changesSchema()) {
      transaction.abortWith(ExecutionErrors.SCHEMA_CHANGE_WITH_LOCAL_STATE);
      return;
    }
    Runnable build =
        () ->
            buildWithLocks(
                changes, failure -> failAfterCachingTables(changes, failure), this::awaitResolve);
    if (changes.isEmpty()) {
      build.run();
    } else {
      // The writeset then has the keys of the cursors' advisory locks.
      storeHeldCursors(build);
    }
  }

  /** Must precede a submission. */
  private void storeHeldCursors(Runnable continuation) {
    if (!mayHaveUnstoredCursors) {
      continuation.run();
      return;
    }
    mayHaveUnstoredCursors = false;
    transaction.continueAfter(
        writer.getHeldCursors().storeNewCursors(services.getDatabase()),
        stored -> continuation.run());
  }

  /**
   * Rolls back, repeats the queries of the build, and aborts with {@code failure}. The key
   * connection then has the tables' definitions in its caches, and needs no lock for a retry.
   */
  private void failAfterCachingTables(CapturedChanges changes, Throwable failure) {
    transaction.continueAfter(
        backend
            .connection
            .executeScript("ROLLBACK")
            .thenCompose(
                rolledBack ->
                    services.abortKeyBlockers(
                        changes.buildWriteset(
                            snapshotVersion.getAsLong(),
                            writeset -> {
                              // A large transaction must upload no part.
                              throw new SqlErrorException(ExecutionErrors.convertFailure(failure));
                            }))),
        writeset -> transaction.abortWith(ExecutionErrors.convertFailure(failure)));
  }

  private void awaitResolve(@Nullable Writeset writeset) {
    if (writeset != null) {
      storeHeldCursors(() -> reportOutcome(writeset));
    } else if (mayHaveUnstoredCursors && start.isExplicit()) {
      CompletableFuture<Boolean> answer = new CompletableFuture<>();
      transaction.getReporter().reportLockCall(new LockCall.CheckCertification(), answer::complete);
      transaction.continueAfter(
          answer,
          isCertified -> {
            mayHaveUnstoredCursors = isCertified;
            storeHeldCursors(() -> reportOutcome(null));
          });
    } else {
      reportOutcome(null);
    }
  }

  private void reportOutcome(@Nullable Writeset writeset) {
    Outcome.Finished outcome = new Outcome.Finished(writeset, newSettings, true, true);
    if (writeset == null || writeset.changes().length == 0) {
      transaction.completeRun(outcome);
      return;
    }
    transaction.continueAfter(
        backend.connection.query("SELECT lazyrep_internal.check_local_commit()"),
        checked -> {
          services.getApplyCoordinator().addPendingCommit(transaction, writeset);
          transaction.completeRun(outcome);
        });
  }

  /** Commits in the backend with {@code action}, and returns the future of {@code action}. */
  CompletableFuture<Void> commit(Function<BackendConnection, CompletableFuture<Void>> action) {
    transaction.changeState(TransactionState.COMMITTING);
    backend.settings = null;
    backend.isRetired = true;
    CompletableFuture<Void> committed =
        transaction.getProtocol().watchCommit(action.apply(backend.connection));
    CompletableFuture<Void> signalsEnded = new CompletableFuture<>();
    isCommitRunning = true;
    committed.whenComplete(
        (result, failure) -> {
          isCommitRunning = false;
          backend.stopCancelling(() -> signalsEnded.complete(null));
        });
    signalsEnded
        .thenCompose(ended -> committed)
        .thenCompose(
            ignored ->
                backend
                    .connection
                    .enqueue(HAS_UNREPEATABLE_STATE)
                    .thenCombine(
                        effects.getSettingTracker().findLocalObjects(),
                        (result, localObjects) -> {
                          transaction
                              .getExecutor()
                              .setUnrepeatable(
                                  backend.isSeeded || result.getOnlyRow().getBoolean(0));
                          return localObjects;
                        }))
        .whenComplete(
            (localObjects, failure) -> {
              transaction.changeState(TransactionState.AWAITING_VERDICT);
              if (failure == null && transaction.getReporter().hasListener()) {
                updatePin(localObjects);
                transaction.completeRun(
                    new Outcome.Finished(null, newSettings, !localObjects.isEmpty(), false));
                return;
              }
              if (!committed.isCompletedExceptionally()) {
                // The backend has effects of a transaction that the session takes for aborted.
                updatePin("");
              }
              transaction.abortWith(
                  failure == null ? ExecutionErrors.CANCELED : convertCommitFailure(failure));
            });
    return committed;
  }

  /** Interrupts the held cursors' queries of a running {@link #commit}, which can still succeed. */
  void cancelCommit(SqlError error) {
    if (isCommitRunning) {
      cancellationError = Objects.requireNonNullElse(cancellationError, error);
      backend.startCancelling();
    }
  }

  private SqlError convertCommitFailure(Throwable failure) {
    SqlError error = ExecutionErrors.convertFailure(failure);
    return cancellationError != null && error.sqlState().equals(SqlError.QUERY_CANCELED)
        ? cancellationError
        : error;
  }

  private void updatePin(String localObjects) {
    backend.localObjects = localObjects;
    if (localObjects.isEmpty()) {
      services.getPool().unpinSession(start.session());
    } else {
      services.getPool().pinSession(start.session(), backend);
    }
  }
}
