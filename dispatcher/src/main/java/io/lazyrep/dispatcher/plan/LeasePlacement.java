package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.lease.RowDependencies;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.LeaseTracker;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.HomePlacement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.sql.StatementKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Places one transaction under the home's lease. {@link BatchPlanner} tells what each batch leases.
 * A transaction that leases nothing <em>follows</em> the leases of others, and otherwise runs
 * anywhere.
 */
public final class LeasePlacement implements HomePlacement {
  /** Why it runs under the lease. It only rises. */
  private enum Need {
    NONE,
    /** Its code may need the lease, and that costs nothing now. */
    PRECAUTION,
    REQUIRED
  }

  /** Overlapping owners can keep a brief lease, so a writer follows it after this time. */
  private static final long MAX_BRIEF_LEASE_WAIT_NANOS = 3_000_000_000L;

  private final ClusterAccess cluster;
  private final LeaseTracker leases;
  private final SessionContext session;
  private final Transaction transaction;
  private final HomePrediction prediction;
  private final IndirectLocks indirectLocks;
  private final HeldLocks locks;
  private final GateDependencies dependencies = new GateDependencies();
  private Need need = Need.NONE;
  private boolean hasDroppedPrecaution;

  /** The merged plans of its ended batches. */
  private BatchPlan earlier = BatchPlan.EMPTY;

  /** {@link BatchPlan#EMPTY} between batches. */
  private BatchPlan current = BatchPlan.EMPTY;

  /** The tables of {@link #addLeasedTables} during the current batch. */
  private BatchPlan added = BatchPlan.EMPTY;

  private long batchStartNanos;
  private long analysisVersion;
  private boolean hasLockingClause;

  /** Whether the current batch asks for a lock itself. */
  private boolean locksExplicitly;

  /** Whether it can run a routine whose tables have no prediction, as with dynamic SQL. */
  private boolean mayRunUnknownCode;

  /** Whether other writers must wait for its end, because it would lose to them. */
  private boolean excludesWriters;

  private long writerTimeoutNanos;

  /** The replica that the current batch has asked for as the home, which it does only once. */
  private @Nullable ReplicaConnection handoverTarget;

  private boolean isHandoverDue;

  /** Whether a barrier has followed the arrival of the current batch. */
  private boolean hasBarrier;

  public LeasePlacement(ClusterAccess cluster, SessionContext session, Transaction transaction) {
    this.cluster = cluster;
    leases = cluster.leases();
    this.session = session;
    this.transaction = transaction;
    prediction = new HomePrediction(leases, session);
    indirectLocks = new IndirectLocks(session, transaction, leases.getLockingProbes());
    locks = new HeldLocks(cluster, session, transaction);
  }

  @Override
  public Requirement plan(Batch batch, boolean finish, Options options) {
    Requirement requirement = findRequirement(batch, finish, options);
    if (requirement == Requirement.NONE) {
      locks.cancelMove();
      if (!transaction.hasStarted()) {
        locks.updateRun(current.lockedTables());
      }
    }
    return requirement;
  }

