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
import io.lazyrep.engine.postgres.home.LeasedWritesets;
import io.lazyrep.sql.StatementKind;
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
  private boolean hasSnapshot;
  private boolean hasLeadingTableLock;

  /** Whether it can have taken a table lock after its snapshot. */
  private boolean hasLateTableLock;

  /** The applied version before its first statement that can write or lock a row. */
  private long firstLockVersion = NO_VERSION;

  VersionTracker(TransactionServices services, TransactionStart start) {
    this.services = services;
    this.start = start;
    startVersion = services.getAppliedVersion();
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
    hasLockingClauseInRun |= reach == null ? facts.analysis().locksRows() : reach.takesLocks();
    hasLeadingTableLock |= profile.kind() == StatementKind.LOCK && !hasSnapshot;
    hasLateTableLock |=
        switch (profile.kind()) {
          case LOCK -> hasSnapshot;
          case DDL, TRUNCATE -> true;
          default -> reach != null && reach.lockUse().locksTable() && profile.canRunCode();
        };
    hasSnapshot |= profile.canRunCode() && profile.kind() != StatementKind.SAVEPOINT;
    boolean mayLockRows =
        reach == null
            ? facts.mayWriteRows() || facts.mayLockRows()
            : profile.canRunCode() && reach.lockUse().mayLockRows();
    if (mayLockRows && !start.isReadOnly()) {
      firstLockVersion = Math.min(firstLockVersion, services.getAppliedVersion());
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

  /** No writer has passed such a lock, and the other holders of {@code SHARE} are no conflict. */
  @Override
  public TableSet listLeadingLocks(Writeset writeset) {
    return !hasLeadingTableLock || hasLateTableLock || writeset.changesSchema()
        ? TableSet.NONE
        : TableSet.copyOf(
            writeset.tables().stream()
                .filter(access -> access.mode() == TableAccess.Mode.EXCLUSIVE)
                .map(TableAccess::table)
                .filter(table -> ReadLocks.findTable(table) == null)
                .toList());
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
    return changes.buildWriteset(
        start.isReadCommitted() ? startVersion : snapshotVersion,
        writeset ->
            changes.isLarge() || LeasedWritesets.hasEffect(writeset)
                ? addDefinitionChecks(addReadLocks(writeset), changes.keepsLocks())
                : writeset);
  }

  private Writeset addDefinitionChecks(Writeset writeset, boolean keepsLocks) {
    TableSet tables = listLeadingLocks(writeset);
    return tables.isEmpty()
        ? writeset
        : LeasedWritesets.addDefinitionChecks(
            writeset, tables, keepsLocks, table -> writeset.snapshotVersion());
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
