package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.transfer.ImportState.Phase;
import io.lazyrep.engine.postgres.importer.ChangeTranslator;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import io.lazyrep.engine.postgres.importer.UnresumableImportException;
import io.lazyrep.engine.postgres.importer.ViewVersions;
import io.lazyrep.engine.postgres.importer.decoding.SpoolWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Imports a source that keeps running, and resumes after the last phase that it has completed.
 *
 * <p>The staging engine that builds the cluster's first state then follows the source, just ahead
 * of the replicas. It stops at the cutover, as the source does, so that the two can be compared
 * while clients already write to the cluster.
 */
public final class OnlineImport {
  public static final int DEFAULT_CUTOVER_TIMEOUT_SECONDS = 8;

  private final ImportOptions options;
  private final ImportDirectory directory;
  private final SourcePublication publication;
  private final BlockingReactor loop;
  private final InitialCopy copy;
  private final boolean isCutoverRequested;
  private final Duration cutoverTimeout;

  private OnlineImport(InitialCopy copy, boolean isCutoverRequested, Duration cutoverTimeout) {
    this.options = copy.options();
    this.directory = copy.directory();
    this.publication = copy.publication();
    this.loop = copy.loop();
    this.copy = copy;
    this.isCutoverRequested = isCutoverRequested;
    this.cutoverTimeout = cutoverTimeout;
  }

  public static void runImport(
      ImportOptions options, boolean isCutoverRequested, @Nullable Duration cutoverTimeout)
      throws IOException {
    try (ImportDirectory directory = new ImportDirectory(options)) {
      if (directory.tryLock()) {
        try (SourcePublication publication = options.openPublication();
            BlockingReactor loop = new BlockingReactor(options.cluster())) {
          new OnlineImport(
                  new InitialCopy(options, directory, publication, loop),
                  isCutoverRequested,
                  Objects.requireNonNullElse(
                      cutoverTimeout, Duration.ofSeconds(DEFAULT_CUTOVER_TIMEOUT_SECONDS)))
              .runAndCleanUp();
        }
      } else if (isCutoverRequested) {
        new CutoverRequest(directory).waitForCutover(directory, cutoverTimeout);
      } else {
        throw new CommandException("an import is already running in " + directory.getPath());
      }
    }
  }

  /** It needs no work directory, so it also cleans up after a machine that was lost. */
  public static void abortImport(ImportOptions options) throws IOException {
    try (ImportDirectory directory = new ImportDirectory(options);
        SourcePublication publication = options.openPublication()) {
      if (!directory.tryLock()) {
        throw new CommandException("stop the import that is running in " + directory.getPath());
      }
      cleanUp(directory, publication);
    }
  }

  private void runAndCleanUp() throws IOException {
    ImportState state = directory.readRecord(ImportState.class).orElse(null);
    checkOwner(state);
    Thread reminder = new Thread(this::printReminder);
    Runtime.getRuntime().addShutdownHook(reminder);
    boolean isFinished = false;
    try {
      boolean isEqual = state == null ? startImport() : resumeImport(state);
      isFinished = true;
      if (!isEqual) {
        throw new CommandException("the cluster accepts writes, but it differs from the source");
      }
    } catch (UnresumableImportException failure) {
      isFinished = true;
      throw new CommandException(
          failure.getMessage() + ". Start the import again, with a new cluster if it has rows.",
          failure);
    } finally {
      if ((isFinished || directory.readRecord(ImportState.class).isEmpty()) && tryCleanUp()) {
        Runtime.getRuntime().removeShutdownHook(reminder);
      }
    }
  }

  /** Its failure must not hide the outcome of the import. */
  private boolean tryCleanUp() {
    try {
      cleanUp(directory, publication);
      return true;
    } catch (IOException failure) {
      System.err.println("lazyrep: cannot clean up the source: " + failure.getMessage());
      return false;
    }
  }

  private void checkOwner(@Nullable ImportState state) throws IOException {
    String path = directory.getPath().toString();
    String owner = publication.findOwner().orElse(null);
    if (owner != null && (!owner.equals(path) || (state == null && publication.isCutOver()))) {
      throw new CommandException(
          "the source has an online import whose directory was %s. Resume it there, or use --abort."
              .formatted(owner));
    } else if (owner == null && state != null) {
      throw new CommandException(
          "%s holds an import of another source, or one that was aborted. Correct --from, or use --abort."
              .formatted(path));
    } else if (state != null && !state.schema().exclusions().equals(options.exclusions())) {
      throw new CommandException(
          "the import was started with the exclusions %s, got %s"
              .formatted(state.schema().exclusions(), options.exclusions()));
    }
  }

  private void printReminder() {
    System.err.printf(
        "lazyrep: the import is incomplete. Its replication slot %s makes the source keep all WAL until you repeat the command, or run it with --abort.%n",
        publication.getSlotName());
  }

