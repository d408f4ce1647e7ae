package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.StatementFacts;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.capture.CallEffects;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The versions from which a transaction at READ COMMITTED is certified. For each table it is the
 * applied version before the first statement that can have written or locked one of its rows. An
 * exclusive lock that follows a read of its table is certified from that read.
 */
final class StatementVersions {
  private static final int MAX_UNANALYZED_COUNT = 16;

  private record Unanalyzed(StatementProfile profile, long version, long schemaEpoch) {}

  private final TransactionServices services;
  private final AnalysisContext context;
  private final BackendConnection connection;
  private final ReadLockTracker readLocks;
  private final FirstUseVersions writeVersions = new FirstUseVersions();
  private final FirstUseVersions readVersions = new FirstUseVersions();

  /** The reads that precede this attempt. See {@code TransactionStart.readVersions}. */
  private final FirstUseVersions detachedReadVersions = new FirstUseVersions();

  /** The tables that it had read, and not locked against writers, before a {@code LOCK TABLE}. */
  private final Set<String> tablesReadBeforeLock = new HashSet<>(0);

  private final List<Unanalyzed> unanalyzedStatements = new ArrayList<>(0);
  private long firstVersion = Long.MAX_VALUE;

  private boolean hasRolledBackToSavepoint;

  /** Whether its statements can run a {@code LOCK TABLE} in a routine. */
  private boolean reachesTableLock;

  /** The unqualified names that a statement can have queried before its own such lock. */
  private final Set<String> namesReadBeforeLock = new HashSet<>(0);

  /**
   * {@code LOCK TABLE} reads no row, so its tables count from the next statement, which sees the
   * commits that the lock has waited for.
   */
  private boolean followsTableLock;

