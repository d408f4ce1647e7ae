package io.lazyrep.engine.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.PostgresInstallation;
import io.lazyrep.engine.postgres.PostgresSettings;
import io.lazyrep.engine.postgres.TestPostgres;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
}
