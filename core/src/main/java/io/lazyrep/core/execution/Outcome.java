package io.lazyrep.core.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.writeset.Writeset;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a list of operations ended. */
public sealed interface Outcome {
  /**
   * All succeeded, and the transaction is open.
   *
   * @param hasEffects false if it has only read so far, so that a rollback equals a commit
   * @param preview what a finish without further operations would return, if the engine knows that
   *     it would do nothing else. The dispatcher may abort the attempt and use this instead.
   * @param idleTimeout the value of {@code idle_in_transaction_session_timeout}, or null if the
   *     dispatcher can derive it from the statements
   */
  record Open(boolean hasEffects, @Nullable Finished preview, @Nullable String idleTimeout)
      implements Outcome {
    /** Below the size at which the memory of a request counts against the node's budget. */
    public static final int MAX_PREVIEW_BYTES = 24 << 10;

    public Open(boolean hasEffects) {
      this(hasEffects, null);
    }

    public Open(boolean hasEffects, @Nullable Finished preview) {
      this(hasEffects, preview, null);
    }
  }

  /** The last operation started or continued {@code COPY FROM STDIN}. It needs more data. */
  record CopyIn() implements Outcome {}

  /**
   * An operation failed, and the later ones were skipped. If {@code finish} was requested, the
   * transaction has ended. Otherwise it is in the failed state until {@code ROLLBACK TO} or abort.
   *
   * @param operationIndex the size of the list if a deferred check failed at the finish
   * @param errorResponse the complete ErrorResponse message
   */
  record Failed(int operationIndex, String sqlState, byte[] errorResponse) implements Outcome {}

  /**
   * The replica ended the whole transaction: it blocked the applier, exceeded a limit, was
   * cancelled before it started, or the engine failed. Codes 40001 and 57P03 allow a retry.
   */
  record Aborted(SqlError error) implements Outcome {
    /** The replica has lost the attempt, or the engine's process that ran it. */
    public static final SqlError REPLICA_FAILED =
        SqlError.of(
            SqlError.SERIALIZATION_FAILURE,
            "the transaction was aborted because its replica failed");
  }

  /** The reply to a RollBack under the lease, if the attempt has had its locks until then. */
  record RolledBack() implements Outcome {}

  /** The request cannot run under the lease as it was planned. It has produced no output. */
  record LeaseRefused(Reason reason) implements Outcome {
    /** What the dispatcher must correct. */
    public enum Reason {
      /** The replica does not hold the request's epoch. The attempt has ended. */
      NOT_HOME,
      /** The schema has changed since the analysis. Nothing has run, and the attempt continues. */
      OUTDATED_ANALYSIS,
      /** It has used a table outside its footprint. The attempt has ended. */
      FOOTPRINT_MISS
    }
  }

  /** The temporary tables or held cursors of a pinned session are gone. The session must end. */
  record SessionLost(String reason) implements Outcome {}

  /**
   * The transaction ran to its end, and the replica has kept none of its replicated writes.
   *
   * @param writeset what must be certified, or null if it has committed by having no effect
   * @param settings the session's settings if it commits, or null if they are unchanged
   * @param isPinned whether the session has state on this replica if it commits
   * @param awaitsVerdict whether the attempt continues until {@code Resolve} or {@code Abort}
   */
  record Finished(
      @Nullable Writeset writeset,
      @Nullable Map<String, String> settings,
      boolean isPinned,
      boolean awaitsVerdict)
      implements Outcome {}
}
