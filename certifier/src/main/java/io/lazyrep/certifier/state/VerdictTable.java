package io.lazyrep.certifier.state;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.writeset.TransactionId;

/**
 * A fixed-capacity hash table from transaction ids to nonzero outcomes. It is one array, because a
 * million long-lived objects would lengthen the garbage collector's pauses.
 */
final class VerdictTable {
  static final long ABSENT = 0;

  /** The three components of an id, then its outcome. */
  private static final int ROW_LENGTH = 4;

  private final long[] rows;
  private final int slotMask;
  private int size;

  VerdictTable(int capacity) {
    int slotCount = Integer.highestOneBit(Math.max(2, capacity + capacity / 3)) * 2;
    rows = new long[slotCount * ROW_LENGTH];
    slotMask = slotCount - 1;
  }

  int getSize() {
    return size;
  }

  long getOutcome(TransactionId id) {
    return rows[findRow(id) + 3];
  }

  /** {@code id} must be absent. */
  void putOutcome(TransactionId id, long outcome) {
    int offset = findRow(id);
    rows[offset] = id.originVersion();
    rows[offset + 1] = id.issuer();
    rows[offset + 2] = id.sequence();
    rows[offset + 3] = outcome;
    size++;
  }

  private int findRow(TransactionId id) {
    long hash = Hashing.combine(Hashing.combine(id.issuer(), id.originVersion()), id.sequence());
    for (int slot = (int) hash & slotMask; ; slot = (slot + 1) & slotMask) {
      int offset = slot * ROW_LENGTH;
      if (rows[offset + 3] == ABSENT
          || (rows[offset] == id.originVersion()
              && rows[offset + 1] == id.issuer()
              && rows[offset + 2] == id.sequence())) {
        return offset;
      }
    }
  }

  /** Returns the occupied rows. */
  long[] exportRows() {
    long[] exported = new long[size * ROW_LENGTH];
    int length = 0;
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      if (rows[offset + 3] != ABSENT) {
        System.arraycopy(rows, offset, exported, length, ROW_LENGTH);
        length += ROW_LENGTH;
      }
    }
    return exported;
  }

  void importRows(long[] exported) {
    for (int offset = 0; offset < exported.length; offset += ROW_LENGTH) {
      putOutcome(
          new TransactionId(exported[offset], exported[offset + 1], exported[offset + 2]),
          exported[offset + 3]);
    }
  }
}
