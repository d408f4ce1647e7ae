package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.apply.ExclusiveLockHistory;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells whether the statements of one run can have read a table that their snapshot lacks. */
public final class SnapshotCheck {
  private static final String SNAPSHOT_IMPORT = "SET TRANSACTION SNAPSHOT ";
  private static final Set<StatementKind> READING_KINDS =
      EnumSet.of(
          StatementKind.QUERY,
          StatementKind.DML,
          StatementKind.COPY_OUT,
          StatementKind.DECLARE,
          StatementKind.EXECUTE,
          StatementKind.PROCEDURAL);

  private final TransactionServices services;
  private final AnalysisContext context;
  private final PooledBackend backend;

  /** What the statements of the current run can touch. */
  private final List<StatementFacts> runFacts = new ArrayList<>(2);

  /** The other statements of the current run: those whose analysis had not completed. */
  private final List<StatementProfile> unanalyzedStatements = new ArrayList<>(0);

  /** Whether {@link #isOpaqueRead} holds for a statement of the current run. */
  private boolean hasOpaqueRead;

  /** The name hashes of the relations that such a run has locked, once they have been read. */
  private @Nullable List<Long> lockedNames;

  /** Whether the current run can have released a lock other than by calling a routine. */
  private boolean mayHaveReleasedLocks;

  /** The relations that the backend has locked after the current run, once it has been asked. */
  private @Nullable List<Long> lockedOids;

  private boolean isEnabled = true;

  /** Whether the last run has imported a snapshot, which the dispatcher sends alone. */
  private boolean hasJustImported;

  /** The version of an imported snapshot, which is older than the transaction. */
  private long importedVersion = Long.MAX_VALUE;

  /** The transactions whose locks protect the tables of an imported snapshot. */
  private List<SnapshotExports.Exporter> exporters = List.of();

  SnapshotCheck(TransactionServices services, AnalysisContext context, PooledBackend backend) {
    this.services = services;
    this.context = context;
    this.backend = backend;
  }

  /** Must precede the first statement. Every snapshot then counts as valid. */
  void disable() {
    isEnabled = false;
  }

  void beginRun() {
    runFacts.clear();
    hasOpaqueRead = false;
    lockedNames = null;
    mayHaveReleasedLocks = false;
    lockedOids = null;
    unanalyzedStatements.clear();
    if (hasJustImported && backend.connection.getTransactionStatus() == 'T') {
      importedVersion = 0;
      backend
          .connection
          .enqueue("SELECT lazyrep_internal.read_snapshot_version()")
          .thenAccept(result -> importedVersion = result.getOnlyRow().getLong(0));
    }
    hasJustImported = false;
  }

  /**
   * {@code isAnalyzable} is false if the session's own state can change the statement's meaning.
   */
  void addStatement(StatementProfile profile, StatementFacts facts, boolean isAnalyzable) {
    String text = profile.statement().text();
    if (text.startsWith(SNAPSHOT_IMPORT)) {
      hasJustImported = true;
      String snapshotId = text.substring(SNAPSHOT_IMPORT.length()).replace("'", "");
      exporters = services.getSnapshotExports().findExporters(snapshotId);
    }
    // LOCK TABLE reads no row, and a query for its tables would take the snapshot.
    if (!isEnabled || profile.kind() == StatementKind.LOCK) {
      return;
    }
    mayHaveReleasedLocks |=
        profile.kind() == StatementKind.ROLLBACK_TO
            || profile.effects().mayReleaseLocks()
            || (profile.kind() != StatementKind.TRUNCATE
                && services.getSchemaFacts().routines().effects().mayRunInWorker());
    hasOpaqueRead |= isOpaqueRead(profile, facts);
    if (facts.isOpaque() && profile.shape() != null && isAnalyzable) {
      unanalyzedStatements.add(profile);
    } else if (profile.kind() != StatementKind.SET) {
      runFacts.add(facts);
    }
  }

  /** Whether {@link #completeAnalyses} could make {@link #isSnapshotValid} true. */
  boolean needsAnalyses(long snapshotVersion) {
    return !unanalyzedStatements.isEmpty()
        && !services
            .getDatabase()
            .isSnapshotValid(Math.min(snapshotVersion, importedVersion), null);
  }