  StatementVersions(
      TransactionServices services,
      AnalysisContext context,
      BackendConnection connection,
      ReadLockTracker readLocks,
      Map<String, Long> detachedReads,
      boolean isPinned) {
    // CodeIndex lacks the temporary routines of a pinned session.
    reachesTableLock = isPinned;
    detachedReads.forEach(
        (table, version) ->
            detachedReadVersions.addTables(
                table.equals(Homing.ALL_TABLES) ? null : List.of(table), version));
    this.connection = connection;
    this.readLocks = readLocks;
    this.services = services;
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
      enqueueReadTableQuery();
      return;
    }
    if (profile.kind() == StatementKind.ROLLBACK_TO) {
      hasRolledBackToSavepoint = true;
      readLocks.forgetDetachedLocks();
    }
    long version = services.getAppliedVersion();
    if (!facts.isPlainRead() || followsTableLock) {
      firstVersion = Math.min(firstVersion, version);
    }
    if (followsTableLock) {
      writeVersions.addTables(null, version);
    }
    if (facts.isOpaque()
        && isAnalyzable
        && profile.shape() != null
        && unanalyzedStatements.size() < MAX_UNANALYZED_COUNT) {
      unanalyzedStatements.add(new Unanalyzed(profile, version, services.getSchemaEpoch()));
    } else {
      addTables(facts, version);
    }
  }

  /** Must precede {@link #addStatement} for a statement that can run code. */
  void addReachableCode(CodeIndex.LockUse lockUse) {
    reachesTableLock |= lockUse.locksTable() || lockUse.isIncomplete();
    namesReadBeforeLock.addAll(lockUse.readsBeforeLock());
    if (reachesTableLock) {
      enqueueReadTableQuery();
    }
  }

  private void enqueueReadTableQuery() {
    if (readVersions.isEmpty() && unanalyzedStatements.isEmpty()) {
      return;
    }
    connection
        .enqueue(
            "SELECT lazyrep_internal.list_unprotected_reads($1::pg_catalog.bool)",
            hasRolledBackToSavepoint)
        .thenAccept(
            result ->
                result.rows().stream()
                    .map(row -> services.getDatabase().getCatalog().findRootName(row.getLong(0)))
                    .filter(Objects::nonNull)
                    .forEach(tablesReadBeforeLock::add));
  }

  private void addTables(StatementFacts facts, long version) {
    readLocks.addReads(facts, version);
    readVersions.addTables(facts.analysis().tables(), version);
    if (!facts.isPlainRead()) {
      writeVersions.addTables(facts.analysis().tables(), version);
    }
  }

  CompletableFuture<@Nullable Writeset> buildWriteset(
      CapturedChanges changes, CapturedChanges.VersionAssigner holderFilter) {
    return changes.buildWriteset(
        Math.min(firstVersion, services.getAppliedVersion()),
        writeset ->
            holderFilter
                .assignVersions(assignVersions(removeLockMarkers(writeset)))
                .thenApply(
                    raised -> extendTableLocks(raised, findLockVersions(writeset, changes))));
  }

  /** Returns the version of the read that precedes each exclusive lock, if there is one. */
  private Map<String, Long> findLockVersions(Writeset writeset, CapturedChanges changes) {
    Map<String, Long> versions = new HashMap<>(0);
    for (TableAccess access : writeset.tables()) {
      if (access.mode() != TableAccess.Mode.EXCLUSIVE) {
        continue;
      }
      // A truncated partition is locked under its own name.
      String rootName = services.getDatabase().getCatalog().getRootName(access.table());
      // ConflictKeyBuilder gives DDL and TRUNCATE a later version unless their table was queried.
      boolean isRead =
          isNamedBeforeLock(rootName)
              || tablesReadBeforeLock.contains(rootName)
              || (access.stableSinceVersion() <= writeset.snapshotVersion()
                  && !changes.canCommitInPlace());
      long version =
          Math.min(
              detachedReadVersions.getVersion(rootName),
              isRead ? readVersions.getVersion(rootName) : FirstUseVersions.UNUSED);
      if (version != FirstUseVersions.UNUSED) {
        versions.put(access.table(), version);
      }
    }
    return versions;
  }

  private boolean isNamedBeforeLock(String rootName) {
    return !namesReadBeforeLock.isEmpty()
        && services.getDatabase().getCatalog().listTreeMembers(rootName).stream()
            .anyMatch(member -> namesReadBeforeLock.contains(member.name()));
  }

  /** Lowers the snapshot version for {@code lockVersions}. Other accesses keep their versions. */
  static Writeset extendTableLocks(Writeset writeset, Map<String, Long> lockVersions) {
    if (lockVersions.isEmpty()) {
      return writeset;
    }
    List<TableAccess> accesses = new ArrayList<>();
    for (TableAccess access : writeset.tables()) {
      long version = Math.max(writeset.snapshotVersion(), access.stableSinceVersion());
      accesses.add(
          access.withStableSinceVersion(
              Math.min(version, lockVersions.getOrDefault(access.table(), version))));
    }
    return writeset
        .withTables(accesses)
        .withSnapshotVersion(
            Math.min(writeset.snapshotVersion(), Collections.min(lockVersions.values())));
  }

  /** No holder of a lock has the marker's key, so the holder filter could not raise its version. */
  private static Writeset removeLockMarkers(Writeset writeset) {
    return writeset.withTables(
        writeset.tables().stream()
            .map(
                access ->
                    new TableAccess(
                        access.table(),
                        access.mode(),
                        access.stableSinceVersion(),
                        access.exclusiveKeys(),
                        Arrays.stream(access.sharedKeys())
                            .filter(key -> key != LockMarker.getKey(access.table()))
                            .toArray(),
                        access.scopes()))
            .toList());
  }

  private Writeset assignVersions(Writeset writeset) {
    for (Unanalyzed statement : unanalyzedStatements) {
      addTables(
          statement.schemaEpoch() == services.getSchemaEpoch()
              ? services.getAnalyzer().findFacts(statement.profile(), context)
              : StatementFacts.UNKNOWN,
          statement.version());
    }
    unanalyzedStatements.clear();
    if (services.getDatabase().getSchemaVersion() > writeset.snapshotVersion()) {
      // A statement may have reached other tables than its analysis lists.
      return writeset;
    }
    return writeset.withTables(writeset.tables().stream().map(this::assignVersion).toList());
  }

  private TableAccess assignVersion(TableAccess access) {
    long version = writeVersions.getVersion(access.table());
    if (access.table().equals(CallEffects.ADVISORY_LOCK_TABLE)) {
      // Each lock function has returned only after the previous holders were applied.
      version = services.getAppliedVersion();
    }
    return version == FirstUseVersions.UNUSED || version <= access.stableSinceVersion()
        ? access
        : access.withStableSinceVersion(version);
  }
}
