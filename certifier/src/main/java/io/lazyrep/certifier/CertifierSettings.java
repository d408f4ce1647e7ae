package io.lazyrep.certifier;

import io.lazyrep.certifier.consensus.ConsensusSettings;
import io.lazyrep.core.config.Setting;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The settings of certifier nodes. */
public final class CertifierSettings {
  /** The window is evicted in this many steps. */
  public static final int WINDOW_GENERATIONS = 16;

  public static final Setting<Integer> WINDOW_KEYS =
      Setting.ofInt(
          "certifier.window_keys",
          3_145_000,
          256,
          "How many conflict keys the certifier remembers, at 27 bytes each, with a quarter as many"
              + " transaction ids. Older keys are kept as ranges.");

  public static final Setting<Duration> LOCK_LEASE =
      Setting.ofMillis(
          "certifier.lock_lease_ms",
          3000,
          "How long a dispatcher may be silent before its sessions lose their locks.");

  public static final Setting<Integer> SNAPSHOT_INTERVAL_KB =
      Setting.ofInt(
          "certifier.snapshot_interval_kb",
          128 << 10,
          1,
          "How much the Raft log grows between snapshots. A restart replays up to this much.");

  public static final Setting<Integer> SEGMENT_KB =
      Setting.ofInt("certifier.segment_kb", 32 << 10, 1, "The size of a file of the writeset log.");

  public static final Setting<Integer> STREAM_MEMORY_KB =
      Setting.ofInt(
          "certifier.stream_memory_kb",
          16 << 10,
          0,
          "How much of the writeset log is streamed from memory instead of from disk.");

  public static final Setting<Integer> REPLICAS_PER_SENDER =
      Setting.ofInt(
          "certifier.replicas_per_sender",
          8,
          1,
          "How many replicas share a thread that sends the writeset stream. At most half of the"
              + " cores get such a thread.");

  public static final Setting<Duration> LOG_RETENTION =
      Setting.ofMillis(
          "certifier.log_retention_ms",
          Duration.ofHours(2).toMillis(),
          "How long a writeset stays in the log although a backup covers it, so that a replica that"
              + " was down for less needs no rebuild. Such writesets get at most half of the free space.");

  public static final Setting<Integer> LOG_RETENTION_KB =
      Setting.ofInt(
          "certifier.log_retention_kb",
          -1,
          -1,
          "Unless it is -1, this size of the log is retained instead of certifier.log_retention_ms.");

  public static final Setting<Integer> MIN_FREE_DISK_MB =
      Setting.ofInt(
          "certifier.min_free_disk_mb",
          1024,
          0,
          "Updates are refused while fewer than a majority of certifiers have this much free disk"
              + " space, beside the room for the next base backup.");

  public static final Setting<Integer> BACKUP_INTERVAL_KB =
      Setting.ofInt(
          "backup.interval_kb",
          1 << 20,
          1,
          "A base backup starts when the writeset log has grown by this much since the last one.");

  public static final Setting<Integer> BACKUP_INTERVAL_PERCENT =
      Setting.ofInt(
          "backup.interval_percent",
          50,
          0,
          "The log must also have grown by this percentage of the last backup's size.");

  public static final Setting<Integer> BACKUP_RATE_MB =
      Setting.ofInt(
          "backup.rate_mb_per_second",
          0,
          0,
          "The fastest rate at which a certifier copies a new backup. With 0, it is 32 while"
              + " transactions commit, and otherwise unlimited. Rebuilds are not limited.");

  public static final List<Setting<?>> ALL =
      Stream.<Setting<?>>concat(
              Stream.of(
                  WINDOW_KEYS,
                  LOCK_LEASE,
                  SNAPSHOT_INTERVAL_KB,
                  SEGMENT_KB,
                  STREAM_MEMORY_KB,
                  REPLICAS_PER_SENDER,
                  LOG_RETENTION,
                  LOG_RETENTION_KB,
                  MIN_FREE_DISK_MB,
                  BACKUP_INTERVAL_KB,
                  BACKUP_INTERVAL_PERCENT,
                  BACKUP_RATE_MB),
              ConsensusSettings.ALL.stream())
          .toList();

  private CertifierSettings() {}
}
