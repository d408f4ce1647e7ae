package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PsqlTest {
  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @Test
  void describesObjectsLikeOneServer() throws Exception {
    try (PlainPostgres reference = PlainPostgres.start(CLUSTER.getBinDirectory())) {
      String expected = describeSampleSchema(reference.getUri());

      assertThat(expected).contains("Foreign-key constraints:", "Partition key:");
      assertThat(describeSampleSchema(TestCluster.DATABASE)).isEqualTo(expected);
    }
    CLUSTER.get().execute("DROP SCHEMA archive CASCADE");
  }

  @Test
  void runsScriptLikeOneServer() throws Exception {
    try (PlainPostgres reference = PlainPostgres.start(CLUSTER.getBinDirectory())) {
      String expected = runScripts(reference.getUri(), "session.sql");

      assertThat(expected).contains("23505", "COPY 2");
      assertThat(runScripts(TestCluster.DATABASE, "session.sql")).isEqualTo(expected);
    }
  }

  private static String describeSampleSchema(String database) {
    return runScripts(database, "sample-schema.sql")
        + Dumps.removeFillFactor(runScripts(database, "describe.sql"));
  }

  private static String runScripts(String database, String script) {
    return CLUSTER.runClient(
        "psql",
        "--no-psqlrc",
        "--set=ON_ERROR_STOP=1",
        "--dbname=" + database,
        "--file=" + ApplicationCluster.getResource(script));
  }
}
