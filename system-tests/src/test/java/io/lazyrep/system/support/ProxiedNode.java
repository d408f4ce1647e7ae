package io.lazyrep.system.support;

import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.local.Processes;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A node that is restarted so that it reaches the nodes of one role through proxies. The cluster's
 * commands do not know its process until {@link #close} has started an ordinary one.
 */
public final class ProxiedNode implements AutoCloseable {
  private final TestCluster cluster;
  private final String nodeId;
  private final Map<String, TcpProxy> proxiesByTarget = new LinkedHashMap<>();
  private final Process process;

  public ProxiedNode(TestCluster cluster, String nodeId, Role targetRole) throws IOException {
    this.cluster = cluster;
    this.nodeId = nodeId;
    Path directory = cluster.getDirectory();
    String config = Files.readString(directory.resolve(ConfigWriter.FILE_NAME));
    for (NodeConfig target : cluster.getConfig().getNodes(targetRole)) {
      TcpProxy proxy = new TcpProxy(target.port());
      proxiesByTarget.put(target.id(), proxy);
      config =
          config.replace("\nport = " + target.port() + "\n", "\nport = " + proxy.getPort() + "\n");
    }
    Path configFile = Files.writeString(directory.resolve(nodeId + ".toml"), config);
    cluster.kill(nodeId);
    process =
        cluster
            .addEnvironment(
                Programs.createLazyrepCommand("node", "--config=" + configFile, "--id=" + nodeId))
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    directory.resolve("logs/" + nodeId + ".log").toFile()))
            .start();
  }

  /** Delays all bytes from and to {@code targetIds}, until {@link #resumeTraffic}. */
  public void blockTraffic(List<String> targetIds) {
    targetIds.forEach(id -> Objects.requireNonNull(proxiesByTarget.get(id)).setBlocked(true));
  }

  public void resumeTraffic() {
    proxiesByTarget.values().forEach(proxy -> proxy.setBlocked(false));
  }

  @Override
  public void close() throws IOException {
    Processes.kill(Processes.addDescendants(List.of(process.toHandle())));
    for (TcpProxy proxy : proxiesByTarget.values()) {
      proxy.close();
    }
    cluster.startNode(nodeId);
  }
}
