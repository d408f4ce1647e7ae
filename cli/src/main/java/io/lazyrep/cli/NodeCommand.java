package io.lazyrep.cli;

import io.lazyrep.cli.node.HeapLimiter;
import io.lazyrep.cli.node.NodeServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "node", description = "Runs one node in the foreground, until SIGTERM.")
final class NodeCommand implements Callable<Integer> {
  @Mixin private NodeOptions options = new NodeOptions();

  @Override
  public Integer call() throws IOException {
    HeapLimiter.start();
    new NodeServer(options.configFile, options.nodeId).run();
    return 0;
  }
}
