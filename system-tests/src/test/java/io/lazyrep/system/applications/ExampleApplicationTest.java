package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ExampleApplicationTest {
  private static final Path EXAMPLES =
      Path.of(System.getProperty("lazyrep.project_directory"), "examples");

  @RegisterExtension
  static final ApplicationCluster CLUSTER =
      new ApplicationCluster(builder -> builder.set(DispatcherSettings.COMMIT_TIMEOUT.key(), 2000));

  @Test
  void sellsEverySeatOnce() {
    ProcessBuilder example =
        CLUSTER.createProcess("/usr/bin/python3", EXAMPLES.resolve("ticket_sale.py").toString());

    assertThat(Programs.run(example).requireSuccess())
        .contains("100 purchases were confirmed, and the database holds 100 tickets for 100 seats");
  }

  /** Without a certifier quorum the dispatcher cannot learn the verdict and sends 08007. */
  @Test
  void commitsOnceAfterUnknownOutcome() throws SQLException {
    assertThat(runInterruptedCommit("STOP", "certifier-1", "certifier-2", "certifier-3"))
        .contains("SQLSTATE 08007");
  }

  @Test
  void commitsOnceAfterLostConnection() throws SQLException {
    assertThat(runInterruptedCommit("KILL", "dispatcher-1")).contains("SQLSTATE None");
    CLUSTER.get().startNode("dispatcher-1");
    CLUSTER.get().waitUntilUp();
  }

  /** Returns the example's log. */
  private static String runInterruptedCommit(String signal, String... nodeIds) throws SQLException {
    TestCluster cluster = CLUSTER.get();
    cluster.execute("CREATE TABLE payments (attempt_number int)");
    ProcessBuilder builder =
        CLUSTER.createProcess(
            "/usr/bin/python3",
            ApplicationCluster.getResource("interrupted_commit.py").toString(),
            "SIG" + signal);
    Stream.of(nodeIds)
        .forEach(nodeId -> builder.command().add(Long.toString(cluster.getProcess(nodeId).pid())));
    builder.environment().put("PYTHONPATH", EXAMPLES.toString());

    ProgramResult result = Programs.run(builder);

    String committedAttempt = result.requireSuccess().strip();
    try (Connection connection = cluster.connect(2)) {
      assertThat(Sql.queryColumn(connection, "SELECT attempt_number FROM payments"))
          .containsExactly(committedAttempt);
    }
    return result.stderr();
  }
}
