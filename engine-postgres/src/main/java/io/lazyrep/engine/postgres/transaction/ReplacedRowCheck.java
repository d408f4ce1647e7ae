package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.apply.LatestTableVersions;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.sql.StatementKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a run at READ COMMITTED can have skipped a row that the applier has replaced since
 * its snapshot. A statement that writes or locks such a row takes it for deleted, and gets no
 * conflict key for it. See {@code ReplacementHistory}.
 */
final class ReplacedRowCheck {
  private static final long NO_VERSION = Long.MAX_VALUE;

  /** The errors that no skipped row can cause. */
  private static final Set<String> INTERRUPTION_SQL_STATES =
      Set.of(SqlError.QUERY_CANCELED, "40P01", "55P03", "25P02");

  /** A portal that can still lock rows. A write runs to its end despite a row limit. */
  private record OpenPortal(long version, @Nullable List<String> tables, boolean isWrite) {}

  private final TransactionServices services;
  private final PooledBackend backend;
  private final boolean isPinned;
  private final long startSchemaEpoch;
  private final LatestTableVersions replacements;
  private final Map<String, OpenPortal> openPortals = new HashMap<>(0);

  /** The tables of its statements with known tables, except plain reads. */
  private final Set<String> transactionTables = new HashSet<>();

  private final Set<String> runTables = new HashSet<>();
  private boolean hasOpaqueStatement;

  // The union of the CodeIndex.LockUse of its statements, whose code can also run in later ones.
  private boolean reachesExceptionHandler;
  private boolean reachesCursor;
  private boolean reachesAnyRoutine;

  /** The version of the first statement that can have opened a cursor. */
  private long cursorVersion = NO_VERSION;

  /** At most the version of each snapshot under which the current run can lock rows. */
  private long runVersion = NO_VERSION;

  private int runExecutionCount;
  private boolean isRunOpaque;
  private boolean mayHaveReleasedLocks;

  /** Whether the text of a statement of the current run can release a lock of that run. */
  private boolean hasReleasingStatement;

  /** {@code isPinned} tells that the session can have routines which the catalog lacks. */
  ReplacedRowCheck(TransactionServices services, PooledBackend backend, boolean isPinned) {
    this.services = services;
    this.backend = backend;
    this.isPinned = isPinned;
    startSchemaEpoch = services.getSchemaEpoch();
    reachesAnyRoutine = services.isSchemaChanging();
    replacements = services.getDatabase().getReplacements().getVersions();
  }

  /** Must precede each run, except one that continues a {@code COPY}. */
  void beginRun() {
    runTables.clear();
    runVersion = NO_VERSION;
    runExecutionCount = 0;
    isRunOpaque = false;
    mayHaveReleasedLocks = false;
    hasReleasingStatement = false;
  }

  /** Must precede {@link #addStatement} for a statement with unknown tables. */
  void addReachableCode(CodeIndex.LockUse lockUse) {
    reachesExceptionHandler |= lockUse.hasExceptionHandler();
    reachesCursor |= lockUse.opensCursor();
    reachesAnyRoutine |= lockUse.isIncomplete();
  }

  /** Must precede the Bind of each statement to {@code portal}. */
  void addStatement(String portal, StatementProfile profile, StatementFacts facts) {
    openPortals.remove(portal);
    mayHaveReleasedLocks |=
        profile.effects().hasExceptionHandler()
            || (isRunOpaque && profile.kind() == StatementKind.ROLLBACK_TO);
    hasReleasingStatement |=
        profile.effects().mayReleaseLocks()
            || (runExecutionCount > 0 && profile.kind() == StatementKind.ROLLBACK_TO);
    if (facts.isPlainRead() || profile.kind() == StatementKind.LOCK) {
      return;
    }
    long version = services.getAppliedVersion();
    runVersion = Math.min(runVersion, version);
    List<String> tables = facts.analysis().tables();
    if (tables != null) {
      transactionTables.addAll(tables);
      runTables.addAll(tables);
    } else {
      hasOpaqueStatement = true;
      isRunOpaque = true;
      // It can fetch from any cursor or portal.
      runVersion = Math.min(runVersion, cursorVersion);
      openPortals.values().forEach(open -> runVersion = Math.min(runVersion, open.version()));
      if (profile.effects().mayOpenCursor()
          || (profile.canRunCode()
              && (reachesCursor || hasRoutine(SessionEffects::mayOpenCursor)))) {
        cursorVersion = Math.min(cursorVersion, version);
      }
    }
    openPortals.put(portal, new OpenPortal(version, tables, profile.kind() == StatementKind.DML));
  }

