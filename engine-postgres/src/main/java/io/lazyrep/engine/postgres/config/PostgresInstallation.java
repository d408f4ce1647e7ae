package io.lazyrep.engine.postgres.config;

import io.lazyrep.core.config.ClusterConfig;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The programs of a stock PostgreSQL installation. */
public record PostgresInstallation(Path binDirectory, int majorVersion) {
  private static final int MIN_VERSION = 15;
  private static final int MAX_VERSION = 18;
  private static final Pattern VERSION_OUTPUT = Pattern.compile("\\(PostgreSQL\\) (\\d+)");

  /** Where the packages of Debian, the PostgreSQL Yum repository and Homebrew install. */
  private static final List<String> PACKAGE_DIRECTORIES =
      List.of(
          "/usr/lib/postgresql/%d/bin", "/usr/pgsql-%d/bin", "/opt/homebrew/opt/postgresql@%d/bin");

  /**
   * Finds the configured installation, or else the first supported one.
   *
   * @throws IllegalStateException with installation instructions if there is none
   */
  public static PostgresInstallation locate(ClusterConfig cluster) {
    return locate(cluster, MIN_VERSION, MAX_VERSION);
  }

  /** Like the other overload, for the major version that has written {@code dataDirectory}. */
  public static PostgresInstallation locate(ClusterConfig cluster, Path dataDirectory)
      throws IOException {
    String text = Files.readString(dataDirectory.resolve("PG_VERSION")).strip();
    if (!text.matches("[0-9]{2}")) {
      // The server reports the corruption.
      return locate(cluster);
    }
    try {
      return locate(cluster, Integer.parseInt(text), Integer.parseInt(text));
    } catch (IllegalStateException missing) {
      throw new IOException(
          "the data needs PostgreSQL " + text + ", and lazyrep " + missing.getMessage(), missing);
    }
  }

  private static PostgresInstallation locate(
      ClusterConfig cluster, int minVersion, int maxVersion) {
    String configured = cluster.get(PostgresSettings.BIN_DIRECTORY);
    List<String> candidates = configured.isEmpty() ? listCandidates() : List.of(configured);
    for (String candidate : candidates) {
      Path directory = Path.of(candidate).toAbsolutePath();
      int version = readMajorVersion(directory);
      if (version >= minVersion && version <= maxVersion) {
        return new PostgresInstallation(directory, version);
      }
    }
    throw new IllegalStateException(
        String.format(
            "found no postgres and initdb of PostgreSQL %s %s. Install the server, on Debian"
                + " or Ubuntu with \"apt-get install postgresql\", or set %s to its bin directory",
            minVersion == maxVersion ? minVersion : minVersion + " to " + maxVersion,
            configured.isEmpty() ? "on PATH or in a package directory" : "in " + configured,
            PostgresSettings.BIN_DIRECTORY.key()));
  }

  /**
   * Returns a program beside the server's real file, because a directory on PATH may link only
   * some.
   */
  public Path locateProgram(String name) throws IOException {
    return binDirectory.resolve("postgres").toRealPath().resolveSibling(name);
  }

  /** Whether the server accepts {@code value}, which can depend on how it was built. */
  public boolean acceptsParameter(String name, String value)
      throws IOException, InterruptedException {
    // With -C first, the server only checks its parameters, and does so for root too.
    return new ProcessBuilder(
                binDirectory.resolve("postgres").toString(),
                "-C",
                name,
                "--config_file=/dev/null",
                "-D/dev/null",
                "--" + name + "=" + value)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  private static List<String> listCandidates() {
    String searchPath = System.getenv().getOrDefault("PATH", "");
    List<String> candidates = new ArrayList<>(List.of(searchPath.split(File.pathSeparator, -1)));
    candidates.removeIf(String::isEmpty);
    for (int version = MAX_VERSION; version >= MIN_VERSION; version--) {
      for (String template : PACKAGE_DIRECTORIES) {
        candidates.add(template.replace("%d", Integer.toString(version)));
      }
    }
    return candidates;
  }

  /** Returns 0 if {@code directory} holds no server. */
  private static int readMajorVersion(Path directory) {
    Path server = directory.resolve("postgres");
    if (!Files.isExecutable(server) || !Files.isExecutable(directory.resolve("initdb"))) {
      return 0;
    }
    try (var output =
        new ProcessBuilder(server.toString(), "--version")
            .redirectErrorStream(true)
            .start()
            .getInputStream()) {
      Matcher matcher =
          VERSION_OUTPUT.matcher(new String(output.readAllBytes(), StandardCharsets.UTF_8));
      return matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot run " + server, exception);
    }
  }
}
