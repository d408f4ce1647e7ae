package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The parameters that start checkpoints, vacuums and analyses. All replicas apply the same writes,
 * so with equal thresholds they would all slow down at once, and routing could avoid none. Each
 * server therefore draws its own. See journal/postgres-server.md.
 */
final class MaintenanceSchedule {
  private MaintenanceSchedule() {}

  static Map<String, String> drawParameters(ClusterConfig cluster, RandomGenerator random) {
    Map<String, String> parameters = new LinkedHashMap<>();
    int maxWalMegabytes = cluster.get(PostgresSettings.MAX_WAL_SIZE_MB);
    parameters.put("max_wal_size", Math.round(maxWalMegabytes * random.nextDouble(0.7, 1)) + "MB");
    parameters.put("checkpoint_timeout", random.nextInt(600, 900) + "s");

    // Every update leaves a rolled-back row version on its origin, besides the applied one.
    parameters.put("autovacuum_naptime", random.nextInt(5, 10) + "s");
    parameters.put("autovacuum_vacuum_cost_limit", "1000");
    parameters.put("autovacuum_vacuum_scale_factor", drawFraction(random, 0.15, 0.25));
    parameters.put("autovacuum_vacuum_insert_scale_factor", drawFraction(random, 0.2, 0.4));
    // With this naptime, the default of 0.1 would analyze a busy table every few seconds.
    parameters.put("autovacuum_analyze_scale_factor", drawFraction(random, 0.25, 0.5));
    return parameters;
  }

  private static String drawFraction(RandomGenerator random, double minimum, double maximum) {
    return String.format(Locale.ROOT, "%.3f", random.nextDouble(minimum, maximum));
  }
}
