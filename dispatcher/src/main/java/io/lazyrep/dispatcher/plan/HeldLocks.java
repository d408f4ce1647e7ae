package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.LeaseTracker;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks that the client of one transaction relies on. A takeover releases those at home, and a
 * drain those elsewhere. No replay then follows, and the client's next message gets 40001.
 */
final class HeldLocks implements LeaseTracker.Holder {

  private final ClusterAccess cluster;
  private final LeaseTracker leases;
  private final SessionContext session;
  private final Transaction transaction;

  /** What the batches whose results the client has seen can have locked. */
  private TableSet heldTables = TableSet.NONE;

  /** What they can have read. */
  private TableSet readTables = TableSet.NONE;

  /** What the run in flight can have locked by its end, on {@link #runReplica}. */
  private TableSet runTables = TableSet.NONE;

  private @Nullable ReplicaConnection runReplica;
  private boolean isRunning;

  /**
   * The tables that each home was granted while its attempt could hold their locks. That attempt
   * must not commit them elsewhere, also if the lease has ended again.
   */
  private Map<String, TableSet> grantedTablesByHome = Map.of();

  private @Nullable SqlError lossError;
  private boolean isIdle;

  /** The one try of the current idle period, until the next batch ends. */
  private @Nullable IdleMove move;

  /** Present once the current batch has started a move. */
  private OptionalLong batchMoveNanos = OptionalLong.empty();

  HeldLocks(ClusterAccess cluster, SessionContext session, Transaction transaction) {
    this.cluster = cluster;
    leases = cluster.leases();
    this.session = session;
    this.transaction = transaction;
  }

  /** Throws the 40001 of a transaction that has lost its locks. */
  void checkNotLost() {
    if (lossError != null) {
      throw new SqlErrorException(lossError);
    }
  }

  boolean mayHoldLocks() {
    return !heldTables.isEmpty();
  }

  boolean holdsLocksIn(TableSet tables) {
    return heldTables.overlaps(tables);
  }

  /** Whether a barrier must precede its commit, which the certifier checks only for conflicts. */
  boolean mayHaveMissedGrant() {
    return mayHoldLocks() && leases.mayHaveMissedGrant(heldTables);
  }

  /** As {@link #mayHaveMissedGrant}, at the end of a run that has finished the transaction. */
  boolean mayRunHaveMissedGrant() {
    return !runTables.isEmpty() && leases.mayHaveMissedGrant(runTables);
  }

  /**
   * Returns the tables in which a grant to another replica has voided the locks of {@code source}.
   */
  TableSet findVoidedTables(Attempt source) {
    TableSet tables = TableSet.NONE;
    for (Map.Entry<String, TableSet> entry : grantedTablesByHome.entrySet()) {
      if (!entry.getKey().equals(source.getReplica().getId())) {
        tables = tables.union(entry.getValue());
      }
    }
    return tables;
  }

  /** Precedes a new attempt, which takes all its locks again. */
  void forgetGrants() {
    grantedTablesByHome = Map.of();
  }

  /** Whether a drain of {@code tables} waits for it. A read lock's drain waits only for writers. */
  boolean delaysDrain(TableSet tables) {
    return heldTables.overlaps(tables)
        || (mayHoldLocks()
            && tables.names().stream()
                .map(ReadLocks::findTable)
                .anyMatch(table -> table != null && readTables.contains(table)));
  }

  /** Whether its attempt is busy with the last step of an {@link IdleMove}. */
  boolean isCompletingMove() {
    return move != null && move.isProbing();
  }

  /**
   * Takes the locks of its writes to {@code home} before the current batch, whose own replay would
   * release them first. Returns whether the batch must wait for that, and throws 40001 if it fails.
   */
  boolean moveBeforeBatch(ReplicaConnection home) {
    if (!mayHoldLocks()
        || !IdleMove.isPossible(session, transaction)
        || transaction.getAttempt().getReplica() == home) {
      return false;
    }
    long nowNanos = cluster.getNanoTime();
    if (batchMoveNanos.isEmpty()) {
      batchMoveNanos = OptionalLong.of(nowNanos);
      move = new IdleMove(cluster, session, transaction, home, this::recordLoss);
    } else if (move == null
        || move.hasEnded()
        || nowNanos - batchMoveNanos.getAsLong() > cluster.timeouts().startNanos()) {
      transaction.getPlacement().recordFailedMove();
      throw new SqlErrorException(ClusterErrors.createFailedMoveHome(""));
    }
    return true;
  }

  void recordBatchStart() {
    batchMoveNanos = OptionalLong.empty();
    isIdle = false;
    cancelMove();
  }

  /** Precedes a run, which the replay of a move would lack. A probe continues. */
  void cancelMove() {
    if (move != null && !move.isProbing()) {
      move.cancel();
    }
  }

  void recordRun(ReplicaConnection replica, TableSet lockedTables) {
    runReplica = replica;
    isRunning = true;
    updateRun(lockedTables);
  }

  /** A speculation can run before its batch is planned. */
  void updateRun(TableSet lockedTables) {
    if (isRunning && !lockedTables.isEmpty()) {
      runTables = lockedTables;
      leases.addHolder(this);
    }
  }

  void recordEndOfRun() {
    isRunning = false;
    runTables = TableSet.NONE;
  }

  /** {@code plan} is that of all its batches. */
  void recordBatchEnd(BatchPlan plan) {
    recordEndOfRun();
    isIdle = true;
    move = isCompletingMove() ? move : null;
    readTables = plan.accessedTables();
    if (transaction.hasStarted() && !transaction.hasLostAttempt()) {
      heldTables = transaction.hasEffects() ? plan.lockedTables() : TableSet.NONE;
    }
  }