  private static void cleanUp(ImportDirectory directory, SourcePublication publication)
      throws IOException {
    if (!publication.isCutOver()) {
      publication.reopenDatabase();
    }
    publication
        .findReopeningStatements()
        .ifPresent(
            sql ->
                System.out.println(
                    "The source stays closed. To open it, run this there as a superuser:\n  BEGIN READ WRITE; "
                        + sql
                        + " COMMIT;"));
    if (publication.findOwner().isPresent()) {
      publication.dropPublication();
      System.out.println("Removed the slot and the publication from the source");
    }
    directory.deleteDirectory();
  }

  /** Returns whether the final comparison has found the cluster equal to the source. */
  private boolean startImport() throws IOException {
    // It throws unless the cluster is empty.
    new ClusterSeeder(loop);
    // The snapshot of an earlier slot has ended with the process that read it.
    publication.dropPublication();
    directory.deleteContents();
    ImportState.Schema schema = copy.publishSource();
    try (SourceDatabase source = copy.createSlot();
        SpoolWriter spool = startSpool()) {
      return completeImport(saveState(copy.dumpSnapshot(schema, source, spool)), spool);
    }
  }

  private boolean resumeImport(ImportState state) throws IOException {
    System.out.println("Resuming the import in " + directory.getPath());
    if (!directory
        .readRecord(ImportCommitter.LastWriteset.class)
        .map(last -> last.isLast())
        .orElse(false)) {
      // The process may have been killed during a cutover.
      publication.reopenDatabase();
      // Releases before format 4 wrote no such record, and computed another schema fingerprint.
      if (directory.readRecord(ViewVersions.class).isEmpty()) {
        throw new CommandException(
            "an earlier release of lazyrep started this import, so it cannot be resumed. Use --abort, and start it again with a new cluster.");
      }
    } else {
      System.out.println("The source stays closed, because the cutover may have committed");
    }
    try (SpoolWriter spool = startSpool()) {
      return completeImport(state, spool);
    }
  }

  private SpoolWriter startSpool() throws IOException {
    return new SpoolWriter(directory.getSpoolDirectory(), publication::createReceiver);
  }

  private boolean completeImport(ImportState initialState, SpoolWriter spool) throws IOException {
    ImportState state = initialState;
    try (StagingEngine engine =
        new StagingEngine(
            loop,
            state.schema().check().locale().applyTo(options.cluster()),
            directory.getEngineDirectory())) {
      if (state.phase() == Phase.DUMPED) {
        state = saveState(copy.loadSnapshot(state, engine));
      }
      engine.start();
      if (state.phase() == Phase.LOADED) {
        state.schema().requireUnchanged(options, publication);
        copy.uploadCopy(engine);
        state = saveState(state.withPhase(Phase.UPLOADED));
      }
      return followSource(state, engine, spool);
    }
  }

  private boolean followSource(ImportState state, StagingEngine engine, SpoolWriter spool)
      throws IOException {
    StagingDatabase database =
        new StagingDatabase(options.cluster(), directory.getEngineDirectory());
    try (ChangeTranslator translator =
            new ChangeTranslator(
                loop.getReactor(), options.cluster(), directory.getEngineDirectory());
        ClusterClient client = new ClusterClient(options.cluster())) {
      ImportCommitter committer = new ImportCommitter(loop, directory, engine, translator);
      try (SourceStream stream =
          new SourceStream(
              spool,
              directory.getSpoolDirectory(),
              committer.getPosition(),
              state.schema().tables())) {
        CompletableFuture<ChecksumComparison> checksums = null;
        if (committer.isClusterOpen()) {
          System.out.println("The cutover is complete, and the cluster accepts writes");
        } else {
          ChangeFollower follower =
              new ChangeFollower(
                  publication,
                  stream,
                  directory.getSpoolDirectory(),
                  state.truncations(),
                  translator,
                  committer);
          checksums =
              new Cutover(
                      options,
                      state,
                      publication,
                      loop,
                      client,
                      follower,
                      translator,
                      new OnlineComparison(
                          options,
                          publication,
                          state.schema().tables(),
                          stream,
                          follower,
                          database),
                      new ViewRefresher(
                          directory, publication, database, translator, follower, committer),
                      committer,
                      database.readSequences(),
                      cutoverTimeout)
                  .followUntilCutover(new CutoverRequest(directory), isCutoverRequested);
        }
        FinalComparison comparison = new FinalComparison(options, publication);
        boolean isEqual = comparison.compareWithSource(state.schema().check(), database);
        comparison.compareReplicas(client, engine, committer.getVersion(), checksums);
        isEqual &= comparison.checkLaterDefinitions(state.schema().fingerprint());
        return comparison.checkLaterWrites(stream) && isEqual;
      }
    }
  }

  private ImportState saveState(ImportState state) throws IOException {
    directory.writeRecord(ImportState.class, state);
    // A firewall may drop a session that is idle for a whole phase.
    publication.close();
    return state;
  }
}
