package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.freshness.SessionAnalyses;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.HomeTracker;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.HomePlacement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.sql.StatementKind;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one transaction runs on the home replica, and which tables it homes.
 *
 * <p>A statement <em>claims</em> its tables if it has a locking clause, or if it writes at READ
 * COMMITTED or in a contended transaction. Any other write <em>follows</em> the claims of others. A
 * wrong decision costs a wait or an abort, because certification checks every writeset.
 */
public final class HomeRouting implements HomePlacement {

  private static final List<String> ALL_TABLES = List.of(Homing.ALL_TABLES);

  private final ClusterAccess cluster;
  private final HomeTracker homes;
  private final SessionContext session;
  private final Transaction transaction;
  private final HomePrediction prediction;
  private final IndirectLocks indirectLocks;

  /** Present once it has claimed the home, even for no table. */
  private @Nullable Set<String> claimedTables;

  private boolean needsHome;

  /** Whether only {@link #justifiesMove} has kept it away from a predicted home. */
  private boolean hasDeferredMove;

  /** Whether the batch of the last {@link #plan} locks rows. */
  private boolean locksRows;

  /** The batch that has sent a claim since its last discarded run. */
  private @Nullable Batch claimingBatch;

  private @Nullable Batch plannedBatch;

  public HomeRouting(
      ClusterAccess cluster, HomeTracker homes, SessionContext session, Transaction transaction) {
    this.cluster = cluster;
    this.homes = homes;
    this.session = session;
    this.transaction = transaction;
    prediction = new HomePrediction(homes, session);
    indirectLocks = new IndirectLocks(session, transaction);
  }

  @Override
  public boolean isAtHome() {
    return needsHome || prediction.isPredicted();
  }

  @Override
  public boolean needsHome() {
    return needsHome;
  }

  @Override
  public @Nullable ReplicaConnection findReplica() {
    ReplicaConnection home = isAtHome() && session.canChangeReplica() ? homes.findHome() : null;
    return home != null && (needsHome || home.keepsHome() || home.isHealthy(cluster.getNanoTime()))
        ? home
        : null;
  }

  /** Whether it needs the home, and {@code attempt} runs on another replica. */
  public boolean isAwayFromHome(Attempt attempt) {
    ReplicaConnection home = findReplica();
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
        && cluster.homes() instanceof HomeTracker
        && session.canChangeReplica()
        && !transaction.isReadOnly(session);
  }

  @Override
  public void requireHome() {
    needsHome = true;
  }

  /** Whether {@link #plan} could send its batch home. */
  private boolean isRelevant() {
    return homes.isEnabled()
        && (isAtHome()
            || locksRows
            || transaction.runsAtReadCommitted()
            || transaction.contention.isContended()
            || !homes.getHoming().replicaId().isEmpty());
  }

  @Override
  public Requirement plan(Batch batch, boolean finish, Options options) {
    locksRows = batch.locksRows();
    if (homes.isEnabled()) {
      if (!indirectLocks.inspect(batch, options)) {
        return Requirement.ANALYSIS;
      }
      locksRows |= indirectLocks.locksRows();
      if (indirectLocks.locksUnknownTables()) {
        addClaim(ALL_TABLES);
      }
    }
    if (!isRelevant() || transaction.isReadOnly(session)) {
      return Requirement.NONE;
    }

    boolean isReadCommitted = transaction.runsAtReadCommitted();
    if (!session.getSetting(TrackedSetting.REPLICA).isEmpty()) {
      needsHome = isReadCommitted;
      return Requirement.NONE;
    }
    if (locksTablesAtHome(cluster, session, transaction, batch)) {
      addClaim(ALL_TABLES);
    }
    SessionAnalyses analyses = session.getAnalyses();
    int resolvedCount = indirectLocks.countResolvedStatements(batch);
    for (int index = 0; index < batch.getStatementCount(); index++) {
      ParsedStatement statement = batch.getStatements().get(index);
      if (!IndirectLocks.mayWriteRows(statement)) {
        continue;
      }
      Analysis analysis = analyses.findAnalysis(statement);
      if (analysis == null && options.canAwaitAnalysis()) {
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
        addClaim(tables);
      } else if (!keepsReplica
          && transaction.contention.isContended()
          && homes.hasCapacityFor(analyzedTables)) {
        addClaim(analyzedTables);
      } else if (knownTables != null || statement.kind() != StatementKind.QUERY) {
        // Most queries with unknown tables only read. The certifier sends the others home.
        needsHome |= homes.getHoming().includesAny(tables);
      }
    }
    if (!finish && isReadCommitted) {
      // After this batch it has state that a move could not keep, such as its start time.
      addClaim(List.of());
    } else if (!finish) {
      prediction.addBatch(batch, transaction.history.isBeforeSnapshot());
    }
    if (needsHome && !batch.isEmpty() && !homes.isClaimed(getClaimedTables())) {
      if (claimingBatch == batch) {
        return Requirement.NONE;
      }
      plannedBatch = batch;
      return Requirement.HOME;
    }
    if (claimedTables != null) {
      homes.retain(claimedTables);
    }
    return Requirement.NONE;
  }

