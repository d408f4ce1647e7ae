package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps readers from using a snapshot that was taken between the commits of a parallel batch's
 * workers.
 *
 * <p>Correctness rests on one rule: a transaction either checks its snapshot with {@link
 * #writeCheck}, or no parallel batch runs from its start until it has that snapshot ({@link
 * #trySkipCheck}). Closing the gate and {@link #delayCommits} only make failed checks rare. A
 * statement at READ COMMITTED takes snapshots that no check can share, so it never overlaps a
 * parallel batch.
 */
public final class SnapshotGate {
  private static final String PARTIAL_SNAPSHOT = "LZ001";

  /** How long all transactions check their snapshots after the last backlog. */
  private static final long CHECK_PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** The reason for a delay can itself wait for a lock of a worker. */
  private static final long MAX_COMMIT_DELAY_MILLIS = 10;

  /** Receives the result of a check. It gets neither call if the statement fails otherwise. */
  public interface CheckListener {
    void onWholeSnapshot();

    void onPartialSnapshot();
  }

  private final ScheduledExecutorService eventLoop;
  private final boolean allowsParallelBatches;
  private final Counter checkCounter;
  private final Counter retryCounter;
  private final Set<Object> uncheckedReaders = new HashSet<>();
  private final Set<Object> commitDelays = new HashSet<>();
  private long lastParallelBatchVersion;
  private long checkUntilNanos = System.nanoTime();
  private @Nullable CompletableFuture<Void> opening;
  private @Nullable CompletableFuture<Void> parallelBatchEnd;
  private CompletableFuture<Void> delaysEnded = CompletableFuture.completedFuture(null);

  SnapshotGate(
      ScheduledExecutorService eventLoop, boolean allowsParallelBatches, MeterRegistry metrics) {
    this.allowsParallelBatches = allowsParallelBatches;
    this.eventLoop = eventLoop;
    checkCounter = metrics.counter("lazyrep.postgres.snapshots_checked");
    retryCounter = metrics.counter("lazyrep.postgres.snapshots_retried");
  }

  /**
   * Null while the gate is open. Otherwise the future completes after the parallel batch's commits.
   */
  public @Nullable CompletableFuture<Void> getOpening() {
    return InjectedFault.SKIP_SNAPSHOT_CHECK.isEnabled() ? null : opening;
  }

  /** Null unless a parallel batch runs. Otherwise the future completes after its commits. */
  public @Nullable CompletableFuture<Void> getParallelBatchEnd() {
    return InjectedFault.SKIP_SNAPSHOT_CHECK.isEnabled() ? null : parallelBatchEnd;
  }

  /**
   * No parallel batch starts until the result is cancelled. {@link #getParallelBatchEnd} must be
   * null.
   */
  public Cancellable excludeParallelBatches() {
    Object reader = new Object();
    uncheckedReaders.add(reader);
    return () -> uncheckedReaders.remove(reader);
  }

  /**
   * Returns null if a transaction that began at {@code appliedVersion} must check its snapshot.
   * Otherwise no parallel batch starts until the result is cancelled.
   *
   * @param areShortQueries whether its statements certainly take a snapshot, and probably end soon
   */
  public @Nullable Cancellable trySkipCheck(long appliedVersion, boolean areShortQueries) {
    if ((allowsParallelBatches && !areShortQueries)
        || lastParallelBatchVersion > appliedVersion
        || System.nanoTime() - checkUntilNanos < 0) {
      return null;
    }
    return excludeParallelBatches();
  }

  /**
   * Writes the statement that takes the snapshot, unless the transaction has one, and fails if it
   * is partial. The backend then skips the rest of the segment.
   *
   * @param errorHandler receives every failure of the statement
   */
  public void writeCheck(
      BackendConnection connection,
      long appliedVersion,
      ReplyHandler errorHandler,
      CheckListener listener) {
    checkCounter.increment();
    connection.writeInternalStatement(
        "SELECT lazyrep_internal.check_snapshot($1::pg_catalog.int8)",
        new ReplyHandler() {
          @Override
          public void onMessage(byte type, ByteBuf message) {
            if (type == 'C') {
              listener.onWholeSnapshot();
            }
          }

          @Override
          public void onError(PostgresException error) {
            if (error.getSqlState().equals(PARTIAL_SNAPSHOT)) {
              retryCounter.increment();
              listener.onPartialSnapshot();
            }
            errorHandler.onError(error);
          }

          @Override
          public void onSkipped(PostgresException cause) {
            errorHandler.onSkipped(cause);
          }
        },
        InjectedFault.SKIP_SNAPSHOT_CHECK.isEnabled() ? Long.MAX_VALUE : appliedVersion);
  }

  /** Delays the next commits until the result is cancelled, for at most a few milliseconds. */
  public Cancellable delayCommits() {
    Object delay = new Object();
    commitDelays.add(delay);
    return () -> {
      if (commitDelays.remove(delay) && commitDelays.isEmpty()) {
        delaysEnded.complete(null);
      }
    };
  }

  /** Makes new transactions check their snapshots. Returns false while an earlier one does not. */
  boolean tryBeginParallelBatch(long endVersion) {
    checkUntilNanos = System.nanoTime() + CHECK_PERIOD_NANOS;
    if (!uncheckedReaders.isEmpty()) {
      return false;
    }
    lastParallelBatchVersion = endVersion;
    parallelBatchEnd = new CompletableFuture<>();
    return true;
  }

  /** Delays new snapshots until {@link #open}. The workers may commit once the future completes. */
  CompletableFuture<Void> close() {
    opening = new CompletableFuture<>();
    if (commitDelays.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> ended = new CompletableFuture<>();
    delaysEnded = ended;
    Future<?> timeout =
        eventLoop.schedule(
            () -> {
              commitDelays.clear();
              ended.complete(null);
            },
            MAX_COMMIT_DELAY_MILLIS,
            TimeUnit.MILLISECONDS);
    return ended.thenRun(() -> timeout.cancel(false));
  }

  /** Whether some workers of the current parallel batch can have committed. */
  boolean isCommitting() {
    return opening != null;
  }

  void open() {
    CompletableFuture<Void> waiters = opening;
    if (waiters != null) {
      opening = null;
      checkUntilNanos = System.nanoTime() + CHECK_PERIOD_NANOS;
      waiters.complete(null);
    }
    CompletableFuture<Void> parallelBatchWaiters = parallelBatchEnd;
    if (parallelBatchWaiters != null) {
      parallelBatchEnd = null;
      parallelBatchWaiters.complete(null);
    }
  }
}
