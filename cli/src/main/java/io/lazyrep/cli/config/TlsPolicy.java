package io.lazyrep.cli.config;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.transport.TlsFiles;
import io.lazyrep.transport.TlsSettings;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Optional;

/** Decides when a cluster needs TLS. */
public final class TlsPolicy {
  private TlsPolicy() {}

  /** Returns a node whose address demands TLS, if {@code cluster} has none configured. */
  public static Optional<NodeConfig> findUnprotectedNode(ClusterConfig cluster) {
    if (TlsFiles.find(cluster).isPresent() || !cluster.get(TlsSettings.REQUIRED)) {
      return Optional.empty();
    }
    return cluster.nodes().stream().filter(node -> !isLoopback(node.host())).findFirst();
  }

  public static void requireProtected(ClusterConfig cluster) {
    Optional<NodeConfig> node = findUnprotectedNode(cluster);
    if (node.isPresent()) {
      throw new CommandException(
          ("nodes.%s.host: %s is not loopback, so TLS is required. Under [settings], add"
                  + " tls.directory = \"tls\" and run 'lazyrep certificates', or add tls.required = false")
              .formatted(node.get().id(), node.get().host()));
    }
  }

  /** No other name counts, because it may resolve differently on each machine. */
  private static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }
}
