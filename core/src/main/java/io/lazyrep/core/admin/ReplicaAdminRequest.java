package io.lazyrep.core.admin;

import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.runtime.Protocol;

/** Operator commands for a replica. Each gets one {@link ReplicaAdminResponse}. */
public sealed interface ReplicaAdminRequest {
  Protocol<ReplicaAdminRequest, ReplicaAdminResponse> PROTOCOL =
      new Protocol<>("replica-admin", ReplicaAdminRequest.class, ReplicaAdminResponse.class);

  /**
   * Computes the table checksums at exactly {@code version}, without delaying apply for longer than
   * it takes to open a snapshot. It is refused if the replica is past that version, or has not
   * reached it after {@code timeoutMs}.
   */
  record ComputeChecksums(long version, long timeoutMs, ChecksumPlan plan)
      implements ReplicaAdminRequest {}

  /**
   * Stops apply before the first writeset that changes {@code table} ({@code schema.name}), until
   * the link closes. It simulates a lagging replica.
   */
  record HoldApply(String table) implements ReplicaAdminRequest {}

  /** Takes the replica out of service, and replaces its data with a peer's or a backup. */
  record Rebuild(String reason) implements ReplicaAdminRequest {}

  /**
   * Asks for a {@link ReplicaAdminResponse.ApplyState}. A lazy replica then stays current for 10 s.
   */
  record ReadApplyState() implements ReplicaAdminRequest {}
}
