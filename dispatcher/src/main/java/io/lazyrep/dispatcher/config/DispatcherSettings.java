package io.lazyrep.dispatcher.config;

import io.lazyrep.core.changestream.SlotClient;
import io.lazyrep.core.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of a dispatcher. */
public final class DispatcherSettings {
  public static final Setting<Integer> EVENT_LOOPS =
      Setting.ofInt(
          "dispatcher.event_loops",
          0,
          0,
          "Threads that serve clients. 0 chooses from the core count.");
  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
          "dispatcher.max_connections",
          20_000,
          1,
          "Authenticated client connections. Further clients get 53300.");
  public static final Setting<Integer> MAX_UNAUTHENTICATED_CONNECTIONS =
      Setting.ofInt(
          "dispatcher.max_unauthenticated_connections",
          4096,
          1,
          "Connections of each event loop that have not authenticated. A further one closes the oldest.");
  public static final Setting<Duration> AUTHENTICATION_TIMEOUT =
      Setting.ofMillis(
          "dispatcher.authentication_timeout_ms",
          30_000,
          "The time that a new connection has to authenticate.");
  public static final Setting<Integer> MAX_MESSAGE_BYTES =
      Setting.ofInt(
          "dispatcher.max_message_bytes",
          64 << 20,
          1024,
          "The largest statement, parameter list or COPY message that a client may send.");
  public static final Setting<Duration> START_TIMEOUT =
      Setting.ofMillis(
          "dispatcher.start_timeout_ms",
          5_000,
          "How long a transaction waits for a certifier quorum and a fresh replica before it gets 57P03. It also limits automatic retries.");
  public static final Setting<Duration> COMMIT_TIMEOUT =
      Setting.ofMillis(
          "dispatcher.commit_timeout_ms",
          10_000,
          "How long a commit waits for its verdict before it gets 08007.");
  public static final Setting<Duration> REPLICA_TIMEOUT =
      Setting.ofMillis(
          "dispatcher.replica_timeout_ms",
          1_000,
          "How long an open transaction waits for a silent replica before it gets 40001. A transaction that has run for longer waits longer.");
  public static final Setting<Duration> TARGET_LAG =
      Setting.ofMillis(
          "dispatcher.target_lag_ms",
          20,
          "The apply lag of the serving replicas above which updates are delayed. It is at least five round trips to the certifiers, and between hosts twenty, up to 60 ms.");
  public static final Setting<Duration> ADMISSION_TIMEOUT =
      Setting.ofMillis(
          "dispatcher.admission_timeout_ms",
          1_000,
          "How long an update is delayed by apply lag before it gets 57P03.");

  public static final Setting<Integer> OLD_SNAPSHOT_VERSIONS =
      Setting.ofInt(
          "dispatcher.old_snapshot_versions",
          20_000,
          0,
          "The number of commits after which an open transaction reserves its replica, so that other traffic avoids it. 0 reserves none.");

  public static final Setting<Boolean> CONTENTION_CONTROL =
      Setting.ofBoolean(
          "dispatcher.contention_control",
          true,
          "Whether the losers of a conflict queue for its row, and transactions that keep conflicting run on the home replica or commit in groups.");

  public static final Setting<Integer> RESULT_CACHE_MB =
      Setting.ofInt(
          "dispatcher.result_cache_mb",
          32,
          0,
          "Memory for results of reads, which are reused while their rows are unchanged. 0 disables it.");

  public static final Setting<Integer> ROW_CACHE_MB =
      Setting.ofInt(
          "dispatcher.row_cache_mb",
          128,
          0,
          "Memory outside the heap for frequently read rows, which are kept current from the writesets. At most a quarter of the heap's limit is used. 0 disables it.");

  public static final List<Setting<?>> ALL =
      List.of(
          RESULT_CACHE_MB,
          ROW_CACHE_MB,
          CONTENTION_CONTROL,
          EVENT_LOOPS,
          OLD_SNAPSHOT_VERSIONS,
          MAX_CONNECTIONS,
          MAX_UNAUTHENTICATED_CONNECTIONS,
          AUTHENTICATION_TIMEOUT,
          MAX_MESSAGE_BYTES,
          START_TIMEOUT,
          COMMIT_TIMEOUT,
          REPLICA_TIMEOUT,
          TARGET_LAG,
          SlotClient.RETENTION,
          ADMISSION_TIMEOUT);

  private DispatcherSettings() {}
}
