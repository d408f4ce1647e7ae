package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.client.Target;
import io.lazyrep.certifier.consensus.RaftConsensus;
import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.admin.ReplicaVerifier;
import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.local.LocalCluster;
import io.lazyrep.cli.local.LocalNode;
import io.lazyrep.cli.local.Processes;
import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.engine.postgres.server.PostmasterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster of real processes, started with the real commands.
 *
 * <p>The environment variable {@code LAZYREP_POSTGRES_BIN} selects the PostgreSQL binaries. Closing
 * the cluster deletes its data, and moves its logs to {@code target/node-logs}.
 */
public final class TestCluster implements AutoCloseable {
  public static final String USER = "lazyrep";
  public static final String DATABASE = "lazyrep";
  public static final String PASSWORD = "test-password";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  /** The options of {@code cluster up}. The default is 3 certifiers, 2 replicas, 2 dispatchers. */
  public static final class Builder {
    private final Map<String, String> options = new TreeMap<>();
    private final Map<String, String> settings = new TreeMap<>();
    private final List<String> javaOptions = new ArrayList<>();
    private final List<String> faults = new ArrayList<>();
    private Map<String, String> environment = Map.of();

    private Builder(EngineKind engine) {
      options.put("--engine", engine.name());
      replicas(2);
      // It halves the CPU time of nodes that run for less than a minute.
      addJavaOption("-XX:TieredStopAtLevel=1");
      // The defaults of a large machine, so that a test runs the same code on any number of cores.
      set(DispatcherSettings.EVENT_LOOPS.key(), 4);
      set(PostgresSettings.MAX_APPLY_LANES.key(), 8);
      String postgresBinaries = System.getenv("LAZYREP_POSTGRES_BIN");
      if (postgresBinaries != null) {
        set(PostgresSettings.BIN_DIRECTORY.key(), postgresBinaries);
      }
    }

    public Builder replicas(int count) {
      options.put("--replicas", Integer.toString(count));
      return this;
    }

    public Builder certifiers(int count) {
      options.put("--certifiers", Integer.toString(count));
      return this;
    }

    public Builder dispatchers(int count) {
      options.put("--dispatchers", Integer.toString(count));
      return this;
    }

    public Builder set(String key, Object value) {
      settings.put(key, value.toString());
      return this;
    }

    public Builder addJavaOption(String option) {
      javaOptions.add(option);
      return this;
    }

    /** Sets variables for the nodes that {@link #start} starts. */
    public Builder setEnvironment(Map<String, String> variables) {
      environment = variables;
      return this;
    }

    public Builder injectFault(InjectedFault fault) {
      faults.add(fault.name());
      return this;
    }

    /** Returns once the cluster serves queries. */
    public TestCluster start() {
      List<String> arguments = new ArrayList<>(List.of("cluster", "up"));
      options.forEach((name, value) -> arguments.add(name + "=" + value));
      settings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
      TestCluster cluster =
          new TestCluster(
              String.join(" ", javaOptions)
                  + " -Dlazyrep.injected_faults="
                  + String.join(",", faults));
      arguments.add("--port=" + cluster.ports.getBasePort());
      try {
        cluster.startNodes(environment, arguments);
        return cluster;
      } catch (RuntimeException | AssertionError failure) {
        System.err.println(cluster.describeLogs());
        cluster.close();
        throw failure;
      }
    }
  }

  private final PortRange ports = PortRange.reserve();
  private final Thread cleanupHook = new Thread(this::destroy);
  private String javaOptions;
  private final Path directory;
  private @Nullable ClusterClient client;

