package io.lazyrep.core.config;

import java.util.List;
import java.util.Map;

/**
 * The description of a cluster, which is the same on every node.
 *
 * @param secret the key with which nodes authenticate each other; during a rotation, two lines with
 *     one key each
 * @param owner the SQL user that owns {@code database}
 * @param ownerVerifier the initial SCRAM-SHA-256 verifier of {@code owner}, in PostgreSQL's format
 * @param settings the text of each {@link Setting} that differs from its default, by key
 */
public record ClusterConfig(
    String clusterId,
    String secret,
    EngineKind engine,
    String database,
    String owner,
    String ownerVerifier,
    List<NodeConfig> nodes,
    Map<String, String> settings) {

  public static final int MAX_SECRETS = 2;

  /** A process signs with each of them, and accepts a signature with any. */
  public List<String> listSecrets() {
    return secret.lines().map(String::strip).toList();
  }

  public List<NodeConfig> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public boolean spansHosts() {
    return nodes.stream().map(NodeConfig::host).distinct().count() > 1;
  }

  public NodeConfig getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the cluster has no node \"" + nodeId + "\""));
  }

  /** Parses the value on each call, so callers keep the result. */
  public <T> T get(Setting<T> setting) {
    String text = settings.get(setting.key());
    return text == null ? setting.defaultValue() : setting.parser().apply(text);
  }

  public ClusterConfig withNodes(List<NodeConfig> newNodes) {
    return new ClusterConfig(
        clusterId, secret, engine, database, owner, ownerVerifier, newNodes, settings);
  }

  public ClusterConfig withSettings(Map<String, String> newSettings) {
    return new ClusterConfig(
        clusterId, secret, engine, database, owner, ownerVerifier, nodes, newSettings);
  }

  /** Omits the secret and the verifier. */
  @Override
  public String toString() {
    return "ClusterConfig[clusterId=" + clusterId + ", nodes=" + nodes + "]";
  }
}
