package io.lazyrep.certifier.consensus;

import io.lazyrep.core.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the certifiers' replicated log. */
public final class ConsensusSettings {
  public static final Setting<Integer> ELECTION_TIMEOUT_MS =
      Setting.ofInt(
          "certifier.election_timeout_ms",
          500,
          100,
          "How long the leader may be silent before another certifier replaces it. Keep it above"
              + " four fsyncs plus two round trips.");

  public static final Setting<String> SHARED_MEMORY_DIRECTORY =
      Setting.ofString(
          "certifier.shared_memory_directory",
          "/dev/shm",
          "A tmpfs directory in which a certifier records what it has acknowledged, so that after"
              + " a process restart any majority that includes it can commit.");

  public static final Setting<Duration> SHARED_MEMORY_LIFETIME =
      Setting.ofMillis(
          "certifier.shared_memory_lifetime_ms",
          30_000,
          "With 0, that record is never trusted, and each restart counts as a reboot. With any"
              + " other value, it does not expire.");

  public static final Setting<Integer> SCRUB_INTERVAL_MS =
      Setting.ofInt(
          "certifier.scrub_interval_ms",
          10_000,
          1,
          "How often a certifier verifies the next file of its Raft log, snapshot and writeset log.");
  public static final List<Setting<?>> ALL =
      List.of(
          ELECTION_TIMEOUT_MS, SCRUB_INTERVAL_MS, SHARED_MEMORY_DIRECTORY, SHARED_MEMORY_LIFETIME);

  private ConsensusSettings() {}
}
