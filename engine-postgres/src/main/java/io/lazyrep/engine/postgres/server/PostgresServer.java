package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.ListedExtensions;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.extension.ExtensionControlFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One PostgreSQL server whose data lives in a directory of the agent. Its methods block.
 *
 * <p>The server has no TCP listener. Its socket is in a private temporary directory, because the
 * path of a socket is limited to about 100 bytes; line 5 of {@code postmaster.pid} names it.
 */
public final class PostgresServer implements DatabaseServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresServer.class);

  /** The name of the data directory, inside the engine's directory. */
  public static final String DATA = "data";

  private static final String INCOMPLETE_DATA = "data.incomplete";

  private static final long POLL_INTERVAL_MILLIS = 10;

  /** For the exit of the backends. The checkpoint that follows it may take any time. */
  static final long BACKEND_EXIT_TIMEOUT_SECONDS = 10;

  /** The titles of the processes that the shutdown checkpoint needs, after the cluster name. */
  private static final Pattern CHECKPOINT_PROCESS_TITLE =
      Pattern.compile(": (checkpointer|io worker)");

  /**
   * Starts a watcher that signals the postmaster when the agent names a signal or exits, so that
   * the server never outlives even a killed agent. The shell then becomes the postmaster.
   */
  private static final String WATCHER_SCRIPT =
      """
      exec 8<&0
      ( (trap '' HUP INT TERM; read -r signal <&8; kill -"${signal:-QUIT}" $$; kill -CONT $$
         rm -rf "$SOCKET_DIRECTORY") >/dev/null 2>&1 & )
      exec 8<&-""";

  private final ClusterConfig cluster;
  private final Path directory;

  /** Appears in the command line of every process of this server, and of no other. */
  private final String clusterName;

  private volatile @Nullable Process postmaster;
  private volatile String lastLogLine = "";
  private volatile @Nullable Long uncheckedRedoLsn;

  public PostgresServer(ClusterConfig cluster, Path directory) {
    this.cluster = cluster;
    this.directory = directory.toAbsolutePath().normalize();
    String identity = cluster.clusterId() + this.directory;
    this.clusterName =
        "lazyrep-" + UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Ends any earlier run, initializes the data directory if there is none, and waits until the
   * server accepts connections. Returns the path of its socket.
   */
  @Override
  public Path start() throws IOException, InterruptedException {
    stop("QUIT");
    ServerAccount account = prepareData();
    Path data = directory.resolve(DATA);
    uncheckedRedoLsn = RelationSizes.checkSizes(data) ? null : ControlFile.readRedoLsn(data);
    // A newer major version may have been installed beside the one that wrote the data.
    PostgresInstallation installation = PostgresInstallation.locate(cluster, data);
    // No process of this server runs, and another process may have the recorded id by now.
    Files.deleteIfExists(data.resolve(PostmasterFile.NAME));

    Path socketDirectory = Files.createTempDirectory(Path.of("/tmp"), "lazyrep-socket-");
    Map<String, String> parameters = ServerConfiguration.createParameters(cluster);
    parameters.putAll(
        ExtensionControlFiles.writeCopies(
            installation, ListedExtensions.listNames(cluster), socketDirectory));
    account.grantOwnership(socketDirectory);
    parameters.put("unix_socket_directories", socketDirectory.toString());
    // Full-page images are half of the WAL, so this also makes checkpoints rarer.
    if (installation.acceptsParameter("wal_compression", "lz4")) {
      parameters.put("wal_compression", "lz4");
    }
    List<String> command = new ArrayList<>();
    command.add(installation.binDirectory().resolve("postgres").toString());
    command.addAll(List.of("-c", "cluster_name=" + clusterName, "-D", account.resolvePath(DATA)));
    parameters.forEach((name, value) -> command.addAll(List.of("-c", name + "=" + value)));
    ProcessBuilder builder = account.createProcess(WATCHER_SCRIPT, command);
    builder.environment().put("SOCKET_DIRECTORY", socketDirectory.toString());
    Process process = builder.start();
    postmaster = process;
    Thread logThread = new Thread(() -> forwardLog(process), "postgres-log");
    logThread.setDaemon(true);
    logThread.start();

    while (PostmasterFile.read(data).isEmpty()) {
      if (process.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        logThread.join(TimeUnit.SECONDS.toMillis(1));
        throw new IOException(
            "PostgreSQL exited with code " + process.exitValue() + ": " + lastLogLine);
      }
    }
    return socketDirectory.resolve(".s.PGSQL.5432");
  }

  /** Initializes the data directory if there is none, and returns the account that owns it. */
  ServerAccount prepareData() throws IOException, InterruptedException {
    Files.createDirectories(directory);
    ServerAccount account = ServerAccount.select(directory);
    Path data = directory.resolve(DATA);
    if (Files.exists(data.resolve("backup_label"))) {
      resetConfiguration(data);
    }
    account.grantOwnership(directory);
    if (!Files.exists(data.resolve("PG_VERSION"))) {
      initialize(PostgresInstallation.locate(cluster), account);
    }
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwx------"));
    return account;
  }

  /** An image has the files of its source, whose settings apply only to that server and machine. */
  private static void resetConfiguration(Path data) throws IOException {
    for (Map.Entry<String, String> entry : ServerConfiguration.createDefaultFiles().entrySet()) {
      Path file = data.resolve(entry.getKey());
      byte[] content = entry.getValue().getBytes(StandardCharsets.UTF_8);
      if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
        RecordFiles.syncPath(Files.write(file, content));
      }
    }
  }

  @Override
  public @Nullable Long getProcessId() {
    Process process = postmaster;
    return process != null && process.isAlive() ? process.pid() : null;
  }

  @Override
  public @Nullable Long getUncheckedRedoLsn() {
    return uncheckedRedoLsn;
  }

  /** Lets {@link #close} record the file sizes, which the next start then trusts. */
  @Override
  public void confirmFiles() {
    uncheckedRedoLsn = null;
  }

  /** Shuts the server down with a checkpoint, or without one if a backend does not exit. */
  @Override
  public void close() {
    Process process = postmaster;
    boolean wasRunning = getProcessId() != null;
    stopUnlessInterrupted("INT");
    if (wasRunning
        && uncheckedRedoLsn == null
        && process != null
        && !process.isAlive()
        && process.exitValue() == 0) {
      try {
        RelationSizes.writeSizes(directory.resolve(DATA));
      } catch (IOException exception) {
        LOGGER.warn(
            "the next start cannot check the sizes of the files in {}", directory, exception);
      }
    }
  }

  /** Ends the server at once, without a checkpoint. */
  @Override
  public void abort() {
    stopUnlessInterrupted("QUIT");
  }

  private void stopUnlessInterrupted(String signal) {
    try {
      stop(signal);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** The data directory appears by a rename, so an interrupted initdb leaves none. */
  private void initialize(PostgresInstallation installation, ServerAccount account)
      throws IOException, InterruptedException {
    String name = INCOMPLETE_DATA + "." + ProcessHandle.current().pid();
    try (Stream<Path> children = Files.list(directory)) {
      for (Path child : children.toList()) {
        if (child.getFileName().toString().startsWith(DATA)) {
          RecordFiles.deleteTree(child);
        }
      }
    }
    List<String> command =
        List.of(
            installation.binDirectory().resolve("initdb").toString(),
            "--pgdata=" + account.resolvePath(name),
            "--username=" + Connector.SUPERUSER,
            "--auth-local=trust",
            "--auth-host=reject",
            "--encoding=UTF8",
            "--locale=C",
            "--lc-ctype=C.UTF-8",
            "--data-checksums",
            "--no-instructions");
    ProcessBuilder builder = account.createProcess("", command);
    builder.environment().put("TZ", "UTC");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("initdb exited with code " + process.exitValue() + ": " + output);
    }
    Files.move(directory.resolve(name), directory.resolve(DATA));
  }

  private void forwardLog(Process process) {
    try (BufferedReader reader = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        LOGGER.info("{}", line);
        if (line.contains("FATAL") || line.contains("PANIC") || lastLogLine.isEmpty()) {
          lastLogLine = line;
        }
      }
    } catch (IOException exception) {
      LOGGER.debug("the log of PostgreSQL ended", exception);
    }
  }

  /** Sends {@code signal} to the postmaster, and then kills the processes that remain. */
  private void stop(String signal) throws InterruptedException {
    Process process = postmaster;
    if (process != null && process.isAlive()) {
      try (OutputStream watcher = process.getOutputStream()) {
        watcher.write((signal + "\n").getBytes(StandardCharsets.US_ASCII));
      } catch (IOException exception) {
        LOGGER.debug("the watcher of PostgreSQL has exited", exception);
      }
      if (signal.equals("INT")) {
        waitForShutdown(process);
      } else {
        process.waitFor(1, TimeUnit.SECONDS);
      }
    }
    // Paused or busy backends outlive their postmaster, and keep a new one from starting.
    for (var remaining = findProcesses(); !remaining.isEmpty(); remaining = findProcesses()) {
      remaining.forEach(ProcessHandle::destroyForcibly);
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    postmaster = null;
  }

  private static void waitForShutdown(Process process) throws InterruptedException {
    while (!process.waitFor(BACKEND_EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      List<String> titles =
          process
              .children()
              .map(PostgresServer::readCommandLine)
              .filter(title -> !title.isEmpty())
              .toList();
      if (!titles.stream().allMatch(CHECKPOINT_PROCESS_TITLE.asPredicate())) {
        LOGGER.warn("killing PostgreSQL, because not all of its backends have exited");
        return;
      }
      LOGGER.info("waiting for the shutdown checkpoint of PostgreSQL");
    }
  }

  /** Finds the processes of this server by their title, whichever agent started them. */
  private List<ProcessHandle> findProcesses() {
    return ProcessHandle.allProcesses()
        .filter(process -> readCommandLine(process).contains(clusterName))
        .filter(process -> !readCommandLine(process).startsWith("/bin/sh"))
        .toList();
  }

  /** {@code ProcessHandle.Info} omits the first argument, which holds the title of a backend. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(
          Path.of("/proc", Long.toString(process.pid()), "cmdline"), StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      // The process has exited.
      return "";
    }
  }
}