  /** Must precede each Execute. */
  void addExecution(String portal, int maxRows) {
    runExecutionCount++;
    OpenPortal open = openPortals.get(portal);
    if (open == null) {
      if (!portal.isEmpty() && cursorVersion != NO_VERSION) {
        addTransactionTables(cursorVersion);
      }
      return;
    }
    runVersion = Math.min(runVersion, open.version());
    if (open.tables() == null) {
      isRunOpaque = true;
      runVersion = Math.min(runVersion, cursorVersion);
    } else {
      runTables.addAll(open.tables());
    }
    if (maxRows <= 0 || open.isWrite()) {
      openPortals.remove(portal);
    }
  }

  void removePortal(String portal) {
    openPortals.remove(portal);
  }

  /** Must precede the deferred checks of the commit. */
  void addDeferredChecks() {
    if (hasOpaqueStatement || services.getDatabase().getCatalog().hasDeferrableTriggers()) {
      addTransactionTables(services.getAppliedVersion());
    }
  }

  private void addTransactionTables(long version) {
    runVersion = Math.min(runVersion, version);
    runTables.addAll(transactionTables);
    isRunOpaque |= hasOpaqueStatement;
  }

  /**
   * Whether the current run can take a snapshot after a lock wait, in code or a later statement.
   */
  boolean mayQueryAfterWait() {
    return isRunOpaque || runExecutionCount > 1;
  }

  /** Whether {@link #readLocks} could make {@link #mayHaveSkippedRow} false. */
  boolean needsLocks() {
    return replacements.getLatestVersion() > runVersion && canReadLocks();
  }

  /** Whether the current run can have locked a row of {@code rootName}. */
  boolean mayHaveLockedRow(String rootName) {
    return isRunOpaque || runTables.contains(rootName);
  }

  /** Whether the current run can have queried a table on which its backend has no lock left. */
  boolean mayHaveReleasedTableLock() {
    return hasReleasingStatement
        || (isRunOpaque
            && (reachesExceptionHandler
                || hasRoutine(SessionEffects::mayReleaseLocks)
                || services.getSchemaFacts().routines().effects().mayRunInWorker()));
  }

  /** Whether {@link #readLocks} can narrow the tables of the current run. */
  boolean canReadLocks() {
    return isRunOpaque && !mayHaveReleasedLocks && backend.connection.getTransactionStatus() == 'T';
  }

  /** Finds the tables of the current run from the locks of its backend. */
  CompletableFuture<Void> readLocks() {
    return backend
        .connection
        .query(
            "SELECT lazyrep_internal.list_row_lock_relations($1::pg_catalog.bool)",
            reachesExceptionHandler || hasRoutine(SessionEffects::hasExceptionHandler))
        .thenAccept(
            result -> {
              mayHaveReleasedLocks = result.rows().stream().anyMatch(row -> row.getLong(0) == 0);
              isRunOpaque = mayHaveReleasedLocks;
              result.rows().stream()
                  .map(row -> services.getDatabase().getCatalog().findRootName(row.getLong(0)))
                  .filter(Objects::nonNull)
                  .forEach(runTables::add);
            });
  }

  /**
   * Must follow the last reply of the run, which has failed with {@code error} unless that is null.
   */
  boolean mayHaveSkippedRow(@Nullable PostgresException error) {
    if (replacements.getLatestVersion() <= runVersion
        || (runExecutionCount <= 1 && isInterruption(error))) {
      return false;
    }
    return isRunOpaque
        || runTables.stream().anyMatch(table -> replacements.getVersion(table) > runVersion);
  }

  /** Whether {@code error} is present, and does not depend on the rows that were read. */
  static boolean isInterruption(@Nullable PostgresException error) {
    return error != null && INTERRUPTION_SQL_STATES.contains(error.getSqlState());
  }

  /** Whether a routine that {@link #addReachableCode} has missed can satisfy {@code predicate}. */
  private boolean hasRoutine(Predicate<SessionEffects> predicate) {
    return isPinned
        // The facts of routines are outdated from the start of a global schema change to its end.
        || services.getDefinitionChanges().getGlobalEpoch() > backend.schemaEpoch
        || (services.isSchemaChanging()
            && services.getDefinitionChanges().getGlobalEpoch() == services.getSchemaEpoch())
        || predicate.test(backend.code.privateEffects)
        || ((reachesAnyRoutine || services.getSchemaEpoch() != startSchemaEpoch)
            && predicate.test(services.getSchemaFacts().routines().effects()));
  }
}
