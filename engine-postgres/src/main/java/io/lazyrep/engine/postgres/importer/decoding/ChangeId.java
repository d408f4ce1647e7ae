package io.lazyrep.engine.postgres.importer.decoding;

/**
 * Identifies a change of the source, also when the slot sends it again.
 *
 * @param number counts the changes of the transaction from 1
 */
public record ChangeId(long commitLsn, long number) {
  static final ChangeId START = new ChangeId(0, 0);

  public boolean isAfter(ChangeId other) {
    return commitLsn == other.commitLsn
        ? number > other.number
        : Long.compareUnsigned(commitLsn, other.commitLsn) > 0;
  }
}
