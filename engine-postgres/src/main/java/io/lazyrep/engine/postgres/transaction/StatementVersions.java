package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.execution.AnalysisContext;
import io.lazyrep.engine.postgres.execution.TransactionExecutor;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The versions from which a transaction at READ COMMITTED is certified. For each table it is the
 * applied version before the first statement that can have written or locked one of its rows.
 */
final class StatementVersions {
  private static final int MAX_UNANALYZED_COUNT = 16;

  private record Unanalyzed(StatementProfile profile, long version, long schemaEpoch) {}

  private final TransactionExecutor executor;
  private final AnalysisContext context;
  private final Map<String, Long> tableVersions = new HashMap<>();
  private final List<Unanalyzed> unanalyzedStatements = new ArrayList<>(0);
  private long firstVersion = Long.MAX_VALUE;

  /** The version of the first statement that can reach any table. */
  private long opaqueVersion = Long.MAX_VALUE;

  /**
   * {@code LOCK TABLE} reads no row, so its tables count from the next statement, which sees the
   * commits that the lock has waited for.
   */
  private boolean followsTableLock;

  StatementVersions(TransactionExecutor executor, AnalysisContext context) {
    this.executor = executor;
    this.context = context;
  }

  /**
   * Must precede each statement. {@code isAnalyzable} is false if the session's own state can
   * change its meaning.
   */
  void addStatement(StatementProfile profile, StatementFacts facts, boolean isAnalyzable) {
    if (profile.kind() == StatementKind.SET) {
      return;
    } else if (profile.kind() == StatementKind.LOCK) {
      followsTableLock = true;
      return;
    } else if (facts.isPlainRead() && !followsTableLock) {
      return;
    }
    long version = executor.getAppliedVersion();
    firstVersion = Math.min(firstVersion, version);
    if (followsTableLock) {
      opaqueVersion = Math.min(opaqueVersion, version);
      return;
    }
    if (facts.isOpaque()
        && isAnalyzable
        && profile.shape() != null
        && unanalyzedStatements.size() < MAX_UNANALYZED_COUNT) {
      unanalyzedStatements.add(new Unanalyzed(profile, version, executor.getSchemaEpoch()));
    } else {
      addTables(facts, version);
    }
  }

  private void addTables(StatementFacts facts, long version) {
    List<String> tables = facts.analysis().tables();
    if (tables == null) {
      opaqueVersion = Math.min(opaqueVersion, version);
    } else if (!facts.isPlainRead()) {
      tables.forEach(table -> tableVersions.merge(table, version, Math::min));
    }
  }

  CompletableFuture<@Nullable Writeset> buildWriteset(
      CapturedChanges changes, CapturedChanges.VersionAssigner holderFilter) {
    return changes.buildWriteset(
        Math.min(firstVersion, executor.getAppliedVersion()),
        writeset -> holderFilter.assignVersions(assignVersions(writeset)));
  }

  private Writeset assignVersions(Writeset writeset) {
    for (Unanalyzed statement : unanalyzedStatements) {
      addTables(
          statement.schemaEpoch() == executor.getSchemaEpoch()
              ? executor.getAnalyzer().findFacts(statement.profile(), context)
              : StatementFacts.UNKNOWN,
          statement.version());
    }
    unanalyzedStatements.clear();
    if (executor.getDatabase().getSchemaVersion() > writeset.snapshotVersion()) {
      // A statement may have reached other tables than its analysis lists.
      return writeset;
    }
    return writeset.withTables(writeset.tables().stream().map(this::assignVersion).toList());
  }

  private TableAccess assignVersion(TableAccess access) {
    long version =
        Math.min(opaqueVersion, tableVersions.getOrDefault(access.table(), Long.MAX_VALUE));
    if (access.table().equals(CallEffects.ADVISORY_LOCK_TABLE)) {
      // Each lock function has returned only after the previous holders were applied.
      version = executor.getAppliedVersion();
    }
    return version == Long.MAX_VALUE || version <= access.stableSinceVersion()
        ? access
        : new TableAccess(
            access.table(),
            access.mode(),
            version,
            access.exclusiveKeys(),
            access.sharedKeys(),
            access.scopes());
  }
}
