package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.backup.BlockLayout;
import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageFile;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.EngineImage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Makes the state of a {@link StagingEngine} the first state of a running, empty cluster.
 *
 * <p>The image and its counters are uploaded to every certifier, and one logged command then makes
 * them the cluster's base backup and counters. Until that command the cluster stays empty. After
 * it, the replicas find the log truncated and rebuild themselves from the backup.
 */
public final class ClusterSeeder {
  private static final int BLOCKS_IN_FLIGHT = 16;
  private static final int BLOCKS_PER_SYNC = 128;
  private static final int FIELDS_PER_COMMAND = 500;
  private static final Duration CERTIFIER_TIMEOUT = Duration.ofSeconds(15);

  private final BlockingReactor loop;
  private final List<ImageClient> certifiers = new ArrayList<>();
  private final AtomicLong uploadedBytes = new AtomicLong();

  /** Throws unless every certifier runs and the cluster is empty. */
  public ClusterSeeder(BlockingReactor loop) {
    this.loop = loop;
    long version = loop.fetchCommittedVersion();
    if (version != 0) {
      throw new CommandException(
          "the cluster is at version "
              + version
              + ", expected a new cluster that has committed nothing");
    }
    requireAllCertifiers();
  }

  /** The upload would otherwise fail only after hours of loading. */
  private void requireAllCertifiers() {
    try (ClusterClient client = new ClusterClient(loop.getCluster())) {
      for (ClusterStatus.Node node :
          ClusterStatus.collect(client, CERTIFIER_TIMEOUT, any -> any.role() == Role.CERTIFIER)
              .nodes()) {
        if (node.config().role() == Role.CERTIFIER
            && node.state() == ClusterStatus.State.UNREACHABLE) {
          throw new CommandException(
              node.config().id() + " is unreachable, and the upload needs every certifier");
        }
      }
    }
  }

  /**
   * {@code counters} are those from which the sequences in {@code engine} have drawn.
   *
   * @param areCountersNewer whether they were read at a later version than that of {@code engine}
   */
  public void seedCluster(
      StagingEngine engine, Map<String, Long> counters, boolean areCountersNewer)
      throws IOException {
    Map<String, String> checksums;
    try (var ignored =
        new ProgressReporter("Computing the checksums of the copy", () -> "reading the tables")) {
      checksums = engine.computeChecksums();
    }
    LogPosition position = engine.getPosition();
    EngineImage image = engine.openImage();
    ImageManifest manifest;
    try (var ignored =
        ProgressReporter.watchCount(
            "Uploading the image to the certifiers",
            "MB",
            () -> uploadedBytes.get() >> 20,
            image.getBaseFiles().stream().mapToLong(ImageFile::sizeBytes).sum() >> 20)) {
      manifest = uploadImage(image, position);
    }
    Map<String, Long> seedCounters = new HashMap<>(counters);
    seedCounters.put(BackupCounters.SEED_VERSION, position.version());
    stageCounters(manifest.id(), seedCounters, areCountersNewer);
    installImage(new BackupInfo(manifest.id(), position, manifest.getSizeBytes(), 0));
    ReplicaComparison.compareImage(loop.getCluster(), position.version(), checksums);
  }

  /** The command can take effect although this process has timed out or was killed. */
  private void installImage(BackupInfo backup) {
    long version = backup.position().version();
    System.out.println("Installing the image as version " + version + " of the cluster");
    CommandResult result;
    try {
      result = BlockingReactor.waitForResult(loop.submitCommand(new Command.Seed(backup)));
    } catch (CommandException failure) {
      throw new CommandException(
          "it is unknown whether the image was installed, because no certifier quorum answered. Once one does, run lazyrep status. At version 0, repeat this command. At version %d the cluster has the data: run lazyrep verify, or repeat an online import to resume it"
              .formatted(version),
          failure);
    }
    if (!result.equals(new CommandResult.Value(1))) {
      throw new CommandException(
          "a client committed to the cluster meanwhile, so the image was not installed; use a new cluster");
    }
  }

  private ImageManifest uploadImage(EngineImage image, LogPosition position) throws IOException {
    loop.listCertifierIds().forEach(nodeId -> certifiers.add(loop.connectForImages(nodeId)));
    try {
      ImageManifest base =
          new ImageManifest(
              ImageManifest.SEED_PREFIX + UUID.randomUUID(), image.getBaseFiles(), null);
      long baseBlockCount = uploadBlocks(image, base, 0);
      List<ImageFile> finalFiles =
          loop.runStep(
              () ->
                  image
                      .endBaseCopy()
                      .thenCompose(ended -> image.capture())
                      .thenCompose(captured -> image.listFinalFiles()));
      ImageManifest complete = base.appendFiles(finalFiles, position);
      uploadBlocks(image, complete, baseBlockCount);
      return complete;
    } finally {
      loop.getReactor()
          .execute(
              () -> {
                image.close();
                certifiers.forEach(ImageClient::close);
              });
    }
  }

  /** Returns the number of blocks in {@code manifest}, all of which are then durable. */
  private long uploadBlocks(EngineImage image, ImageManifest manifest, long firstIndex)
      throws IOException {
    BlockingReactor.waitForResult(broadcastRequest(new ImageRequest.StoreManifest(manifest)));
    BlockLayout layout = new BlockLayout(manifest.files());
    Deque<CompletableFuture<Void>> writes = new ArrayDeque<>();
    for (long index = firstIndex; index < layout.getBlockCount(); index++) {
      BlockLayout.Block block = layout.getBlock(index);
      byte[] bytes = image.readRange(block.path(), block.offset(), block.length());
      writes.add(
          broadcastRequest(
              new ImageRequest.Write(manifest.id(), index, ImageResponse.Block.of(bytes))));
      uploadedBytes.addAndGet(bytes.length);
      boolean isSyncDue = (index + 1) % BLOCKS_PER_SYNC == 0 || index + 1 == layout.getBlockCount();
      while (writes.size() > (isSyncDue ? 0 : BLOCKS_IN_FLIGHT)) {
        BlockingReactor.waitForResult(writes.remove());
      }
      if (isSyncDue) {
        BlockingReactor.waitForResult(
            broadcastRequest(new ImageRequest.Sync(manifest.id(), index + 1)));
      }
    }
    return layout.getBlockCount();
  }

  private CompletableFuture<Void> broadcastRequest(ImageRequest request) {
    return loop.startStep(
        () ->
            CompletableFuture.allOf(
                certifiers.stream()
                    .map(certifier -> certifier.call(request))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  private void stageCounters(String imageId, Map<String, Long> counters, boolean resumes) {
    List<Map.Entry<String, Long>> fields = List.copyOf(counters.entrySet());
    for (int index = 0; index < fields.size(); index += FIELDS_PER_COMMAND) {
      Map<String, Long> part =
          fields.stream()
              .skip(index)
              .limit(FIELDS_PER_COMMAND)
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      BlockingReactor.waitForResult(
          loop.submitCommand(new Command.StageCounters(imageId, part, resumes)));
    }
  }
}
