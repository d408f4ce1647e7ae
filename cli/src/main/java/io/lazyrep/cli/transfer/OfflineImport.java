package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.importer.ContentSummary;
import io.lazyrep.engine.postgres.importer.PipedTables;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Imports one snapshot of a source, which it only reads. */
public final class OfflineImport {
  private OfflineImport() {}

  public static void runImport(ImportOptions options) throws IOException {
    try (BlockingReactor loop = new BlockingReactor(options.cluster());
        WorkDirectory work = WorkDirectory.create(options.workParent());
        SourceDatabase source = options.openSnapshot()) {
      ClusterSeeder seeder = new ClusterSeeder(loop);
      SourceCheck check = SourceCheck.checkSource(options, loop, source, null, work.path());
      try (StagingEngine engine =
          new StagingEngine(
              loop, check.locale().applyTo(options.cluster()), work.path().resolve("engine"))) {
        copySource(options, check, engine, source, work.path());
        source
            .fetchTransactionIdCommand()
            .ifPresent(command -> BlockingReactor.waitForResult(loop.submitCommand(command)));
        source.releaseSnapshot();
        engine.start();
        seeder.seedCluster(engine, Map.of(), false);
      }
    }
  }

  private static void copySource(
      ImportOptions options,
      SourceCheck check,
      StagingEngine engine,
      SourceDatabase source,
      Path work)
      throws IOException {
    Path archive = work.resolve("dump");
    int jobCount = options.jobCount();
    PipedTables pipedTables = PipedTables.selectTables(source, check.tables(), work);
    try (var ignored =
        ProgressReporter.watchDirectory(
            "Dumping one snapshot of the source to " + archive, archive)) {
      source.dumpDatabase(archive, pipedTables, jobCount);
    }
    source.requireSameFiles(check.tables());
    engine.start();
    StagingDatabase database = new StagingDatabase(options.cluster(), work.resolve("engine"));
    // The load of a table uses one core, which leaves the others to the source's summary.
    CompletableFuture<ContentSummary> sourceSummary = startSummary(source, check, jobCount);
    try (var ignored =
        ProgressReporter.watchDirectory(
            "Loading the rows, building the indexes and validating the constraints",
            work.resolve("engine"))) {
      database.restoreDatabase(source, archive, pipedTables, jobCount);
      RecordFiles.deleteTree(archive);
      database.activateReplication(ImportOptions.createImportedPosition());
    }
    try (var ignored =
        new ProgressReporter("Comparing the copy with the source", () -> "reading the tables")) {
      ContentSummary expected = BlockingReactor.waitForResult(sourceSummary);
      if (!database
          .summarizeContent(expected, jobCount)
          .compareWithSource(expected, System.out::println)) {
        throw new CommandException(
            "nothing was imported, because the copy differs from the source");
      }
    }
  }

  private static CompletableFuture<ContentSummary> startSummary(
      SourceDatabase source, SourceCheck check, int jobCount) {
    CompletableFuture<ContentSummary> summary = new CompletableFuture<>();
    new Thread(
            () -> {
              try {
                summary.complete(source.summarizeContent(check.summaryNames(), jobCount));
              } catch (IOException | RuntimeException failure) {
                summary.completeExceptionally(failure);
              }
            })
        .start();
    return summary;
  }
}
