package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.dispatcher.barrier.RecentChanges;
import io.lazyrep.dispatcher.barrier.RowSet;
import io.lazyrep.dispatcher.barrier.VersionVector;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.RowLocking;
import io.lazyrep.dispatcher.statement.ScopeFilter;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which version a transaction's snapshot must have, from its barrier and its statements.
 *
 * <p>A snapshot is <em>early</em> if it may be older than the barrier. A statement runs on it only
 * if the rows that it depends on are the same at both versions, so that the transaction cannot be
 * told from one whose snapshot is the barrier. Otherwise the transaction moves to a newer snapshot.
 * It also moves before anything that a later move could not repeat.
 */
public final class Freshness {
  /** What a later batch of the transaction needs before it can run. */
  public enum Requirement {
    NONE,
    ANALYSIS,
    MOVE
  }

  private final SessionAnalyses analyses;
  private final VersionVector versions;

  /** A snapshot at this version is fresh for all tables. */
  private final long barrierVersion;

  private final long barrierSchemaVersion;

  /** The unqualified names of the declared tables, or null if later statements may touch any. */
  private final @Nullable Set<String> declaredTables;

  private final boolean isWholeTransaction;
  private long snapshotVersion;

  /** The version for the first batch of an interactive transaction and its predicted tables. */
  private long startVersion;

  /** The version that the first batch alone could have started on. */
  private long firstBatchVersion;

  /** Present until the end of an interactive transaction whose first statement has a shape. */
  private @Nullable TransactionProfile profile;

  /** The changes up to the barrier, while the snapshot of an interactive transaction is early. */
  private @Nullable RecentChanges missedChanges;

  private boolean isBlindInsertionAllowed;
  private boolean hasSkippedChecks;

  /**
   * Create it once the transaction's barrier has returned.
   *
   * @param isWholeTransaction whether the first batch also ends the transaction
   * @param declaration the value of {@code lazyrep.tables}
   */
  public Freshness(
      VersionVector versions,
      SessionAnalyses analyses,
      boolean isWholeTransaction,
      String declaration) {
    this.versions = versions;
    this.analyses = analyses;
    this.isWholeTransaction = isWholeTransaction;

    barrierVersion = versions.getCommittedVersion();
    barrierSchemaVersion = versions.getSchemaVersion();
    startVersion = barrierVersion;

    declaredTables = isWholeTransaction || declaration.isEmpty() ? null : parseTables(declaration);
    if (declaredTables != null) {
      missedChanges = versions.getRecentChanges().copyAfter(0);
    }
  }

  /**
   * Returns the unqualified names of a list such as {@code seats, public."Orders"}, or throws
   * 22023.
   */
  public static Set<String> parseTables(String declaration) {
    Set<String> tables = new HashSet<>();
    List<Token> tokens = SqlLexer.tokenize(declaration);
    for (int index = 0; index < tokens.size(); index += 2) {
      boolean isLast = index == tokens.size() - 1;
      boolean endsName = isLast || tokens.get(index + 1).isSymbol(",");
      if (!tokens.get(index).isIdentifier() || !(endsName || tokens.get(index + 1).isSymbol("."))) {
        throw new SqlErrorException(
            "22023", "lazyrep.tables must be a list of table names that commas separate");
      }
      if (endsName) {
        tables.add(WireFormat.decodeUtf8(tokens.get(index).value()));
      }
    }
    return tables;
  }

