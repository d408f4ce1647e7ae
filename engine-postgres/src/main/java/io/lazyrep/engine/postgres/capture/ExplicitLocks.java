package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.lease.TableSet;

/**
 * What the events of a transaction do not tell about its locks.
 *
 * @param leadingTables those whose table locks have preceded its snapshot, and have admitted row
 *     lockers
 * @param lockClauseTables those that a locking clause can have reached. The server reports no lock
 *     of a row that the transaction has written afterwards.
 * @param keyShareTables those that {@code FOR KEY SHARE} can have reached. A foreign key's check
 *     takes the same lock.
 */
public record ExplicitLocks(
    TableSet leadingTables, TableSet lockClauseTables, TableSet keyShareTables) {
  static final ExplicitLocks NONE = new ExplicitLocks(TableSet.NONE, TableSet.NONE, TableSet.NONE);
}