  /** Records the loss if {@code source} is the attempt whose locks the client relies on. */
  void recordAbort(Attempt source, SqlError error) {
    if (source == transaction.findAttempt() && mayHoldLocks() && !transaction.awaitsReplay()) {
      recordLoss(error);
    }
  }

  /** Follows a commit that a lease of {@code table} has overtaken. */
  void recordLeasedVerdict(String table) {
    if (transaction.wasIdleAfterWrite() && heldTables.contains(table)) {
      recordLoss(ClusterErrors.LOCKS_DRAINED);
    }
  }

  boolean needsRollback() {
    return mayHoldLocks() || lossError != null;
  }

  /** See {@code HomePlacement.rollBack}. */
  void rollBack(Consumer<Optional<SqlError>> callback) {
    Attempt attempt = transaction.getAttempt();
    if (attempt.isUnderLease() && attempt.hasEnded()) {
      recordLoss(attempt.getReplica().createFailureError());
    }
    if (lossError != null || attempt.hasEnded()) {
      callback.accept(Optional.ofNullable(lossError));
      return;
    }
    // The rollback follows the barrier, so a takeover or a grant after that is no loss.
    cluster
        .barriers()
        .awaitWithin(
            Duration.ofNanos(cluster.timeouts().startNanos()),
            () -> sendRollBack(attempt, callback),
            () ->
                callback.accept(
                    Optional.of(
                        ClusterErrors.createConflict(
                            "the lack of a quorum that could confirm its locks", null))));
  }

  void release() {
    leases.removeHolder(this);
    if (move != null) {
      move.cancel();
    }
    heldTables = TableSet.NONE;
    recordEndOfRun();
  }

  @Override
  public boolean holdsLocksAway(TableSet tables, ReplicaConnection home) {
    Attempt attempt = transaction.findAttempt();
    if (attempt != null && attempt.isUnderLease()) {
      return false;
    }
    return (runReplica != home && runTables.overlaps(tables))
        || (delaysDrain(tables)
            && !transaction.hasLostAttempt()
            && transaction.getAttempt().getReplica() != home);
  }

  @Override
  public void moveIfIdle(ReplicaConnection home) {
    if (isIdle
        && move == null
        && session.canChangeReplica()
        && IdleMove.isPossible(session, transaction)) {
      move = new IdleMove(cluster, session, transaction, home, this::recordLoss);
    }
  }

  @Override
  public void onDrainTimeout() {
    // The certifier decides about a commit, and a grant waits for a large one.
    if (mayHoldLocks()
        && transaction.isExplicit()
        && !transaction.getAttempt().isFinishing()
        && !InjectedFault.SKIP_FOREIGN_LOCK_CHECK.isEnabled()) {
      recordLoss(ClusterErrors.LOCKS_DRAINED);
      transaction.getAttempt().fail(ClusterErrors.LOCKS_DRAINED);
    }
  }

  @Override
  public void onLeaseChange(Lease lease) {
    if (move != null && move.getEpoch() < lease.epoch()) {
      move.cancelReplay();
      // The drain of the next home gets its own try.
      move = move.isProbing() ? move : null;
    }
    if (!mayHoldLocks() || transaction.awaitsReplay()) {
      return;
    }
    Attempt attempt = transaction.getAttempt();
    if (attempt.isUnderLease()) {
      if (attempt.getEpoch() < lease.epoch()) {
        recordLoss(ClusterErrors.HOME_CHANGED);
      }
    } else {
      checkForeignLease(lease.homeId(), lease.tables());
    }
  }

  @Override
  public void onGrant(LeaseGrant grant) {
    TableSet overlap =
        grant.tables().filter(table -> heldTables.union(runTables).overlaps(TableSet.of(table)));
    if (!overlap.isEmpty()
        && !InjectedFault.SKIP_FOREIGN_LOCK_CHECK.isEnabled()
        // The dispatcher would refuse that writeset in the place of the certifier.
        && !InjectedFault.ACCEPT_FOREIGN_WRITESET.isEnabled()) {
      grantedTablesByHome = new HashMap<>(grantedTablesByHome);
      grantedTablesByHome.merge(grant.homeId(), overlap, TableSet::union);
    }
    if (mayHoldLocks() && !transaction.awaitsReplay() && !transaction.getAttempt().isUnderLease()) {
      checkForeignLease(grant.homeId(), grant.tables());
    }
  }

  private void checkForeignLease(String homeId, TableSet tables) {
    Attempt attempt = transaction.getAttempt();
    if (heldTables.overlaps(tables)
        && !attempt.hasEnded()
        && !attempt.getReplica().getId().equals(homeId)) {
      onDrainTimeout();
    }
  }

  private void sendRollBack(Attempt attempt, Consumer<Optional<SqlError>> callback) {
    if (!attempt.isUnderLease()) {
      callback.accept(Optional.ofNullable(lossError));
      return;
    }
    attempt.rollBack(
        Duration.ofNanos(cluster.timeouts().replicaNanos()),
        outcome -> {
          if (outcome instanceof Outcome.RolledBack) {
            callback.accept(Optional.empty());
          } else {
            callback.accept(
                Optional.of(
                    Objects.requireNonNullElseGet(
                        lossError, attempt.getReplica()::createFailureError)));
          }
        });
  }

  private void recordLoss(SqlError error) {
    if (lossError == null) {
      lossError = error;
      transaction.history.discard();
    }
  }
}