  /**
   * Chooses the snapshot of a transaction that starts with {@code batch}. Call it directly after
   * the constructor.
   *
   * @param canGuess whether the batch can run again, and the transaction can move
   */
  public void planSnapshot(Batch batch, boolean canGuess) {
    if (isWholeTransaction) {
      isBlindInsertionAllowed = canGuess && batch.findOnlyExecution() != null;
      return;
    }
    ParsedStatement first = batch.findFirstAnalyzed();
    ShapeProfile shape =
        first != null && declaredTables == null ? analyses.findProfile(first) : null;
    if (shape == null) {
      return;
    }
    profile = shape.getTransactionProfile();
    RecentChanges recentChanges = versions.getRecentChanges();
    firstBatchVersion = Math.max(computeBatchVersion(batch), recentChanges.getStartVersion());
    if (canGuess && !profile.needsBarrier() && isRepeatable(batch)) {
      startVersion =
          Math.min(
              barrierVersion,
              Math.max(firstBatchVersion, profile.computeRequiredVersion(versions)));
      missedChanges = startVersion < barrierVersion ? recentChanges.copyAfter(startVersion) : null;
    }
  }

  /**
   * Returns a version that suffices for a transaction that starts with {@code batch}. Every result
   * is valid, and a later call returns a lower one if an analysis has arrived since.
   */
  public long computeRequiredVersion(Batch batch) {
    if (isWholeTransaction) {
      return computeBatchVersion(batch);
    } else if (declaredTables == null || missedChanges == null) {
      return startVersion;
    }
    long required = computeBatchVersion(batch);
    for (String table : declaredTables) {
      required = Math.max(required, versions.getUnqualifiedTableVersion(table));
    }
    return Math.min(required, barrierVersion);
  }

