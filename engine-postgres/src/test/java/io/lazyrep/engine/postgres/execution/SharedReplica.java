package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One replica for each test class, and two new sessions for each test. */
abstract class SharedReplica {
  static final int MAX_CONNECTIONS = 6;

  static TestReplica replica;
  TestSession session;
  TestSession otherSession;

  @BeforeAll
  static void startReplica(@TempDir Path directory) {
    replica =
        new TestReplica(
            directory,
            Map.of(
                PostgresSettings.MAX_CONNECTIONS.key(),
                Integer.toString(MAX_CONNECTIONS),
                PostgresSettings.CONNECTION_WAIT_TIMEOUT.key(),
                "2000"));
  }

  @AfterAll
  static void stopReplica() {
    assertThat(replica.failures).isEmpty();
    replica.close();
  }

  @BeforeEach
  void openSessions() {
    session = replica.openSession();
    otherSession = replica.openSession();
  }

  @AfterEach
  void closeSession() {
    replica.reactor.execute(() -> replica.engine.closeSession(session.id));
  }
}
