package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.TestCluster;
import java.io.File;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Clients in other languages. Their scripts hold the assertions. */
class ScriptedClientsTest {
  private static final String PYTHON = "/usr/bin/python3";

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  /** A copy, because the suites of two PostgreSQL versions run at the same time. */
  @TempDir static File nodeDirectory;

  @BeforeAll
  static void installNodePackages() {
    String source = ApplicationCluster.getResource("node").toString();
    Programs.run(new ProcessBuilder("cp", "-rT", source, nodeDirectory.toString()))
        .requireSuccess();
    Programs.run(
            new ProcessBuilder("npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit")
                .directory(nodeDirectory))
        .requireSuccess();
  }

  @Test
  void runsDjangoMigrationsForwardsAndBackwards() {
    runDjango("migrate");
    runDjango("migrate", "--check");
    runDjango("shell", "--command=import shop.checks; shop.checks.check_models()");
    assertThat(runDjango("inspectdb", "shop_product")).contains("models.DecimalField");
    CLUSTER.get().assertReplicasIdentical();

    runDjango("migrate", "shop", "zero");
    runDjango("flush", "--no-input");

    assertThat(runDjango("showmigrations", "shop"))
        .contains("[ ] 0001_initial")
        .doesNotContain("[X]");
  }

  @Test
  void runsPsycopg3() {
    Path script = ApplicationCluster.getResource("psycopg_test.py");
    Programs.run(CLUSTER.createProcess(PYTHON, script.toString())).requireSuccess();
  }

  @Test
  void runsNodePostgres() {
    runNode("pg.test.js");
  }

  @Test
  void runsJobQueuesAtReadCommitted() throws SQLException {
    String prefix = "ALTER DATABASE " + TestCluster.DATABASE;
    CLUSTER.get().execute(prefix + " SET default_transaction_isolation = 'read committed'");
    runNode("job-queues.test.js");
    CLUSTER.get().execute(prefix + " RESET default_transaction_isolation");
  }

  private static void runNode(String script) {
    ProcessBuilder builder = new ProcessBuilder("node", script).directory(nodeDirectory);
    Programs.run(CLUSTER.get().addEnvironment(builder)).requireSuccess();
  }

  private static String runDjango(String... arguments) {
    ProcessBuilder builder = CLUSTER.createProcess(PYTHON, "-m", "django");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("DJANGO_SETTINGS_MODULE", "settings");
    return Programs.run(
            builder.directory(ApplicationCluster.getResource("django-project").toFile()))
        .requireSuccess();
  }
}
