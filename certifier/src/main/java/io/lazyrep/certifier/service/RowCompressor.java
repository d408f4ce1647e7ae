package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.CompressedRows;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Compresses the {@link RecentRows} once for all dispatchers, because they are most of the leader's
 * traffic between hosts. See journal/goodput-on-separate-machines.md.
 *
 * <p>A block ends at the version of the barrier that first needs it. Each later barrier starts at
 * such a version, so it gets whole blocks. A block has the tables that any dispatcher has recently
 * asked for. Additional rows have no effect, and missing ones only empty their scopes.
 */
final class RowCompressor {
  /** A table is omitted after one to two times this many versions without a request for it. */
  static final int MASK_PERIOD_VERSIONS = 100_000;

  private static final int MAX_BLOCK_COUNT = 4096;

  /** {@code byteCount} is the size of its row images before compression. */
  private record Block(long lastVersion, int byteCount, CompressedRows rows) {}

  private final Deque<Block> blocks = new ArrayDeque<>();
  private int byteCount;
  private long compressedVersion;
  private long periodStartVersion;
  private long tableMask;
  private long previousTableMask;

  /**
   * Returns the newest blocks that end after {@code sinceVersion}, oldest first.
   *
   * @param committedVersion the last version that {@code recentRows} has been given
   */
  List<CompressedRows> listBlocks(
      RecentRows recentRows, long sinceVersion, long committedVersion, long requestedMask) {
    if (committedVersion - periodStartVersion >= MASK_PERIOD_VERSIONS) {
      periodStartVersion = committedVersion;
      previousTableMask = tableMask;
      tableMask = 0;
    }
    tableMask |= requestedMask;
    if (committedVersion > Math.max(sinceVersion, compressedVersion)) {
      addBlock(recentRows.listRows(compressedVersion, tableMask | previousTableMask));
      compressedVersion = committedVersion;
    }
    List<CompressedRows> result = new ArrayList<>();
    for (Iterator<Block> newestFirst = blocks.descendingIterator(); newestFirst.hasNext(); ) {
      Block block = newestFirst.next();
      if (block.lastVersion() <= sinceVersion) {
        break;
      }
      result.add(block.rows());
    }
    Collections.reverse(result);
    return result;
  }

  private void addBlock(List<ScopeChanges.Rows> rows) {
    if (rows.isEmpty()) {
      return;
    }
    int addedBytes = rows.stream().mapToInt(writeset -> writeset.changes().length).sum();
    blocks.add(
        new Block(rows.get(rows.size() - 1).version(), addedBytes, CompressedRows.compress(rows)));
    byteCount += addedBytes;
    while (byteCount > RecentRows.MAX_BARRIER_BYTES || blocks.size() > MAX_BLOCK_COUNT) {
      byteCount -= blocks.remove().byteCount();
    }
  }
}
