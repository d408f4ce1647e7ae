package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.replica.engine.EngineUnavailableException;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A server that the operator configures, starts and stops. Its data lies in the agent's directory,
 * because backups and rebuilds copy the files.
 */
public final class AttachedServer implements DatabaseServer {
  private static final String VERSION_FILE = "PG_VERSION";
  private static final int TERMINATION_TIMEOUT_MS = 5000;

  /** pg_settings omits the parameters of libraries that are not loaded, and custom ones. */
  private static final String LIST_PARAMETERS =
      """
      SELECT concat_ws('|', lower(name), is_changed, translate(setting, E'\\r\\n', '  ')) FROM (
        SELECT name, setting, setting IS DISTINCT FROM coalesce(boot_val, '')
          AND source IN ('configuration file', 'command line', 'environment variable') AS is_changed
        FROM pg_settings
        UNION ALL
        SELECT name, current_setting(name, true), true FROM (
          SELECT name FROM pg_file_settings
          UNION SELECT (regexp_matches(pg_read_file('postmaster.opts'), '"(?:--|-c ?)?([\\w.]+)=', 'g'))[1]) names
        WHERE name LIKE '%.%' AND current_setting(name, true) <> ''
          AND lower(name) NOT IN (SELECT lower(name) FROM pg_settings)) parameters""";

  private final ClusterConfig cluster;
  private final Path directory;
  private final Path data;
  private volatile @Nullable Long processId;
  private volatile long redoLsn;

  public AttachedServer(ClusterConfig cluster, Path directory) {
    this.cluster = cluster;
    this.directory = directory.toAbsolutePath().normalize();
    data = this.directory.resolve(PostgresServer.DATA);
  }

  /** Throws {@link EngineUnavailableException} until the server runs with acceptable settings. */
  @Override
  public Path start() throws IOException, InterruptedException {
    processId = null;
    if (!Files.exists(data.resolve(PostmasterFile.NAME))) {
      new PostgresServer(cluster, directory).prepareData();
    }
    Path sample =
        Files.writeString(
            directory.resolveSibling("postgresql.conf.sample"),
            ServerConfiguration.formatSample(cluster));
    PostmasterFile server =
        PostmasterFile.read(data)
            .orElseThrow(
                () ->
                    new EngineUnavailableException(
                        "start PostgreSQL on " + data + ", with settings as in " + sample));
    if (!server.socketDirectory().startsWith("/")) {
      throw new EngineUnavailableException(
          "unix_socket_directories: expected one absolute path, got \""
              + server.socketDirectory()
              + "\"");
    }
    checkSettings(server);
    endEarlierSessions(server);
    redoLsn = ControlFile.readRedoLsn(data);
    processId = server.processId();
    return server.getSocket();
  }

  /** Repeats the check of {@link #start}, unless the server has stopped. Blocks. */
  void checkSettings() throws IOException {
    Optional<PostmasterFile> server = PostmasterFile.read(data);
    if (server.isPresent()) {
      checkSettings(server.get());
    }
  }

  private void checkSettings(PostmasterFile server) throws IOException {
    List<String> problems =
        ServerConfiguration.listProblems(cluster, fetchSettings(server), server.socketDirectory());
    if (!Files.isWritable(Path.of(server.socketDirectory()))) {
      problems.add(
          "unix_socket_directories: the agent cannot write to " + server.socketDirectory());
    }
    if (!problems.isEmpty()) {
      throw new EngineUnavailableException(
          "correct the settings of PostgreSQL: " + String.join("; ", problems));
    }
  }

  /** Throws while the server runs. Without its version file, it cannot start on the old data. */
  @Override
  public void abort() throws IOException {
    processId = null;
    requireStopped();
    if (Files.exists(data.resolve(VERSION_FILE))) {
      Files.move(data.resolve(VERSION_FILE), data.resolve(VERSION_FILE + ".replaced"));
      requireStopped();
    }
  }

  @Override
  public @Nullable Long getProcessId() {
    return processId;
  }

  /** Where an earlier recovery has started is unknown. */
  @Override
  public Long getUncheckedRedoLsn() {
    return redoLsn;
  }

  /** The server keeps running. */
  @Override
  public void close() {}

  private void requireStopped() {
    if (Files.exists(data.resolve(PostmasterFile.NAME))) {
      throw new ImageTransferException(
          "stop PostgreSQL on " + data + ", so that its data can be replaced");
    }
  }

  private Map<String, ServerConfiguration.Parameter> fetchSettings(PostmasterFile server)
      throws IOException {
    Map<String, ServerConfiguration.Parameter> settings = new TreeMap<>();
    for (String line : runQuery(server, LIST_PARAMETERS).lines().toList()) {
      String[] fields = line.split("\\|", 3);
      // The output includes the server's notices.
      if (fields.length == 3) {
        settings.put(
            fields[0], new ServerConfiguration.Parameter(fields[2], fields[1].equals("t")));
      }
    }
    return settings;
  }

  /** The applier of an earlier run could otherwise commit after the position has been read. */
  private void endEarlierSessions(PostmasterFile server) throws IOException {
    String sessions =
        " FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() AND datname = "
            + SqlText.quoteLiteral(cluster.database());
    runQuery(server, "SELECT pg_terminate_backend(pid, " + TERMINATION_TIMEOUT_MS + ")" + sessions);
    String remainingIds =
        runQuery(
                server,
                "SELECT string_agg(pid::text, ', ')"
                    + sessions
                    + " AND usename = "
                    + SqlText.quoteLiteral(Connector.SUPERUSER))
            .strip();
    if (!remainingIds.isEmpty()) {
      throw new EngineUnavailableException(
          "the backends " + remainingIds + " of an earlier run do not exit; restart PostgreSQL");
    }
  }

  private String runQuery(PostmasterFile server, String sql) throws IOException {
    ClientPrograms.Result result =
        new ClientPrograms(
                PostgresInstallation.locate(cluster),
                "dbname=postgres connect_timeout=10 user=" + Connector.SUPERUSER,
                Map.of("PGHOST", server.socketDirectory(), "PGPORT", server.port()))
            .runProgram(
                "psql", List.of("--no-psqlrc", "--no-align", "--tuples-only", "--command=" + sql));
    if (result.exitCode() != 0) {
      throw new EngineUnavailableException(
          "cannot attach to PostgreSQL on " + data + ": " + result.output().strip());
    }
    return result.output();
  }
}
