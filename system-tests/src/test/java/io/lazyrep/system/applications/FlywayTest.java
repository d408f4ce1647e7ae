package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.util.List;
import org.flywaydb.core.Flyway;
import org.flywaydb.database.postgresql.PostgreSQLConfigurationExtension;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlywayTest {
  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  /** Flyway serializes its runs with an advisory lock of the transaction or of the session. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoConcurrentRunsApplyEachMigrationOnce(boolean usesTransactionLock) throws Exception {
    TestCluster cluster = CLUSTER.get();
    var startBarrier = new java.util.concurrent.CyclicBarrier(2);

    List<Integer> migrationCounts =
        Transactions.runConcurrently(
            2,
            clientIndex -> {
              var configuration =
                  Flyway.configure()
                      .dataSource(
                          cluster.getJdbcUrl(1 + clientIndex),
                          TestCluster.USER,
                          TestCluster.PASSWORD)
                      .locations("filesystem:" + ApplicationCluster.getResource("flyway"));
              configuration
                  .getConfigurationExtension(PostgreSQLConfigurationExtension.class)
                  .setTransactionalLock(usesTransactionLock);
              Flyway flyway = configuration.load();
              startBarrier.await();
              return flyway.migrate().migrationsExecuted;
            });

    assertThat(migrationCounts.get(0) + migrationCounts.get(1)).isEqualTo(4);
    try (Connection connection = cluster.connect()) {
      assertThat(
              Sql.queryColumn(
                  connection,
                  "SELECT version FROM flyway_schema_history WHERE success ORDER BY installed_rank"))
          .containsExactly("1", "2", "3", null);
      assertThat(Sql.queryColumn(connection, "SELECT description FROM customer_report ORDER BY 1"))
          .containsExactly("FIRST 10", "SECOND 10");
    }
  }
}
