package io.lazyrep.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.client.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One unreplicated PostgreSQL server for a test class, with an empty database for each test. */
public final class PlainPostgres
    implements BeforeAllCallback, BeforeEachCallback, AfterAllCallback {
  private final Path directory =
      Path.of(System.getProperty("java.io.tmpdir"), "lazyrep-peer-" + UUID.randomUUID());
  private int port;
  private String password;
  private int databaseCount;

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    runPeerScript("start", directory.toString(), "0", Integer.toString(port));
    password = Files.readString(getPasswordFile()).strip();
    executeIn(
        "postgres",
        "ALTER ROLE lazyrep SET deadlock_timeout = '20ms'; ALTER ROLE lazyrep SET synchronous_commit = off");
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    databaseCount++;
    executeIn("postgres", "CREATE DATABASE " + getTarget().database());
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    runPeerScript("stop", directory.toString());
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static void runPeerScript(String... arguments) throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(
                Stream.concat(Stream.of("../scripts/remote-apply-peer"), Stream.of(arguments))
                    .toList())
            .redirectErrorStream(true);
    builder.environment().put("SHARED_BUFFERS", "64MB");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  public Target getTarget() {
    return Target.of(List.of("127.0.0.1:" + port), "test" + databaseCount, "lazyrep", password);
  }

  public Path getPasswordFile() {
    return directory.resolve("password");
  }

  /** Returns the command line options that select the current test's database. */
  public List<String> getOptions() {
    return List.of(
        "--hosts",
        "127.0.0.1:" + port,
        "--database",
        getTarget().database(),
        "--password-file",
        getPasswordFile().toString());
  }

  public void execute(String sql) {
    executeIn(getTarget().database(), sql);
  }

  /** Installs a row trigger, such as {@code BEFORE UPDATE ON seats}, with a PL/pgSQL body. */
  public void createTrigger(String event, String body) {
    execute(
        "CREATE FUNCTION inject_fault() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
            + body
            + "; RETURN NEW; END $$; CREATE TRIGGER fault "
            + event
            + " FOR EACH ROW EXECUTE FUNCTION inject_fault()");
  }

  /** Ends all other connections to the current test's database. */
  public void terminateConnections() {
    execute(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()");
  }

  private void executeIn(String database, String sql) {
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/" + database, "lazyrep", password);
        var statement = connection.createStatement()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      statement.execute(sql);
    } catch (SQLException error) {
      throw new IllegalStateException(sql, error);
    }
  }
}
