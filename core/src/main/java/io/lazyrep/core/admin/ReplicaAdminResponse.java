package io.lazyrep.core.admin;

import io.lazyrep.core.backup.TableChecksums;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replies to {@link ReplicaAdminRequest}. */
public sealed interface ReplicaAdminResponse {
  record Checksums(long version, TableChecksums checksums) implements ReplicaAdminResponse {}

  record Accepted() implements ReplicaAdminResponse {}

  record Refused(String reason, long appliedVersion) implements ReplicaAdminResponse {}

  /**
   * @param failure null unless apply is stopped before a writeset that has failed
   * @param skippedVersions those that the replica has omitted since its process started
   */
  record ApplyState(
      long appliedVersion,
      boolean isServing,
      @Nullable ApplyFailure failure,
      List<Long> skippedVersions)
      implements ReplicaAdminResponse {}
}