  private long computeBatchVersion(Batch batch) {
    // Like that of every table, this version is at least that of the last global schema change.
    long required = versions.getTableVersion(SequenceCaches.TABLE);
    if (versions.getSchemaVersion() > required && batch.parsesUnlistedStatement()) {
      required = versions.getSchemaVersion();
    }
    for (ParsedStatement statement : batch.getStatements()) {
      if (statement.rowLocking().observesLocks()) {
        // A committed transaction keeps its locks until it is applied, also in a table that it has
        // only referenced, and whose version it has not raised.
        return barrierVersion;
      }
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null || analysis.tables() == null) {
        return barrierVersion;
      }
      if (versions.getSchemaVersion() > required) {
        required = Math.max(required, getDefinitionVersion(statement));
      }
      for (RowSet rows : listDependencies(batch, statement, analysis)) {
        // A failed insertion runs again, which would draw a second sequence value.
        if (isBlindInsertionAllowed
            && analysis.isDiscardable()
            && rows.isChecked()
            && !rows.isScope()) {
          hasSkippedChecks = true;
        } else {
          required = Math.max(required, rows.getVersion(versions));
        }
      }
    }
    return Math.min(required, barrierVersion);
  }

  /** Returns the version of the last schema change that can have affected {@code statement}. */
  private long getDefinitionVersion(ParsedStatement statement) {
    if (statement.touchesNoTable() || InjectedFault.SKIP_DEFINITION_VERSIONS.isEnabled()) {
      return versions.getGlobalSchemaVersion();
    }
    ShapeProfile shape = analyses.findProfile(statement);
    return shape == null || shape.getAnalysis(versions) == null
        ? versions.getSchemaVersion()
        : shape.getDefinitionVersion();
  }

  private List<RowSet> listDependencies(Batch batch, ParsedStatement statement, Analysis analysis) {
    boolean hasValues = batch.findOnlyExecution() != null;
    return RowSet.listDependencies(
        analysis, hasValues ? statement.scopeFilter() : null, batch.getArguments());
  }

  /**
   * Records the snapshot of a result, and returns whether that result is fresh. It may not be if a
   * schema change overtook the transaction: engines resolve names in their newest catalog, so a
   * statement can then reach a table that its analysis did not name.
   */
  public boolean checkResult(Attempt attempt, Batch batch, long reportedSnapshotVersion) {
    snapshotVersion =
        Math.max(snapshotVersion, Math.max(reportedSnapshotVersion, attempt.getStartVersion()));
    if (snapshotVersion >= barrierVersion) {
      missedChanges = null;
      return true;
    }
    if (missedChanges != null && missedChanges.getStartVersion() < snapshotVersion) {
      missedChanges = missedChanges.copyAfter(snapshotVersion);
    }
    return hasAnalyzedSchema(attempt, batch);
  }

  /** Whether {@code attempt} has run {@code batch} under the definitions of the barrier. */
  public boolean hasAnalyzedSchema(Attempt attempt, Batch batch) {
    long replicaVersion = attempt.getReplica().getSchemaVersion();
    return replicaVersion <= barrierSchemaVersion
        || (replicaVersion <= versions.getSchemaVersion()
            && !hasDefinitionAfter(batch, barrierSchemaVersion));
  }

  /**
   * Whether {@code attempt} has run {@code batch} under the definitions of its snapshot. Snapshot
   * isolation takes the snapshot before the table locks, so it can precede a schema change.
   */
  public boolean hasSnapshotDefinitions(Attempt attempt, Batch batch) {
    return attempt.getReplica().getSchemaVersion() <= snapshotVersion
        || hasAnalyzedSchema(attempt, batch);
  }

  private boolean hasDefinitionAfter(Batch batch, long version) {
    if (versions.getSchemaVersion() <= version) {
      return false;
    }
    for (ParsedStatement statement : batch.getStatements()) {
      if (getDefinitionVersion(statement) > version) {
        return true;
      }
    }
    return batch.parsesUnlistedStatement();
  }

  /** A lower bound of the version of the snapshot that the results so far came from. */
  public long getSnapshotVersion() {
    return snapshotVersion;
  }

  /** Whether the snapshot of an interactive transaction may be older than its barrier. */
  public boolean isEarly() {
    return missedChanges != null;
  }

  /**
   * Whether the failure of a whole transaction may be due to its old snapshot. An insertion does
   * not wait for checks whose values are unknown, because certification confirms its success.
   */
  public boolean isFailureDoubtful(String sqlState) {
    return hasSkippedChecks
        && snapshotVersion < barrierVersion
        && !sqlState.equals(SqlError.QUERY_CANCELED)
        && !sqlState.equals(WaitLimit.LOCK_NOT_AVAILABLE);
  }

  /** Whether a snapshot at the barrier's version may avoid {@code abort}. */
  public boolean isAvoidable(Verdict.Aborted abort) {
    return isEarly()
        && (abort.cause() == Verdict.Cause.SNAPSHOT_TOO_OLD
            || (abort.cause() == Verdict.Cause.CONFLICT && abort.retryVersion() <= barrierVersion));
  }

  /**
   * Checks a later batch of the transaction against its snapshot, and learns from it.
   *
   * @param hasShownRows whether the client has seen rows, which a move may not reproduce even if
   *     nobody writes what the transaction writes
   */
  public Requirement checkLaterBatch(Batch batch, boolean hasShownRows) {
    if (profile == null && !isEarly()) {
      return Requirement.NONE;
    }
    // The analyses are those of the newest schema.
    boolean needsMove = hasDefinitionAfter(batch, Math.min(snapshotVersion, barrierSchemaVersion));
    for (ParsedStatement statement : batch.getStatements()) {
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null) {
        if (profile != null) {
          profile.recordMissingAnalysis();
        }
        return !isEarly() ? Requirement.NONE : needsMove ? Requirement.MOVE : Requirement.ANALYSIS;
      } else if (analysis.tables() == null) {
        recordUnrepeatableStep();
        needsMove = true;
      } else {
        needsMove |= !isRepeatable(statement, analysis) && recordUnrepeatableStep();
        for (RowSet rows : listDependencies(batch, statement, analysis)) {
          needsMove |= checkStaleness(rows, hasShownRows);
        }
      }
    }
    needsMove |= profile != null && batch.hasRelativeTime() && recordUnrepeatableStep();
    return needsMove && isEarly() ? Requirement.MOVE : Requirement.NONE;
  }

  /** Returns whether {@code rows} may differ between the snapshot and the barrier. */
  private boolean checkStaleness(RowSet rows, boolean hasShownRows) {
    long version = rows.getVersion(versions);
    boolean isStale =
        missedChanges != null
            && version > snapshotVersion
            && !isDeclared(rows.table())
            && missedChanges.hasChanged(rows, snapshotVersion, barrierVersion)
            && !InjectedFault.SKIP_LATER_STATEMENT_CHECK.isEnabled();
    if (profile == null) {
      return isStale;
    }
    RecentChanges recentChanges = versions.getRecentChanges();
    long oldestVersion = Math.max(firstBatchVersion, recentChanges.getStartVersion());
    if (!rows.isScope()) {
      profile.recordTable(rows.table());
    } else if (hasShownRows) {
      // A move could fail, so it suffices that the scope was stale on the oldest allowed snapshot.
      if (isStale
          || (version > oldestVersion
              && recentChanges.hasChanged(rows, oldestVersion, barrierVersion))) {
        profile.recordTable(rows.table());
      }
    } else if (isStale) {
      profile.recordStaleScope(rows.table());
    }
    return isStale;
  }

  private boolean isDeclared(String table) {
    return declaredTables != null
        && declaredTables.contains(VersionVector.getUnqualifiedName(table));
  }

  /**
   * Records that the transaction is about to do what a move cannot repeat, and returns whether it
   * must move first. One that declares its tables expects no move, and does not.
   */
  public boolean recordUnrepeatableStep() {
    if (profile == null) {
      return false;
    }
    profile.recordBarrierNeed();
    return isEarly();
  }

  /** Makes {@link #computeRequiredVersion} return the barrier's version, for a move. */
  public void requireBarrier() {
    startVersion = barrierVersion;
    missedChanges = null;
  }

  public void recordFailedMove() {
    if (profile != null) {
      profile.recordFailedMove();
    }
  }

  /** Idempotent. */
  public void recordEnd() {
    if (profile != null) {
      profile.recordEnd();
      profile = null;
    }
  }

  /**
   * Returns a hash that stands for the row which {@code batch} writes or locks: that of its scope,
   * or else of its first statement with the values. It is 0 if the batch takes any free row.
   */
  public long hashTargetRow(Batch batch) {
    ParsedStatement statement = batch.findFirstAnalyzed();
    if (statement == null || statement.rowLocking() == RowLocking.SKIPS) {
      return 0;
    }
    Analysis analysis = batch.findOnlyExecution() == null ? null : analyses.findAnalysis(statement);
    ScopeFilter.Scope scope =
        analysis == null
            ? null
            : statement.scopeFilter().findScope(analysis.scopeKeys(), batch.getArguments());
    return scope == null ? batch.hashFirstStatement() : scope.hash();
  }

  /**
   * Whether a query of {@code batch} may have read one of {@code tables} without a key.
   *
   * @param tables null for any table
   */
  public boolean mayScan(Batch batch, @Nullable List<String> tables) {
    for (ParsedStatement statement : batch.getStatements()) {
      if (statement.kind() != StatementKind.QUERY
          || statement.locksRows()
          || !statement.takesSnapshot()) {
        continue;
      }
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null
          || (analysis.tables() != null
              && listDependencies(batch, statement, analysis).stream()
                  .anyMatch(
                      rows ->
                          !rows.isScope() && (tables == null || tables.contains(rows.table()))))) {
        return true;
      }
    }
    return false;
  }

  private boolean isRepeatable(Batch batch) {
    for (ParsedStatement statement : batch.getStatements()) {
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null || !isRepeatable(statement, analysis)) {
        return false;
      }
    }
    return !batch.hasRelativeTime();
  }

  /** A savepoint is not, because the transaction could then outlive a failed statement. */
  private static boolean isRepeatable(ParsedStatement statement, Analysis analysis) {
    return statement.touchesNoTable()
        ? statement.kind() == StatementKind.SET || statement.kind() == StatementKind.NOTIFY
        : analysis.isRepeatable() && !statement.usesObjectIds();
  }
}
