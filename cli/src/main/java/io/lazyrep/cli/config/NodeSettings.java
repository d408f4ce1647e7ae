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

  static final List<Setting<?>> ALL = List.of(DRAIN_TIMEOUT);

  private NodeSettings() {}
}
