package io.lazyrep.core.admin;

import java.util.Map;

/** Replies to {@link ReplicaAdminRequest}. */
public sealed interface ReplicaAdminResponse {
  /** Checksums by table name. */
  record Checksums(long version, Map<String, String> checksums) implements ReplicaAdminResponse {}

  record Accepted() implements ReplicaAdminResponse {}

  record Refused(String reason, long appliedVersion) implements ReplicaAdminResponse {}
}
