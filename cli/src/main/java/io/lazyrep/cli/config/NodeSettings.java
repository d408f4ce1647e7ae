package io.lazyrep.cli.config;

import io.lazyrep.core.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings that apply to every role. */
public final class NodeSettings {
  public static final Setting<Duration> DRAIN_TIMEOUT =
      Setting.ofMillis(
          "node.drain_timeout_ms",
          5000,
          "How long a dispatcher or replica lets open transactions finish after SIGTERM.");

  public static final Setting<Boolean> PIN_LOCAL_CORES =
      Setting.ofBoolean(
          "node.pin_local_cores",
          true,
          "Whether a local cluster of 8 or more replicas divides a machine of 24 or more cores among its nodes.");

  static final List<Setting<?>> ALL = List.of(PIN_LOCAL_CORES, DRAIN_TIMEOUT);

  private NodeSettings() {}
}
