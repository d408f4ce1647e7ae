package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.PostgresSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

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

  private ServerConfiguration() {}

  /** Returns a configuration file with which an attached server behaves like the agent's own. */
  static String formatSample(ClusterConfig cluster) {
    Map<String, String> parameters = createParameters(cluster);
    parameters.putAll(ASSUMED_DEFAULTS);
    StringBuilder text =
        new StringBuilder(
            "# Written at each start of the agent. Edit a copy, and add unix_socket_directories to it.\n");
    parameters.forEach(
        (name, value) -> text.append(name).append(" = '").append(value).append("'\n"));
    return text.toString();
  }

  /** {@code actual} holds the values in pg_settings by lower-case name. The result is mutable. */
  static List<String> listProblems(
      ClusterConfig cluster, Map<String, String> actual, String socketDirectory) {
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
                MIN_REPLICATION_SLOTS))
        .forEach(
            (name, minimum) -> {
              if (Integer.parseInt(actual.getOrDefault(name, "0")) < minimum) {
                problems.add(
                    "%s is %s, expected at least %d".formatted(name, actual.get(name), minimum));
              }
            });
    return problems;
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
