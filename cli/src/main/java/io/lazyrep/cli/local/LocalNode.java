package io.lazyrep.cli.local;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.config.NewCluster;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The process of one node of a local cluster, with its pid file and its log. */
public final class LocalNode {
  private static final String MAIN_CLASS = "io.lazyrep.cli.Main";
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final int LOG_TAIL_BYTES = 4000;

  private final Path directory;
  private final ClusterConfig cluster;
  private final NodeConfig config;

  LocalNode(Path directory, ClusterConfig cluster, NodeConfig config) {
    this.directory = directory;
    this.cluster = cluster;
    this.config = config;
  }

  public NodeConfig getConfig() {
    return config;
  }

  public Path getLogFile() {
    return directory.resolve("logs").resolve(config.id() + ".log");
  }

  /** Returns the node's JVM, paused or not. The command line rules out a reused pid. */
  public Optional<ProcessHandle> findProcess() {
    return readPid()
        .filter(
            pid -> Collections.indexOfSubList(Processes.readCommandLine(pid), getArguments()) > 0)
        .flatMap(ProcessHandle::of);
  }

  /** Sends SIGSTOP to the node and its engine, if it runs. */
  public void pause() {
    List<ProcessHandle> processes = findProcessTree();
    Processes.sendSignal("STOP", processes);
    // The postmaster may have started a backend since the first listing.
    Processes.sendSignal("STOP", Processes.addDescendants(processes));
  }

  public void resume() {
    Processes.sendSignal("CONT", findProcessTree());
  }

  /** Sends SIGKILL to the node and its engine, and waits for their exit. */
  public void kill() {
    Processes.kill(findProcessTree());
  }

  private List<ProcessHandle> findProcessTree() {
    return Processes.addDescendants(findProcess().stream().toList());
  }

  /** Returns the PostgreSQL server of a running agent, which it does not outlive. */
  Optional<ProcessHandle> findPostmaster() {
    return findProcess().stream()
        .flatMap(ProcessHandle::children)
        .filter(
            child ->
                Processes.readCommandLine(child.pid()).stream()
                    .limit(1)
                    .anyMatch(program -> program.endsWith("/postgres")))
        .findAny();
  }

  /** Starts a detached process. Returns nothing if the node already runs. */
  Optional<Process> start() throws IOException {
    // Errors and the slow-query log can contain values of rows.
    Files.setPosixFilePermissions(
        Files.createDirectories(getLogFile().getParent()),
        PosixFilePermissions.fromString("rwx------"));
    Files.createDirectories(getPidFile().getParent());
    try (FileChannel ignored =
        LocalCluster.lockFile(getPidFile().resolveSibling(config.id() + ".lock"))) {
      if (findProcess().isPresent()) {
        return Optional.empty();
      }
      Polling.waitUntil(PORT_RELEASE_TIMEOUT, () -> NodePorts.findBindFailure(config).isEmpty());
      NodePorts.requireBindable(config);
      Process process = createProcessBuilder().start();
      Files.writeString(getPidFile(), process.pid() + "\n");
      return Optional.of(process);
    }
  }

  /** Whether the HTTP port is open, which a node does last when it starts. */
  boolean hasStarted() {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(config.host(), config.httpPort()), 1000);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Throws, with the end of the log, if {@code process} has exited. */
  void requireAlive(Process process) {
    if (!process.isAlive()) {
      throw new CommandException(
          "%s exited with code %d. %s".formatted(config.id(), process.exitValue(), describeLog()));
    }
  }

  /** Returns the path and the last lines of the log. */
  public String describeLog() {
    try (InputStream log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      String tail = new String(log.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8);
      return getLogFile() + " ends with:\n" + tail.stripTrailing();
    } catch (IOException exception) {
      return "Cannot read " + getLogFile() + ": " + exception;
    }
  }

  private ProcessBuilder createProcessBuilder() {
    // A session of its own keeps the node alive when the caller's terminal or group is signalled.
    List<String> command = new ArrayList<>(List.of("setsid"));
    CpuPlacement.find(cluster)
        .ifPresent(placement -> command.addAll(placement.createCommandPrefix(config)));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.select(cluster, config.role()));
    command.addAll(getArguments());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().remove(NewCluster.PASSWORD_VARIABLE);
    return builder;
  }

  private List<String> getArguments() {
    String configFile = directory.resolve(ConfigWriter.FILE_NAME).toString();
    return List.of(MAIN_CLASS, "node", "--config", configFile, "--id", config.id());
  }

  private Path getPidFile() {
    return directory.resolve("run").resolve(config.id() + ".pid");
  }

  private Optional<Long> readPid() {
    try {
      return Optional.of(Long.parseLong(Files.readString(getPidFile()).strip()));
    } catch (IOException | NumberFormatException missing) {
      return Optional.empty();
    }
  }
}
