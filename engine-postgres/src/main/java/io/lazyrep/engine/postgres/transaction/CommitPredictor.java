package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.analysis.StatementProfile;

/**
 * Learns which statement shapes can be the last of an interactive transaction. Shapes share an
 * entry if their hashes collide. A wrong prediction costs only time.
 */
public final class CommitPredictor {
  private static final int ENTRY_COUNT = 1 << 14;
  private static final int MAX_CONTINUATION_COUNT = 16;

  /** How often in a row a further statement has followed each shape. */
  private final byte[] continuationCounts = new byte[ENTRY_COUNT];

  /** Returns a small hash of the shape of {@code profile}. */
  public static int computeIndex(StatementProfile profile) {
    int hash =
        profile.shape() == null
            ? profile.kind().name().hashCode()
            : profile.shape().text().hashCode();
    return (hash ^ (hash >>> 16)) & (ENTRY_COUNT - 1);
  }

  /**
   * Returns the index that the other methods take. A statement can end one kind of transaction and
   * be in the middle of another, which the shape of their first write tells apart.
   */
  static int combineIndexes(int firstShapeIndex, int shapeIndex) {
    return (30 * firstShapeIndex + shapeIndex) & (ENTRY_COUNT - 1);
  }

  public boolean mayPrecedeCommit(int index) {
    return continuationCounts[index] < MAX_CONTINUATION_COUNT;
  }

  public void recordContinuation(int index) {
    if (mayPrecedeCommit(index)) {
      continuationCounts[index]++;
    }
  }

  public void recordEnd(int index) {
    continuationCounts[index] = 0;
  }
}
