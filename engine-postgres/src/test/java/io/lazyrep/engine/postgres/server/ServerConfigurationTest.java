package io.lazyrep.engine.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerConfigurationTest {
  private final ClusterConfig cluster =
      TestPostgres.createCluster(Map.of(PostgresSettings.MAX_WAL_SIZE_MB.key(), "1000"));

  @Test
  void givesServersDifferentMaintenanceThresholds() {
    List<Map<String, String>> servers =
        Stream.generate(() -> ServerConfiguration.createParameters(cluster)).limit(100).toList();
    for (String name :
        List.of(
            "max_wal_size",
            "checkpoint_timeout",
            "autovacuum_naptime",
            "autovacuum_vacuum_scale_factor",
            "autovacuum_vacuum_insert_scale_factor",
            "autovacuum_analyze_scale_factor")) {
      assertThat(servers.stream().map(parameters -> parameters.get(name)).distinct())
          .as(name)
          .hasSizeGreaterThan(1);
    }
    assertThat(servers)
        .map(parameters -> Integer.parseInt(parameters.get("max_wal_size").replace("MB", "")))
        .allSatisfy(megabytes -> assertThat(megabytes).isBetween(700, 1000));
  }

  @Test
  void detectsWhichValuesTheServerAccepts() throws Exception {
    PostgresInstallation installation = PostgresInstallation.locate(cluster);
    assertThat(installation.acceptsParameter("wal_compression", "pglz")).isTrue();
    assertThat(installation.acceptsParameter("wal_compression", "unknown")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "track_activities",
        "auto_explain.log_level",
        "old_snapshot_threshold",
        "vacuum_defer_cleanup_age",
        "log_parser_stats",
        "log_statement_stats",
        "debug_print_rewritten",
        "max_slot_wal_keep_size",
        "idle_replication_slot_timeout",
        "recovery_target_lsn",
        "db_user_namespace",
        "extension_destdir",
        "password_encryption",
        "scram_iterations",
        "log_shop.tenant"
      })
  void requiresTheDefaultOfUnsafeParameters(String name) {
    assertThat(requiresDefault(name)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data_directory",
        "hba_file",
        "ident_file",
        "external_pid_file",
        "port",
        "ssl",
        "ssl_cert_file",
        "ssl_key_file",
        "dynamic_shared_memory_type",
        "min_wal_size",
        "log_line_prefix",
        "cluster_name",
        "autovacuum_worker_slots",
        "work_mem",
        "effective_cache_size",
        "log_min_duration_statement",
        "track_io_timing",
        "auto_explain.log_analyze"
      })
  void acceptsDebianAndTuningParameters(String name) {
    assertThat(requiresDefault(name)).isFalse();
  }

  @Test
  void acceptsTheParametersOfTheSample() {
    assertThat(ServerConfiguration.createParameters(cluster).keySet())
        .noneMatch(this::requiresDefault);
  }

  private boolean requiresDefault(String name) {
    return ServerConfiguration.listProblems(
            cluster, Map.of(name, new ServerConfiguration.Parameter("1", true)), "/run")
        .contains(name + " is \"1\", expected its default");
  }
}
