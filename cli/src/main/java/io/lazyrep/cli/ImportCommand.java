package io.lazyrep.cli;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.cli.transfer.ImportOptions;
import io.lazyrep.cli.transfer.OfflineImport;
import io.lazyrep.cli.transfer.OnlineImport;
import io.lazyrep.cli.transfer.SourceCheck;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description = "Copies a PostgreSQL database into a running cluster that has committed nothing.")
final class ImportCommand implements Callable<Integer> {
  private static final Pattern EMBEDDED_PASSWORD =
      Pattern.compile("password\\s*=|://[^/@]*:[^/]*@");

  @ArgGroup(multiplicity = "1")
  private ClusterLocation location = new ClusterLocation();

  @Mixin private StagingOptions staging = new StagingOptions();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "CONNECTION",
      description =
          "A libpq URI or connection string. Give the password in PGPASSWORD or ~/.pgpass.")
  private String connectionString = "";

  @Option(names = "--check", description = "Only lists what cannot be replicated.")
  private boolean isCheckOnly;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "Tables that are copied at once. Default: ${DEFAULT-VALUE}.")
  private int jobCount = 4;

  @Option(
      names = "--exclude-table",
      paramLabel = "PATTERN",
      description = "Leaves out tables, as in pg_dump.")
  private List<String> excludedTables = new ArrayList<>();

  @Option(
      names = "--exclude-schema",
      paramLabel = "PATTERN",
      description = "Leaves out schemas, as in pg_dump.")
  private List<String> excludedSchemas = new ArrayList<>();

  @Option(
      names = "--exclude-large-objects",
      description = "Leaves out large objects, which cannot be replicated.")
  private boolean excludesLargeObjects;

  @Option(
      names = "--online",
      description =
          "Copies a running source, and then follows its changes until the cutover. Repeat the command to resume.")
  private boolean isOnline;

  @Option(
      names = "--cutover",
      description =
          "Closes the source and opens the cluster, once the online import has caught up. It starts or resumes that import unless it is running.")
  private boolean isCutover;

  @Option(
      names = "--cutover-timeout",
      paramLabel = "SECONDS",
      description =
          "Opens the source again if a cutover takes longer. Default: that of the running import, or "
              + OnlineImport.DEFAULT_CUTOVER_TIMEOUT_SECONDS
              + ".")
  private @Nullable Integer cutoverTimeoutSeconds;

  @Option(
      names = "--abort",
      description = "Removes the slot and the other objects of an online import from the source.")
  private boolean isAbort;

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = location.readConfig();
    checkOptions(cluster);
    List<String> exclusions =
        Stream.concat(
                excludedTables.stream().map(pattern -> "--exclude-table=" + pattern),
                excludedSchemas.stream().map(pattern -> "--exclude-schema=" + pattern))
            .toList();
    ImportOptions options =
        new ImportOptions(
            cluster,
            connectionString,
            exclusions,
            excludesLargeObjects,
            jobCount,
            staging.workParent);
    if (isCheckOnly) {
      SourceCheck.runAlone(options, isOnline);
    } else if (isAbort) {
      OnlineImport.abortImport(options);
    } else if (isOnline || isCutover) {
      OnlineImport.runImport(
          options,
          isCutover,
          cutoverTimeoutSeconds == null ? null : Duration.ofSeconds(cutoverTimeoutSeconds));
    } else {
      OfflineImport.runImport(options);
    }
    if (!isCheckOnly && !isAbort) {
      System.out.printf(
          "The default isolation level is REPEATABLE READ unless the source set one. For an application that does not retry SQLSTATE 40001, run:%n"
              + "  ALTER DATABASE \"%s\" SET default_transaction_isolation = 'read committed';%n",
          cluster.database());
    }
    return 0;
  }

  private void checkOptions(ClusterConfig cluster) {
    if (cluster.engine() != EngineKind.POSTGRES) {
      throw new CommandException("import needs a cluster with --engine postgres");
    } else if (EMBEDDED_PASSWORD.matcher(connectionString).find()) {
      throw new CommandException(
          "--from contains a password, which other users can read in the process list; use PGPASSWORD or ~/.pgpass");
    } else if (jobCount < 1) {
      throw new CommandException("--jobs: expected at least 1, got " + jobCount);
    } else if (cutoverTimeoutSeconds != null && cutoverTimeoutSeconds < 1) {
      throw new CommandException(
          "--cutover-timeout: expected at least 1, got " + cutoverTimeoutSeconds);
    } else if (Stream.of(isCheckOnly, isCutover, isAbort).filter(isSet -> isSet).count() > 1) {
      throw new CommandException("expected at most one of --check, --cutover and --abort");
    }
    Roles.checkEngineInstalled(cluster);
  }
}
