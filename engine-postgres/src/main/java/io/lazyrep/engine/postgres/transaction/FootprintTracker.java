package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.home.HeldLocks;
import io.lazyrep.engine.postgres.home.LeasedWritesets;
import io.lazyrep.replica.engine.HomeContext;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a transaction at READ COMMITTED under the lease. Native locks decide its conflicts, so it
 * needs only the tables of its statements, and neither their locked rows nor versions of keys.
 */
final class FootprintTracker implements StatementTracker {
  private static final String HAS_NO_WRITES =
      "SELECT pg_catalog.lazyrep_pg_current_xact_id_if_assigned() IS NULL";

  private static final String LIST_SKIPPING_TABLES =
      "SELECT lazyrep_internal.list_skipping_tables($1::pg_catalog.bool)";

  private final TransactionServices services;
  private final TransactionStart start;
  private final HomeContext home;
  private final BackendConnection connection;
  private final Supplier<TransactionEffects> effects;
  private final boolean startsBesidePendingIndex;

  /** The tables of its analyzed statements, except plain reads. */
  private final Set<String> knownTables = new HashSet<>();

  /** The tables in which it can have locked a row that it has not written. */
  private final Set<String> lockClauseTables = new HashSet<>(0);

  /** The views through which its analyzed statements can have written or locked rows. */
  private final Set<String> usedViews = new HashSet<>(0);

  /** The portals that can still lock rows. */
  private final Set<String> openPortals = new HashSet<>(0);

  /** The portals that the current run has bound. */
  private final Set<String> runPortals = new HashSet<>(2);

  private FirstUseVersions useVersions = new FirstUseVersions();

  /** The minimum of {@link #useVersions}. */
  private long firstVersion = FirstUseVersions.UNUSED;

  /** {@link TableSet#ALL} if the current run has a statement with unknown tables. */
  private TableSet runTables = TableSet.NONE;

  private boolean mayRunReleaseLocks;
  private boolean hasOpaqueStatement;
  private boolean mayReachLockingClause;
  private boolean mayChangeRows;
  private boolean mayUpsertConditionally;
  private boolean mayHaveOpenedCursor;
  private boolean hasClientSavepoint;

  /** The locks at the end of the transaction, if it has a statement with unknown tables. */
  private HeldLocks finalLocks = HeldLocks.NONE;

  FootprintTracker(
      TransactionServices services,
      TransactionStart start,
      HomeContext home,
      BackendConnection connection,
      Supplier<TransactionEffects> effects) {
    this.services = services;
    this.start = start;
    this.home = home;
    this.connection = connection;
    this.effects = effects;
    startsBesidePendingIndex = services.getDatabase().hasPendingIndexes();
  }

  @Override
  public boolean reliesOnNativeLocks() {
    return true;
  }

  @Override
  public void beginRun() {
    runTables = TableSet.NONE;
    runPortals.clear();
    mayRunReleaseLocks = start.isPinned();
    if (services.getDatabase().getSchemaVersion() > firstVersion) {
      skipSchemaChangesUnlessWriter();
    }
  }

  /**
   * A transaction that has changed nothing depends on no earlier schema. So a migration that has
   * waited for an advisory lock does not conflict with its predecessor.
   */
  private void skipSchemaChangesUnlessWriter() {
    TransactionCapture capture = effects.get().getCapture();
    if (capture == null
        || startsBesidePendingIndex
        || connection.getTransactionStatus() != 'T'
        || !capture.getCallEffects().listAccesses(Set.of(), firstVersion, false).isEmpty()) {
      return;
    }
    long version = services.getAppliedVersion();
    connection
        .enqueue(HAS_NO_WRITES)
        .thenAccept(
            result -> {
              if (result.getOnlyRow().getBoolean(0)) {
                firstVersion = version;
                useVersions = new FirstUseVersions();
                useVersions.addTables(null, version);
              }
            });
  }

