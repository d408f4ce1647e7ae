package io.lazyrep.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of the commands that build a cluster's first state on this machine. */
final class StagingOptions {
  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Holds a temporary copy of the database. Default: ${DEFAULT-VALUE}.")
  Path workParent = Path.of(System.getProperty("java.io.tmpdir"));
}
