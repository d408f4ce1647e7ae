package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tracks a transaction all of whose conflict keys are certified. */
final class VersionTracker implements StatementTracker {
  private final PooledBackend backend;
  private final ReadLockTracker readLocks;

  /** Null unless the transaction runs at READ COMMITTED. */
  private final @Nullable StatementVersions statementVersions;

  /** Null unless the transaction runs at READ COMMITTED, and can lock rows. */
  private final @Nullable ReplacedRowCheck replacedRowCheck;

  VersionTracker(
      TransactionServices services,
      TransactionStart start,
      AnalysisContext context,
      PooledBackend backend,
      boolean isReadCommitted) {
    this.backend = backend;
    readLocks = new ReadLockTracker(services, start);
    statementVersions =
        isReadCommitted
            ? new StatementVersions(
                services,
                context,
                backend.connection,
                readLocks,
                start.readVersions(),
                start.isPinned())
            : null;
    replacedRowCheck =
        isReadCommitted && (start.isAtHome() || !start.isReadOnly())
            ? new ReplacedRowCheck(services, backend, start.isPinned())
            : null;
  }

  @Nullable ReplacedRowCheck getReplacedRowCheck() {
    return replacedRowCheck;
  }

  @Override
  public void beginRun() {
    if (replacedRowCheck != null) {
      replacedRowCheck.beginRun();
    }
  }

  @Override
  public void addStatement(
      StatementProfile profile,
      StatementFacts facts,
      CodeIndex.@Nullable Reach reach,
      boolean isAnalyzable) {
    if (statementVersions == null) {
      readLocks.addReads(facts, 0);
      return;
    }
    if (reach != null && profile.canRunCode()) {
      statementVersions.addReachableCode(reach.lockUse());
      if (replacedRowCheck != null) {
        replacedRowCheck.addReachableCode(reach.lockUse());
      }
    }
    statementVersions.addStatement(profile, facts, isAnalyzable);
  }

  @Override
  public void lockDetachedTables(TransactionCapture capture) {
    readLocks.lockDetachedTables(capture, backend.connection);
  }

  @Override
  public void addPortal(String portal, StatementProfile profile, StatementFacts facts) {
    if (replacedRowCheck != null) {
      replacedRowCheck.addStatement(portal, profile, facts);
    }
  }

  @Override
  public void addExecution(String portal, int maxRows) {
    if (replacedRowCheck != null) {
      replacedRowCheck.addExecution(portal, maxRows);
    }
  }

  @Override
  public void removePortal(String portal) {
    if (replacedRowCheck != null) {
      replacedRowCheck.removePortal(portal);
    }
  }

  @Override
  public CompletableFuture<@Nullable Writeset> buildWriteset(
      CapturedChanges changes, long snapshotVersion, CapturedChanges.VersionAssigner holderFilter) {
    CapturedChanges.VersionAssigner assigner =
        readLocks.wrapFilter(holderFilter, changes.isLarge());
    return statementVersions == null
        ? changes.buildWriteset(snapshotVersion, assigner)
        : statementVersions.buildWriteset(changes, assigner);
  }
}
