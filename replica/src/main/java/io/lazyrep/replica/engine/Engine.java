package io.lazyrep.replica.engine;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.IndexChangeRequest;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.execution.TreeMember;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The database of a replica.
 *
 * <p>The agent calls every method on its event loop, and no method but {@link #close} may block.
 * The engine runs callbacks and completes futures on that loop.
 */
public interface Engine extends AutoCloseable {
  /**
   * Initializes or recovers the database, and returns the position that it holds. The agent calls
   * it again after any failure; the engine then discards all connections and cached state.
   */
  CompletableFuture<LogPosition> start();

  /**
   * Creates a transaction. The agent has already applied its required version. The engine queues it
   * while all connections are busy.
   */
  EngineTransaction begin(TransactionStart start, TransactionListener listener);

  /** Discards the temporary tables and held cursors of a pinned session. */
  void closeSession(SessionId session);

  /** Fails only if the engine is down. A statement with an error has an unknown table set. */
  CompletableFuture<Analysis> analyze(SessionState state, Statement statement);

  /**
   * Works on an index command with {@code CONCURRENTLY} beside the applier. The future completes
   * within 200 ms, and fails only if the engine is down.
   */
  default CompletableFuture<IndexChangeStatus> advanceIndexChange(IndexChangeRequest request) {
    return CompletableFuture.completedFuture(
        request.phase() == IndexChangeRequest.Phase.END
            ? new IndexChangeStatus.Reached(request.statement())
            : new IndexChangeStatus.Inapplicable());
  }

  /**
   * Returns the committed, permanent tables of {@code references} that the session has a privilege
   * to lock, named as in {@code TableAccess}.
   *
   * @param isPinned whether the session can have temporary tables
   */
  default CompletableFuture<List<String>> resolveTables(
      SessionState state, boolean isPinned, List<TableReference> references) {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * Describes those of the {@code tables} of {@link #resolveTables} that have a parent or a child.
   */
  default List<TreeMember> findTreeMembers(List<String> tables) {
    return List.of();
  }

  /** Returns a future of whether a transaction has written or locked rows of {@code tables}. */
  default CompletableFuture<Boolean> hasWriters(TableSet tables) {
    return CompletableFuture.completedFuture(false);
  }

  /** The applied version at the start of its oldest running index build, or the maximum. */
  default long getOldestBuildVersion() {
    return Long.MAX_VALUE;
  }

  /** Returns the credentials of {@code user}, or nothing if the user cannot log in. */
  CompletableFuture<Optional<Credentials>> fetchVerifier(String user);

  /**
   * Announces a writeset that a later {@link #apply} will get, in version order. The engine may
   * read the pages that it will change into its cache.
   */
  default void prefetch(CommittedWriteset writeset) {}

  /**
   * Not null if the database also holds a part of the batch from the position of {@link #start} up
   * to the result. The next {@link #apply} must then get exactly that batch, before any reader.
   */
  default @Nullable LogPosition getIncompleteBatchEnd() {
    return null;
  }

  /** Announces the batch that will probably follow the running {@link #apply}. */
  default void planApply(List<CommittedWriteset> batch) {}

  /**
   * Applies consecutive writesets, and completes once new snapshots see them. Each snapshot and a
   * crash leave a prefix of them with its position. One call is in flight at a time, and a schema
   * change is alone in its batch. Local transactions that block it are aborted with 40001. A
   * failure, such as a missing row, takes the replica out of service.
   */
  CompletableFuture<Void> apply(List<CommittedWriteset> batch);

  /**
   * Adds the changes of {@code writeset}, for which {@link #apply} has just failed, to {@code
   * report}.
   */
  void describeChanges(CommittedWriteset writeset, ChangeReport report);

  /** Opens a snapshot of the applied version. The agent applies nothing until it is open. */
  CompletableFuture<EngineSnapshot> openSnapshot();

  /** Opens what one consumer of the change stream needs. */
  default CompletableFuture<ChangeSource> openChangeSource() {
    return CompletableFuture.failedFuture(
        new EngineUnavailableException("the engine has no change stream"));
  }

  /** Begins a physical copy. Up to four may be open, and none outlives {@link #stop} or a start. */
  CompletableFuture<EngineImage> openImage();

  /** Returns the size of the base files of an image that is opened now, or 0 if it is unknown. */
  default CompletableFuture<Long> measureImageBytes() {
    return CompletableFuture.completedFuture(0L);
  }

  /**
   * Stops the database without saving anything, so that the agent can replace its directory with
   * the files of an {@link EngineImage}, or delete it, before the next {@link #start}. Idempotent.
   */
  CompletableFuture<Void> stop();

  /** Whether open transactions hold all the connections that interactive ones may use. */
  default boolean isFull() {
    return false;
  }

  /** Whether a transaction holds its locks until {@link #apply} gets its writeset. */
  default boolean hasPendingCommits() {
    return false;
  }

  /** False while a separate database server is paused or hangs, before that counts as a failure. */
  default boolean isResponsive() {
    return true;
  }

  /**
   * Returns why sequence and advisory lock calls fail on this replica, or null. May be called from
   * any thread.
   */
  default @Nullable String getCallFailure() {
    return null;
  }

  /** Clears {@link #getCallFailure} if its cause has ended. */
  default void recheckCallFailure() {}

  /**
   * Returns the names of indexes that are invalid because they have rejected a committed row. May
   * be called from any thread.
   */
  default List<String> listInvalidIndexes() {
    return List.of();
  }

  /** The process id of a separate database server. May be called from any thread. */
  @Nullable Long getProcessId();

  /** Stops the database. Called outside the event loop, while that loop still runs. */
  @Override
  void close();
}
