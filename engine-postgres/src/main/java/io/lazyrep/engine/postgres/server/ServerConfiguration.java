package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.PostgresSettings;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The server parameters, which are passed on the command line so that no file can override them.
 */
final class ServerConfiguration {
  /** Connections for the applier, the monitor, analysis, snapshots and closing backends. */
  private static final int INTERNAL_CONNECTIONS = 40;

  private ServerConfiguration() {}

  static Map<String, String> createParameters(ClusterConfig cluster) {
    Map<String, String> parameters = new LinkedHashMap<>();
    int clientConnections = cluster.get(PostgresSettings.MAX_CONNECTIONS);
    parameters.put("listen_addresses", "");
    parameters.put("unix_socket_permissions", "0700");
    parameters.put("max_connections", Integer.toString(clientConnections + INTERNAL_CONNECTIONS));
    parameters.put("shared_buffers", cluster.get(PostgresSettings.SHARED_BUFFERS_MB) + "MB");

    // The certifier log is the durable copy. A crash may lose commits but never consistency.
    parameters.put("fsync", "on");
    parameters.put("synchronous_commit", "off");
    // A crash can lower the applied version, so the agent must see it and start the server again.
    parameters.put("restart_after_crash", "off");
    parameters.put("max_wal_size", cluster.get(PostgresSettings.MAX_WAL_SIZE_MB) + "MB");
    parameters.put("checkpoint_timeout", "15min");
    parameters.put("max_prepared_transactions", "0");

    parameters.put("default_transaction_isolation", "repeatable read");
    parameters.put("default_transaction_read_only", "on");
    // Results must not depend on the machine that a replica runs on.
    parameters.put("timezone", "UTC");
    parameters.put("log_timezone", "UTC");
    parameters.put("datestyle", "ISO, MDY");

    parameters.put("jit", "off");
    parameters.put("update_process_title", "off");
    parameters.put("random_page_cost", "1.1");
    // Every update leaves a rolled-back row version on its origin, besides the applied one.
    parameters.put("autovacuum_naptime", "5s");
    parameters.put("autovacuum_vacuum_cost_limit", "1000");

    // Clients' errors are theirs. Logging them would store their data and fill the disk.
    parameters.put("log_min_messages", "log");
    parameters.put("log_min_error_statement", "panic");
    parameters.put("log_checkpoints", "off");
    // capture.sql uses it to suspend the row triggers, so its reset value must be off.
    parameters.put("log_replication_commands", "off");
    return parameters;
  }
}
