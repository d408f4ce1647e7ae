package io.lazyrep.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.BackgroundOnSale;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class TlsClusterTest {
  @Test
  void servesClientsThatVerifyTheCertificate() throws SQLException {
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.EMBEDDED).set("tls.directory", "tls").start()) {
      String options =
          "sslmode=verify-full sslrootcert=" + cluster.getDirectory().resolve("tls/ca.crt");
      assertThat(cluster.runProgram("psql", "-X", options, "-c", "\\conninfo").requireSuccess())
          .contains("TLSv1.3");
      cluster
          .runProgram("psql", "-X", options + " host=localhost", "-c", "SELECT 1")
          .requireFailure("does not match host name");
      cluster.runProgram("psql", "-X", "sslmode=disable", "-c", "SELECT 1").requireSuccess();
      try (Connection connection =
          DriverManager.getConnection(
              cluster.getJdbcUrl(2) + "?" + options.replace(' ', '&'),
              TestCluster.USER,
              TestCluster.PASSWORD)) {
        assertThat(Sql.queryValue(connection, "SELECT repeat('x', 3000000)")).hasSize(3_000_000);
      }

      BackgroundOnSale load = BackgroundOnSale.start(cluster, 5);
      cluster.runOnDirectory("cluster", "add-node", "replica").requireSuccess();
      cluster.restart(cluster.getLeaderId());
      load.assertPassed();
      assertThat(cluster.runOnDirectory("verify").requireSuccess())
          .contains("3 replicas are identical");
    }
  }
}