  private Requirement findRequirement(Batch batch, boolean finish, Options options) {
    locks.checkNotLost();
    hasBarrier = options.hasBarrier();
    if (locks.isCompletingMove()) {
      // It polls as for an analysis, and for about one round trip.
      return Requirement.ANALYSIS;
    }
    // An analysis could wait for the transaction's own table locks.
    boolean canAwait = options.canAwaitAnalysis() && !earlier.isOpaque();
    if (leases.hasRowLocks()
        && !indirectLocks.inspect(
            batch,
            new Options(
                canAwait,
                options.canAwaitProbe() && !earlier.leasedTables().isAll(),
                options.canMove(),
                options.hasBarrier()))) {
      return Requirement.ANALYSIS;
    }
    if (!transaction.hasStarted() && session.takeFailedMove(batch)) {
      requireHome();
    }
    current = planBatch(batch, finish);
    if (awaitsBriefLease()
        && cluster.getNanoTime() - batchStartNanos < MAX_BRIEF_LEASE_WAIT_NANOS) {
      return Requirement.LEASE_RELEASE;
    }
    Need batchNeed = findNeed(batch, options.canMove());
    // A reader with a fixed replica stays there. Only READ COMMITTED proves that code is a reader.
    boolean staysAway =
        batchNeed == Need.NONE
            && session.findFixedReplica() != null
            && transaction.runsAtReadCommitted();
    if ((current.needsHome() || followsLease(current))
        && !staysAway
        && startHandover(options.canMove())) {
      return Requirement.HOME;
    }
    need = batchNeed.compareTo(need) > 0 ? batchNeed : need;
    if (!needsHome()) {
      if (finish && !hasBarrier && locks.mayHaveMissedGrant()) {
        return Requirement.BARRIER;
      } else if (!finish && !transaction.isReadOnly(session)) {
        prediction.addBatch(batch, transaction.history.isBeforeSnapshot());
      }
      Attempt open = transaction.findAttempt();
      return open != null
              && followsPrediction(batch, open, options.canMove())
              && startHandover(options.canMove())
          ? Requirement.HOME
          : Requirement.NONE;
    }
    // It can wait for a lock there, and snapshot isolation takes its snapshot before that.
    if (transaction.leaveOptimisticLevel(session)) {
      current = planBatch(batch, finish);
    }
    ReplicaConnection home = leases.findVerifiedHome();
    if (home != null
        && transaction.wasIdleAfterWrite()
        && !batch.isEmpty()
        // DDL needs a snapshot from after the drain of its tables.
        && (batch.getTableLocks().tables().isEmpty() || mayBlockLockers())
        && locks.moveBeforeBatch(home)) {
      return Requirement.ANALYSIS;
    }
    return checkHome();
  }

  @Override
  public Cancellable awaitHome(Runnable callback) {
    if (isHandoverDue) {
      isHandoverDue = false;
      return leases.requestHandover(Objects.requireNonNull(handoverTarget), callback);
    }
    return leases.acquireHome(transaction.findCurrentReplica(session), callback);
  }

  @Override
  public boolean isAtHome() {
    return needsHome() || prediction.isPredicted();
  }

  @Override
  public boolean needsHome() {
    return need != Need.NONE;
  }

  @Override
  public boolean leasesTables() {
    return !getLeasedTables().isEmpty();
  }

  /**
   * Whether the planned batch can ask for a row or table lock. The engine refuses a lock in dynamic
   * SQL unless all tables are leased, and then does not report it.
   */
  public boolean takesExplicitLocks() {
    return !current.lockedTables().isEmpty()
        && (locksExplicitly || (mayRunUnknownCode && getLeasedTables().isAll()));
  }

  @Override
  public boolean mayBlockLockers() {
    return transaction.wasIdleAfterWrite()
        && !transaction.runsAtReadCommitted()
        && locks.holdsLocksIn(leases.getLease().tables().union(leases.getDrainedTables()));
  }

  @Override
  public @Nullable ReplicaConnection findReplica() {
    if (needsHome()) {
      return leases.findVerifiedHome();
    }
    ReplicaConnection home =
        prediction.isPredicted() && session.canChangeReplica() ? leases.findHome() : null;
    return home != null && home.isHealthy(cluster.getNanoTime()) ? home : null;
  }

  @Override
  public boolean hasLostHome(@Nullable ReplicaConnection replica) {
    return needsHome() && (replica == null || replica != leases.findVerifiedHome());
  }

  @Override
  public boolean mustReplace(Batch batch, Attempt open, BooleanSupplier canMove) {
    if (open.hasEnded() || batch.continuesCopy() || (!batch.needsSnapshot() && !needsHome())) {
      return false;
    }
    if (open.isReadCommitted() != transaction.runsAtReadCommitted()) {
      // A replay can wait for rows, which a client does not expect of a Parse.
      return batch.needsSnapshot();
    }
    if (needsHome()) {
      // Only an attempt that starts under the lease takes its snapshot after LOCK TABLE.
      boolean cannotJoin = open.isReadCommitted() || canRestart(canMove);
      return !open.isUnderLease() && (cannotJoin || open.getReplica() != findReplica());
    }
    return followsPrediction(batch, open, canMove);
  }

