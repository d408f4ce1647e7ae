package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.lease.TableSet;

/**
 * What a batch, or all batches of a transaction, need from the lease.
 *
 * @param leasedTables what the home must hold from now until the end of the transaction
 * @param lockedTables the tables whose rows it can write or lock. If another transaction has leased
 *     one, it runs at home too.
 * @param accessedTables every table that it can read, write or lock
 * @param needsHome whether it runs at home whatever is leased
 * @param isOpaque whether it can run code whose tables are unknown
 * @param isMultiSnapshot whether it can take a snapshot after a lock wait
 * @param needsBarrier at READ COMMITTED, whether it depends on anything that is not leased
 */
record BatchPlan(
    TableSet leasedTables,
    TableSet lockedTables,
    TableSet accessedTables,
    boolean needsHome,
    boolean isOpaque,
    boolean isMultiSnapshot,
    boolean needsBarrier) {
  static final BatchPlan EMPTY =
      new BatchPlan(TableSet.NONE, TableSet.NONE, TableSet.NONE, false, false, false, false);

  /** Returns the plan of a request for {@code tables} without a statement. */
  static BatchPlan ofLease(TableSet tables) {
    return new BatchPlan(tables, tables, tables, true, false, false, false);
  }

  BatchPlan merge(BatchPlan other) {
    return this.equals(EMPTY)
        ? other
        : new BatchPlan(
            leasedTables.union(other.leasedTables),
            lockedTables.union(other.lockedTables),
            accessedTables.union(other.accessedTables),
            needsHome || other.needsHome,
            isOpaque || other.isOpaque,
            isMultiSnapshot || other.isMultiSnapshot,
            needsBarrier || other.needsBarrier);
  }
}
