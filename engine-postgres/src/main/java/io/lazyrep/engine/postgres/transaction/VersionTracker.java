package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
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

  /** The applied version before its first statement that can write or lock a row. */
  private long firstLockVersion = NO_VERSION;

  VersionTracker(TransactionServices services, TransactionStart start) {
    this.services = services;
    this.start = start;
    startVersion = services.getAppliedVersion();
  }

  @Override
  public void addStatement(
      StatementProfile profile, StatementFacts facts, CodeIndex.@Nullable Reach reach) {
    readTables.addAll(facts.queriedTables());
    boolean mayLockRows =
        reach == null
            ? facts.mayWriteRows() || facts.mayLockRows()
            : profile.canRunCode() && reach.lockUse().mayLockRows();
    if (mayLockRows && !start.isReadOnly()) {
      firstLockVersion = Math.min(firstLockVersion, services.getAppliedVersion());
    }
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
    long firstVersion =
        start.isReadCommitted()
            ? start.readVersions().values().stream().reduce(startVersion, Math::min)
            : snapshotVersion;
    return changes.buildWriteset(
        firstVersion,
        writeset ->
            changes.isLarge() || LeasedWritesets.hasEffect(writeset)
                ? addReadLocks(writeset)
                : writeset);
  }

  private Writeset addReadLocks(Writeset writeset) {
    Set<String> tables = new HashSet<>(readTables);
    tables.addAll(start.readVersions().keySet());
    // The holder of a read lock takes the table exclusively too, which conflicts with any access.
    writeset.tables().forEach(access -> tables.remove(access.table()));
    if (tables.isEmpty()) {
      return writeset;
    }
    List<TableAccess> accesses = new ArrayList<>(writeset.tables());
    tables.forEach(
        table -> accesses.add(LeasedWritesets.createReference(ReadLocks.getName(table), 0)));
    return writeset.withTables(accesses);
  }
}
