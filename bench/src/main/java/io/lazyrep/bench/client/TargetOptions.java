package io.lazyrep.bench.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command line options that select a {@link Target}. */
public final class TargetOptions {
  private static final String DEFAULT_NAME = "lazyrep";

  @Option(names = "--dir", paramLabel = "DIR", description = "Directory of a local cluster.")
  private @Nullable Path directory;

  @Option(names = "--config", paramLabel = "FILE", description = "Configuration file of a cluster.")
  private @Nullable Path configFile;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "PostgreSQL-protocol addresses. Connections are spread over them and fail over.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--read-hosts",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Addresses for read-only transactions, such as standbys.")
  private List<String> readHosts = new ArrayList<>();

  @Option(names = "--database", paramLabel = "NAME", description = "Default: lazyrep.")
  private @Nullable String database;

  @Option(names = "--user", paramLabel = "NAME", description = "Default: lazyrep.")
  private @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "File whose first line is the password. Default: the cluster's password, then PGPASSWORD.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--isolation",
      paramLabel = "LEVEL",
      description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private Isolation isolation = Isolation.REPEATABLE_READ;

  @Option(
      names = "--simple-protocol",
      description = "Send SQL text with literals instead of prepared statements.")
  private boolean simpleProtocol;

  @Option(
      names = "--driver-property",
      paramLabel = "KEY=VALUE",
      description = "A pgjdbc connection property, such as sslmode=verify-full.")
  private Map<String, String> driverProperties = new HashMap<>();

  @Option(
      names = "--response-timeout",
      paramLabel = "SECONDS",
      description =
          "Close a connection that does not answer, and fail over. Default: ${DEFAULT-VALUE}.")
  private int responseTimeoutSeconds = Target.DEFAULT_RESPONSE_TIMEOUT_SECONDS;

  /** Builds the target. Explicit options override what the cluster's configuration says. */
  public Target resolveTarget() throws IOException {
    if (driverProperties.containsKey("password")) {
      throw new IllegalArgumentException(
          "--driver-property must not hold the password: use PGPASSWORD or --password-file");
    }
    var properties = new HashMap<>(driverProperties);
    if (simpleProtocol) {
      properties.put("preferQueryMode", "simple");
    }
    ManagedCluster cluster = openCluster();
    return new Target(
        hosts.isEmpty() && cluster != null ? cluster.hosts() : hosts,
        readHosts,
        Objects.requireNonNullElse(database, cluster == null ? DEFAULT_NAME : cluster.database()),
        Objects.requireNonNullElse(user, cluster == null ? DEFAULT_NAME : cluster.user()),
        readPassword(cluster),
        isolation,
        properties,
        Duration.ofSeconds(responseTimeoutSeconds),
        cluster == null ? null : cluster.verifier());
  }

  private @Nullable ManagedCluster openCluster() throws IOException {
    if (directory != null && configFile != null) {
      throw new IllegalArgumentException("--dir and --config are mutually exclusive");
    }
    if (directory != null) {
      return loadLocator().openDirectory(directory);
    }
    return configFile == null ? null : loadLocator().openConfig(configFile);
  }

  private static ClusterLocator loadLocator() {
    return ServiceLoader.load(ClusterLocator.class)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--dir and --config need the lazyrep command: pass --hosts"));
  }

  /** Returns the first line of {@code file}. Spaces are part of a password. */
  public static String readPasswordFile(Path file) throws IOException {
    return Files.readString(file).replaceFirst("^\uFEFF", "").lines().findFirst().orElse("");
  }

  private @Nullable String readPassword(@Nullable ManagedCluster cluster) throws IOException {
    if (passwordFile != null) {
      return readPasswordFile(passwordFile);
    }
    return cluster != null && cluster.password() != null
        ? cluster.password()
        : System.getenv("PGPASSWORD");
  }
}
