package io.lazyrep.certifier.backup;

import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one backup: it copies a replica's image, and accepts it only if a second replica has the
 * same table checksums at the image's version. If the two differ, a third decides which of them is
 * rebuilt.
 */
final class BackupJob {
  private static final Logger LOG = LoggerFactory.getLogger(BackupJob.class);
  private static final int MAX_WITNESSES = 2;
  private static final int MAX_CAPTURE_ATTEMPTS = 20;

  /** A capture is requested about this long before its version commits. */
  private static final Duration CAPTURE_LEAD = Duration.ofMillis(50);

  /** An open image on one replica. */
  private record Session(ImageClient client, ImageManifest manifest) {
    CompletableFuture<Map<String, String>> computeChecksums() {
      return client
          .call(new ImageRequest.ComputeChecksums(manifest.id()), ImageResponse.Checksums.class)
          .thenApply(ImageResponse.Checksums::checksums);
    }
  }

  private final Reactor reactor;
  private final BackupStore store;
  private final List<String> replicaIds;
  private final Supplier<CompletableFuture<Long>> committedVersion;
  private final ImageDownload.Pace pace;
  private final List<Session> sessions = new ArrayList<>();

  /** The first replicas in {@code replicaIds} that are in service are used. */
  BackupJob(
      Reactor reactor,
      BackupStore store,
      List<String> replicaIds,
      Supplier<CompletableFuture<Long>> committedVersion,
      ImageDownload.Pace pace) {
    this.reactor = reactor;
    this.store = store;
    this.replicaIds = replicaIds;
    this.committedVersion = committedVersion;
    this.pace = pace;
  }

  /** Completes with the manifest of a backup that is checked and durable. */
  CompletableFuture<ImageManifest> takeBackup() {
    return listAvailableReplicas()
        .thenCompose(available -> openSession(available.get(0), true))
        .thenCompose(
            source ->
                store.createImage(source.manifest()).thenCompose(image -> copyImage(source, image)))
        .whenComplete((manifest, failure) -> sessions.forEach(BackupJob::closeSession));
  }

  private CompletableFuture<ImageManifest> copyImage(Session source, ImageDirectory image) {
    ImageClient client = source.client();
    String imageId = source.manifest().id();
    LOG.info("taking backup {} from {}", imageId, client.getNodeId());
    return copyBlocks(client, image)
        .thenCompose(ignored -> client.call(new ImageRequest.EndBaseCopy(imageId)))
        .thenCompose(ignored -> openWitnesses(source))
        .thenCompose(witnesses -> captureVersion(source, witnesses, 1))
        .thenCompose(witnesses -> compareChecksums(source, witnesses))
        // Only a checked image gets a position, so a complete one on disk is always a valid backup.
        .thenCompose(ignored -> client.fetchManifest(new ImageRequest.CompleteManifest(imageId)))
        .thenCompose(manifest -> store.getDisk().perform(() -> image.extendManifest(manifest)))
        .thenCompose(ignored -> copyBlocks(client, image))
        .thenApply(ignored -> image.getManifest());
  }

  private CompletableFuture<List<String>> listAvailableReplicas() {
    return ImageClient.collectOffers(reactor, replicaIds)
        .thenApply(
            offers -> {
              offers.values().removeIf(offer -> !offer.canOpen());
              if (offers.size() < getRequiredWitnesses() + 1) {
                throw new ImageTransferException(
                    "only " + offers.size() + " replicas are in service");
              }
              return List.copyOf(offers.keySet());
            });
  }

  /** The only replica of a cluster has nothing to differ from. */
  private int getRequiredWitnesses() {
    return replicaIds.size() > 1 ? 1 : 0;
  }

  private CompletableFuture<Session> openSession(String replicaId, boolean hasFiles) {
    ImageClient client = new ImageClient(reactor, replicaId);
    return client
        .fetchManifest(new ImageRequest.Open(hasFiles))
        .thenApply(manifest -> new Session(client, manifest))
        .whenComplete(
            (session, failure) -> {
              if (failure == null) {
                sessions.add(session);
              } else {
                client.close();
              }
            });
  }

