package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.engine.postgres.transaction.CommitPredictor;
import java.util.HashMap;
import java.util.Map;

/**
 * Learns from the first statement of a transaction whether it will remain shared until its end.
 * Shapes share an entry if their hashes collide.
 */
final class SharingPredictor {
  /** Why a transaction has needed a backend of its own. */
  enum Fallback {
    /** An error or a large result, which probably depends on its parameters. */
    FAILED_RUN(8),
    /** It has been open for too long, or a later statement is not shareable. */
    UNSHAREABLE_RUN(64);

    /** The number of transactions of the same shape that then run alone. */
    private final int soloCount;

    Fallback(int soloCount) {
      this.soloCount = soloCount;
    }
  }

  /** The transactions that start with one statement shape. */
  static final class Shape {
    private final boolean isForced;
    private int remainingSoloCount;

    private Shape(boolean isForced, int remainingSoloCount) {
      this.isForced = isForced;
      this.remainingSoloCount = isForced ? 0 : remainingSoloCount;
    }

    /** Counts a transaction, and returns whether it may be shared. */
    boolean recordStart() {
      boolean isShared = remainingSoloCount == 0;
      remainingSoloCount -= isShared ? 0 : 1;
      return isShared;
    }

    void recordFallback(Fallback fallback) {
      if (!isForced) {
        remainingSoloCount = Math.max(remainingSoloCount, fallback.soloCount);
      }
    }
  }

  /** The interactive transactions of a new shape that show their later statements first. */
  private static final int LEARNING_COUNT = 256;

  private final Map<Integer, Shape> autocommitShapes = new HashMap<>();
  private final Map<Integer, Shape> interactiveShapes = new HashMap<>();
  private final boolean isForced;

  /** With {@code isForced}, it predicts no fallback. */
  SharingPredictor(boolean isForced) {
    this.isForced = isForced;
  }

  Shape findShape(ShareableRun first) {
    int index = CommitPredictor.computeIndex(first.entry().profile);
    return first.run().finishes()
        ? autocommitShapes.computeIfAbsent(index, key -> new Shape(isForced, 0))
        : interactiveShapes.computeIfAbsent(index, key -> new Shape(isForced, LEARNING_COUNT));
  }
}
