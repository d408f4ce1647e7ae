package io.lazyrep.core.execution;

/**
 * Asks a replica to take an index command with {@code CONCURRENTLY} up to {@code phase}. It is
 * repeated until the answer is final. A replica discards a change that is no longer asked for.
 *
 * @param changeId lower-case hexadecimal digits, unique in the cluster
 * @param isClusterBusy whether a build should use only one core
 * @param indexId the object id of a new index, or 0 for another command
 */
public record IndexChangeRequest(
    String changeId,
    Phase phase,
    SessionState state,
    Statement statement,
    boolean isClusterBusy,
    long indexId) {
  /** Each phase up to {@link #DRAIN} includes the earlier ones. */
  public enum Phase {
    /** Check the statement, and build a pending index beside the writers. */
    BUILD,
    /** Make new writesets of the table compatible with the schema after the change. */
    ENFORCE,
    /** Wait for the transactions that may be older than a writeset that is not compatible. */
    DRAIN,
    /** The change has committed, or never will. Remove its pending indexes. */
    END,
    /** The commit is running. Keep the change if it exists, and start nothing. */
    RENEW
  }
}