  /** Before its snapshot, even a pinned session can start a new attempt on its own replica. */
  private boolean canRestart(BooleanSupplier canMove) {
    return transaction.history.isBeforeSnapshot()
        && (session.getPinnedReplica() != null
            ? !transaction.history.hasTableLocks()
            : canMove.getAsBoolean());
  }

  /**
   * A move can change the snapshot or fail, so a prediction alone never moves a reader or a lock
   * holder.
   */
  private boolean followsPrediction(Batch batch, Attempt open, BooleanSupplier canMove) {
    ReplicaConnection predicted = findReplica();
    return predicted != null
        && predicted != open.getReplica()
        && batch.isUpdate()
        && !locks.mayHoldLocks()
        && canMove.getAsBoolean();
  }

  @Override
  public @Nullable HomeRequest prepareRun(ReplicaConnection replica, boolean isReplay) {
    BatchPlan whole = earlier.merge(current);
    if (isReplay) {
      locks.forgetGrants();
    }
    locks.recordRun(replica, whole.lockedTables());
    if (!needsHome()) {
      return null;
    }
    TableSet leased = whole.leasedTables();
    BatchPlan request = isReplay ? whole : current;
    boolean usesAnalyses =
        !isReplay
            && !leased.isAll()
            // It waits for other schema changes, which would outdate it each time. It is certified.
            && !leased.names().contains(Definitions.TABLE)
            && (transaction.runsAtReadCommitted() || !request.leasedTables().isEmpty());
    boolean hasBusyTable = leased.overlaps(leases.getBusyTables());
    return new HomeRequest(
        leases.getLease().epoch(),
        leased,
        request.accessedTables(),
        isReplay ? RowDependencies.ofTables(whole.accessedTables()) : getDependencies(),
        request.isMultiSnapshot() || (isReplay && transaction.runsAtReadCommitted()),
        hasBusyTable || (excludesWriters && !leased.isAll()),
        hasBusyTable,
        leased.isAll() || transaction.runsAtReadCommitted() ? 0 : writerTimeoutNanos,
        usesAnalyses ? analysisVersion : HomeRequest.ANY_VERSION);
  }

  /** The required version of a barrier already has every commit that a client can have seen. */
  private RowDependencies getDependencies() {
    boolean hasRequiredVersion =
        hasBarrier
            && transaction.runsAtReadCommitted()
            && (!transaction.hasStarted() || current.needsBarrier());
    return RowDependencies.ofTables(added.accessedTables())
        .union(hasRequiredVersion ? RowDependencies.NONE : dependencies.getBatchRows());
  }

  @Override
  public void requireHome() {
    if (transaction.runsAtReadCommitted() && !needsHome()) {
      // No analysis has shown what it writes.
      addLeasedTables(TableSet.ALL, false);
    }
    need = Need.REQUIRED;
  }

  @Override
  public void recordFailedMove() {
    prediction.recordFailedMove();
  }

  @Override
  public void recordDiscardedRun() {
    locks.recordEndOfRun();
    if (!transaction.hasStarted()) {
      locks.forgetGrants();
    }
    // Its own statement may have stalled the home, and would depose each successor too.
    if (need == Need.PRECAUTION && !transaction.hasStarted() && leases.findVerifiedHome() == null) {
      need = Need.NONE;
      hasDroppedPrecaution = true;
    }
  }

  @Override
  public boolean needsRollback() {
    return locks.needsRollback();
  }

  @Override
  public void rollBack(Consumer<Optional<SqlError>> callback) {
    locks.rollBack(callback);
  }

  @Override
  public void release() {
    locks.release();
    prediction.recordEnd(need == Need.REQUIRED);
  }

