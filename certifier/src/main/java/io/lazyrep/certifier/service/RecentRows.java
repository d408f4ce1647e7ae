package io.lazyrep.certifier.service;

import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The row images of the latest small writesets, from which dispatchers keep their cached rows
 * current. They are copied into a ring, so that no writeset survives a young collection. A
 * dispatcher drops the scopes whose rows it does not get. See journal/row-cache.md.
 */
final class RecentRows {
  static final int MAX_WRITESET_BYTES = 8 << 10;
  static final int MAX_BARRIER_BYTES = 1 << 20;

  private static final int RING_BYTES = 2 * MAX_BARRIER_BYTES;
  private static final int CAPACITY = 16_384;

  private final byte[] ring = new byte[RING_BYTES];
  private final long[] versions = new long[CAPACITY];
  private final long[] tableMasks = new long[CAPACITY];
  private final long[] positions = new long[CAPACITY];
  private final int[] lengths = new int[CAPACITY];
  private long addedCount;
  private long endPosition;

  void recordCommit(CommittedWriteset writeset) {
    byte[] changes = writeset.changes();
    if (writeset.changesSchema() || changes.length > MAX_WRITESET_BYTES) {
      return;
    }
    long tableMask = 0;
    for (String table : writeset.tables()) {
      tableMask |= ScopeChanges.getTableMask(table);
    }
    long remainingBytes = RING_BYTES - endPosition % RING_BYTES;
    long position = changes.length > remainingBytes ? endPosition + remainingBytes : endPosition;
    System.arraycopy(changes, 0, ring, (int) (position % RING_BYTES), changes.length);
    endPosition = position + changes.length;

    int slot = (int) (addedCount++ % CAPACITY);
    versions[slot] = writeset.version();
    tableMasks[slot] = tableMask;
    positions[slot] = position;
    lengths[slot] = changes.length;
  }

  /** Returns the newest writesets after {@code sinceVersion} that match {@code tableMask}. */
  List<ScopeChanges.Rows> listRows(long sinceVersion, long tableMask) {
    List<ScopeChanges.Rows> rows = new ArrayList<>();
    int byteCount = 0;
    for (long index = addedCount - 1; index >= Math.max(0, addedCount - CAPACITY); index--) {
      int slot = (int) (index % CAPACITY);
      if (versions[slot] <= sinceVersion
          || endPosition - positions[slot] > RING_BYTES
          || byteCount + lengths[slot] > MAX_BARRIER_BYTES) {
        break;
      }
      if ((tableMasks[slot] & tableMask) != 0) {
        int offset = (int) (positions[slot] % RING_BYTES);
        byte[] changes = Arrays.copyOfRange(ring, offset, offset + lengths[slot]);
        rows.add(new ScopeChanges.Rows(versions[slot], changes));
        byteCount += changes.length;
      }
    }
    Collections.reverse(rows);
    return rows;
  }
}
