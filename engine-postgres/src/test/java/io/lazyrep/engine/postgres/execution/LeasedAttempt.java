package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.HomeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One transaction under the lease, and what it has told its agent. */
final class LeasedAttempt implements HomeContext {
  final TestSession.Transaction transaction;
  final TableSet leasedTables;
  volatile TableSet closedTables = TableSet.NONE;
  volatile boolean hasLostLocks;
  private final TestReplica replica;

  LeasedAttempt(TestReplica replica, boolean isReadCommitted, TableSet leasedTables) {
    this.replica = replica;
    this.leasedTables = leasedTables;
    transaction = replica.openSession().beginLeased(isReadCommitted, this);
  }

  /** Finishes it, and takes the steps of the agent up to the submission. */
  Writeset submit() {
    Writeset writeset = transaction.finishWithoutCommit();
    transaction.await(EngineTransaction::confirmLocks);
    transaction.call(EngineTransaction::prepareCommit);
    return writeset;
  }

  void commit(Writeset writeset) {
    replica.commit(writeset, version -> transaction.call(target -> target.commitInPlace(version)));
  }

  void send(String... statements) {
    transaction.send(TestSession.toQueries(statements), false);
  }

  List<String> listLockedTables() {
    return transaction.await(
        target -> CompletableFuture.completedFuture(target.listLockedTables().names()));
  }

  @Override
  public long getEpoch() {
    return 1;
  }

  @Override
  public TableSet getLeasedTables() {
    return leasedTables;
  }

  @Override
  public void closeTables(TableSet tables) {
    closedTables = tables;
  }

  @Override
  public void reportLostLocks() {
    hasLostLocks = true;
  }
}
