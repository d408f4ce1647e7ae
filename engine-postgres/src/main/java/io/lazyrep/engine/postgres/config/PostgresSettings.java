package io.lazyrep.engine.postgres.config;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.ListedExtensions;
import io.lazyrep.core.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the PostgreSQL engine. */
public final class PostgresSettings {
  /** The server reserves a connection for each lane. */
  private static final int LANE_LIMIT = 8;

  public static final Setting<String> BIN_DIRECTORY =
      Setting.ofString(
          "postgres.bin_directory",
          "",
          "The directory of the postgres and initdb programs. Empty selects the one on PATH, or"
              + " else the newest installed version.");

  public static final Setting<Integer> SHARED_BUFFERS_MB =
      Setting.ofInt(
          "postgres.shared_buffers_mb",
          512,
          16,
          "The server's buffer cache. Only the part that holds data uses memory.");

  public static final Setting<Integer> MAX_WAL_SIZE_MB =
      Setting.ofInt(
          "postgres.max_wal_size_mb",
          1024,
          64,
          "The write-ahead log size that starts a checkpoint. It bounds crash recovery. Each replica"
              + " uses a random 70 to 100% of it, so that they checkpoint at different times.");

  public static final Setting<Integer> MAX_BACKUP_WAL_MB =
      Setting.ofInt(
          "postgres.max_backup_wal_mb",
          1 << 20,
          64,
          "The write-ahead log that a replica retains while the receiver of a base backup or rebuild"
              + " has not copied it. The copy fails above this size, or above the free disk space.");

  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
          "postgres.max_connections",
          200,
          4,
          "The limit of open client transactions plus pinned sessions on one replica.");

  public static final Setting<Integer> ACTIVE_CONNECTIONS =
      Setting.ofInt(
          "postgres.active_connections",
          16,
          1,
          "The number of short statements that a replica runs at once before it queues others.");

  public static final Setting<Integer> SHARING_THRESHOLD =
      Setting.ofInt(
          "postgres.sharing_threshold",
          500,
          0,
          "The updates and interactive transactions per second above which a replica runs short"
              + " statements of many sessions on one connection. 0 does so at any load.");

  public static final Setting<Integer> LARGE_TRANSACTION_KB =
      Setting.ofInt(
          "postgres.large_transaction_kb",
          1024,
          1,
          "A transaction whose changed rows exceed this size, with 64 bytes more for each, is applied"
              + " on a connection of its own before it commits.");
  public static final Setting<Integer> LARGE_DDL_KB =
      Setting.ofInt(
          "postgres.large_ddl_kb",
          8192,
          0,
          "A schema change that reads more table data than this for rewrites, validations and index"
              + " builds, with 256 kB more for each statement, is applied like a large transaction.");
  public static final Setting<Integer> LARGE_TRANSFER_MB =
      Setting.ofInt(
          "postgres.large_transfer_mb_per_second",
          8,
          1,
          "The fastest rate at which a large transaction is logged while others commit. The leader"
              + " sends that much compressed data to each replica.");
  public static final Setting<Duration> CONNECTION_WAIT_TIMEOUT =
      Setting.ofMillis(
          "postgres.connection_wait_timeout_ms",
          5_000,
          "How long a transaction waits for a connection of its replica before it gets 57P03.");

  public static final Setting<Duration> MAX_TRANSACTION_AGE =
      Setting.ofMillis(
          "postgres.max_transaction_age_ms",
          1_800_000,
          "The age at which a transaction is aborted with 25P04. An old snapshot slows its replica down."
              + " VACUUM and pg_dump are exempt.");

  public static final Setting<Duration> RESPONSE_TIMEOUT =
      Setting.ofMillis(
          "postgres.response_timeout_ms",
          10_000,
          "How long the server may ignore a probe or a new connection before it is restarted.");

  public static final Setting<Integer> FILLFACTOR =
      Setting.ofInt(
          "postgres.fillfactor",
          80,
          10,
          "The fillfactor of a new table that names none. Free space makes updates cheaper to apply. At 100 or more, tables keep PostgreSQL's default.");

  public static final Setting<Integer> PREFETCH_CONNECTIONS =
      Setting.ofInt(
          "postgres.prefetch_connections",
          16,
          0,
          "The connections that read the pages of queued writesets while apply waits for the disk. 0 disables prefetching.");

  public static final Setting<Integer> PREFETCH_THRESHOLD_US =
      Setting.ofInt(
          "postgres.prefetch_threshold_us",
          10,
          0,
          "The read time per changed row, in microseconds, above which a replica prefetches. 0 prefetches always.");

  public static final Setting<Integer> MAX_APPLY_LANES =
      new Setting<>(
          "postgres.max_apply_lanes",
          0,
          PostgresSettings::parseLaneCount,
          "The most connections that apply a backlog in parallel, up to 8. 1 applies serially, and 0 means three quarters of the cores, or 1 on up to 4 cores.");

  public static final Setting<Integer> WRITESETS_PER_LANE =
      Setting.ofInt(
          "postgres.writesets_per_lane",
          32,
          0,
          "During a backlog, a batch gets one apply connection for each multiple of this number of writesets. Smaller lanes cost more CPU. 0 always uses the maximum.");

  public static final Setting<String> ATTACHED_REPLICAS =
      Setting.ofString(
          "postgres.attached_replicas",
          "",
          "The comma-separated ids of the replicas whose server the operator runs. The others run their own.");

  public static final Setting<String> COLLATION =
      new Setting<>(
          "postgres.collation",
          "",
          PostgresSettings::parseCollation,
          "The default collation: a locale of the C library such as en_US.UTF-8, or icu:LOCALE, or builtin:LOCALE. Empty means C, or that of an imported or restored database. It cannot change later.");

  public static final Setting<String> CTYPE =
      Setting.ofString(
          "postgres.ctype",
          "",
          "The C library's locale for letters and their case. Empty means postgres.collation if that is such a locale other than C, and otherwise C.UTF-8.");

  public static final Setting<Boolean> ACCEPT_COLLATION_VERSIONS =
      Setting.ofBoolean(
          "postgres.accept_collation_versions",
          false,
          "Lets a replica rebuild its indexes after its collation library has changed, and suspends the comparison of versions. Set it only during such an upgrade.");

  public static final List<Setting<?>> ALL =
      List.of(
          ATTACHED_REPLICAS,
          FILLFACTOR,
          COLLATION,
          CTYPE,
          ACCEPT_COLLATION_VERSIONS,
          BIN_DIRECTORY,
          ListedExtensions.SETTING,
          SHARED_BUFFERS_MB,
          MAX_WAL_SIZE_MB,
          MAX_BACKUP_WAL_MB,
          MAX_CONNECTIONS,
          ACTIVE_CONNECTIONS,
          SHARING_THRESHOLD,
          MAX_APPLY_LANES,
          WRITESETS_PER_LANE,
          PREFETCH_CONNECTIONS,
          PREFETCH_THRESHOLD_US,
          LARGE_TRANSACTION_KB,
          LARGE_TRANSFER_MB,
          LARGE_DDL_KB,
          CONNECTION_WAIT_TIMEOUT,
          MAX_TRANSACTION_AGE,
          RESPONSE_TIMEOUT);

  private PostgresSettings() {}

  /** Resolves {@link #MAX_APPLY_LANES} for this machine. */
  public static int getMaxApplyWorkers(ClusterConfig cluster) {
    int configured = cluster.get(MAX_APPLY_LANES);
    int coreCount = Runtime.getRuntime().availableProcessors();
    // Few cores run out before one connection does, and lanes cost CPU: journal/parallel-apply.md.
    return configured > 0
        ? configured
        : coreCount <= 4 ? 1 : Math.min(LANE_LIMIT, coreCount * 3 / 4);
  }

  private static int parseLaneCount(String text) {
    if (!text.matches("[0-9]") || Integer.parseInt(text) > LANE_LIMIT) {
      throw new IllegalArgumentException(
          "expected an integer from 0 to " + LANE_LIMIT + ", got \"" + text + "\"");
    }
    return Integer.parseInt(text);
  }

  private static String parseCollation(String text) {
    if (!text.matches("((icu|builtin):[^:]+)|[^:]*")) {
      throw new IllegalArgumentException(
          "expected LOCALE, icu:LOCALE or builtin:LOCALE, got \"" + text + "\"");
    }
    return text;
  }
}