  /**
   * Makes the next run lease {@code tables}, which no analysis names. If {@code isBrief}, their
   * writers wait for the end of the transaction.
   */
  public void addLeasedTables(TableSet tables, boolean isBrief) {
    if (!tables.isEmpty()) {
      excludesWriters |= isBrief;
      added = added.merge(BatchPlan.ofLease(tables));
      current = current.merge(added);
    }
  }

  /** See {@link HomeRequest#writerTimeoutNanos}. */
  public void setWriterTimeout(long timeoutNanos) {
    writerTimeoutNanos = timeoutNanos;
  }

  /** Whether the planned batch at READ COMMITTED must see the commits of other replicas. */
  public boolean needsBarrier() {
    return current.needsBarrier();
  }

  /**
   * Whether a barrier that follows the arrival of the planned batch must precede the replies of
   * {@code open}. It shows a takeover, or a lease of tables that are locked elsewhere.
   */
  public boolean needsConfirmation(Attempt open, boolean finish) {
    return open.isUnderLease()
        || needsHome()
        // The certifier checks a commit.
        || (!finish
            && transaction.isExplicit()
            && (locks.mayHoldLocks()
                || current.isOpaque()
                || indirectLocks.locksRows()
                || hasLockingClause));
  }

  /** Whether {@code source} may have locked a leased table elsewhere, which excludes nobody. */
  public boolean hasLockedAway(Attempt source, Outcome.Open outcome) {
    if (outcome.hasEffects() && locks.findVoidedTables(source).overlaps(current.lockedTables())) {
      return true;
    }
    return outcome.hasEffects()
        && !source.isUnderLease()
        && !source.getReplica().getId().equals(leases.getHomeId())
        && session.getPinnedReplica() == null
        && leases.getLease().tables().overlaps(current.lockedTables())
        && !InjectedFault.SKIP_FOREIGN_LOCK_CHECK.isEnabled();
  }

  /** Follows the home's refusal of a request of {@code source}. */
  public void recordRefusal(Attempt source, Outcome.LeaseRefused.Reason reason) {
    if (reason == Outcome.LeaseRefused.Reason.NOT_HOME) {
      leases.recordEndedEpoch(source.getEpoch());
      locks.recordAbort(source, ClusterErrors.HOME_CHANGED);
    } else if (reason == Outcome.LeaseRefused.Reason.FOOTPRINT_MISS) {
      addLeasedTables(TableSet.ALL, false);
      indirectLocks.recordUnplannedLock();
    }
  }

  /**
   * Follows the replica's abort of {@code source}. A replay must not hide the loss of its locks.
   */
  public void recordAbort(Attempt source, SqlError error) {
    locks.recordAbort(source, error);
  }

  /** Whether a barrier must precede the submission of a writeset from outside the lease. */
  public boolean mayRunHaveMissedGrant() {
    return locks.mayRunHaveMissedGrant();
  }

  /**
   * Returns a table of {@code writeset} that was granted to another replica while {@code source}
   * had its locks, or null. The certifier refuses that only while the lease lasts.
   */
  public @Nullable String findVoidedTable(Attempt source, Writeset writeset) {
    TableSet voidedTables = locks.findVoidedTables(source);
    return voidedTables.isEmpty()
        ? null
        : writeset.tables().stream()
            .map(TableAccess::table)
            .filter(voidedTables::contains)
            .findFirst()
            .orElse(null);
  }

  /** Follows the refusal of its writeset, because {@code table} is leased. */
  public void recordLeasedVerdict(String table) {
    locks.recordLeasedVerdict(table);
  }

  /** Follows the end of each batch, before the client gets its result. */
  public void recordBatchEnd(boolean finish) {
    earlier = earlier.merge(current);
    handoverTarget = null;
    current = BatchPlan.EMPTY;
    added = BatchPlan.EMPTY;
    indirectLocks.forgetBatch();
    dependencies.recordBatchEnd();
    if (finish) {
      release();
    } else {
      locks.recordBatchEnd(earlier);
    }
  }

  /** Precedes each batch. */
  public void recordBatchStart() {
    batchStartNanos = cluster.getNanoTime();
    locks.recordBatchStart();
  }