  /** Finds the tables of the current run's statements, unless the schema has changed since. */
  CompletableFuture<Void> completeAnalyses() {
    List<StatementProfile> profiles = List.copyOf(unanalyzedStatements);
    unanalyzedStatements.clear();
    return Futures.forEachInOrder(
        profiles,
        profile ->
            services
                .getAnalyzer()
                .analyze(profile, context)
                .exceptionally(failure -> StatementFacts.UNKNOWN)
                .thenAccept(
                    facts ->
                        runFacts.add(
                            backend.schemaEpoch == services.getSchemaEpoch()
                                ? facts
                                : StatementFacts.UNKNOWN)));
  }

  /**
   * Whether {@link #readLocks} could make {@link #isSnapshotValid} true. It needs the end of a run
   * without errors.
   */
  boolean needsLocks(long snapshotVersion) {
    return lockedOids == null
        && !mayHaveReleasedLocks
        && !isSnapshotValid(snapshotVersion)
        && backend.connection.getTransactionStatus() == 'T';
  }

  /** {@code isPinned} tells that the session can have routines which the catalog lacks. */
  CompletableFuture<Void> readLocks(boolean isPinned) {
    return backend
        .connection
        .query(
            "SELECT lazyrep_internal.list_read_relations($1::pg_catalog.bool)",
            canRoutinesReleaseLocks(isPinned))
        .thenAccept(
            result -> lockedOids = result.rows().stream().map(row -> row.getLong(0)).toList());
  }

  /**
   * Must precede the deferred triggers. Certification covers the tables that they leave locked, but
   * an exception handler releases locks.
   */
  void addDeferredTriggers(boolean isPinned) {
    if (isEnabled && canRoutinesReleaseLocks(isPinned)) {
      runFacts.add(StatementFacts.UNKNOWN);
    }
  }

  private boolean canRoutinesReleaseLocks(boolean isPinned) {
    return isPinned
        || services.isSchemaChanging()
        || backend.schemaEpoch != services.getSchemaEpoch()
        || backend.code.privateEffects.mayReleaseLocks()
        || services.getSchemaFacts().routines().effects().mayReleaseLocks();
  }

  /**
   * Whether no table of the current run was truncated or rewritten after the snapshot, and no
   * schema change has followed an abort of the snapshot's exporter.
   */
  public boolean isSnapshotValid(long startVersion) {
    long snapshotVersion = Math.min(startVersion, importedVersion);
    if (!exporters.isEmpty()
        && exporters.stream().anyMatch(SnapshotExports.Exporter::hasMissedSchemaChange)) {
      return false;
    } else if (lockedOids != null && !lockedOids.contains(0L)) {
      return services.getDatabase().isSnapshotValidFor(snapshotVersion, lockedOids);
    } else if (needsAnalyses(snapshotVersion)) {
      return false;
    }
    for (StatementFacts facts : runFacts) {
      if (!services.getDatabase().isSnapshotValid(snapshotVersion, facts.analysis().tables())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns null unless {@link #hasMissedSchemaChange} needs the backend's locks. It must follow a
   * run without errors.
   */
  @Nullable CompletableFuture<Void> readLockedNames(long snapshotVersion) {
    if (!hasOpaqueRead
        || lockedNames != null
        || !services.getDatabase().getExclusiveLocks().hasChangeAfter(snapshotVersion)
        || backend.connection.getTransactionStatus() != 'T') {
      return null;
    }
    return backend
        .connection
        .query("SELECT lazyrep_internal.list_read_relations(false)")
        .thenAccept(
            result ->
                lockedNames =
                    result.rows().stream()
                        .map(row -> services.getDatabase().getCatalog().findName(row.getLong(0)))
                        .filter(Objects::nonNull)
                        .map(name -> Definitions.hashName(name.toString()))
                        .toList());
  }

  /**
   * Whether a statement of the current run has got a lock after a schema change that its snapshot
   * lacks. One without an analysis counts only after {@link #readLockedNames}.
   */
  boolean hasMissedSchemaChange(long snapshotVersion) {
    ExclusiveLockHistory history = services.getDatabase().getExclusiveLocks();
    return history.hasChangeAfter(snapshotVersion)
        && Stream.concat(
                runFacts.stream().map(facts -> facts.analysis().definitions()),
                Stream.ofNullable(lockedNames))
            .anyMatch(names -> names != null && history.wasLockedAfter(snapshotVersion, names));
  }

  /** Whether the statement reads rows of tables that {@code facts} does not list. */
  static boolean isOpaqueRead(StatementProfile profile, StatementFacts facts) {
    return facts.isOpaque() && READING_KINDS.contains(profile.kind());
  }
}
