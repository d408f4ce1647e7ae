package io.lazyrep.dispatcher.changestream;

import java.util.List;

/** A command of PostgreSQL's replication protocol. */
public sealed interface ReplicationCommand {
  record IdentifySystem() implements ReplicationCommand {}

  /** What becomes of the snapshot at which a new slot starts. */
  enum SnapshotAction {
    EXPORT,
    USE,
    NOTHING
  }

  record CreateSlot(String slot, String plugin, boolean isTemporary, SnapshotAction snapshotAction)
      implements ReplicationCommand {}

  /** Changes nothing: every slot survives a failover, and none has two-phase decoding. */
  record AlterSlot(String slot) implements ReplicationCommand {}

  record DropSlot(String slot, boolean waits) implements ReplicationCommand {}

  record StartReplication(String slot, long startLsn, List<String> publications, boolean isBinary)
      implements ReplicationCommand {}
}