  private BatchPlan planBatch(Batch batch, boolean finish) {
    analysisVersion = cluster.versions().getCommittedVersion();
    hasLockingClause = batch.locksRows();
    mayRunUnknownCode = false;
    locksExplicitly = hasLockingClause || indirectLocks.locksRows();
    int resolvedCount = indirectLocks.countResolvedStatements(batch);
    List<BatchPlanner.StatementFacts> statements = new ArrayList<>(batch.getStatementCount());
    for (ParsedStatement statement : batch.getStatements()) {
      Analysis analysis =
          Objects.requireNonNullElse(
              session.getAnalyses().findAnalysis(statement), Analysis.UNKNOWN);
      locksExplicitly |= statement.kind() == StatementKind.LOCK;
      boolean isResolved = statements.size() < resolvedCount;
      mayRunUnknownCode |=
          mayRunRoutine(statement)
              && (!isResolved || analysis.tables() == null)
              && indirectLocks.getFootprint(statement).isAll();
      statements.add(
          new BatchPlanner.StatementFacts(
              statement,
              isResolved ? analysis : Analysis.UNKNOWN,
              transaction.isReadOnly(session)
                  ? indirectLocks.locksUnknownTables()
                  : statement.locksRows()
                      || analysis.locksRows()
                      || (!isResolved && indirectLocks.locksUnknownTables()),
              indirectLocks.getFootprint(statement)));
    }
    BatchPlan plan =
        BatchPlanner.planBatch(
            new BatchPlanner.BatchFacts(
                statements, batch.hasSeveralExecutions(), finish || batch.resumesPortal(), finish),
            new BatchPlanner.TransactionFacts(
                earlier,
                transaction.runsAtReadCommitted(),
                transaction.isReadOnly(session),
                leases.hasRowLocks(),
                transaction.contention.isContended() && session.canChangeReplica(),
                leases.getBusyTables()));
    dependencies.planBatch(batch, statements, plan, finish);
    return plan.merge(added);
  }

  /**
   * Returns whether the home should come to the transaction. Any replay can differ, so an idle home
   * is asked even if {@code canMove} holds.
   */
  private boolean startHandover(BooleanSupplier canMove) {
    Attempt open = transaction.findAttempt();
    boolean shouldStay =
        open != null
            && !open.hasEnded()
            && !open.isUnderLease()
            && !transaction.history.isBeforeSnapshot()
            && (isHomeIdle() || !canMove.getAsBoolean());
    ReplicaConnection replica =
        shouldStay ? Objects.requireNonNull(open).getReplica() : session.getPinnedReplica();
    if (replica == null
        || handoverTarget != null
        || replica.getId().equals(leases.getHomeId())
        // The drain lets it commit where it is.
        || (!current.needsHome() && locks.delaysDrain(leases.getDrainedTables()))) {
      return false;
    }
    handoverTarget = replica;
    isHandoverDue = true;
    return true;
  }

  private boolean mayRunRoutine(ParsedStatement statement) {
    return switch (statement.kind()) {
      case DDL, TRUNCATE, MAINTENANCE, PREPARE -> false;
      // Once all tables are leased, a plain write no longer waits for its analysis.
      case DML -> !transaction.runsAtReadCommitted();
      default -> statement.takesSnapshot();
    };
  }

  private boolean isHomeIdle() {
    ReplicaConnection home = leases.findHome();
    return home != null && home.isAlmostIdle();
  }

