package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.execution.AnalysisContext;
import io.lazyrep.engine.postgres.execution.TransactionExecutor;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells whether the statements of one run can have read a table that their snapshot lacks. */
public final class SnapshotCheck {
  private final TransactionExecutor executor;
  private final AnalysisContext context;
  private final PooledBackend backend;

  /** What the statements of the current run can touch. */
  private final List<StatementFacts> runFacts = new ArrayList<>(2);

  /** The other statements of the current run: those whose analysis had not completed. */
  private final List<StatementProfile> unanalyzedStatements = new ArrayList<>(0);

  SnapshotCheck(TransactionExecutor executor, AnalysisContext context, PooledBackend backend) {
    this.executor = executor;
    this.context = context;
    this.backend = backend;
  }

  void beginRun() {
    runFacts.clear();
    unanalyzedStatements.clear();
  }

  /**
   * {@code isAnalyzable} is false if the session's own state can change the statement's meaning.
   */
  void addStatement(StatementProfile profile, StatementFacts facts, boolean isAnalyzable) {
    if (facts.isOpaque() && profile.shape() != null && isAnalyzable) {
      unanalyzedStatements.add(profile);
    } else if (profile.kind() != StatementKind.SET) {
      runFacts.add(facts);
    }
  }

  /** Whether {@link #completeAnalyses} could make {@link #isSnapshotValid} true. */
  boolean needsAnalyses(long snapshotVersion) {
    return !unanalyzedStatements.isEmpty()
        && !executor.getDatabase().isSnapshotValid(snapshotVersion, null);
  }

  /** Finds the tables of the current run's statements, unless the schema has changed since. */
  CompletableFuture<Void> completeAnalyses() {
    List<StatementProfile> profiles = List.copyOf(unanalyzedStatements);
    unanalyzedStatements.clear();
    return Futures.forEachInOrder(
        profiles,
        profile ->
            executor
                .getAnalyzer()
                .analyze(profile, context)
                .exceptionally(failure -> StatementFacts.UNKNOWN)
                .thenAccept(
                    facts ->
                        runFacts.add(
                            backend.schemaEpoch == executor.getSchemaEpoch()
                                ? facts
                                : StatementFacts.UNKNOWN)));
  }

  /** Whether no table of the current run was truncated or rewritten after the snapshot. */
  public boolean isSnapshotValid(long snapshotVersion) {
    if (needsAnalyses(snapshotVersion)) {
      return false;
    }
    for (StatementFacts facts : runFacts) {
      if (!executor.getDatabase().isSnapshotValid(snapshotVersion, facts.analysis().tables())) {
        return false;
      }
    }
    return true;
  }
}
