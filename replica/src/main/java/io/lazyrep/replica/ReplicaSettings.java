package io.lazyrep.replica;

import io.lazyrep.core.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the replica agent. */
public final class ReplicaSettings {
  public static final Setting<Duration> APPLY_INTERVAL =
      Setting.ofMillis(
          "replica.apply_interval_ms",
          2,
          "The least time between two apply batches while no transaction waits for them.");

  public static final Setting<Duration> IDLE_APPLY_INTERVAL =
      Setting.ofMillis(
          "replica.idle_apply_interval_ms",
          150,
          "The same interval on a replica that gets no transactions. Larger batches cost less CPU.");

  public static final Setting<Boolean> SHARED_HEARTBEAT_PACKETS =
      Setting.ofBoolean(
          "replica.shared_heartbeat_packets",
          true,
          "Whether a heartbeat on a busy link waits for the next response, to save a packet.");

  public static final List<Setting<?>> ALL =
      List.of(APPLY_INTERVAL, IDLE_APPLY_INTERVAL, SHARED_HEARTBEAT_PACKETS);

  private ReplicaSettings() {}
}
