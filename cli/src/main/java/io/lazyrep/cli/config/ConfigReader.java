package io.lazyrep.cli.config;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.transport.TlsSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Parses and validates a configuration file. Relative paths start at the file's directory. */
public final class ConfigReader {
  public static final String HOST_PATTERN = "[A-Za-z0-9.:_-]+";
  public static final String ZONE_PATTERN = "[A-Za-z0-9._-]{1,64}";

  private static final String SQL_NAME_PATTERN = "[a-z_][a-z0-9_]{0,62}";
  private static final int MIN_SECRET_LENGTH = 32;

  private ConfigReader() {}

  public static ClusterConfig read(Path file) {
    String text = TextFiles.read(file);
    try {
      ClusterConfig cluster =
          parse(text, Objects.requireNonNull(file.toAbsolutePath().getParent()));
      TlsPolicy.requireProtected(cluster);
      return cluster;
    } catch (CommandException exception) {
      throw new CommandException(file + ": " + exception.getMessage(), exception);
    }
  }

  private static ClusterConfig parse(String text, Path directory) {
    ConfigTable root = parseToml(text);
    root.rejectKeysExcept(List.of("cluster", "nodes", "settings"));
    ConfigTable cluster = root.getTable("cluster");
    cluster.rejectKeysExcept(
        List.of("id", "engine", "database", "owner", "secret_file", "owner_verifier_file"));
    String secret = readSecret(cluster, "secret_file", directory);
    if (secret.lines().count() > ClusterConfig.MAX_SECRETS) {
      throw cluster.createError(
          "secret_file", "expected one secret, or two lines during a rotation");
    }
    if (secret.isEmpty()
        || secret.lines().anyMatch(line -> line.strip().length() < MIN_SECRET_LENGTH)) {
      throw cluster.createError(
          "secret_file", "the secret has fewer than " + MIN_SECRET_LENGTH + " characters");
    }
    String verifier = readSecret(cluster, "owner_verifier_file", directory);
    if (!verifier.startsWith("SCRAM-SHA-256$")) {
      throw cluster.createError("owner_verifier_file", "expected a SCRAM-SHA-256 verifier");
    }
    Map<String, String> settings = root.getTable("settings").flattenValues();
    settings.forEach(KnownSettings::validate);
    settings.computeIfPresent(
        TlsSettings.DIRECTORY.key(),
        (key, path) ->
            path.isEmpty()
                ? path
                : root.getTable("settings").resolvePath(key, path, directory).toString());
    return new ClusterConfig(
        cluster.getString("id", "[a-z0-9-]{1,64}"),
        secret,
        EngineKind.valueOf(
            cluster.getString("engine", "embedded|postgres").toUpperCase(Locale.ROOT)),
        cluster.getString("database", SQL_NAME_PATTERN),
        cluster.getString("owner", SQL_NAME_PATTERN),
        verifier,
        parseNodes(root.getTable("nodes"), directory),
        settings);
  }

  private static ConfigTable parseToml(String text) {
    try {
      return new ConfigTable("", new TomlMapper().readTree(text));
    } catch (JsonProcessingException exception) {
      JsonLocation location = exception.getLocation();
      throw new CommandException(
          "invalid TOML"
              + (location == null ? "" : " near line " + location.getLineNr())
              + ": "
              + exception.getOriginalMessage(),
          exception);
    }
  }

  private static String readSecret(ConfigTable table, String key, Path directory) {
    Path file = table.getPath(key, directory);
    try {
      return TextFiles.readSecret(file).strip();
    } catch (CommandException exception) {
      throw table.createError(key, String.valueOf(exception.getMessage()));
    }
  }

  private static List<NodeConfig> parseNodes(ConfigTable table, Path directory) {
    List<NodeConfig> nodes =
        table.getKeys().stream()
            .map(id -> parseNode(table, id, directory))
            .sorted(NodeIds.ORDER)
            .toList();
    for (Role role : Role.values()) {
      if (nodes.stream().noneMatch(node -> node.role() == role)) {
        throw table.createError(NodeIds.format(role, 1), "a cluster needs a node of each role");
      }
    }
    Map<String, String> keysByResource = new HashMap<>();
    for (NodeConfig node : nodes) {
      listResources(node)
          .forEach(
              (name, resource) -> {
                String key = node.id() + "." + name;
                String otherKey = keysByResource.putIfAbsent(node.host() + ":" + resource, key);
                if (otherKey != null) {
                  throw table.createError(
                      key, resource + " on " + node.host() + " is also nodes." + otherKey);
                }
              });
    }
    return nodes;
  }

  /** What {@code node} needs exclusively on its host, by key. */
  private static Map<String, Object> listResources(NodeConfig node) {
    Map<String, Object> resources = new LinkedHashMap<>(NodePorts.list(node));
    resources.put("data_directory", node.dataDirectory());
    return resources;
  }

  private static NodeConfig parseNode(ConfigTable nodes, String id, Path directory) {
    Role role =
        NodeIds.parseRole(id)
            .orElseThrow(
                () -> nodes.createError(id, "expected certifier-N, replica-N or dispatcher-N"));
    ConfigTable node = nodes.getTable(id);
    List<String> keys =
        new ArrayList<>(List.of("host", "port", "http_port", "data_directory", "zone"));
    if (role == Role.DISPATCHER) {
      keys.add("sql_port");
    }
    node.rejectKeysExcept(keys);
    return new NodeConfig(
        id,
        role,
        node.getString("host", HOST_PATTERN),
        node.getPort("port"),
        node.getPort("http_port"),
        role == Role.DISPATCHER ? node.getPort("sql_port") : 0,
        node.getPath("data_directory", directory).normalize(),
        node.getKeys().contains("zone") ? node.getString("zone", ZONE_PATTERN) : "");
  }
}