  @Override
  public boolean hasClaims() {
    return claimedTables != null;
  }

  @Override
  public void recordFailedMove() {
    prediction.recordFailedMove();
  }

  /** A transaction that cannot move stays, unless the batch locks rows. */
  @Override
  public boolean mustReplace(Batch batch, Attempt open, boolean canMove) {
    // A replay can wait for rows, which a client does not expect of a Parse.
    if (open.hasEnded() || !batch.needsSnapshot() || batch.continuesCopy()) {
      return false;
    }
    if (open.isReadCommitted() != transaction.runsAtReadCommitted()) {
      return true;
    }
    if (!isAwayFromHome(open)) {
      return false;
    }

    if (locksRows || (canMove && justifiesMove(batch))) {
      return true;
    }
    if (hasDeferredMove && needsHome) {
      // Its write will not wait for the locks at home.
      recordFailedMove();
    }
    hasDeferredMove |= canMove;
    return false;
  }

  /** A move can change the snapshot or fail, so a prediction alone never moves a reader. */
  private boolean justifiesMove(Batch batch) {
    return needsHome
        || transaction.history.isBeforeSnapshot()
        || batch.getStatements().stream()
            .anyMatch(
                statement ->
                    statement.kind() != StatementKind.QUERY
                        && IndirectLocks.mayWriteRows(statement));
  }

  @Override
  public void release() {
    if (claimedTables != null) {
      homes.release(claimedTables);
    }
    prediction.recordEnd(needsHome);
  }

  private void addClaim(List<String> tables) {

    claimedTables = claimedTables == null ? new HashSet<>() : claimedTables;
    claimedTables.addAll(tables);
    needsHome = true;
  }

  @Override
  public Cancellable awaitHome(Runnable callback) {
    claimingBatch = plannedBatch;
    return homes.claim(getClaimedTables(), transaction.findCurrentReplica(session), callback);
  }

  @Override
  public boolean commitsInPlace() {
    return isAtHome();
  }

  @Override
  public boolean hasLostHome(@Nullable ReplicaConnection replica) {
    return replica != null
        && needsHome
        && replica != homes.findHome()
        && !homes.getHomeId().isEmpty();
  }

  @Override
  public @Nullable HomeRequest prepareRun(ReplicaConnection replica, boolean isReplay) {
    return null;
  }

  @Override
  public void recordDiscardedRun() {
    claimingBatch = null;
  }

  @Override
  public boolean needsRollback() {
    return transaction.findLockHolder() != null;
  }

  @Override
  public void rollBack(Consumer<Optional<SqlError>> callback) {
    HolderRollback.start(
        cluster, transaction.getAttempt(), () -> callback.accept(Optional.empty()));
  }

  private Set<String> getClaimedTables() {
    return claimedTables == null ? Set.of() : claimedTables;
  }
}
