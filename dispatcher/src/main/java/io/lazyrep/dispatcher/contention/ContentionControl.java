package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.LoopContext;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Orders the transactions of an event loop that lose conflicts at snapshot isolation.
 *
 * <ul>
 *   <li>A loser waits for the only permit of its row before it runs again, so that the losers of
 *       one row do not defeat each other once more. So does the client's own retry.
 *   <li>If the transactions with one first statement keep losing, they are contended. Autocommit
 *       updates then join a statement group, and the others lease their tables.
 * </ul>
 *
 * <p>Certification alone decides what commits, so a wrong choice costs only time.
 */
public final class ContentionControl {
  private static final int MAX_SHAPE_COUNT = 1024;
  private static final int MAX_SHAPE_CHARS = 8192;

  /** For this long, a session's transaction that begins like its failed one counts as a retry. */
  private static final long RETRY_WINDOW_NANOS = 1_000_000_000;

  /** A transaction that got 40001 because of the row with {@code rowKey}. */
  private record Failure(long firstStatementHash, long rowKey, long timeNanos) {}

  /** The last transaction of a session, if that got 40001 because of a row. */
  public static final class LastFailure {
    private @Nullable Failure failure;
  }

  private final LoopContext loop;
  private final ReplicaPool replicas;
  private final boolean isEnabled;

  /** The shapes that have lost a conflict, the least recently used first. */
  private final Map<String, Contention> shapes = new LinkedHashMap<>(16, 0.75f, true);

  public ContentionControl(LoopContext loop, ReplicaPool replicas, boolean isEnabled) {
    this.loop = loop;
    this.replicas = replicas;
    this.isEnabled = isEnabled;
  }

  /** Records that an attempt of the transaction has lost to a concurrent writer. */
  public void recordConflict(ContentionState state) {
    String shape = state.firstShape;
    if (!isEnabled || shape == null || shape.length() > MAX_SHAPE_CHARS) {
      return;
    }
    state.history = findHistory(shape);
    state.history.recordAttempt(true, loop.getNanoTime());
  }

  /** Records that the transaction has committed as {@code version}. */
  public void recordCommit(ContentionState state, long version) {

    if (state.permit != null) {
      state.permit.recordVersion(version);
    }
    if (state.history != null) {
      state.history.recordAttempt(false, loop.getNanoTime());
    }
  }

  /** Records that the client gets 40001 because of the row with {@code rowKey}. */
  public void recordFailure(LastFailure last, ContentionState state, long rowKey) {
    Batch firstBatch = state.firstBatch;
    if (isEnabled && firstBatch != null && rowKey != 0) {
      last.failure = new Failure(firstBatch.hashFirstStatement(), rowKey, loop.getNanoTime());
    }
  }

  /**
   * Runs {@code callback} later, once the transaction holds the permit of {@code rowKey}. It must
   * hold no row lock. Returns false instead if there is nothing to wait for.
   */
  public boolean awaitRow(
      ContentionState state, boolean holdsLocks, long rowKey, Runnable callback) {

    if (!isEnabled
        || rowKey == 0
        || (state.permit != null && state.permit.getKey() == rowKey)
        || state.mode == TransactionStart.Mode.GROUP
        // Others may be waiting for its locks while they hold the permit.
        || holdsLocks) {
      return false;
    }
    // The holder of two permits could be part of a cycle.
    state.release();
    loop.metrics().recordQueuedTransaction();
    state.permit = Permit.acquire(loop, replicas, rowKey, callback);
    return true;
  }

  /** Looks up the shape that {@code batch} begins with, if it has the first query. */
  public void classify(ContentionState state, Batch batch) {

    if (state.firstBatch == null) {
      ParsedStatement statement = batch.findFirstAnalyzed();
      if (statement == null) {
        return;
      }
      state.firstBatch = batch;
      state.firstShape = statement.shape();
      state.history = shapes.get(state.firstShape);
    }
    state.isContended |= state.history != null && state.history.isContended(loop.getNanoTime());
  }

  /** Makes the transaction lease its tables, whatever the history of its shape. */
  public void markContended(ContentionState state) {
    state.isContended |= isEnabled;
  }

  /**
   * Returns the key of the row that the session's last transaction has lost, if {@code state}
   * belongs to the client's retry of it. Otherwise it is 0.
   */
  public long takeLostRowKey(LastFailure last, ContentionState state) {
    Failure failure = last.failure;
    if (failure == null || state.firstBatch == null) {
      return 0;
    }
    last.failure = null;
    return loop.getNanoTime() - failure.timeNanos() < RETRY_WINDOW_NANOS
            && failure.firstStatementHash() == state.firstBatch.hashFirstStatement()
        ? failure.rowKey()
        : 0;
  }

  public Contention findHistory(String shape) {
    Contention history = shapes.computeIfAbsent(shape, key -> new Contention(loop.getNanoTime()));
    if (shapes.size() > MAX_SHAPE_COUNT) {
      shapes.remove(shapes.keySet().iterator().next());
    }
    return history;
  }
}
