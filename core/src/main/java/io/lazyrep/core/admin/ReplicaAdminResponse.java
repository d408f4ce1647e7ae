package io.lazyrep.core.admin;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replies to {@link ReplicaAdminRequest}. */
public sealed interface ReplicaAdminResponse {
  /** Checksums by table name. */
  record Checksums(long version, Map<String, String> checksums) implements ReplicaAdminResponse {}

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