  private static void closeSession(Session session) {
    session
        .client()
        .call(new ImageRequest.Close(session.manifest().id()))
        .whenComplete((done, failure) -> session.client().close());
  }

  private CompletableFuture<List<Session>> openWitnesses(Session source) {
    return listAvailableReplicas()
        .thenCompose(
            available ->
                collectSuccesses(
                    available.stream()
                        .filter(replicaId -> !replicaId.equals(source.client().getNodeId()))
                        .limit(MAX_WITNESSES)
                        .map(replicaId -> openSession(replicaId, false))
                        .toList()));
  }

  /**
   * Names a version that is about to commit, so that no replica has to wait for another. Completes
   * with the witnesses that captured the same version as the source.
   */
  private CompletableFuture<List<Session>> captureVersion(
      Session source, List<Session> witnesses, int attempt) {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    reactor.schedule(CAPTURE_LEAD, () -> delay.complete(null));
    return committedVersion
        .get()
        .thenCombine(
            delay.thenCompose(ignored -> committedVersion.get()),
            (earlierVersion, laterVersion) ->
                Math.max(laterVersion, 2 * laterVersion - earlierVersion))
        .thenCompose(
            target ->
                collectSuccesses(
                    Stream.concat(Stream.of(source), witnesses.stream())
                        .map(
                            session ->
                                session
                                    .client()
                                    .call(new ImageRequest.Capture(session.manifest().id(), target))
                                    .thenApply(done -> session))
                        .toList()))
        .thenCompose(
            captured -> {
              if (captured.contains(source) && captured.size() > getRequiredWitnesses()) {
                return CompletableFuture.completedFuture(captured.subList(1, captured.size()));
              } else if (attempt == MAX_CAPTURE_ATTEMPTS) {
                throw new ImageTransferException("the replicas did not capture a common version");
              }
              return captureVersion(source, witnesses, attempt + 1);
            });
  }

  private CompletableFuture<?> compareChecksums(Session source, List<Session> witnesses) {
    if (witnesses.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    var sourceChecksums = source.computeChecksums();
    var witnessChecksums = witnesses.get(0).computeChecksums();
    return CompletableFuture.allOf(sourceChecksums, witnessChecksums)
        .thenCompose(
            ignored ->
                sourceChecksums.join().equals(witnessChecksums.join())
                    ? CompletableFuture.completedFuture(null)
                    : resolveMismatch(
                        source, sourceChecksums.join(), witnesses, witnessChecksums.join()))
        .thenRun(() -> witnesses.forEach(BackupJob::closeSession));
  }

  private CompletableFuture<ImageResponse.Done> resolveMismatch(
      Session source,
      Map<String, String> sourceChecksums,
      List<Session> witnesses,
      Map<String, String> witnessChecksums) {
    String mismatch =
        "the checksums of %s and %s differ"
            .formatted(source.client().getNodeId(), witnesses.get(0).client().getNodeId());
    LOG.error("{}", mismatch);
    if (witnesses.size() < 2) {
      throw new ImageTransferException(mismatch + ", and no third replica can decide");
    }
    var rebuild = new ImageRequest.Rebuild("its checksums differ from those of two other replicas");
    return witnesses
        .get(1)
        .computeChecksums()
        .thenCompose(
            decidingChecksums -> {
              if (decidingChecksums.equals(sourceChecksums)) {
                return witnesses.get(0).client().call(rebuild);
              } else if (decidingChecksums.equals(witnessChecksums)) {
                source.client().call(rebuild);
              }
              throw new ImageTransferException(
                  mismatch + ", and the third does not confirm the first");
            });
  }

  private CompletableFuture<Void> copyBlocks(ImageClient source, ImageDirectory image) {
    return ImageDownload.copyBlocks(reactor, store.getDisk(), source, image, pace);
  }

  /** Waits for all of {@code futures}, and keeps their order. */
  private static <T> CompletableFuture<List<T>> collectSuccesses(
      List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .handle(
            (ignored, failure) ->
                futures.stream()
                    .filter(future -> !future.isCompletedExceptionally())
                    .map(CompletableFuture::join)
                    .toList());
  }
}
