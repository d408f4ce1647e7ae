package io.lazyrep.certifier.consensus;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's access to the replicated log. Methods are called on the state machine's reactor,
 * unless they state otherwise.
 */
public interface Consensus extends AutoCloseable {
  /** Stands for "no term". Real terms start at 0, and leaders' terms at 1. */
  long NO_TERM = -1;

  /** The most proposals that the caller may have undelivered. */
  int MAX_PENDING_PROPOSALS = 256;

  /**
   * Appends {@code data}, which must not be empty or be modified afterwards. It has no effect
   * unless this node is between {@link StateMachine#onLeaderStart} and {@link
   * StateMachine#onLeaderStop}. Proposals are delivered in order. Those still undelivered at {@code
   * onLeaderStop} may or may not be delivered later.
   */
  void propose(byte[] data);

  /**
   * The leader's half of a one-round-trip read barrier. Calls {@code onApplied} with the leader's
   * term once the state machine has applied every entry that is committed now, possibly before
   * returning, or with {@link #NO_TERM} if this node is not the leader.
   *
   * <p>This node may have been deposed. Its state is linearizable for a reader only if a majority
   * of the nodes, which may include this one, return a {@link #getConfirmedTerm} from 0 to that
   * term after the read began.
   */
  void awaitCommitIndex(LongConsumer onApplied);

  /**
   * Returns the highest term that this node may have voted or acknowledged entries in, or {@link
   * #NO_TERM} while it is unconfirmed. One volatile read, from any thread.
   */
  long getConfirmedTerm();

  /**
   * Requests a call of {@link StateMachine#saveSnapshot}, after which the log is truncated. {@code
   * onCompletion} receives whether a snapshot was saved.
   */
  void requestSnapshot(Consumer<Boolean> onCompletion);

  /**
   * Suspends or resumes the calls to the state machine. Once 80 MiB are undelivered, a follower
   * stops accepting entries.
   */
  void setDeliveryPaused(boolean isPaused);

  /**
   * Asks {@code successorId} to start an election at once, if this node leads. It can win only with
   * the whole log, so the caller stops proposing first. The request may have no effect.
   */
  void transferLeadership(String successorId);

  /** Returns the node that this one believes to lead. From any thread; does not block. */
  @Nullable String getLeaderId();

  /**
   * Returns why this node is not a voter that has caught up with a leader, or null if it is. From
   * any thread; does not block.
   */
  @Nullable String getRecoveryDetail();

  /**
   * Whether the state machine has reached a leader's commit index since the log was opened. From
   * any thread.
   */
  boolean hasCaughtUp();

  /** Makes the node fall silent, and stop leading, until it has reopened its log. */
  void reportFailure(Throwable cause);

  /** Blocks until the log is closed. Must not be called on the reactor. */
  @Override
  void close();
}
