package io.lazyrep.core.backup;

import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Captures a replica's image, and compares that replica's tables with those of a second one, the
 * witness. If the two differ, a third decides which of them is rebuilt. Each round of the
 * comparison captures the image again, so that its version is after the DDL that has interrupted a
 * round.
 */
public final class ImageVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(ImageVerifier.class);
  private static final int MAX_FAILED_ROUNDS = 20;

  /** A capture is requested about this long before its version commits. */
  private static final Duration CAPTURE_LEAD = Duration.ofMillis(50);

  /** An open image on one replica. */
  private record Session(ImageClient client, String imageId) {}

  private final Reactor reactor;
  private final Session source;
  private final List<String> witnessIds;
  private final Supplier<CompletableFuture<Long>> committedVersion;
  private final ChecksumRounds rounds = new ChecksumRounds(ChecksumRounds.ROUND_DURATION_MS);
  private final Consumer<String> progressListener;
  private final long startNanos;
  private int witnessCount = 1;
  private int failedRoundCount;

  private ImageVerifier(
      Reactor reactor,
      Session source,
      List<String> replicaIds,
      Supplier<CompletableFuture<Long>> committedVersion,
      Consumer<String> progressListener) {
    this.reactor = reactor;
    this.progressListener = progressListener;
    startNanos = reactor.getNanoTime();
    this.source = source;
    this.committedVersion = committedVersion;
    witnessIds = new ArrayList<>(replicaIds);
    witnessIds.remove(source.client().getNodeId());
  }

  /**
   * Takes the place of {@link ImageRequest.Capture}, and fails unless another replica confirms
   * every table. The first of {@code replicaIds} that are in service are the witnesses.
   *
   * @param progressListener gets a description of the progress after each round
   */
  public static CompletableFuture<Void> verifyImage(
      Reactor reactor,
      ImageClient source,
      String imageId,
      List<String> replicaIds,
      Supplier<CompletableFuture<Long>> committedVersion,
      Consumer<String> progressListener) {
    return new ImageVerifier(
            reactor, new Session(source, imageId), replicaIds, committedVersion, progressListener)
        .runRounds();
  }

  private CompletableFuture<Void> runRounds() {
    return runRound()
        .thenCompose(
            results -> {
              failedRoundCount = 0;
              rounds.addRound(results);
              progressListener.accept(
                  rounds.describeProgress(Duration.ofNanos(reactor.getNanoTime() - startNanos)));
              return rounds.needsRound() ? runRounds() : resolveDifferences();
            });
  }

  /** Repeats a round that has failed, with the next witness. */
  private CompletableFuture<Map<String, TableChecksums>> runRound() {
    List<ImageClient> witnesses = new ArrayList<>();
    return ImageClient.collectOffers(reactor, witnessIds)
        .thenCompose(
            offers -> {
              offers.values().removeIf(offer -> !offer.isServing());
              if (offers.size() < witnessCount) {
                throw new ImageTransferException(
                    "the comparison of %s needs %d other replicas, and %d are in service"
                        .formatted(source.client().getNodeId(), witnessCount, offers.size()));
              }
              offers.keySet().stream()
                  .limit(witnessCount)
                  .forEach(id -> witnesses.add(new ImageClient(reactor, id)));
              return collectResults(witnesses.stream().map(ImageVerifier::openWitness).toList());
            })
        .thenCompose(
            opened -> {
              List<Session> sessions = new ArrayList<>(opened);
              sessions.add(0, source);
              return captureVersion(sessions).thenCompose(captured -> computeChecksums(sessions));
            })
        .whenComplete((results, failure) -> witnesses.forEach(ImageClient::close))
        .exceptionallyCompose(
            failure -> {
              if (++failedRoundCount == MAX_FAILED_ROUNDS) {
                return CompletableFuture.failedFuture(failure);
              }
              Collections.rotate(witnessIds, -1);
              return source
                  .client()
                  .call(new ImageRequest.Describe(), ImageResponse.Offer.class)
                  .thenCompose(
                      offer ->
                          offer.holdsImage(source.imageId())
                              ? createDelay(CAPTURE_LEAD.multipliedBy(failedRoundCount))
                                  .thenCompose(elapsed -> runRound())
                              : CompletableFuture.failedFuture(failure));
            });
  }

  /** An image without files ends with its connection. */
  private static CompletableFuture<Session> openWitness(ImageClient client) {
    return client
        .fetchManifest(new ImageRequest.Open(false))
        .thenApply(manifest -> new Session(client, manifest.id()));
  }

  /** Names a version that is about to commit, so that no replica has to wait for another. */
  private CompletableFuture<List<ImageResponse.Done>> captureVersion(List<Session> sessions) {
    return committedVersion
        .get()
        .thenCombine(
            createDelay(CAPTURE_LEAD).thenCompose(elapsed -> committedVersion.get()),
            (earlierVersion, laterVersion) ->
                Math.max(laterVersion, 2 * laterVersion - earlierVersion))
        .thenCompose(
            version ->
                collectResults(
                    sessions.stream()
                        .map(
                            session ->
                                session
                                    .client()
                                    .call(new ImageRequest.Capture(session.imageId(), version)))
                        .toList()));
  }

  private CompletableFuture<Map<String, TableChecksums>> computeChecksums(List<Session> sessions) {
    Map<String, TableChecksums> results = new LinkedHashMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (Session session : sessions) {
      var request = new ImageRequest.ComputeChecksums(session.imageId(), rounds.createPlan());
      calls.add(
          session
              .client()
              .call(request, ImageResponse.Checksums.class)
              .thenAccept(reply -> results.put(session.client().getNodeId(), reply.checksums())));
    }
    return collectResults(calls).thenApply(done -> results);
  }

  private CompletableFuture<Void> resolveDifferences() {
    if (!rounds.listPendingTables().isEmpty()) {
      throw new ImageTransferException(
          "DDL interrupted every comparison of the tables " + rounds.listPendingTables());
    }
    Map<String, Map<String, String>> differences = rounds.findDifferences();
    if (differences.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    LOG.error("the checksums of the replicas differ: {}", differences);
    if (witnessCount == 1) {
      witnessCount = 2;
      rounds.discardTables(differences.keySet());
      return runRounds();
    }
    Set<String> outvotedIds = new TreeSet<>();
    for (Map<String, String> checksums : differences.values()) {
      checksums.forEach(
          (id, checksum) -> {
            if (Collections.frequency(checksums.values(), checksum) == 1) {
              outvotedIds.add(id);
            }
          });
    }
    if (outvotedIds.size() > 1) {
      throw new ImageTransferException("no two of three replicas have the same checksums");
    }
    String outvotedId = outvotedIds.iterator().next();
    ImageClient outvoted = new ImageClient(reactor, outvotedId);
    return outvoted
        .call(new ImageRequest.Rebuild("its checksums differ from those of two other replicas"))
        .whenComplete((done, failure) -> outvoted.close())
        .thenCompose(
            done -> {
              if (outvotedId.equals(source.client().getNodeId())) {
                throw new ImageTransferException(outvotedId + " differs from two other replicas");
              }
              // The comparison of a large table has stopped at the range that differs.
              witnessIds.remove(outvotedId);
              witnessCount = 1;
              rounds.discardTables(differences.keySet());
              return runRounds();
            });
  }

  private CompletableFuture<Void> createDelay(Duration duration) {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    reactor.schedule(duration, () -> delay.complete(null));
    return delay;
  }

  /** Keeps the order of {@code futures}, and fails as soon as one of them does. */
  private static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    for (CompletableFuture<T> future : futures) {
      future.whenComplete(
          (result, failure) -> {
            if (failure != null) {
              all.completeExceptionally(failure);
            }
          });
    }
    return all.thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }
}
