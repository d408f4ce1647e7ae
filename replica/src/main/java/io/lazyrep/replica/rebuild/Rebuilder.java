package io.lazyrep.replica.rebuild;

import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageCopy;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse.Offer;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.backup.ImageVerifier;
import io.lazyrep.core.backup.TimeLeft;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.RestoreMarker;
import io.lazyrep.replica.rebuild.SourceSelector.Backup;
import io.lazyrep.replica.rebuild.SourceSelector.Peer;
import io.lazyrep.replica.rebuild.SourceSelector.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the data of a stopped engine with that of a {@link SourceSelector}'s choice, and tries
 * until it succeeds.
 */
public final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** How often the source of an incomplete copy may be absent before another one is chosen. */
  private static final int MIN_SOURCE_ABSENCES = 5;

  /** Beyond that, the wait lasts as long as copying those blocks again would take at this rate. */
  private static final long COPY_BYTES_PER_SECOND = 100 << 20;

  private static final long MAX_WAIT_SECONDS = 600;

  /** What a version that this replica cannot apply says about a peer that has applied it. */
  public enum PeerVerdict {
    /** There is no such version. */
    NONE,
    SUSPECT,
    /** An operator has accepted the version. */
    ACCEPTED
  }

  /** The agent's part of a rebuild. */
  public interface Listener {
    CompletableFuture<Long> fetchCommittedVersion();

    CompletableFuture<PeerVerdict> fetchPeerVerdict();

    /** A peer's copy is about to take the place of a replay of the log that has failed. */
    CompletableFuture<Void> reportFailedReplay();

    /** Unless {@code isPeerCopy}, the engine must replay the log from a backup or its start. */
    void onCompletion(boolean isPeerCopy);
  }

  /** The new data, which is an empty database without {@code image}. */
  private record Copy(Optional<ImageDirectory> image, boolean isPeerCopy, boolean keepsOldData) {}

  private final Reactor reactor;
  private final String nodeId;
  private final Supplier<ClusterConfig> cluster;
  private final RebuildFiles files;
  private final DiskQueue disk;
  private final SourceSelector selector = new SourceSelector();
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

  /**
   * Reports the cause of a rebuild if the data, which ends at {@code version}, may include a
   * version that an operator has skipped in this replica's absence.
   */
  public void checkMissedDecisions(
      SkippedVersions skipped, long version, Consumer<Optional<RebuildCause>> callback) {
    List<LogPosition> positions = skipped.listMissedDecisions(nodeId);
    if (positions.isEmpty()) {
      callback.accept(Optional.empty());
    } else {
      disk.submit(() -> files.acknowledgeSkips(positions, version), callback);
    }
  }

  /** Returns the progress, or an empty string outside a rebuild. May be called from any thread. */
  public String getDetail() {
    return detail.get();
  }

  /**
   * Decides whether new data could end the engine's failures. It cannot if the disk is full, or if
   * no peer serves either, which suggests a common cause, or if only a suspect peer is left to try.
   */
  public void checkRebuildHelps(Listener listener, Runnable onHelpful, Runnable onUseless) {
    collectOffers(listener)
        .thenCombine(
            disk.supply(files::isDiskFull).exceptionally(failure -> false),
            (offers, isDiskFull) -> !isDiskFull && hasHelpfulSource(offers))
        .thenAccept(isHelpful -> reactor.execute(isHelpful ? onHelpful : onUseless));
  }

  private boolean hasHelpfulSource(Map<String, Offer> offers) {
    return offers.values().stream().anyMatch(Offer::canOpen)
        && (!selector.isPeerSuspect()
            || selector.hasUntriedSource(
                offers, listNodeIds(Role.CERTIFIER), listNodeIds(Role.REPLICA)));
  }

  private CompletableFuture<Map<String, Offer>> collectOffers(Listener listener) {
    return listener
        .fetchPeerVerdict()
        .thenAccept(selector::setPeerVerdict)
        .thenCompose(ignored -> ImageClient.collectOffers(reactor, listSourceIds()));
  }

  public boolean isCertifier(String peerId) {
    return listNodeIds(Role.CERTIFIER).contains(peerId);
  }

  /** Called when the replica enters service. */
  public void recordRecovery() {
    selector.recordRecovery();
  }

  /** Restricts the next rebuild to sources that include {@code version}, which the log lacks. */
  public void recordLostVersion(long version) {
    selector.recordLostVersion(version);
  }

  public void rebuildData(RebuildCause cause, Engine engine, Listener listener) {
    LOG.warn("rebuilding: {}", cause.reason());
    setDetail(cause, () -> "looking for a source");
    runAttempt(cause, engine, listener);
  }

  private void runAttempt(RebuildCause cause, Engine engine, Listener listener) {
    CompletableFuture<Copy> attempt =
        disk.perform(() -> files.writeCause(cause))
            .thenCompose(ignored -> engine.stop())
            .thenCompose(ignored -> disk.supply(files::openImage))
            .thenCompose(
                image ->
                    image.filter(ImageDirectory::isComplete).isPresent()
                        ? CompletableFuture.completedFuture(new Copy(image, false, false))
                        : collectOffers(listener)
                            .thenCompose(offers -> obtainImage(cause, image, offers, listener)))
            .thenCompose(
                copy -> disk.perform(() -> installCopy(copy, cause)).thenApply(installed -> copy));
    Futures.continueOn(
        reactor,
        attempt,
        () -> {
          detail = () -> "";
          Copy copy = attempt.join();
          if (!copy.isPeerCopy()) {
            selector.recordReplay(
                copy.image()
                    .map(ImageDirectory::getManifest)
                    .map(SourceSelector::getVersion)
                    .orElse(0L));
          }
          listener.onCompletion(copy.isPeerCopy());
        },
        failure -> {
          String problem = ImageTransferException.describeFailure(failure);
          LOG.warn("the rebuild was interrupted: {}", problem);
          setDetail(cause, () -> problem);
          reactor.schedule(RETRY_DELAY, () -> runAttempt(cause, engine, listener));
        });
  }

  /**
   * An empty database is also the source if the backups are lost and the log is truncated. The old
   * data is then the only alternative to that of a suspect peer, so it is kept.
   */
  private void installCopy(Copy copy, RebuildCause cause) throws IOException {
    if (!copy.isPeerCopy() && copy.image().isPresent()) {
      RestoreMarker.markBackup(copy.image().get());
    }
    files.installImage(
        copy.image(),
        copy.keepsOldData()
            ? new RebuildCause(cause.reason(), RebuildCause.Kind.OTHER_HISTORY)
            : cause);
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

  private List<String> listNodeIds(Role role) {
    List<String> ids = new ArrayList<>(listSourceIds());
    ids.retainAll(cluster.get().getNodes(role).stream().map(NodeConfig::id).toList());
    return ids;
  }

  private CompletableFuture<Copy> obtainImage(
      RebuildCause cause,
      Optional<ImageDirectory> partial,
      Map<String, Offer> offers,
      Listener listener) {
    List<Source> sources =
        selector.listSources(
            offers, listNodeIds(Role.CERTIFIER), listNodeIds(Role.REPLICA), cause.kind());
    boolean needsWitness =
        sources.stream().noneMatch(source -> source instanceof Peer peer && !peer.needsWitness());
    if (partial.isPresent()) {
      String imageId = partial.get().getManifest().id();
      List<String> holderIds =
          offers.entrySet().stream()
              .filter(entry -> entry.getValue().holdsImage(imageId))
              .map(Map.Entry::getKey)
              .toList();
      Optional<String> holderId = holderIds.stream().filter(selector::canResume).findFirst();
      if (holderId.isPresent()) {
        LOG.info("resuming the copy at {}", ImageDownload.describeProgress(partial.get()));
        return new Transfer(cause, holderId.get(), needsWitness, listener)
            .resumeCopy(partial.get());
      } else if (holderIds.isEmpty()) {
        // Another peer has the same rows in other pages.
        String formerId = partial.get().getSourceId();
        if (formerId != null
            && selector.canResume(formerId)
            && sources.contains(new Peer(formerId, true))) {
          return new Transfer(cause, formerId, true, listener).copyPeer();
        }
        Offer offer = formerId == null ? null : offers.get(formerId);
        boolean canReturn = offer == null || !(offer.isServing() || offer.isRebuilding());
        long copySeconds =
            canReturn ? partial.get().estimateDurableBytes() / COPY_BYTES_PER_SECOND : 0;
        if (++sourceAbsences <= MIN_SOURCE_ABSENCES + Math.min(copySeconds, MAX_WAIT_SECONDS)) {
          throw new ImageTransferException("waiting for the source of the incomplete copy");
        }
      }
    }
    if (sources.isEmpty()) {
      throw new ImageTransferException(
          "no two replicas are in service, and "
              + (cause.kind() == RebuildCause.Kind.TRUNCATED
                  ? "no certifier offers a backup"
                  : "no majority of certifiers responds"));
    } else if (sources.get(0) instanceof Peer peer) {
      return new Transfer(cause, peer.nodeId(), peer.needsWitness(), listener).copyPeer();
    } else if (sources.get(0) instanceof Backup backup) {
      return new Transfer(cause, backup.nodeId(), false, listener).copyBackup(backup.manifest());
    }
    return CompletableFuture.completedFuture(
        new Copy(Optional.empty(), false, selector.isPeerSuspect()));
  }

  /** One attempt to copy an image from one node. */
  private final class Transfer {
    private final RebuildCause cause;
    private final ImageClient source;
    private final boolean needsWitness;
    private final Listener listener;

    Transfer(RebuildCause cause, String sourceId, boolean needsWitness, Listener listener) {
      LOG.info("copying the data from {}", sourceId);
      sourceAbsences = 0;
      this.cause = cause;
      this.source = new ImageClient(reactor, sourceId);
      this.needsWitness = needsWitness;
      this.listener = listener;
    }

    CompletableFuture<Copy> copyPeer() {
      return endTransfer(
          source.fetchManifest(new ImageRequest.Open(true)).thenCompose(this::createCopy),
          () -> false);
    }

    CompletableFuture<Copy> copyBackup(ImageManifest manifest) {
      return endTransfer(createCopy(manifest), () -> false);
    }

    CompletableFuture<Copy> resumeCopy(ImageDirectory image) {
      long blockCount = image.getDurableBlocks();
      return endTransfer(copyImage(image), () -> image.getDurableBlocks() > blockCount);
    }

    private CompletableFuture<Copy> endTransfer(
        CompletableFuture<Copy> copy, BooleanSupplier hasResumed) {
      return copy.whenComplete(
          (result, failure) -> {
            source.close();
            if (failure != null) {
              selector.recordFailure(source.getNodeId(), hasResumed.getAsBoolean());
            }
          });
    }

    private CompletableFuture<Copy> createCopy(ImageManifest manifest) {
      return disk.supply(() -> files.createImage(manifest, cause)).thenCompose(this::copyImage);
    }

    private CompletableFuture<Copy> copyImage(ImageDirectory image) {
      String sourceId = source.getNodeId();
      long startNanos = reactor.getNanoTime();
      long firstBlock = image.getDurableBlocks();
      setDetail(
          cause,
          () ->
              "copied %s from %s%s"
                  .formatted(
                      ImageDownload.describeProgress(image),
                      sourceId,
                      TimeLeft.describeTimeLeft(
                          image.getDurableBlocks() - firstBlock,
                          image.getBlockCount() - image.getDurableBlocks(),
                          Duration.ofNanos(reactor.getNanoTime() - startNanos))));
      return new ImageCopy(reactor, disk, source, image, ImageDownload.Pace.UNLIMITED)
          .copyImage(
              () ->
                  captureImage(image.getManifest().id())
                      .thenCompose(captured -> reportFailedReplay()))
          .thenCompose(ignored -> source.call(new ImageRequest.Close(image.getManifest().id())))
          .thenApply(
              ignored -> {
                LOG.info(
                    "the copy holds version {}", SourceSelector.getVersion(image.getManifest()));
                return new Copy(
                    Optional.of(image), !listNodeIds(Role.CERTIFIER).contains(sourceId), false);
              });
    }

    private CompletableFuture<Void> reportFailedReplay() {
      return selector.hasReplayFailed()
          ? listener.reportFailedReplay()
          : CompletableFuture.completedFuture(null);
    }

    /** Closes an image that fails its comparison, so that its copy is not resumed. */
    private CompletableFuture<Void> captureImage(String imageId) {
      if (!needsWitness) {
        LOG.warn("the data of {} is the only usable copy, and is not compared", source.getNodeId());
        return source.call(new ImageRequest.Capture(imageId, null)).thenRun(() -> {});
      }
      return ImageVerifier.verifyImage(
              reactor,
              source,
              imageId,
              listNodeIds(Role.REPLICA),
              listener::fetchCommittedVersion,
              progress -> setDetail(cause, () -> "comparing its source: " + progress))
          .exceptionallyCompose(
              failure ->
                  source
                      .call(new ImageRequest.Close(imageId))
                      .thenCompose(closed -> CompletableFuture.failedFuture(failure)));
    }
  }

  private void setDetail(RebuildCause cause, Supplier<String> progress) {
    detail = () -> "rebuilding, because " + cause.reason() + ": " + progress.get();
  }
}
