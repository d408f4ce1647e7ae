package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.admin.ReplicaVerifier;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.Role;
import io.lazyrep.engine.postgres.importer.ChangeTranslator;
import io.lazyrep.engine.postgres.importer.SequenceStates;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.UnresumableImportException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the source until a cutover succeeds. That compares the copy with the source, closes the
 * source, applies its last changes, and commits one writeset that sets the sequences and admits
 * clients to the cluster.
 *
 * @param sequences those of the copy
 * @param defaultTimeout applies unless a request has its own
 */
record Cutover(
    ImportOptions options,
    ImportState state,
    SourcePublication publication,
    BlockingReactor loop,
    ClusterClient client,
    ChangeFollower follower,
    ChangeTranslator translator,
    OnlineComparison comparison,
    ViewRefresher views,
    ImportCommitter committer,
    SequenceStates sequences,
    Duration defaultTimeout) {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
  private static final Duration SCHEMA_CHECK_INTERVAL = Duration.ofSeconds(30);

  /**
   * Returns the replicas' checksums at the cutover, which they compute while they serve clients.
   *
   * @param isRequested whether to cut over without a {@code request}
   */
  CompletableFuture<ChecksumComparison> followUntilCutover(
      CutoverRequest request, boolean isRequested) throws IOException {
    try (var ignored =
        new ProgressReporter(
            "Following the changes of the source"
                + (isRequested ? "" : ". To cut over, run this command again with --cutover"),
            follower::describeProgress)) {
      long checkedNanos = System.nanoTime();
      while (true) {
        Duration lag = follower.catchUp();
        Duration timeout =
            isRequested ? defaultTimeout : request.findTimeout(defaultTimeout).orElse(null);
        if (timeout != null && lag.compareTo(getMaxLag(timeout)) < 0) {
          try {
            return cutOver(request, () -> isRequested || request.isPending(), timeout);
          } catch (CancelledException cancellation) {
            translator.endProbing();
            String message = "no cutover, and the source is open: " + cancellation.getMessage();
            if (isRequested) {
              throw new CommandException(message, cancellation);
            }
            System.out.println(message);
            request.reportOutcome(false, message);
          }
        } else if (System.nanoTime() - checkedNanos > SCHEMA_CHECK_INTERVAL.toNanos()) {
          state.schema().requireUnchanged(options, publication);
          checkedNanos = System.nanoTime();
        } else if (timeout == null) {
          Polling.sleep(ROUND_INTERVAL.minus(lag));
        }
      }
    }
  }

  private CompletableFuture<ChecksumComparison> cutOver(
      CutoverRequest request, SourceClosure.RequestCheck requestCheck, Duration timeout)
      throws IOException {
    state.schema().requireUnchanged(options, publication);
    translator.beginProbing();
    OnlineComparison.Result compared = comparison.compareOpenSource();
    requireNoDifferences(compared.differences());
    views.refreshChangedViews();
    translator.checkObjectReferences();
    prepareCutover(timeout);
    if (!requestCheck.isPending()) {
      throw new CancelledException(SourceClosure.REQUEST_ENDED);
    }
    long startNanos = System.nanoTime();
    CompletableFuture<ChecksumComparison> checksums;
    byte[] changes;
    try (SourceClosure closure = new SourceClosure(publication, timeout, requestCheck)) {
      closure.closeSource();
      requireNoWriters();
      publication.refuseWrites();
      follower.catchUp();
      requireNoDifferences(
          comparison.compareClosedSource(compared.uncomparedNames(), translator.endProbing()));
      views.refreshChangedViews();
      translator.checkObjectReferences();
      long version = loop.fetchCommittedVersion() + 1;
      checksums =
          CompletableFuture.supplyAsync(
              () -> ReplicaVerifier.compareAt(client, version, timeout.multipliedBy(4)),
              task -> new Thread(task).start());
      changes = prepareLastChanges();
      String cancellationCause = closure.makePermanent();
      if (cancellationCause != null) {
        throw new CancelledException(cancellationCause);
      }
    }
    try {
      committer.openCluster(committer.getPosition(), changes);
    } catch (UnresumableImportException abort) {
      publication.reopenDatabase();
      throw abort;
    } catch (CommandException failure) {
      throw new CommandException(
          "the cutover may have committed, so the source stays closed: " + failure.getMessage(),
          failure);
    }
    String message =
        "The cluster accepts writes, %.1f s after the source was closed. Move the clients to it now"
            .formatted((System.nanoTime() - startNanos) / 1e9);
    System.out.println(message);
    request.reportOutcome(true, message);
    return checksums;
  }

  /** Returns what logical decoding omits, and the statements that admit clients. */
  private byte[] prepareLastChanges() throws IOException {
    try (SourceDatabase source = options.openSnapshot()) {
      state.schema().requireUnchanged(options, publication, source);
      // The fingerprint omits invalid indexes, as pg_dump does.
      List<String> refusals = source.listIndexRefusals(state.schema().check().tables());
      if (!refusals.isEmpty()) {
        throw new CancelledException(String.join(" ", refusals));
      }
      List<String> statements = new ArrayList<>(source.listPasswordStatements());
      statements.add(state.openingSql());
      return publication.readSequences(sequences.names()).encodeChanges(sequences, statements);
    }
  }

  /** The cutover starts only if catching up takes less than this. */
  private static Duration getMaxLag(Duration timeout) {
    return timeout.dividedBy(4);
  }

  /** Finds what would make the cutover fail or wait, while the source is still open. */
  private void prepareCutover(Duration timeout) throws IOException {
    state.schema().requireUnchanged(options, publication);
    requireNoWriters();
    // It fails if a client has written to the cluster.
    committer.commitChanges(committer.getPosition(), new byte[0]);
    long deadlineNanos = System.nanoTime() + ReplicaComparison.VERIFY_TIMEOUT.toNanos();
    while (true) {
      requireDispatcher();
      long version = committer.getVersion();
      Duration lag = follower.catchUp();
      String replicas = ReplicaComparison.describeLaggingReplicas(client, version);
      if (replicas.isEmpty() && lag.compareTo(getMaxLag(timeout)) < 0) {
        return;
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new CancelledException(
            "the cluster has not stayed within %d ms of the source. %s"
                .formatted(getMaxLag(timeout).toMillis(), replicas));
      }
    }
  }

  private void requireDispatcher() throws CancelledException {
    if (ClusterStatus.collect(
            client, ReplicaComparison.STATUS_TIMEOUT, node -> node.role() == Role.DISPATCHER)
        .nodes()
        .stream()
        .noneMatch(node -> node.config().role() == Role.DISPATCHER && node.status().isUp())) {
      throw new CancelledException("no dispatcher of the cluster is up");
    }
  }

  private void requireNoWriters() throws IOException {
    List<String> writers = publication.listRemainingWriters();
    if (!writers.isEmpty()) {
      throw new CancelledException(
          String.join(" and ", writers) + " could write to the source afterwards");
    }
  }

  private static void requireNoDifferences(List<String> differences) throws CancelledException {
    if (!differences.isEmpty()) {
      throw new CancelledException(
          "the copy differs from the source, so abort the import: "
              + String.join("; ", differences));
    }
  }

  /** The cutover has not happened, and can be tried again. */
  private static final class CancelledException extends IOException {
    private static final long serialVersionUID = 1;

    CancelledException(String message) {
      super(message);
    }
  }
}
