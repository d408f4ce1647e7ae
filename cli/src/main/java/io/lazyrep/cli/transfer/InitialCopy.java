package io.lazyrep.cli.transfer;

import io.lazyrep.cli.transfer.ImportState.Phase;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.importer.ContentSummary;
import io.lazyrep.engine.postgres.importer.SchemaFingerprint;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import io.lazyrep.engine.postgres.importer.TableFiles;
import io.lazyrep.engine.postgres.importer.UnresumableImportException;
import io.lazyrep.engine.postgres.importer.ViewVersions;
import io.lazyrep.engine.postgres.importer.decoding.ChangeId;
import io.lazyrep.engine.postgres.importer.decoding.SourceMessage;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.importer.decoding.SpoolPosition;
import io.lazyrep.engine.postgres.importer.decoding.SpoolWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The steps of an online import that bring the snapshot of its slot into the cluster. */
record InitialCopy(
    ImportOptions options,
    ImportDirectory directory,
    SourcePublication publication,
    BlockingReactor loop) {

  /** Checks the source, and publishes its tables. */
  ImportState.Schema publishSource() throws IOException {
    Files.createDirectories(getDumpDirectory());
    directory.writeRecord(ViewVersions.class, publication.readViewVersions());
    try (SourceDatabase source = options.openSnapshot();
        WorkDirectory work = WorkDirectory.create(directory.getPath())) {
      SourceCheck check = SourceCheck.checkSource(options, loop, source, publication, work.path());
      SchemaFingerprint fingerprint = source.fetchFingerprint(options.excludesLargeObjects());
      source.dumpDefinitions(getArchive());
      source.releaseSnapshot();
      System.out.println("Creating the publication lazyrep_import in the source");
      publication.createPublication(directory.getPath().toString(), check.tables());
      return new ImportState.Schema(
          options.exclusions(), check, fingerprint, publication.listTables());
    }
  }

  SourceDatabase createSlot() throws IOException {
    try (var ignored =
        new ProgressReporter(
            "Creating the replication slot " + publication.getSlotName(),
            () -> "waiting for the end of older transactions")) {
      return SourceDatabase.createSlot(
          options.cluster(),
          options.connectionString(),
          options.exclusions(),
          publication.getSlotName());
    }
  }

  /** Reads and releases the snapshot of {@code source}, which is that of the slot. */
  ImportState dumpSnapshot(ImportState.Schema schema, SourceDatabase source, SpoolWriter spool)
      throws IOException {
    schema.requireUnchanged(options, publication, source);
    TableFiles files = new TableFiles(getDumpDirectory(), schema.tables());
    try (var ignored = new ProgressReporter("Copying the tables", files::describeProgress)) {
      files.dumpTables(source, options.jobCount());
    }
    ContentSummary summary;
    try (var ignored =
        new ProgressReporter("Computing the checksums of the source", () -> "reading the tables")) {
      summary = source.summarizeContent(schema.check().summaryNames(), options.jobCount());
    }
    source.releaseSnapshot();
    return new ImportState(Phase.DUMPED, schema, summary, findTruncations(schema, spool), "");
  }

  private Map<Long, ChangeId> findTruncations(ImportState.Schema schema, SpoolWriter spool)
      throws IOException {
    Map<Long, ChangeId> truncations = new HashMap<>();
    String marker = publication.emitMarker();
    try (SourceStream stream =
        new SourceStream(
            spool, directory.getSpoolDirectory(), SpoolPosition.START, schema.tables())) {
      stream.scanUntilMarker(
          marker,
          message -> {
            if (message instanceof SourceMessage.Truncate truncate) {
              truncate
                  .oids()
                  .forEach(oid -> truncations.put(oid, stream.getPosition().delivered()));
            }
          });
    }
    return truncations;
  }

  /** Fills {@code engine}, which has not started, and compares it with the snapshot. */
  ImportState loadSnapshot(ImportState state, StagingEngine engine) throws IOException {
    RecordFiles.deleteTree(directory.getEngineDirectory());
    engine.start();
    StagingDatabase database =
        new StagingDatabase(options.cluster(), directory.getEngineDirectory());
    List<SourceTable> tables = state.schema().tables();
    TableFiles files =
        new TableFiles(
            getDumpDirectory(),
            tables.stream()
                .filter(table -> !state.truncations().containsKey(table.oid()))
                .toList());
    String openingSql;
    try (SourceDatabase source = options.openSnapshot();
        var ignored =
            new ProgressReporter(
                "Loading the rows, building the indexes and validating the constraints",
                files::describeProgress)) {
      state.schema().requireUnchanged(options, publication, source);
      database.restoreDatabase(source, getArchive(), files, options.jobCount());
      openingSql = database.holdClients();
      database.activateReplication(ImportOptions.createImportedPosition());
    }
    if (!state.truncations().isEmpty()) {
      // The views were computed without the rows of the truncated tables.
      directory.writeRecord(ViewVersions.class, new ViewVersions(Map.of()));
    }
    compareWithSnapshot(state, database);
    return new ImportState(
        Phase.LOADED, state.schema(), state.summary(), state.truncations(), openingSql);
  }

  private void compareWithSnapshot(ImportState state, StagingDatabase database) throws IOException {
    List<String> truncatedNames =
        database.getSummaryNames(
            state.schema().tables().stream()
                .filter(table -> state.truncations().containsKey(table.oid()))
                .toList());
    try (var ignored =
        new ProgressReporter("Comparing the copy with the snapshot", () -> "reading the tables")) {
      if (!database
          .summarizeContent(state.summary(), options.jobCount())
          .selectTables(truncatedNames)
          .compareWithSource(state.summary().selectTables(truncatedNames), System.out::println)) {
        throw new UnresumableImportException("the copy differs from the source's snapshot");
      }
    }
  }

  /** Makes the state of the running {@code engine} that of the cluster. */
  void uploadCopy(StagingEngine engine) throws IOException {
    RecordFiles.deleteTree(getDumpDirectory());
    if (loop.fetchCommittedVersion() == 0) {
      new ClusterSeeder(loop).seedCluster(engine, Map.of(), false);
    } else if (!ReplicaComparison.compareImage(
        options.cluster(), ImportOptions.IMPORTED_VERSION, engine.computeChecksums())) {
      throw new UnresumableImportException(
          "a client has written to the cluster before the cutover");
    }
  }

  private Path getDumpDirectory() {
    return directory.getPath().resolve("dump");
  }

  private Path getArchive() {
    return getDumpDirectory().resolve("definitions");
  }
}
