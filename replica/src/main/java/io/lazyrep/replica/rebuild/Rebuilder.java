package io.lazyrep.replica.rebuild;

import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse.Offer;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.replica.engine.Engine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the data of a stopped engine, and tries until it succeeds.
 *
 * <p>It prefers a peer, whose image is current, to a backup, after which much of the log may have
 * to be applied. While no backup exists the log is complete, so an empty database will do.
 */
public final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** How often the source of an incomplete copy may be absent before the copy is discarded. */
  private static final int MAX_SOURCE_ABSENCES = 5;

  private final Reactor reactor;
  private final String nodeId;
  private final Supplier<ClusterConfig> cluster;
  private final RebuildFiles files;
  private final DiskQueue disk;
  private int sourceAbsences;
  private volatile Supplier<String> detail = () -> "";

  /** {@code worker} runs the file operations. */
  public Rebuilder(
      Reactor reactor,
      String nodeId,
      Supplier<ClusterConfig> cluster,
      Path engineDirectory,
      Executor worker) {
    this.reactor = reactor;
    this.nodeId = nodeId;
    this.cluster = cluster;
    files = new RebuildFiles(engineDirectory);
    disk = new DiskQueue(worker, reactor);
  }

  /** Reports the rebuild that an earlier process left unfinished, if any. */
  public void findUnfinishedRebuild(Consumer<Optional<RebuildCause>> callback) {
    disk.submit(files::readCause, callback);
  }

  /** Returns the progress, or an empty string outside a rebuild. May be called from any thread. */
  public String getDetail() {
    return detail.get();
  }

  /**
   * Decides whether new data could end the engine's failures. It cannot if the disk is full, or if
   * no peer serves either, which suggests a common cause.
   */
  public void checkRebuildHelps(Runnable onHelpful, Runnable onUseless) {
    ImageClient.collectOffers(reactor, listSourceIds())
        .thenCombine(
            disk.supply(files::isDiskFull).exceptionally(failure -> false),
            (offers, isDiskFull) ->
                !isDiskFull && offers.values().stream().anyMatch(Offer::canOpen))
        .thenAccept(isHelpful -> reactor.execute(isHelpful ? onHelpful : onUseless));
  }

  public void rebuildData(RebuildCause cause, Engine engine, Runnable onCompletion) {
    LOG.warn("rebuilding: {}", cause.reason());
    setDetail(cause, () -> "looking for a source");
    runAttempt(cause, engine, onCompletion);
  }

  private void runAttempt(RebuildCause cause, Engine engine, Runnable onCompletion) {
    CompletableFuture<Void> attempt =
        disk.perform(() -> files.writeCause(cause))
            .thenCompose(ignored -> engine.stop())
            .thenCompose(ignored -> disk.supply(files::openImage))
            .thenCompose(
                image ->
                    image.filter(ImageDirectory::isComplete).isPresent()
                        ? CompletableFuture.completedFuture(image)
                        : ImageClient.collectOffers(reactor, listSourceIds())
                            .thenCompose(offers -> obtainImage(cause, image, offers)))
            .thenCompose(image -> disk.perform(() -> files.installImage(image, cause)));
    Futures.continueOn(
        reactor,
        attempt,
        () -> {
          detail = () -> "";
          onCompletion.run();
        },
        failure -> {
          String problem = ImageTransferException.describeFailure(failure);
          LOG.warn("the rebuild was interrupted: {}", problem);
          setDetail(cause, () -> problem);
          reactor.schedule(RETRY_DELAY, () -> runAttempt(cause, engine, onCompletion));
        });
  }

  /** Each replica starts at its successor, so that simultaneous rebuilds use different peers. */
  private List<String> listSourceIds() {
    List<String> ids = new ArrayList<>();
    cluster.get().nodes().stream()
        .filter(node -> node.role() != Role.DISPATCHER)
        .forEach(node -> ids.add(node.id()));
    Collections.rotate(ids, -ids.indexOf(nodeId));
    ids.remove(nodeId);
    return ids;
  }

  /** Completes with nothing if the engine should start empty. */
  private CompletableFuture<Optional<ImageDirectory>> obtainImage(
      RebuildCause cause, Optional<ImageDirectory> partial, Map<String, Offer> offers) {
    if (partial.isPresent()) {
      String imageId = partial.get().getManifest().id();
      Optional<String> holderId =
          selectSource(offers, offer -> offer.holdsImage(imageId), offer -> 0);
      if (holderId.isPresent()) {
        LOG.info("resuming the copy at {}", ImageDownload.describeProgress(partial.get()));
        return copyImage(
            cause, holderId.get(), source -> CompletableFuture.completedFuture(partial.get()));
      } else if (++sourceAbsences <= MAX_SOURCE_ABSENCES) {
        throw new ImageTransferException("waiting for the source of the incomplete copy");
      }
    }
    Optional<String> peerId =
        selectSource(offers, Offer::canOpen, offer -> offer.openImageIds().size());
    if (peerId.isPresent()) {
      return copyImage(
          cause,
          peerId.get(),
          source ->
              source
                  .fetchManifest(new ImageRequest.Open(true))
                  .thenCompose(manifest -> disk.supply(() -> files.createImage(manifest, cause))));
    }
    Optional<String> certifierId =
        selectSource(
            offers,
            offer -> !offer.backups().isEmpty(),
            offer -> -getVersion(getLatestBackup(offer)));
    if (certifierId.isPresent()) {
      ImageManifest backup = getLatestBackup(Objects.requireNonNull(offers.get(certifierId.get())));
      return copyImage(
          cause, certifierId.get(), source -> disk.supply(() -> files.createImage(backup, cause)));
    }
    if (cause.kind() == RebuildCause.Kind.TRUNCATED) {
      throw new ImageTransferException(
          "no replica is in service, and no certifier offers a backup");
    }
    List<NodeConfig> certifiers = cluster.get().getNodes(Role.CERTIFIER);
    if (certifiers.stream().filter(node -> offers.containsKey(node.id())).count()
        <= certifiers.size() / 2) {
      throw new ImageTransferException(
          "no replica in service and no majority of certifiers responds");
    }
    return CompletableFuture.completedFuture(Optional.empty());
  }

  private CompletableFuture<Optional<ImageDirectory>> copyImage(
      RebuildCause cause,
      String sourceId,
      Function<ImageClient, CompletableFuture<ImageDirectory>> opener) {
    LOG.info("copying the data from {}", sourceId);
    sourceAbsences = 0;
    ImageClient source = new ImageClient(reactor, sourceId);
    return opener
        .apply(source)
        .thenCompose(
            image -> {
              setDetail(
                  cause,
                  () -> "copied " + ImageDownload.describeProgress(image) + " from " + sourceId);
              return copyBlocks(source, image)
                  .thenCompose(ignored -> copyFinalFiles(source, image))
                  .thenCompose(
                      ignored -> source.call(new ImageRequest.Close(image.getManifest().id())))
                  .thenApply(
                      ignored -> {
                        LOG.info("the copy holds version {}", getVersion(image.getManifest()));
                        return Optional.of(image);
                      });
            })
        .whenComplete((image, failure) -> source.close());
  }

  private CompletableFuture<Void> copyFinalFiles(ImageClient source, ImageDirectory image) {
    if (image.isComplete()) {
      return CompletableFuture.completedFuture(null);
    }
    String imageId = image.getManifest().id();
    return source
        .call(new ImageRequest.EndBaseCopy(imageId))
        .thenCompose(ignored -> source.call(new ImageRequest.Capture(imageId, null)))
        .thenCompose(ignored -> source.fetchManifest(new ImageRequest.CompleteManifest(imageId)))
        .thenCompose(manifest -> disk.perform(() -> image.extendManifest(manifest)))
        .thenCompose(ignored -> copyBlocks(source, image));
  }

  private CompletableFuture<Void> copyBlocks(ImageClient source, ImageDirectory image) {
    return ImageDownload.copyBlocks(reactor, disk, source, image, ImageDownload.Pace.UNLIMITED);
  }

  private static Optional<String> selectSource(
      Map<String, Offer> offers, Predicate<Offer> isEligible, ToLongFunction<Offer> cost) {
    return offers.entrySet().stream()
        .filter(entry -> isEligible.test(entry.getValue()))
        .min(Comparator.comparingLong(entry -> cost.applyAsLong(entry.getValue())))
        .map(Map.Entry::getKey);
  }

  private static ImageManifest getLatestBackup(Offer offer) {
    return Collections.max(offer.backups(), Comparator.comparingLong(Rebuilder::getVersion));
  }

  private static long getVersion(ImageManifest manifest) {
    return Objects.requireNonNull(manifest.position()).version();
  }

  private void setDetail(RebuildCause cause, Supplier<String> progress) {
    detail = () -> "rebuilding, because " + cause.reason() + ": " + progress.get();
  }
}
