package io.lazyrep.engine.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A server that shuts down cleanly deletes its {@code postmaster.pid}. */
@Timeout(300)
class PostgresShutdownTest {
  @TempDir Path directory;
  private TestPostgres server;
  private BackendConnection connection;

  @BeforeEach
  void startServer() throws Exception {
    server = new TestPostgres(directory);
    Connector connector = server.createConnector("postgres");
    connection = server.await(() -> connector.connectAsSuperuser(Map.of()));
  }

  @Test
  void waitsForCheckpointThatOutlastsBackendExitTimeout() throws Exception {
    server.await(() -> connection.executeScript("CHECKPOINT"));
    String processId =
        queryValue("SELECT pid::text FROM pg_stat_activity WHERE backend_type = 'checkpointer'");
    sendSignal("STOP", processId);
    CompletableFuture<Void> shutdown = CompletableFuture.runAsync(server::close);
    Thread.sleep(Duration.ofSeconds(PostgresServer.BACKEND_EXIT_TIMEOUT_SECONDS + 5).toMillis());
    assertThat(shutdown).isNotDone();
    sendSignal("CONT", processId);

    shutdown.get();
    assertThat(directory.resolve("data/postmaster.pid")).doesNotExist();
  }

  @Test
  void killsServerWhoseBackendDoesNotExit() throws Exception {
    sendSignal("STOP", queryValue("SELECT pg_backend_pid()::text"));

    server.close();
    assertThat(directory.resolve("data/postmaster.pid")).exists();
  }

  private String queryValue(String sql) {
    return server.await(() -> connection.query(sql)).getOnlyRow().getString(0);
  }

  private static void sendSignal(String signal, String processId) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -s \"$@\"", "sh", signal, processId)
                .start()
                .waitFor())
        .isZero();
  }
}