  @Override
  public void addStatement(
      StatementProfile profile, StatementFacts facts, CodeIndex.@Nullable Reach reach) {
    if (profile.kind() == StatementKind.SET) {
      return;
    } else if (profile.kind() == StatementKind.ROLLBACK_TO) {
      mayRunReleaseLocks = true;
    }
    hasClientSavepoint |= profile.kind() == StatementKind.SAVEPOINT;
    List<String> tables = facts.analysis().tables();
    runTables = runTables.union(tables == null ? TableSet.ALL : TableSet.copyOf(tables));
    if (facts.isPlainRead()) {
      return;
    }
    long version = services.getAppliedVersion();
    firstVersion = Math.min(firstVersion, version);
    useVersions.addTables(tables, version);
    if (tables != null) {
      knownTables.addAll(tables);
      facts.queriedTables().stream()
          .filter(services.getDatabase().getCatalog()::isViewName)
          .forEach(usedViews::add);
      lockClauseTables.addAll(facts.mayLockRows() ? facts.queriedTables() : List.of());
      return;
    }
    hasOpaqueStatement = true;
    SessionEffects routines = services.getSchemaFacts().routines().effects();
    boolean canRunCode = profile.canRunCode();
    if (reach != null && canRunCode) {
      // No index has the actions of rules, or the temporary routines of a pinned session.
      boolean hasUnindexedCode = start.isPinned() || routines.hasRule();
      mayReachLockingClause |= hasUnindexedCode || reach.mayReachLockingClause();
      mayChangeRows |= hasUnindexedCode || reach.lockUse().mayChangeRows();
      mayUpsertConditionally |= hasUnindexedCode || reach.lockUse().mayUpsertConditionally();
    }
    mayRunReleaseLocks |=
        profile.effects().mayReleaseLocks()
            || (canRunCode && (routines.mayReleaseLocks() || routines.mayRunInWorker()));
    mayHaveOpenedCursor |=
        profile.effects().mayOpenCursor()
            || (canRunCode && (start.isPinned() || routines.mayOpenCursor()));
  }

  @Override
  public void addPortal(String portal, StatementProfile profile, StatementFacts facts) {
    runPortals.add(portal);
    if (facts.isPlainRead()) {
      openPortals.remove(portal);
    } else {
      openPortals.add(portal);
    }
  }

  @Override
  public void addExecution(String portal, int maxRows) {
    if (!runPortals.contains(portal) && mayHaveLockingCursor()) {
      // It continues a statement of an earlier run.
      runTables = TableSet.ALL;
    }
    if (maxRows <= 0) {
      openPortals.remove(portal);
    }
  }

  @Override
  public void removePortal(String portal) {
    openPortals.remove(portal);
  }

  /** Must precede a run. Returns the task that follows its rollback. */
  Runnable createRunUndo() {
    FirstUseVersions earlierVersions = useVersions.copy();
    return () -> {
      useVersions = earlierVersions;
      firstVersion = earlierVersions.getMinVersion();
      openPortals.removeAll(runPortals);
    };
  }

  boolean hasClientSavepoint() {
    return hasClientSavepoint;
  }

  /** Whether a statement can have left a cursor open, whose position no rollback restores. */
  boolean mayHaveOpenedCursor() {
    return mayHaveOpenedCursor;
  }

  @Override
  public void enqueueFinalLocks() {
    if (hasOpaqueStatement) {
      runTables = TableSet.ALL;
      HeldLocks.enqueueQuery(connection, services.getDatabase()::getCatalog)
          .thenAccept(locks -> finalLocks = locks);
    }
    if (mayChangeRows) {
      connection.enqueueStreaming(
          LIST_SKIPPING_TABLES,
          row ->
              Optional.ofNullable(services.getDatabase().getCatalog().findRootName(row.getLong(0)))
                  .ifPresent(lockClauseTables::add),
          mayUpsertConditionally);
    }
  }

  HeldLocks getFinalLocks() {
    return finalLocks;
  }

  TableSet getRunTables() {
    return runTables;
  }

  /** Whether the backend's locks can lack a table that the current run has used. */
  boolean mayRunReleaseLocks() {
    return mayRunReleaseLocks;
  }

  /** Whether a later run can lock rows under an earlier snapshot. */
  boolean mayHaveLockingCursor() {
    return mayHaveOpenedCursor || !openPortals.isEmpty();
  }

  @Override
  public CompletableFuture<@Nullable Writeset> buildWriteset(
      CapturedChanges changes, long snapshotVersion) {
    changes.skipKeyComparison();
    return changes.buildWriteset(
        Math.min(firstVersion, services.getAppliedVersion()),
        writeset ->
            changes.isLarge() || LeasedWritesets.hasEffect(writeset)
                ? completeAccesses(writeset, changes.keepsLocks())
                : writeset);
  }