  private Need findNeed(Batch batch, BooleanSupplier canMove) {
    ReplicaConnection home = leases.findHome();
    ReplicaConnection fixed = session.findFixedReplica();
    if (fixed != null && home != null && fixed != home) {
      // It runs there for as long as nothing is certain to be refused.
      boolean isCertain =
          !current.leasedTables().isEmpty()
              || locksLeasedTable()
              // A revealed id prevents a second run.
              || (transaction.getRevealedId() != null && followsLease(current))
              || (current.needsHome() && !transaction.runsAtReadCommitted());
      return isCertain ? Need.REQUIRED : Need.NONE;
    } else if (current.needsHome()) {
      return Need.REQUIRED;
    }
    Attempt open = transaction.findAttempt();
    if (open != null && open.getReplica() == home) {
      return followsLease(earlier.merge(current))
          ? Need.REQUIRED
          : mayLockInCode() ? Need.PRECAUTION : Need.NONE;
    } else if (open == null) {
      boolean isFree = mayLockInCode() && home != null && home.isAlmostIdle();
      // Elsewhere a drain would abort a long COPY, which cannot move.
      boolean isLoad =
          home != null && batch.getStatements().stream().anyMatch(ParsedStatement::readsClientData);
      // The next home can be another replica than the session's own.
      boolean mayMove = fixed == null || leases.findVerifiedHome() == fixed;
      return followsLease(current)
          ? Need.REQUIRED
          : mayMove && (isFree || isLoad) && !hasDroppedPrecaution ? Need.PRECAUTION : Need.NONE;
    }
    // One that the drain waits for ends sooner where it is.
    boolean shouldMove =
        followsLease(current)
            && !isPossibleReader(batch)
            && canMove.getAsBoolean()
            && !locks.delaysDrain(leases.getDrainedTables());

    return shouldMove || locksLeasedTable() ? Need.REQUIRED : Need.NONE;
  }

  /**
   * Whether {@code batch} may only read an established snapshot, which a move could lose. If it has
   * effects after all, {@link #hasLockedAway} reports that.
   */
  private boolean isPossibleReader(Batch batch) {
    return current.isOpaque() && !batch.isUpdate() && !transaction.history.isBeforeSnapshot();
  }

  private boolean mayLockInCode() {
    return current.isOpaque() && leases.hasRowLocks();
  }

  /** Whether the planned batch is known to write or lock a table that is leased. */
  private boolean locksLeasedTable() {
    return !current.isOpaque() && leases.getLease().tables().overlaps(current.lockedTables());
  }

  /** Whether the certifier would refuse the writeset of {@code plan} from another replica. */
  private boolean followsLease(BatchPlan plan) {
    TableSet tables = leases.getLease().tables().union(leases.getDrainedTables());
    if (tables.overlaps(plan.lockedTables())) {
      return true;
    }
    boolean mayWrite =
        !plan.lockedTables().isEmpty()
            || (transaction.isExplicit() && !transaction.isReadOnly(session));
    return mayWrite
        && !tables.isEmpty()
        && plan.accessedTables().names().stream()
            .map(ReadLocks::getName)
            .anyMatch(tables.names()::contains);
  }

  /**
   * A transaction with locks on the home replica does not wait, because the lease's owner can wait
   * for it.
   */
  private boolean awaitsBriefLease() {
    if (needsHome()
        || current.needsHome()
        || current.lockedTables().isEmpty()
        || locks.mayHoldLocks()) {
      return false;
    }
    return leases.getBriefTables().overlaps(current.lockedTables());
  }

  private Requirement checkHome() {
    Attempt open = transaction.findAttempt();
    if (open == null || !open.isUnderLease() || transaction.awaitsReplay()) {
      ReplicaConnection home = leases.findVerifiedHome();
      if (home == null) {
        return Requirement.HOME;
      }
      checkPinnedReplica(home);
    }
    return current.needsBarrier() && transaction.runsAtReadCommitted() && !hasBarrier
        ? Requirement.BARRIER
        : Requirement.NONE;
  }

  private void checkPinnedReplica(ReplicaConnection home) {
    ReplicaConnection pinned = session.getPinnedReplica();
    if (pinned != null && pinned != home) {
      throw new SqlErrorException(
          session.recordLoss(
              "its temporary tables or cursors are on "
                  + pinned.getId()
                  + ", and the statement must run on the home replica "
                  + home.getId()));
    }
  }

  private TableSet getLeasedTables() {
    return earlier.leasedTables().union(current.leasedTables());
  }
}
