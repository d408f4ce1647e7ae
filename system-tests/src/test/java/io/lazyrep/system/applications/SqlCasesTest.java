package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Black-box cases that pass on one PostgreSQL server. The modules hold the assertions. */
class SqlCasesTest {
  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  @ParameterizedTest
  @CsvSource({
    "POSTGRES, sql_cases_locks",
    "POSTGRES, sql_cases_migrations",
    "POSTGRES, sql_cases_operations",
    "POSTGRES, sql_cases_public",
    "POSTGRES, sql_cases_sessions",
    "POSTGRES, sql_cases_wrong_results",
    "EMBEDDED, sql_cases_wrong_results"
  })
  void passesEveryCase(EngineKind engine, String module) {
    TestCluster cluster = CLUSTERS.get(engine);
    ProcessBuilder runner =
        new ProcessBuilder(
            "/usr/bin/python3",
            ApplicationCluster.getResource("sql-cases/sql_cases.py").toString(),
            "--ports=" + cluster.getSqlPort(1) + "," + cluster.getSqlPort(2),
            "--module=" + module);

    ProgramResult result = Programs.run(cluster.addEnvironment(runner));

    assertThat(result.stdout()).as(result.stderr()).matches("[1-9][0-9]* passed, 0 failed\n");
    cluster.assertReplicasIdentical();
  }
}
