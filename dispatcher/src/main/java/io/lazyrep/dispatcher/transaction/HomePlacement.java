package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.lease.HomeRequest;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether one transaction runs on the home replica, and what it needs from the home. */
public interface HomePlacement {
  /** What a batch needs before it can be sent. Its plan is repeated after each wait. */
  enum Requirement {
    NONE,
    /** The analysis of a statement is on its way. */
    ANALYSIS,
    /** A barrier that follows the arrival of the batch. */
    BARRIER,
    /** {@link HomePlacement#awaitHome}, and then a barrier. */
    HOME,
    /** The end of another transaction's brief lease. */
    LEASE_RELEASE
  }

  /**
   * What the execution of a batch can still do.
   *
   * @param canAwaitAnalysis false if a statement without an analysis counts for all tables
   * @param canAwaitProbe false once the batch should have started
   * @param canMove whether it can start in a new attempt, after a replay if that is needed. It
   *     scans the earlier batches, so it is evaluated only for a batch that would move.
   * @param hasBarrier whether a barrier has followed its arrival
   */
  record Options(
      boolean canAwaitAnalysis,
      boolean canAwaitProbe,
      BooleanSupplier canMove,
      boolean hasBarrier) {}

  /**
   * Adds the needs of {@code batch} to those of the transaction. It may be called repeatedly, and
   * throws a SqlErrorException if the transaction cannot continue.
   */
  Requirement plan(Batch batch, boolean finish, Options options);

  /** {@code callback} runs later. A barrier that is requested after it reports the home. */
  Cancellable awaitHome(Runnable callback);

  /** Whether its next attempt starts on the home replica, if only because of a prediction. */
  boolean isAtHome();

  /** Whether a statement needs the home, which is more than a prediction. */
  boolean needsHome();

  /** Whether it has made the writers of a table go home itself. */
  boolean leasesTables();

  /**
   * Whether its client has paused after a write at snapshot isolation, and so may rely on that
   * row's lock, while the table is leased or drained for other lockers.
   */
  boolean mayBlockLockers();

  /** Returns the replica for its next attempt, or null if any will do or the home is lost. */
  @Nullable ReplicaConnection findReplica();

  /**
   * Whether an attempt must not start on, or wait for, {@code replica} from {@link #findReplica}.
   */
  boolean hasLostHome(@Nullable ReplicaConnection replica);

  /** Whether it must leave {@code open} before {@code batch}, because of its replica or level. */
  boolean mustReplace(Batch batch, Attempt open, BooleanSupplier canMove);

  /** Must precede each Run of the last planned batch. Returns what it carries under the lease. */
  @Nullable HomeRequest prepareRun(ReplicaConnection replica, boolean isReplay);

  /** Follows the refusal of what it has done elsewhere. */
  void requireHome();

  /** Makes the client's retry, and later transactions of its kind, start at home. */
  void recordFailedMove();

  /** Follows the abort of an attempt of the current batch, which will run again. */
  void recordDiscardedRun();

  /** Whether a rollback must use {@link #rollBack}, because it may hold locks or have lost them. */
  boolean needsRollback();

  /**
   * Releases its locks. No request may be in flight. {@code callback} runs once, with the error
   * that the client must get if the locks were lost earlier.
   */
  void rollBack(Consumer<Optional<SqlError>> callback);

  /** Follows the end of the transaction. Idempotent. */
  void release();
}
