package io.lazyrep.core.admin;

import org.jspecify.annotations.Nullable;

/**
 * What a node reports about itself.
 *
 * @param isUp whether it has caught up and serves
 * @param detail why it is not up, with progress; otherwise a remark, or empty
 * @param appliedVersion of a replica or a certifier
 * @param enginePid the postmaster of a PostgreSQL replica
 */
public record NodeStatus(
    boolean isUp,
    String detail,
    boolean isLeader,
    @Nullable Long appliedVersion,
    @Nullable Long enginePid) {
  /** Precedes the cause in {@code detail} if a replica has no problem other than failing calls. */
  public static final String CALL_FAILURE_PREFIX = "sequence and advisory lock calls fail: ";

  /** Precedes their names in {@code detail} if a replica that is up has invalid indexes. */
  public static final String INVALID_INDEXES_PREFIX = "invalid indexes: ";

  /** Whether a replica serves and applies versions, even if a call failure makes it not up. */
  public boolean canComputeChecksums() {
    return isUp || detail.contains(CALL_FAILURE_PREFIX);
  }
}
