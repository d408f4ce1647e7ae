package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;

class PgbenchTest {
  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @ParameterizedTest
  @org.junit.jupiter.params.provider.CsvSource({
    "simple, --init-steps=dtgvp",
    "extended, --init-steps=dtGvpf",
    "prepared, --partitions=3"
  })
  void runsTpcB(String protocol, String initializationOption) throws SQLException {
    CLUSTER.runClient("pgbench", "--initialize", "--quiet", initializationOption);

    String report =
        CLUSTER.runClient(
            "pgbench",
            "--protocol=" + protocol,
            "--client=4",
            "--jobs=2",
            "--transactions=50",
            "--max-tries=10000");

    assertThat(report).contains("actually processed: 200/200", "failed transactions: 0 ");
    try (Connection connection = CLUSTER.get().connect(2)) {
      assertThat(Sql.queryValue(connection, "SELECT count(*) FROM pgbench_accounts"))
          .isEqualTo("100000");
      assertThat(Sql.queryValue(connection, "SELECT count(*) FROM pgbench_history"))
          .isEqualTo("200");
      assertThat(
              Sql.queryColumn(
                  connection,
                  """
              SELECT sum(abalance) FROM pgbench_accounts
              UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
              UNION ALL SELECT sum(bbalance) FROM pgbench_branches
              """))
          .containsOnly(Sql.queryValue(connection, "SELECT sum(delta) FROM pgbench_history"));
    }
  }
}
