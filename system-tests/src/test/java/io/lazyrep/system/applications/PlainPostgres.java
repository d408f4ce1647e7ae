package io.lazyrep.system.applications;

import com.sun.security.auth.module.UnixSystem;
import io.lazyrep.system.support.PortRange;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One ordinary PostgreSQL server at REPEATABLE READ, with a cluster's database and user. */
public final class PlainPostgres implements AutoCloseable {
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  private final PortRange ports = PortRange.reserve();
  private final Path binDirectory;
  private final Path directory;

  private final String password = java.util.UUID.randomUUID().toString();

  private PlainPostgres(Path binDirectory) throws IOException {
    this.binDirectory = binDirectory;
    directory = Files.createTempDirectory("lazyrep-plain-");
  }

  public static PlainPostgres start(Path binDirectory) throws IOException, SQLException {
    PlainPostgres server = new PlainPostgres(binDirectory);
    try {
      server.initialize();
      return server;
    } catch (IOException | SQLException | AssertionError failure) {
      server.close();
      throw failure;
    }
  }

  /** The value of a client program's {@code --dbname}. */
  String getUri() {
    return "postgresql://127.0.0.1:" + ports.getBasePort() + "/" + TestCluster.DATABASE;
  }

  int getPort() {
    return ports.getBasePort();
  }

  public String getJdbcUrl() {
    return "jdbc:" + getUri();
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(), TestCluster.USER, TestCluster.PASSWORD);
  }

  @Override
  public void close() {
    runServerProgram("pg_ctl", "stop", "--mode=immediate");
    Programs.run(new ProcessBuilder("rm", "-rf", directory.toString())).requireSuccess();
    ports.close();
  }

  private void initialize() throws IOException, SQLException {
    Files.writeString(directory.resolve("password"), password);
    if (IS_ROOT) {
      Programs.run(new ProcessBuilder("chown", "-R", "nobody", directory.toString()))
          .requireSuccess();
    }
    runServerProgram(
            "initdb",
            "--username=postgres",
            "--pwfile=password",
            "--auth=scram-sha-256",
            "--encoding=UTF8",
            "--locale=C",
            "--lc-ctype=C.UTF-8",
            "--no-sync")
        .requireSuccess();
    Files.writeString(
        directory.resolve("data/postgresql.auto.conf"),
        """
        port = %d
        listen_addresses = '127.0.0.1'
        unix_socket_directories = ''
        default_transaction_isolation = 'repeatable read'
        timezone = 'UTC'
        fsync = off
        """
            .formatted(ports.getBasePort()));
    runServerProgram("pg_ctl", "start", "--log=server.log").requireSuccess();
    executeAsSuperuser(
        "CREATE ROLE %s LOGIN PASSWORD '%s'".formatted(TestCluster.USER, TestCluster.PASSWORD));
    executeAsSuperuser("CREATE DATABASE " + TestCluster.DATABASE + " OWNER " + TestCluster.USER);
  }

  void executeAsSuperuser(String sql) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + ports.getBasePort() + "/postgres";
    try (Connection connection = DriverManager.getConnection(url, "postgres", password)) {
      Sql.execute(connection, sql);
    }
  }

  /** PostgreSQL's server programs refuse to run as root. */
  private ProgramResult runServerProgram(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    command.add(binDirectory.resolve(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("PGDATA", directory.resolve("data").toString());
    return Programs.run(builder);
  }
}
