package io.lazyrep.replica.rebuild;

import io.lazyrep.core.backup.BlockLayout;
import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.ReplicaAgent;
import io.lazyrep.replica.apply.StreamApplier;
import io.lazyrep.replica.engine.EngineImage;
import io.lazyrep.replica.engine.EngineSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One image that another node is copying from this replica, or comparing with its own. */
final class ImageSession {

  private static final ImageResponse DONE = new ImageResponse.Done();

  /** The source releases log files only between replies. */
  private static final int MAX_LOG_FILES_PER_REPLY = 4;

  private final ReplicaAgent agent;
  private final @Nullable EngineImage image;
  private ImageManifest manifest;
  private BlockLayout layout;
  private int logFileCount;
  private BlockLayout logLayout = new BlockLayout(List.of());
  private @Nullable CompletableFuture<Void> baseCopyEnd;
  private @Nullable CompletableFuture<ImageResponse> completion;
  private @Nullable LogPosition position;
  private @Nullable EngineSnapshot snapshot;
  private CompletableFuture<?> pendingCapture = CompletableFuture.completedFuture(null);

  ImageSession(ReplicaAgent agent, String id, @Nullable EngineImage image) {
    this.agent = agent;
    this.image = image;
    manifest = new ImageManifest(id, image == null ? List.of() : image.getBaseFiles(), null);
    layout = new BlockLayout(manifest.files());
  }

  ImageManifest getManifest() {
    return manifest;
  }

  boolean hasFiles() {
    return image != null;
  }

  CompletableFuture<ImageResponse> readBlock(long blockIndex, Executor worker) {
    return readBlock(layout.getBlock(blockIndex), worker);
  }

  CompletableFuture<ImageResponse> readLogBlock(long blockIndex, Executor worker) {
    return readBlock(logLayout.getBlock(blockIndex), worker);
  }

  CompletableFuture<ImageResponse> listLogFiles(int durableFileCount) {
    return getImage()
        .listLogFiles(durableFileCount)
        .thenApply(
            files -> {
              if (files.size() > logFileCount) {
                logFileCount = files.size();
                logLayout = new BlockLayout(files);
              }
              return new ImageResponse.LogFiles(
                  files.stream().skip(durableFileCount).limit(MAX_LOG_FILES_PER_REPLY).toList());
            });
  }

  private CompletableFuture<ImageResponse> readBlock(BlockLayout.Block block, Executor worker) {
    EngineImage files = getImage();
    // The result bypasses the agent's loop.
    return new DiskQueue(worker, Runnable::run)
        .supply(
            () ->
                ImageResponse.Block.of(
                    files.readRange(block.path(), block.offset(), block.length())));
  }

  CompletableFuture<ImageResponse> endBaseCopy() {
    if (baseCopyEnd == null) {
      baseCopyEnd = getImage().endBaseCopy();
    }
    return baseCopyEnd.thenApply(ignored -> DONE);
  }

  CompletableFuture<ImageResponse> checkWithoutWitness() {
    return getImage().checkWithoutWitness().thenApply(checked -> DONE);
  }

  CompletableFuture<ImageResponse> capture(@Nullable Long version) {
    // A resumed copy repeats the comparison, which must not move a listed position.
    boolean isListed = completion != null;
    releaseSnapshot();
    position = isListed ? position : null;
    CompletableFuture<StreamApplier.Snapshot> capture =
        agent.openSnapshotAt(
            version,
            image == null || isListed
                ? () -> CompletableFuture.completedFuture(null)
                : image::capture);
    pendingCapture = capture;
    return capture.thenApply(
        opened -> {
          position = isListed ? position : opened.position();
          snapshot = opened.engineSnapshot();
          if (version == null) {
            releaseSnapshot();
          }
          return DONE;
        });
  }

  CompletableFuture<ImageResponse> computeChecksums(ChecksumPlan plan) {
    EngineSnapshot captured = snapshot;
    if (captured == null) {
      throw new ImageTransferException("image " + manifest.id() + " has no snapshot");
    }
    return captured.computeRemainingChecksums(plan).thenApply(ImageResponse.Checksums::new);
  }

  CompletableFuture<ImageResponse> completeManifest() {
    LogPosition captured = position;
    if (captured == null) {
      throw new ImageTransferException("image " + manifest.id() + " is not captured");
    }
    if (completion == null) {
      completion =
          getImage()
              .listFinalFiles()
              .thenApply(
                  files -> {
                    manifest = manifest.appendFiles(files, captured);
                    layout = new BlockLayout(manifest.files());
                    return new ImageResponse.Manifest(manifest);
                  });
    }
    return completion;
  }

  void close() {
    releaseSnapshot();
    if (image != null) {
      image.close();
    }
  }

  private void releaseSnapshot() {
    pendingCapture.cancel(false);
    if (snapshot != null) {
      snapshot.release();
      snapshot = null;
    }
  }

  private EngineImage getImage() {
    if (image == null) {
      throw new ImageTransferException("image " + manifest.id() + " has no files");
    }
    return image;
  }
}