  private TestCluster(String javaOptions) {
    this.javaOptions = javaOptions;
    try {
      directory = Files.createTempDirectory("lazyrep-test-").toRealPath();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Runtime.getRuntime().addShutdownHook(cleanupHook);
  }

  public static Builder builder(EngineKind engine) {
    return new Builder(engine);
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterConfig getConfig() {
    return openLocalCluster().getConfig();
  }

  public List<String> getNodeIds(Role role) {
    return getConfig().getNodes(role).stream().map(NodeConfig::id).toList();
  }

  /** Dispatchers are numbered from 1. */
  public int getSqlPort(int dispatcherNumber) {
    return ports.getBasePort() + dispatcherNumber - 1;
  }

  /** Returns {@code host:port} of every dispatcher. */
  public List<String> getSqlAddresses() {
    return getConfig().getNodes(Role.DISPATCHER).stream().map(NodePorts::formatSqlAddress).toList();
  }

  /** All dispatchers, for the benchmark and the history checker. */
  public Target getTarget() {
    return Target.of(getSqlAddresses(), DATABASE, USER, PASSWORD);
  }

  /** The URL has no parameters and no credentials. */
  public String getJdbcUrl(int dispatcherNumber) {
    return "jdbc:postgresql://127.0.0.1:" + getSqlPort(dispatcherNumber) + "/" + DATABASE;
  }

  public Connection connect() throws SQLException {
    return connect(1);
  }

  public Connection connect(int dispatcherNumber) throws SQLException {
    return DriverManager.getConnection(
        getJdbcUrl(dispatcherNumber) + "?socketTimeout=300", USER, PASSWORD);
  }

  /** Runs each of {@code statements} in a transaction of its own. */
  public void execute(String... statements) throws SQLException {
    try (Connection connection = connect()) {
      for (String sql : statements) {
        Sql.execute(connection, sql);
      }
    }
  }

  /** Runs {@code lazyrep arguments}. */
  public ProgramResult runCommand(String... arguments) {
    return Programs.run(addEnvironment(Programs.createLazyrepCommand(arguments)));
  }

  /** Runs {@code lazyrep arguments --dir DIR}. */
  public ProgramResult runOnDirectory(String... arguments) {
    return runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory))
            .toArray(String[]::new));
  }

  /** Runs a program with libpq's environment variables set for dispatcher-1. */
  public ProgramResult runProgram(String... command) {
    return Programs.run(addEnvironment(new ProcessBuilder(command)));
  }

  /** Runs {@code sql} as the superuser of a replica's PostgreSQL server, without lazyrep. */
  public ProgramResult runOnServer(String replicaId, String sql) throws IOException {
    Path data = getDataDirectory(replicaId).resolve("engine").resolve(PostgresServer.DATA);
    return runProgram(
        "psql",
        "--no-psqlrc",
        "--tuples-only",
        "--no-align",
        "--host=" + PostmasterFile.read(data).orElseThrow().socketDirectory(),
        "--port=5432",
        "--username=" + Connector.SUPERUSER,
        "--dbname=" + DATABASE,
        "--command=" + sql);
  }

  /** Adds the variables that {@link #runCommand} and {@link #runProgram} set. */
  public ProcessBuilder addEnvironment(ProcessBuilder builder) {
    Map<String, String> environment = builder.environment();
    environment.put("PGHOST", "127.0.0.1");
    environment.put("PGPORT", Integer.toString(getSqlPort(1)));
    environment.put("PGUSER", USER);
    environment.put("PGPASSWORD", PASSWORD);
    environment.put("PGDATABASE", DATABASE);
    environment.put("LAZYREP_PASSWORD", PASSWORD);
    environment.merge("LAZYREP_JAVA_OPTIONS", javaOptions, (outer, own) -> outer + " " + own);
    return builder;
  }

  /** Sends SIGKILL to the node and its engine, and waits for their exit. */
  public void kill(String nodeId) {
    getNode(nodeId).kill();
  }

  /** Sends SIGSTOP to the node and its engine. */
  public void pause(String nodeId) {
    getNode(nodeId).pause();
    waitUntil(nodeId + " is paused", () -> Processes.isPaused(getProcess(nodeId)));
  }

  public void resume(String nodeId) {
    getNode(nodeId).resume();
  }

  /** Returns once the process runs; it may still be recovering. */
  public void startNode(String nodeId) {
    startNode(nodeId, Map.of());
  }

  public void startNode(String nodeId, Map<String, String> environment) {
    startNodes(environment, List.of("cluster", "start-node", nodeId));
  }

  private void startNodes(Map<String, String> environment, List<String> arguments) {
    ProcessBuilder command =
        addEnvironment(Programs.createLazyrepCommand(arguments.toArray(String[]::new)));
    command.command().add("--dir=" + directory);
    command.environment().putAll(environment);
    Programs.run(command).requireSuccess();
  }

  /** Kills the node, and deletes what a certifier keeps in shared memory across restarts. */
  public void powerOff(String nodeId) {
    powerOff(openLocalCluster(), nodeId);
  }

  public static void powerOff(LocalCluster cluster, String nodeId) {
    LocalNode node = cluster.getNode(nodeId);
    node.kill();
    try {
      Files.deleteIfExists(
          RaftConsensus.getSharedMemoryFile(cluster.getConfig(), node.getConfig()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Kills the node and starts it again. */
  public void restart(String nodeId) {
    kill(nodeId);
    startNode(nodeId);
  }

  /** Restarts every dispatcher, and gives {@code fault} to each node that starts from now on. */
  public void restartDispatchersWith(InjectedFault fault) {
    javaOptions += "," + fault.name();
    getNodeIds(Role.DISPATCHER).forEach(this::restart);
  }

  /** The node's JVM, for a signal that must not reach its engine. */
  public ProcessHandle getProcess(String nodeId) {
    return getNode(nodeId).findProcess().orElseThrow();
  }

  /** Kills the node if it runs, and deletes its data directory. */
  public void wipe(String nodeId) {
    kill(nodeId);
    runProgram("rm", "-rf", getDataDirectory(nodeId).toString()).requireSuccess();
  }

  /** Copies the data directory, with the node paused meanwhile if it runs. */
  public void saveDisk(String nodeId) {
    getNode(nodeId).pause();
    String copy = directory.resolve("saved-" + nodeId).toString();
    runProgram("rm", "-rf", copy).requireSuccess();
    runProgram("cp", "-a", getDataDirectory(nodeId).toString(), copy).requireSuccess();
    resume(nodeId);
  }

  /** Kills the node if it runs, and puts back what {@link #saveDisk} copied. */
  public void restoreDisk(String nodeId) {
    kill(nodeId);
    restoreDirectory(nodeId, "");
  }

  /** Puts back one directory of what {@link #saveDisk} copied, and stops no process. */
  public void restoreDirectory(String nodeId, String relativePath) {
    String copy = directory.resolve("saved-" + nodeId).resolve(relativePath).toString();
    String target = getDataDirectory(nodeId).resolve(relativePath).toString();
    runProgram("rm", "-rf", target).requireSuccess();
    runProgram("cp", "-a", copy, target).requireSuccess();
  }

  public Path getDataDirectory(String nodeId) {
    return getConfig().getNode(nodeId).dataDirectory();
  }

  /** Stops apply before the next change of {@code table} ({@code schema.name}) until closed. */
  public AutoCloseable holdApply(String replicaId, String table) {
    // The lease of earlier DDL ends after its reply, and a commit under it waits for the home.
    waitUntil("no lease is brief", () -> !getStatus().lease().briefTables().contains(table));
    CompletableFuture<ReplicaAdminResponse> response = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    getClient()
        .send(
            ReplicaAdminRequest.PROTOCOL,
            replicaId,
            new ReplicaAdminRequest.HoldApply(table),
            response,
            release);
    assertThat(response).succeedsWithin(TIMEOUT).isInstanceOf(ReplicaAdminResponse.Accepted.class);
    return () -> release.complete(null);
  }

  public ClusterStatus getStatus() {
    return openLocalCluster().collectStatus(getClient(), STATUS_TIMEOUT);
  }

  /** Waits until exactly one reachable certifier reports that it leads. */
  public String getLeaderId() {
    return openLocalCluster().waitForLeader(getClient(), TIMEOUT);
  }

  /** Waits until the given nodes, or else all nodes, have caught up and serve. */
  public void waitUntilUp(String... nodeIds) {
    waitUntil(
        "nodes are up " + List.of(nodeIds),
        () ->
            getStatus().nodes().stream()
                .filter(
                    node -> nodeIds.length == 0 || List.of(nodeIds).contains(node.config().id()))
                .allMatch(node -> node.state() == ClusterStatus.State.UP));
  }

  /** Waits until {@code count} more versions are committed. */
  public void waitForCommits(int count) {
    LongSupplier version =
        () ->
            getClient()
                .requestCommittedVersion()
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    long target = version.getAsLong() + count;
    waitUntil("version " + target + " is committed", () -> version.getAsLong() >= target);
  }

  public HttpResponse<String> fetchHttp(String nodeId, String path) {
    URI uri = URI.create("http://127.0.0.1:" + getConfig().getNode(nodeId).httpPort() + path);
    return HTTP_CLIENT
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  /** A lease outlasts its transactions, and sends the writers of its tables to the home. */
  public void waitForReleaseOfTables() {
    waitUntil("no table is leased", () -> getStatus().lease().tables().isEmpty());
  }

  /** Fails with the status and the logs if {@code condition} stays false. */
  public void waitUntil(String description, BooleanSupplier condition) {
    if (!Polling.waitUntil(TIMEOUT, condition)) {
      throw new AssertionError(
          "timeout waiting until %s%n%s%n%s"
              .formatted(description, getStatus().toJson(), describeLogs()));
    }
  }

  /** The check of {@code lazyrep verify}. */
  public ChecksumComparison compareReplicas() {
    return ReplicaVerifier.compare(getClient(), TIMEOUT);
  }

  public void assertReplicasIdentical() {
    ChecksumComparison comparison = compareReplicas();
    assertThat(comparison.isIdentical())
        .as(() -> String.join("\n", comparison.describe()) + "\n" + describeLogs())
        .isTrue();
  }

  /** Returns the output of every run of the node. */
  public String readLog(String nodeId) {
    try {
      return Files.readString(getNode(nodeId).getLogFile());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the end of each node's log. */
  public String describeLogs() {
    return findNodes().stream().map(LocalNode::describeLog).collect(Collectors.joining("\n\n"));
  }

  /** A client for operator requests, which this cluster closes. */
  public synchronized ClusterClient getClient() {
    ClusterConfig config = getConfig();
    if (client != null && !client.getCluster().equals(config)) {
      client.close();
      client = null;
    }
    if (client == null) {
      client = new ClusterClient(config);
    }
    return client;
  }

  @Override
  public synchronized void close() {
    Runtime.getRuntime().removeShutdownHook(cleanupHook);
    if (client != null) {
      client.close();
    }
    destroy();
  }

  private void destroy() {
    findNodes().forEach(node -> powerOff(node.getConfig().id()));
    if (Files.exists(directory.resolve("logs"))) {
      String target =
          Path.of("target", "node-logs")
              .resolve(directory.getFileName())
              .toAbsolutePath()
              .toString();
      runProgram("mkdir", "-p", target).requireSuccess();
      runProgram("cp", "-rT", directory.resolve("logs").toString(), target).requireSuccess();
      System.out.println("node logs: " + target);
    }
    runProgram("rm", "-rf", directory.toString()).requireSuccess();
    ports.close();
  }

  private List<LocalNode> findNodes() {
    return Files.exists(directory.resolve(ConfigWriter.FILE_NAME))
        ? openLocalCluster().getNodes()
        : List.of();
  }

  private LocalNode getNode(String nodeId) {
    return openLocalCluster().getNode(nodeId);
  }

  private LocalCluster openLocalCluster() {
    try {
      return LocalCluster.open(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
