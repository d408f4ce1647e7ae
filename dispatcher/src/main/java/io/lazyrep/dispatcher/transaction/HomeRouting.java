package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.dispatcher.freshness.HomeProfile;
import io.lazyrep.dispatcher.freshness.SessionAnalyses;
import io.lazyrep.dispatcher.freshness.ShapeProfile;
import io.lazyrep.dispatcher.freshness.StatementFreshness;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.HomeTracker;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.LockProbe;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.RowLocking;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.sql.StatementKind;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one transaction runs on the home replica, and which tables it homes.
 *
 * <p>A statement <em>claims</em> its tables if it has a locking clause, or if it writes at READ
 * COMMITTED or in a contended transaction. Any other write <em>follows</em> the claims of others. A
 * wrong decision costs a wait or an abort, because certification checks every writeset.
 */
public final class HomeRouting {
  /** What a batch needs before it can be sent. */
  public enum Requirement {
    NONE,
    ANALYSIS,
    CLAIM
  }

  private static final List<String> ALL_TABLES = List.of(Homing.ALL_TABLES);

  private @Nullable HomeTracker tracker;

  /** Present once it has claimed the home, even for no table. */
  private @Nullable Set<String> claimedTables;

  /** That of the first statement of an interactive transaction, which learns from its end. */
  private @Nullable HomeProfile firstProfile;

  /** That of its first statement which is no deterministic read, and so may prevent a move. */
  private @Nullable HomeProfile effectProfile;

  private boolean needsHome;
  private boolean isPredicted;

  /** Whether only {@link #justifiesMove} has kept it away from a predicted home. */
  private boolean hasDeferredMove;

  /** Whether the batch of the last {@link #plan} locks rows. */
  private boolean locksRows;

  /** The {@link LockProbe} of each statement of a batch that waits for an analysis. */
  private @Nullable IdentityHashMap<ParsedStatement, Statement> probes;

  /** Whether its next attempt keeps its locks until it commits in place. */
  public boolean isAtHome() {
    return needsHome || isPredicted;
  }

  /** Whether a statement needs the home, which is more than a prediction. */
  public boolean needsHome() {
    return needsHome;
  }

  /** Returns the replica for its next attempt, or null if any will do. */
  public @Nullable ReplicaConnection findReplica(ClusterAccess cluster, SessionContext session) {
    ReplicaConnection home =
        isAtHome() && session.canChangeReplica() ? cluster.homes().findHome() : null;
    return home != null && (needsHome || home.keepsHome() || home.isHealthy(cluster.getNanoTime()))
        ? home
        : null;
  }

  /** Whether it needs the home, and {@code attempt} runs on another replica. */
  public boolean isAwayFromHome(ClusterAccess cluster, SessionContext session, Attempt attempt) {
    ReplicaConnection home = findReplica(cluster, session);
    return home != null && home != attempt.getReplica();
  }

  /**
   * Whether the {@code LOCK TABLE} statements of {@code batch} claim all tables and take no fence.
   * A fence would delay the commits of the writers whose locks the statements wait for at home.
   */
  public static boolean locksTablesAtHome(
      ClusterAccess cluster, SessionContext session, Transaction transaction, Batch batch) {
    return transaction.runsAtReadCommitted()
        && batch.onlyFencesForLocks()
        && cluster.homes().isEnabled()
        && session.canChangeReplica()
        && !transaction.isReadOnly(session);
  }

  /** Follows the certifier's refusal of a writeset that ran elsewhere. */
  public void requireHome() {
    needsHome = true;
  }

  /** Whether {@link #plan} could send its batch home. */
  private boolean isRelevant(ClusterAccess cluster, Transaction transaction) {
    return cluster.homes().isEnabled()
        && (isAtHome()
            || locksRows
            || transaction.runsAtReadCommitted()
            || transaction.contention.isContended()
            || !cluster.homes().getHoming().replicaId().isEmpty());
  }

