package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.ExplicitLocks;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.home.LeasedWritesets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a transaction all of whose conflict keys are certified, from its first snapshot. That is
 * every transaction at snapshot isolation, and one at READ COMMITTED outside the lease.
 */
final class VersionTracker implements StatementTracker {
  private static final long NO_VERSION = Long.MAX_VALUE;

  private final TransactionServices services;
  private final TransactionStart start;
  private final long startVersion;

  /** The tables of its analyzed statements. The server reports the locks of the others. */
  private final Set<String> readTables = new HashSet<>();

  /** Those that they write or lock. A statement that matches no row leaves no key in its table. */
  private final Set<String> targetTables = new HashSet<>();

  private boolean hasLockingClauseInRun;
  private final LeadingLocks leadingLocks;

  /** The result of {@link #listLeadingLocks}, from the start of the writeset's build. */
  private TableSet exemptTables = TableSet.NONE;

  private TableSet lockClauseTables = TableSet.NONE;
  private TableSet keyShareTables = TableSet.NONE;

  /** The applied version before its first statement that can write or lock a row. */
  private long firstLockVersion = NO_VERSION;

  VersionTracker(
      TransactionServices services, TransactionStart start, BackendConnection connection) {
    this.services = services;
    this.start = start;
    startVersion = services.getAppliedVersion();
    leadingLocks = new LeadingLocks(connection, () -> services.getDatabase().getCatalog());
  }

  @Override
  public void beginRun() {
    hasLockingClauseInRun = false;
  }

  @Override
  public void addStatement(
      StatementProfile profile, StatementFacts facts, CodeIndex.@Nullable Reach reach) {
    readTables.addAll(facts.queriedTables());
    if (reach == null && (facts.mayWriteRows() || facts.mayLockRows())) {
      addTargetTables(facts);
    }
    hasLockingClauseInRun |=
        reach == null
            ? facts.analysis().locksRows()
            : reach.takesLocks() || reach.mayFireLockingCode(start.isReadOnly());
    leadingLocks.beforeStatement(profile.kind());
    addLockClauses(profile, facts, reach);
    boolean mayLockRows =
        reach == null
            ? facts.mayWriteRows() || facts.mayLockRows()
            : profile.canRunCode() && reach.lockUse().mayLockRows();
    if (mayLockRows && !start.isReadOnly()) {
      firstLockVersion = Math.min(firstLockVersion, services.getAppliedVersion());
    }
  }

  private void addLockClauses(
      StatementProfile profile, StatementFacts facts, CodeIndex.@Nullable Reach reach) {
    if (reach == null && facts.mayLockRows()) {
      TableSet tables = TableSet.copyOf(facts.queriedTables());
      lockClauseTables = lockClauseTables.union(tables);
      keyShareTables = keyShareTables.union(tables);
    } else if (reach != null && profile.canRunCode()) {
      // No index has the temporary routines and views of a pinned session.
      if (reach.mayReachLockingClause() || start.isPinned()) {
        lockClauseTables = TableSet.ALL;
      }
      if (reach.lockUse().mayShareKeys() || reach.executesData() || start.isPinned()) {
        keyShareTables = TableSet.ALL;
      }
    }
  }

  private void addTargetTables(StatementFacts facts) {
    ReturningClause clause = facts.returningClause();
    String rootName =
        clause == null ? null : services.getDatabase().getCatalog().findRootName(clause.tableOid());
    if (rootName == null) {
      targetTables.addAll(facts.queriedTables());
    } else {
      targetTables.add(rootName);
    }
  }

  @Override
  public boolean hasLockingClauseInRun() {
    return hasLockingClauseInRun;
  }

  @Override
  public void beforeTableLock() {
    leadingLocks.beforeTableLock();
  }

  @Override
  public void enqueueFinalLocks() {
    leadingLocks.enqueueFinalLocks();
  }

  @Override
  public TableSet listLeadingLocks() {
    return exemptTables;
  }

  /**
   * Whether its results at READ COMMITTED are in doubt. The applier can replace a row without a
   * link from its old version, and a statement that writes or locks that row takes it for deleted.
   */
  boolean needsLease() {
    return firstLockVersion != NO_VERSION
        && (services.getAppliedVersion() > firstLockVersion
            || services.getDatabase().isApplierBusy());
  }

  @Override
  public CompletableFuture<@Nullable Writeset> buildWriteset(
      CapturedChanges changes, long snapshotVersion) {
    LeadingLocks.Tables leading = leadingLocks.listTables();
    if (!leading.equals(LeadingLocks.Tables.NONE)
        && (changes.changesSchema() || changes.hasTruncation())) {
      leading = LeadingLocks.Tables.NONE;
    }
    exemptTables = leading.withoutRowConflicts();
    // A large transaction logs no keys of a table that it takes exclusively.
    changes.setExplicitLocks(
        new ExplicitLocks(
            changes.isLarge() ? TableSet.NONE : leading.withRowConflicts(),
            lockClauseTables,
            keyShareTables));
    return changes.buildWriteset(
        start.isReadCommitted() ? startVersion : snapshotVersion,
        writeset ->
            changes.isLarge() || LeasedWritesets.hasEffect(writeset)
                ? addDefinitionChecks(addReadLocks(writeset), changes.keepsLocks())
                : writeset);
  }

  private Writeset addDefinitionChecks(Writeset writeset, boolean keepsLocks) {
    return exemptTables.isEmpty()
        ? writeset
        : LeasedWritesets.addDefinitionChecks(
            writeset, exemptTables, keepsLocks, table -> writeset.snapshotVersion());
  }

  private Writeset addReadLocks(Writeset writeset) {
    Set<String> tables = new HashSet<>(readTables);

    // The holder of a read lock takes the table exclusively too, which conflicts with any access.
    writeset.tables().forEach(access -> tables.remove(access.table()));
    if (tables.isEmpty()) {
      return writeset;
    }
    List<TableAccess> accesses = new ArrayList<>(writeset.tables());
    for (String table : tables) {
      String name = targetTables.contains(table) ? table : ReadLocks.getName(table);
      accesses.add(LeasedWritesets.createReference(name, 0));
    }
    return writeset.withTables(accesses);
  }
}
