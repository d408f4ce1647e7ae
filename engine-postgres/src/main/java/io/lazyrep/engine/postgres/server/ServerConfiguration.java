package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The server parameters, which are passed on the command line so that no file can override them.
 */
final class ServerConfiguration {
  /** Connections for the applier, the monitor, analysis, snapshots and closing backends. */
  private static final int INTERNAL_CONNECTIONS = 40;

  /** The parameters that an attached server must have as {@link #createParameters} sets them. */
  private static final List<String> BINDING_PARAMETERS =
      List.of(
          "listen_addresses",
          "unix_socket_permissions",
          "fsync",
          "restart_after_crash",
          "max_prepared_transactions",
          "default_transaction_isolation",
          "default_transaction_read_only",
          "timezone",
          "datestyle",
          "track_functions",
          "log_replication_commands");

  /** What replication assumes of a server that initdb has configured, as pg_settings shows it. */
  private static final Map<String, String> ASSUMED_DEFAULTS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("full_page_writes", "on"),
              Map.entry("wal_level", "replica"),
              Map.entry("track_counts", "on"),
              Map.entry("autovacuum", "on"),
              Map.entry("session_replication_role", "origin"),
              Map.entry("standard_conforming_strings", "on"),
              Map.entry("synchronous_standby_names", ""),
              Map.entry("intervalstyle", "postgres"),
              Map.entry("default_text_search_config", "pg_catalog.english"),
              Map.entry("search_path", "\"$user\", public"),
              Map.entry("lc_messages", "C"),
              Map.entry("lc_monetary", "C"),
              Map.entry("lc_numeric", "C"),
              Map.entry("lc_time", "C")));

  /** Each open image holds one slot, and a closed one may take a moment to release it. */
  private static final int MIN_REPLICATION_SLOTS = 8;

  /**
   * The parameters of PostgreSQL 15 to 18 whose values the operator of an attached server chooses.
   * The categories of pg_settings are too coarse: most contain a parameter that the agent needs.
   */
  private static final Pattern OPERATOR_PARAMETER =
      Pattern.compile(
          """
          # Connections and files. The agent uses only the Unix socket.
          port | max_connections | (superuser_)?reserved_connections | unix_socket_group | bonjour(_name)?
          | tcp_\\w+ | ssl(_\\w+)? | krb_\\w+ | gss_accept_delegation | oauth_validator_libraries
          | authentication_timeout | client_connection_check_interval | md5_password_warnings
          | data_directory | (config|hba|ident|external_pid)_file | allow_alter_system

          # Resources. An exhausted one causes an error.
          | \\w+_buffers | (maintenance_|autovacuum_|logical_decoding_)?work_mem | hash_mem_multiplier
          | huge_pages | huge_page_size | (dynamic_)?shared_memory_type | min_dynamic_shared_memory
          | max_stack_depth | max_files_per_process | max_notify_queue_pages | temp_file_limit
          | bgwriter_\\w+ | backend_flush_after | (effective|maintenance)_io_concurrency | io_\\w+
          | file_(copy|extend)_method | max_worker_processes | max_parallel_\\w+
          | deadlock_timeout | max_locks_per_transaction | max_pred_locks_\\w+

          # Plans. Each client can set these too.
          | enable_\\w+ | geqo(_\\w+)? | \\w+_cost | jit | effective_cache_size | min_parallel_\\w+
          | parallel_leader_participation | (from|join)_collapse_limit | constraint_exclusion | plan_cache_mode
          | cursor_tuple_fraction | default_statistics_target | recursive_worktable_factor
          | synchronize_seqscans | gin_pending_list_limit

          # When and how fast vacuum runs, but not which row versions it may remove.
          | autovacuum_\\w+ | vacuum_cost_\\w+ | vacuum_(multixact_)?(freeze_min|freeze_table|failsafe)_age
          | vacuum_(buffer_usage_limit|truncate|max_eager_freeze_failure_rate)

          # WAL. The certifier log is the durable copy. Nothing may invalidate the slot of an image.
          | synchronous_commit | commit_(delay|siblings) | checkpoint_\\w+ | (min|max)_wal_size
          | wal_(compression|init_zero|recycle|log_hints|skip_threshold|sync_method|keep_size|writer_\\w+)
          | summarize_wal | wal_summary_keep_time | wal_decode_buffer_size | archive_\\w+
          | recovery_(prefetch|init_sync_method) | max_wal_senders | wal_sender_timeout | max_replication_slots
          | output_plugin_libraries | synchronized_standby_slots

          # These affect only standbys, archive recovery and subscribers.
          | hot_standby(_feedback)? | max_standby_\\w+ | primary_(conninfo|slot_name) | promote_trigger_file
          | wal_receiver_\\w+ | wal_retrieve_retry_interval | sync_replication_slots | restore_command
          | recovery_(end_command|min_apply_delay) | max_logical_replication_workers
          | max_sync_workers_per_subscription | max_active_replication_origins

          # Logging, without log_*_stats and debug_print_*, whose messages the agent requests and parses.
          | log_(?!\\w+_stats$)\\w+ | logging_collector | syslog_\\w+ | event_source | debug_pretty_print
          | application_name | cluster_name | update_process_title

          # Statistics that determine no result.
          | track_\\w+_timing | track_activity_query_size | track_commit_timestamp | compute_query_id
          | stats_fetch_consistency

          | (pg_stat_statements|pg_prewarm)\\..* | auto_explain\\.(?!log_level).*
          | lazyrep_internal\\.accepts_collation_versions
          """,
          Pattern.COMMENTS);

  /** A list of libraries that change no result. */
  private static final Pattern OPERATOR_LIBRARIES =
      Pattern.compile("(pg_stat_statements|auto_explain|pg_prewarm|\\$libdir/|[\\s,\"])*");

  /** The defaults that the server assigns at its start, which differ from {@code boot_val}. */
  private static final Map<String, String> STARTUP_DEFAULTS =
      Map.of("timezone_abbreviations", "Default", "client_encoding", "UTF8");

  /** The applier must be able to read every value that the origin of a writeset has read. */
  private static final int MIN_STACK_DEPTH_KB = 2048;

  /**
   * A parameter of a running server.
   *
   * @param isChanged whether the configuration gives it another value than its {@code boot_val}
   */
  record Parameter(String value, boolean isChanged) {}

  private ServerConfiguration() {}

  /** Returns a configuration file with which an attached server behaves like the agent's own. */
  static String formatSample(ClusterConfig cluster) {
    Map<String, String> parameters = createParameters(cluster);
    parameters.putAll(ASSUMED_DEFAULTS);
    return "# Written at each start of the agent. Edit a copy, and add unix_socket_directories to it.\n"
        + formatParameters(parameters);
  }

  /** Returns the content of each configuration file of a data directory, by its name. */
  static Map<String, String> createDefaultFiles() {
    return Map.of(
        "postgresql.conf", formatParameters(ASSUMED_DEFAULTS),
        "postgresql.auto.conf", "",
        "pg_hba.conf", "local all all trust\nlocal replication all trust\n",
        "pg_ident.conf", "");
  }

  private static String formatParameters(Map<String, String> parameters) {
    StringBuilder text = new StringBuilder();
    parameters.forEach(
        (name, value) -> text.append(name).append(" = '").append(value).append("'\n"));
    return text.toString();
  }

  /**
   * Every parameter of {@code server}, whose keys are lower-case names, must have the value that it
   * has on the agent's own server, unless it is known to change no result. The result is mutable.
   */
  static List<String> listProblems(
      ClusterConfig cluster, Map<String, Parameter> server, String socketDirectory) {
    Map<String, String> actual = new TreeMap<>();
    server.forEach((name, parameter) -> actual.put(name, parameter.value()));
    Map<String, String> parameters = createParameters(cluster);
    Map<String, String> expected = new TreeMap<>(ASSUMED_DEFAULTS);
    BINDING_PARAMETERS.forEach(name -> expected.put(name, parameters.get(name)));
    expected.put("unix_socket_directories", socketDirectory);
    expected.put("in_hot_standby", "off");
    List<String> problems = new ArrayList<>();
    expected.forEach(
        (name, value) -> {
          if (!value.equals(actual.get(name))) {
            problems.add("%s is \"%s\", expected \"%s\"".formatted(name, actual.get(name), value));
          }
        });
    new TreeMap<>(
            Map.of(
                "max_connections",
                cluster.get(PostgresSettings.MAX_CONNECTIONS) + INTERNAL_CONNECTIONS,
                "max_replication_slots",
                MIN_REPLICATION_SLOTS,
                "max_stack_depth",
                MIN_STACK_DEPTH_KB))
        .forEach(
            (name, minimum) -> {
              if (Integer.parseInt(actual.getOrDefault(name, "0")) < minimum) {
                problems.add(
                    "%s is %s, expected at least %d".formatted(name, actual.get(name), minimum));
              }
            });
    server.forEach(
        (name, parameter) -> {
          if (parameter.isChanged()
              && !expected.containsKey(name)
              && !isAccepted(name, parameter)) {
            problems.add("%s is \"%s\", expected its default".formatted(name, parameter.value()));
          }
        });
    return problems;
  }

  private static boolean isAccepted(String name, Parameter parameter) {
    if (name.endsWith("_preload_libraries")) {
      return OPERATOR_LIBRARIES.matcher(parameter.value()).matches();
    }
    return parameter.value().equals(STARTUP_DEFAULTS.get(name))
        || OPERATOR_PARAMETER.matcher(name).matches();
  }

  static Map<String, String> createParameters(ClusterConfig cluster) {
    Map<String, String> parameters = new LinkedHashMap<>();
    int clientConnections = cluster.get(PostgresSettings.MAX_CONNECTIONS);
    parameters.put("listen_addresses", "");
    parameters.put("unix_socket_permissions", "0700");
    parameters.put(
        "max_connections",
        Integer.toString(
            clientConnections
                + INTERNAL_CONNECTIONS
                + ChangeStreamRequest.MAX_CONNECTIONS
                + cluster.get(PostgresSettings.PREFETCH_CONNECTIONS)));
    parameters.put("shared_buffers", cluster.get(PostgresSettings.SHARED_BUFFERS_MB) + "MB");

    // The certifier log is the durable copy. A crash may lose commits but never consistency.
    parameters.put("fsync", "on");
    parameters.put("synchronous_commit", "off");
    // A crash can lower the applied version, so the agent must see it and start the server again.
    parameters.put("restart_after_crash", "off");
    parameters.put("max_prepared_transactions", "0");

    parameters.put("default_transaction_isolation", "repeatable read");
    parameters.put("default_transaction_read_only", "on");
    // Results must not depend on the machine that a replica runs on.
    parameters.put("timezone", "UTC");
    parameters.put("log_timezone", "UTC");
    parameters.put("datestyle", "ISO, MDY");

    parameters.put(
        "lazyrep_internal.accepts_collation_versions",
        cluster.get(PostgresSettings.ACCEPT_COLLATION_VERSIONS).toString());

    // With the default of 500 pages per second, backends write most of the pages that they evict.
    parameters.put("bgwriter_delay", "50ms");
    parameters.put("bgwriter_lru_maxpages", "1000");
    // The kernel merges repeated writes of a page only if it may delay them.
    parameters.put("bgwriter_flush_after", "0");

    parameters.put("jit", "off");
    parameters.put("update_process_title", "off");
    parameters.put("random_page_cost", "1.1");
    parameters.putAll(MaintenanceSchedule.drawParameters(cluster, new Random()));

    // Clients' errors are theirs. Logging them would store their data and fill the disk.
    parameters.put("log_min_messages", "log");
    parameters.put("log_min_error_statement", "panic");
    parameters.put("log_checkpoints", "off");
    // The call counts tell which functions with a locking clause a transaction has run.
    parameters.put("track_functions", "all");
    // capture.sql uses it to suspend the row triggers, so its reset value must be off.
    parameters.put("log_replication_commands", "off");
    return parameters;
  }
}
