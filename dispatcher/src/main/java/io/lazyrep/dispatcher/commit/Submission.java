package io.lazyrep.dispatcher.commit;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Verdict;

/**
 * Submits one writeset, and ends with its verdict or with an unknown outcome, never with a guess.
 */
public interface Submission {
  /** Gets exactly one call. */
  interface Listener {
    void onCommitted();

    void onAborted(Verdict.Aborted abort);

    /** There is no verdict. {@code UnreportedCommits} tells whether it can still commit. */
    void onUnresolved(SqlError error);
  }

  void submit();

  /** Must be called periodically. */
  void check(long nowNanos);

  /** Follows the loss of the client. */
  void abandon();

  /** Returns 0 unless it has committed. */
  long getCommittedVersion();

  /** The limit of each wait for a verdict, and of the local commit that follows it. */
  long getTimeoutNanos();
}