  /**
   * Adds the needs of {@code batch} to those of the transaction. It may be called repeatedly.
   *
   * @param canAwaitAnalysis false if a statement without an analysis counts for all tables
   * @param canAwaitProbe false once the batch should have started
   */
  public Requirement plan(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      boolean finish,
      boolean canAwaitAnalysis,
      boolean canAwaitProbe) {
    locksRows = batch.locksRows();
    if (cluster.homes().isEnabled()) {
      boolean isAnalyzed = findIndirectLocks(session, batch);
      if (!transaction.isReadOnly(session)
          && session.getSetting(TrackedSetting.REPLICA).isEmpty()
          // The analysis could wait for the transaction's own table locks.
          && !session.getLocks().hasFences()
          && ((!isAnalyzed && canAwaitAnalysis)
              || (!probeLocks(cluster, session, transaction, batch) && canAwaitProbe))) {
        return Requirement.ANALYSIS;
      }
    }
    probes = null;
    if (!isRelevant(cluster, transaction) || transaction.isReadOnly(session)) {
      return Requirement.NONE;
    }
    HomeTracker homes = cluster.homes();
    boolean isReadCommitted = transaction.runsAtReadCommitted();
    if (!session.getSetting(TrackedSetting.REPLICA).isEmpty()) {
      needsHome = isReadCommitted;
      return Requirement.NONE;
    }
    if (locksTablesAtHome(cluster, session, transaction, batch)) {
      addClaim(homes, ALL_TABLES);
    }
    SessionAnalyses analyses = session.getAnalyses();
    int resolvedCount = countResolvedStatements(analyses, transaction, batch);
    for (int index = 0; index < batch.getStatementCount(); index++) {
      ParsedStatement statement = batch.getStatements().get(index);
      if (!mayWriteRows(statement)) {
        continue;
      }
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null && canAwaitAnalysis) {
        return Requirement.ANALYSIS;
      } else if (analysis != null && analysis.isPlainRead()) {
        continue;
      }
      List<String> knownTables = analysis == null ? null : analysis.tables();
      List<String> analyzedTables = Objects.requireNonNullElse(knownTables, ALL_TABLES);
      List<String> tables = index < resolvedCount ? analyzedTables : ALL_TABLES;
      // The analysis fails on a replica that has another id for the type of a parameter.
      boolean keepsReplica =
          finish
              && knownTables == null
              && statement.kind() == StatementKind.QUERY
              && statement.usesObjectIds();
      if (statement.locksRows()
          || (analysis != null && analysis.locksRows())
          || (isReadCommitted && !keepsReplica)) {
        addClaim(homes, tables);
      } else if (!keepsReplica
          && transaction.contention.isContended()
          && homes.hasCapacityFor(analyzedTables)) {
        addClaim(homes, analyzedTables);
      } else if (knownTables != null || statement.kind() != StatementKind.QUERY) {
        // Most queries with unknown tables only read. The certifier sends the others home.
        needsHome |= homes.getHoming().includesAny(tables);
      }
    }
    if (!finish && isReadCommitted) {
      // After this batch it has state that a move could not keep, such as its start time.
      addClaim(homes, List.of());
    } else if (!finish && effectProfile == null) {
      predict(homes, session, analyses, batch, transaction.history.isBeforeSnapshot());
    }
    if (needsHome && !batch.isEmpty() && !homes.isClaimed(getClaimedTables())) {
      return Requirement.CLAIM;
    }
    if (claimedTables != null) {
      homes.retain(claimedTables);
    }
    return Requirement.NONE;
  }

  /** Whether it has homed a table itself. */
  public boolean hasClaims() {
    return claimedTables != null;
  }

  /** The tables to claim after {@link Requirement#CLAIM}. */
  public Set<String> getClaimedTables() {
    return claimedTables == null ? Set.of() : claimedTables;
  }

  /** Makes the client's retry, and later transactions of its kind, start at home. */
  public void recordFailedMove(SessionContext session) {
    session.setHomePreference();
    if (firstProfile != null) {
      firstProfile.recordFailedMove();
    }
  }

  /**
   * Whether the transaction must leave {@code open} before {@code batch}, because of its replica or
   * its level. A transaction that cannot move stays, unless the batch locks rows.
   */
  public boolean mustReplace(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      Attempt open,
      boolean canReplay) {
    // A replay can wait for rows, which a client does not expect of a Parse.
    if (open.hasEnded() || !batch.needsSnapshot() || batch.continuesCopy()) {
      return false;
    }
    if (open.isReadCommitted() != transaction.runsAtReadCommitted()) {
      return true;
    }
    if (!isAwayFromHome(cluster, session, open)) {
      return false;
    }
    boolean canMove = canReplay && !transaction.history.hasVolatileResult();
    if (locksRows || (canMove && justifiesMove(transaction, batch))) {
      return true;
    }
    if (hasDeferredMove && needsHome) {
      // Its write will not wait for the locks at home.
      recordFailedMove(session);
    }
    hasDeferredMove |= canMove;
    return false;
  }

  /** A move can change the snapshot or fail, so a prediction alone never moves a reader. */
  private boolean justifiesMove(Transaction transaction, Batch batch) {
    return needsHome
        || transaction.history.isBeforeSnapshot()
        || batch.getStatements().stream()
            .anyMatch(
                statement -> statement.kind() != StatementKind.QUERY && mayWriteRows(statement));
  }

  /** Follows the end of the transaction. Idempotent. */
  void release() {
    if (tracker != null && claimedTables != null) {
      tracker.release(claimedTables);
    }
    if (firstProfile != null) {
      firstProfile.recordEnd(needsHome);
    }
    if (effectProfile != null && effectProfile != firstProfile) {
      effectProfile.recordEnd(needsHome);
    }
    tracker = null;
    firstProfile = null;
    effectProfile = null;
  }

  /**
   * Sets {@link #locksRows} if a statement locks through a view, a function or a trigger. Returns
   * false if one has no analysis yet.
   */
  private boolean findIndirectLocks(SessionContext session, Batch batch) {
    SessionAnalyses analyses = session.getAnalyses();
    boolean isAnalyzed = true;
    for (ParsedStatement statement : batch.getStatements()) {
      if (mayWriteRows(statement)) {
        Analysis analysis = analyses.findAnalysis(statement);
        isAnalyzed &= analysis != null;
        locksRows |= analysis != null && analysis.locksRows();
      }
    }
    return isAnalyzed;
  }

  /**
   * Claims all tables if a statement locks rows, and no analysis is proven to describe it. Returns
   * false if that is not known yet.
   */
  private boolean probeLocks(
      ClusterAccess cluster, SessionContext session, Transaction transaction, Batch batch) {
    if (!session.canChangeReplica()) {
      return true;
    }
    SessionAnalyses analyses = session.getAnalyses();
    List<ParsedStatement> statements = batch.getStatements();
    int resolvedCount = countResolvedStatements(analyses, transaction, batch);
    boolean isKnown = true;
    for (int index = 0; index < statements.size(); index++) {
      ParsedStatement statement = statements.get(index);
      if (!mayLockRows(statement)
          || statement.locksRows()
          || (index < resolvedCount && mayWriteRows(statement))) {
        continue;
      }
      String preparedText =
          LockProbe.findPreparedText(statement, statements.subList(0, index), session.getState());
      probes = probes == null ? new IdentityHashMap<>() : probes;
      Analysis analysis =
          RowLocking.scanText(preparedText) != RowLocking.NONE
              ? Analysis.UNKNOWN_LOCKING
              : analyses.findProbeAnalysis(
                  probes.computeIfAbsent(
                      statement, key -> LockProbe.createProbe(key, preparedText)));
      isKnown &= analysis != null;
      if (analysis != null && analysis.locksRows()) {
        locksRows = true;
        addClaim(cluster.homes(), ALL_TABLES);
      }
    }
    return isKnown;
  }

  /**
   * Counts the leading statements of {@code batch} whose tables are known in the transaction's
   * present state. An analysis without tables proves nothing, because it may have failed.
   */
  private static int countResolvedStatements(
      SessionAnalyses analyses, Transaction transaction, Batch batch) {
    if (transaction.statementFreshness.mayHaveChangedResolution()) {
      return 0;
    }
    int resolvedCount = 0;
    for (ParsedStatement statement : batch.getStatements()) {
      if (StatementFreshness.mayChangeResolution(analyses, statement)) {
        break;
      }
      resolvedCount++;
    }
    return resolvedCount;
  }

  private static boolean mayLockRows(ParsedStatement statement) {
    return switch (statement.kind()) {
      case DECLARE, COPY_OUT, QUERY -> statement.takesSnapshot();
      default -> mayWriteRows(statement);
    };
  }

  private void addClaim(HomeTracker homes, List<String> tables) {
    tracker = homes;
    claimedTables = claimedTables == null ? new HashSet<>() : claimedTables;
    claimedTables.addAll(tables);
    needsHome = true;
  }

  /**
   * A move can fail, so a transaction that may need the home goes there before its first write. It
   * starts there if its first statement is no deterministic read, if most of its kind need the
   * home, or if that is almost idle.
   */
  private void predict(
      HomeTracker homes,
      SessionContext session,
      SessionAnalyses analyses,
      Batch batch,
      boolean isFirst) {
    ReplicaConnection home = homes.findHome();
    boolean mayNeedHome =
        isFirst && (session.takeHomePreference() || (home != null && home.isAlmostIdle()));
    for (ParsedStatement statement : batch.getStatements()) {
      ShapeProfile shape = analyses.findProfile(statement);
      if (shape == null) {
        continue;
      }
      if (isFirst && firstProfile == null) {
        firstProfile = shape.getHomeProfile();
        mayNeedHome |= firstProfile.startsAtHome();
      }
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null || !analysis.isDeterministic()) {
        effectProfile = shape.getHomeProfile();
        mayNeedHome |=
            effectProfile.mayNeedHome() && firstProfile != null && firstProfile.mayNeedHome();
        break;
      }
    }
    isPredicted |= mayNeedHome && home != null;
  }

  private static boolean mayWriteRows(ParsedStatement statement) {
    return switch (statement.kind()) {
      case DML, COPY_IN, PROCEDURAL, EXECUTE -> true;
      // A query of the catalog stays on the replica whose object ids the client knows.
      case QUERY ->
          statement.locksRows()
              || (statement.takesSnapshot()
                  && (!statement.usesObjectIds() || statement.hasUserDefinedParameter()));
      default -> statement.locksRows();
    };
  }
}
