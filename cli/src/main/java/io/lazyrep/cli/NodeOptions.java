package io.lazyrep.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that name one node of a configuration file. */
final class NodeOptions {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration file.")
  Path configFile = Path.of("");

  @Option(
      names = "--id",
      required = true,
      paramLabel = "NODE_ID",
      description = "Such as certifier-1.")
  String nodeId = "";
}