  private Writeset completeAccesses(Writeset writeset, boolean keepsLocks) {
    long appliedVersion = services.getAppliedVersion();
    TableSet nativeTables = listNativeTables();

    List<TableAccess> accesses = new ArrayList<>();
    for (TableAccess access : writeset.tables()) {
      // Each lock function has returned only after the previous holders were applied.
      boolean isAdvisoryLock = access.table().equals(CallEffects.ADVISORY_LOCK_TABLE);
      boolean isOrdered = keepsLocks && isNativeReadLock(access, nativeTables);
      if (keepsLocks && access.table().equals(CapturedChanges.MAINTENANCE_TABLE)) {
        // The lock's table is leased, so the backend has waited for the previous holders.
        accesses.add(access.withUncheckedKeys());
        continue;
      }
      accesses.add(
          isAdvisoryLock || isOrdered ? access.withStableSinceVersion(appliedVersion) : access);
      String rootName = services.getDatabase().getCatalog().getRootName(access.table());
      if (isOrdered && !rootName.equals(access.table())) {
        long version = Math.min(useVersions.getVersion(rootName), appliedVersion);
        accesses.add(LeasedWritesets.createUnlockedCheck(access.table(), version));
      }
    }
    // No row names a view, but a later change of the view can conflict with its users.
    usedViews.forEach(view -> accesses.add(LeasedWritesets.createReference(view, 0)));
    Writeset checked =
        LeasedWritesets.addDefinitionChecks(
            writeset.withTables(accesses),
            nativeTables,
            keepsLocks,
            table -> Math.min(useVersions.getVersion(table), appliedVersion));
    return effects.get().hasUnreportedLocks()
        ? LeasedWritesets.addLockMarkers(
            checked,
            TableSet.copyOf(lockClauseTables)
                .union(finalLocks.rowLocked())
                .filter(home.getLeasedTables()::contains),
            this::mayHaveExplicitLocks)
        : checked;
  }

  /** The backend's lock list does not tell a locking clause from the check of a foreign key. */
  private boolean mayHaveExplicitLocks(String table) {
    return mayReachLockingClause
        || lockClauseTables.contains(table)
        || services.getDatabase().getCatalog().hasCrossTypeReferences(table);
  }

  /**
   * Whether {@code access} only stands for a weak lock of a table or a partition that the backend
   * holds. DDL, {@code TRUNCATE} and {@code LOCK TABLE} run at home, and so have preceded that
   * lock.
   */
  private boolean isNativeReadLock(TableAccess access, TableSet nativeTables) {
    if (access.mode() != TableAccess.Mode.REFERENCE
        || access.sharedKeys().length > 0
        || nativeTables.contains(access.table())) {
      return false;
    }
    String rootName = services.getDatabase().getCatalog().getRootName(findTable(access));
    return nativeTables.contains(rootName) || finalLocks.accessed().contains(rootName);
  }

  private static String findTable(TableAccess access) {
    return Objects.requireNonNullElse(ReadLocks.findTable(access.table()), access.table());
  }

  /** Lists the leased tables in which it holds a native lock for all that it has done. */
  private TableSet listNativeTables() {
    return TableSet.copyOf(knownTables)
        .union(finalLocks.accessed())
        .union(finalLocks.members())
        .filter(home.getLeasedTables()::contains);
  }

  /** Implements {@code EngineTransaction.listLockedTables}. */
  TableSet listLockedTables(Writeset writeset) {
    TableSet nativeTables = listNativeTables();
    Set<String> names = new HashSet<>();
    Set<String> certifiedNames = new HashSet<>(LeasedWritesets.listGroupTables(writeset).names());
    for (TableAccess access : writeset.tables()) {
      String table = findTable(access);
      if (!nativeTables.contains(table)) {
        continue;
      }
      names.add(access.table());
      if (writeset.changesSchema()
          && access.mode() == TableAccess.Mode.EXCLUSIVE
          && !finalLocks.writeProtected().contains(table)) {
        certifiedNames.add(access.table());
      }
    }
    names.removeAll(certifiedNames);
    return TableSet.copyOf(names);
  }
}
