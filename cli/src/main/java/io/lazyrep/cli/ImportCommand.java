package io.lazyrep.cli;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.Roles;
import io.lazyrep.cli.transfer.BlockingReactor;
import io.lazyrep.cli.transfer.ClusterSeeder;
import io.lazyrep.cli.transfer.ProgressReporter;
import io.lazyrep.cli.transfer.StagingEngine;
import io.lazyrep.cli.transfer.WorkDirectory;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.migration.SourceDatabase;
import io.lazyrep.engine.postgres.migration.SourceLocale;
import io.lazyrep.engine.postgres.migration.StagingDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description =
        "Copies a PostgreSQL database into a running cluster that has committed nothing. It only reads the source.")
final class ImportCommand implements Callable<Integer> {
  private static final Pattern EMBEDDED_PASSWORD =
      Pattern.compile("password\\s*=|://[^/@]*:[^/]*@");

  /** Version 1 is absent from the log, so an empty replica finds it truncated and is rebuilt. */
  private static final long IMPORTED_VERSION = 2;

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

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = location.readConfig();
    checkOptions(cluster);
    List<String> exclusions =
        Stream.concat(
                excludedTables.stream().map(pattern -> "--exclude-table=" + pattern),
                excludedSchemas.stream().map(pattern -> "--exclude-schema=" + pattern))
            .toList();
    try (BlockingReactor loop = new BlockingReactor(cluster);
        WorkDirectory work = WorkDirectory.create(staging.workParent);
        SourceDatabase source = new SourceDatabase(cluster, connectionString, exclusions)) {
      ClusterSeeder seeder = isCheckOnly ? null : new ClusterSeeder(loop);
      SourceLocale locale = source.fetchLocale();
      checkSource(cluster, loop, source, locale, work.path());
      if (seeder != null) {
        try (StagingEngine engine =
            new StagingEngine(
                loop, locale.locale().applyTo(cluster), work.path().resolve("engine"))) {
          copySource(cluster, engine, source, work.path());
          seeder.seedCluster(engine, Map.of(), false);
        }
      }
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
    }
    Roles.checkEngineInstalled(cluster);
  }

  /** Restores the schema alone in an engine of its own, where the checks of DDL can see it. */
  private void checkSource(
      ClusterConfig cluster,
      BlockingReactor loop,
      SourceDatabase source,
      SourceLocale locale,
      Path work)
      throws IOException {
    System.out.println(
        "Checking the schema of the source (" + (source.fetchSizeBytes() >> 20) + " MB)");
    List<String> refusals = new ArrayList<>(source.listRefusals());
    List<String> differences = new ArrayList<>(source.listDifferences());
    long largeObjectCount = source.countLargeObjects();
    if (largeObjectCount > 0 && !excludesLargeObjects) {
      refusals.add(
          largeObjectCount
              + " large objects cannot be replicated. Move them to bytea columns, or add --exclude-large-objects.");
    }
    source.dumpSchema(work.resolve("schema"));
    System.out.println("The copy needs the source's locale: " + locale.locale());
    try (StagingEngine engine =
        new StagingEngine(loop, locale.locale().applyTo(cluster), work.resolve("check"))) {
      engine.start();
      StagingDatabase database = new StagingDatabase(cluster, work.resolve("check"));
      database
          .listOmittedExtensions(source)
          .forEach(
              name ->
                  differences.add(
                      "extension "
                          + name
                          + " is left out, because it is not trusted or not installed here"));
      refusals.addAll(locale.listRefusals(cluster, database.fetchLocale()));
      refusals.addAll(database.checkSchema(source, work.resolve("schema")));
    }
    differences.forEach(difference -> System.out.println("  differs: " + difference));
    refusals.forEach(refusal -> System.out.println("  cannot be replicated: " + refusal));
    if (!refusals.isEmpty()) {
      throw new CommandException(
          "nothing was imported. Change or exclude what cannot be replicated ("
              + refusals.size()
              + " findings).");
    }
    System.out.println("Everything else can be replicated");
  }

  private void copySource(
      ClusterConfig cluster, StagingEngine engine, SourceDatabase source, Path work)
      throws IOException {
    Path archive = work.resolve("dump");
    try (var ignored =
        ProgressReporter.watchDirectory(
            "Dumping one snapshot of the source to " + archive, archive)) {
      source.dumpDatabase(archive, jobCount);
    }
    engine.start();
    StagingDatabase database = new StagingDatabase(cluster, work.resolve("engine"));
    try (var ignored =
        ProgressReporter.watchDirectory(
            "Loading the rows, building the indexes and validating the constraints",
            work.resolve("engine"))) {
      database.restoreDatabase(source, archive, jobCount);
      RecordFiles.deleteTree(archive);
      database.activateReplication(
          new LogPosition(IMPORTED_VERSION, new SecureRandom().nextLong()));
    }
    System.out.println("Comparing the copy with the source");
    if (!database.compareWithSource(source, System.out::println)) {
      throw new CommandException("nothing was imported, because the copy differs from the source");
    }
    source.releaseSnapshot();
    engine.start();
  }
}
