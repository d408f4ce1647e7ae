package io.lazyrep.cli.config;

import com.fasterxml.jackson.databind.node.TextNode;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Setting;
import io.lazyrep.transport.TlsFiles;
import io.lazyrep.transport.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Writes a commented configuration file and the secrets and certificates that it names. */
public final class ConfigWriter {
  public static final String FILE_NAME = "lazyrep.toml";

  static final String SECRET_FILE_NAME = "secret";
  static final String VERIFIER_FILE_NAME = "owner-verifier";
  private static final Pattern COMMENT_LINE = Pattern.compile(".{1,96}(\\s|$)|\\S+");
  private static final String HEADER =
      """
      # A lazyrep cluster. Every node reads an identical copy of this file.
      # Relative paths start at the directory of this file.

      [cluster]
      # Recorded in every data directory and checked on every connection. Never change it.
      id = %s
      # "postgres" or "embedded". This and the next two keys are fixed once the cluster is formed.
      engine = %s
      database = %s
      # The SQL user that owns the database.
      owner = %s
      # The key with which nodes and commands authenticate each other (mode 0600).
      secret_file = %s
      # The SCRAM-SHA-256 verifier of the owner's initial password (mode 0600).
      owner_verifier_file = %s

      # One table per node, named certifier-N, replica-N or dispatcher-N.
      #   host            the address that the node binds and that other nodes connect to
      #   port            traffic between nodes
      #   http_port       /metrics, /health and the status page
      #   sql_port        PostgreSQL clients (dispatchers only)
      #   data_directory  all state of the node, which sets its mode to 0700
      #   zone            optional: a dispatcher prefers the replicas of its own zone
      """;

  private ConfigWriter() {}

  /** Replaces the files in {@code directory}. The configuration file is written last. */
  public static void write(ClusterConfig cluster, Path directory) throws IOException {
    TextFiles.writeSecret(directory.resolve(SECRET_FILE_NAME), cluster.secret() + "\n");
    TextFiles.writeSecret(directory.resolve(VERIFIER_FILE_NAME), cluster.ownerVerifier() + "\n");
    StringBuilder text =
        new StringBuilder(
            HEADER.formatted(
                quote(cluster.clusterId()),
                quote(cluster.engine().name().toLowerCase(Locale.ROOT)),
                quote(cluster.database()),
                quote(cluster.owner()),
                quote(SECRET_FILE_NAME),
                quote(VERIFIER_FILE_NAME)));
    cluster.nodes().forEach(node -> appendNode(text, node, directory));
    text.append(
        "\n# A commented value is the default. A node reads its settings when it starts.\n");
    text.append("[settings]\n");
    KnownSettings.ALL.stream()
        .filter(
            setting ->
                !KnownSettings.INTERNAL.contains(setting)
                    || cluster.settings().containsKey(setting.key()))
        .forEach(setting -> appendSetting(text, setting, cluster.settings()));
    // Running nodes watch the file, and a node that it adds needs its certificate first.
    String tlsDirectory = cluster.get(TlsSettings.DIRECTORY);
    if (!tlsDirectory.isEmpty()) {
      Certificates.createMissing(cluster, new TlsFiles(directory.resolve(tlsDirectory)), List.of());
    }
    TextFiles.write(directory.resolve(FILE_NAME), text.toString());
  }

  private static void appendNode(StringBuilder text, NodeConfig node, Path directory) {
    Path data = node.dataDirectory();
    text.append("\n[nodes.").append(node.id()).append("]\n");
    text.append("host = ").append(quote(node.host())).append('\n');
    if (!node.zone().isEmpty()) {
      text.append("zone = ").append(quote(node.zone())).append('\n');
    }
    NodePorts.list(node).forEach((key, port) -> text.append(key + " = " + port + "\n"));
    text.append("data_directory = ")
        .append(quote((data.startsWith(directory) ? directory.relativize(data) : data).toString()))
        .append('\n');
  }

  private static void appendSetting(
      StringBuilder text, Setting<?> setting, Map<String, String> values) {
    text.append('\n');
    COMMENT_LINE
        .matcher(setting.description())
        .results()
        .forEach(line -> text.append("# ").append(line.group().strip()).append('\n'));
    String value = values.get(setting.key());
    if (value == null) {
      text.append("# ");
      value =
          String.valueOf(
              setting.defaultValue() instanceof Duration duration
                  ? (Object) duration.toMillis()
                  : setting.defaultValue());
    }
    boolean isBare = value.matches("true|false|0|[1-9][0-9]{0,17}");
    text.append(setting.key()).append(" = ").append(isBare ? value : quote(value)).append('\n');
  }

  /** JSON's string escapes are a subset of TOML's. */
  private static String quote(String value) {
    return TextNode.valueOf(value).toString();
  }
}
