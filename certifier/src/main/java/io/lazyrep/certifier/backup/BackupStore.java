package io.lazyrep.certifier.backup;

import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.backup.ImageConnection;
import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.backup.ImageManifest;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups on this certifier's disk, one {@link ImageDirectory} for each id. It belongs to one
 * event loop, and serves the complete ones to other nodes.
 */
public final class BackupStore implements ImageConnection.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(BackupStore.class);

  private static final int BLOCKS_PER_MANIFEST_CHECK = 256;

  private final Path directory;
  private final DiskQueue disk;
  private final long reservedBytes;
  private final Map<String, ImageDirectory> images = new LinkedHashMap<>();

  /** Blocks. No backup may leave less than {@code reservedBytes} free. */
  public BackupStore(Path directory, DiskQueue disk, long reservedBytes) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.disk = disk;
    this.reservedBytes = reservedBytes;
    RecordFiles.syncPath(directory.resolve(".."));
    for (Path entry : RecordFiles.listDirectory(directory)) {
      Optional<ImageDirectory> image = ImageDirectory.open(entry);
      if (image.isPresent()) {
        images.put(image.get().getManifest().id(), image.get());
      } else {
        ImageDirectory.delete(entry);
      }
    }
  }

  DiskQueue getDisk() {
    return disk;
  }

  @Nullable ImageDirectory findImage(String id) {
    return images.get(id);
  }

  boolean holdsBackup(BackupInfo backup) {
    ImageDirectory image = images.get(backup.id());
    return image != null && image.isComplete();
  }

  List<ImageDirectory> listImages() {
    return List.copyOf(images.values());
  }

  CompletableFuture<Long> fetchUsableBytes() {
    return disk.supply(() -> Files.getFileStore(directory).getUsableSpace());
  }

  /** Fails unless the reserve remains after {@code addedBytes} more. */
  CompletableFuture<Void> requireSpace(long addedBytes) {
    return fetchUsableBytes()
        .thenAccept(
            usableBytes -> {
              if (usableBytes - addedBytes < reservedBytes) {
                throw new ImageTransferException(
                    "the backup needs %d MB, and %s has %d MB free"
                        .formatted(
                            (addedBytes + reservedBytes) >> 20, directory, usableBytes >> 20));
              }
            });
  }

  /** Returns the size of all images but the largest complete one, which the others replace. */
  long estimateReplacementBytes() {
    return images.values().stream().mapToLong(ImageDirectory::estimateDurableBytes).sum()
        - images.values().stream()
            .filter(ImageDirectory::isComplete)
            .mapToLong(ImageDirectory::estimateDurableBytes)
            .max()
            .orElse(0);
  }

  CompletableFuture<ImageDirectory> createImage(ImageManifest manifest) {
    return requireSpace(manifest.getSizeBytes())
        .thenCompose(
            checked ->
                disk.supply(() -> ImageDirectory.create(resolveImage(manifest.id()), manifest)))
        .thenApply(this::addImage);
  }

  /** Like {@link #createImage}, with the files of the incomplete {@code partial}. */
  CompletableFuture<ImageDirectory> recycleImage(ImageDirectory partial, ImageManifest manifest) {
    return requireSpace(manifest.getSizeBytes() - partial.estimateDurableBytes())
        .thenCompose(
            checked -> disk.supply(() -> partial.recycle(resolveImage(manifest.id()), manifest)))
        .thenApply(
            image -> {
              images.remove(partial.getManifest().id());
              return addImage(image);
            });
  }

  private ImageDirectory addImage(ImageDirectory image) {
    images.put(image.getManifest().id(), image);
    return image;
  }

  void deleteImage(String id) {
    images.remove(id);
    disk.run(
        () -> ImageDirectory.delete(resolveImage(id)), () -> LOG.info("deleted backup {}", id));
  }

  /** Verifies one block, and the manifest with every {@link #BLOCKS_PER_MANIFEST_CHECK}th. */
  void verifyBlock(ImageDirectory image, long blockIndex) {
    readBlock(image, blockIndex);
    if (blockIndex % BLOCKS_PER_MANIFEST_CHECK == 0) {
      String id = image.getManifest().id();
      disk.submit(
          image::repairManifest,
          wasCorrupt -> {
            if (wasCorrupt) {
              LOG.error("the manifest of backup {} was corrupt, and has been rewritten", id);
            }
          },
          failure -> LOG.error("cannot verify backup {}: {}", id, failure.toString()));
    }
  }

  /** Reads a block, and thereby checks it. A corrupt one makes the backup incomplete. */
  private CompletableFuture<ImageResponse.Block> readBlock(ImageDirectory image, long blockIndex) {
    return disk.supply(() -> image.readBlock(blockIndex))
        .whenComplete(
            (block, failure) -> {
              if (failure != null) {
                LOG.error(
                    "cannot read backup {}: {}", image.getManifest().id(), failure.toString());
              }
            });
  }

  @Override
  public CompletableFuture<? extends ImageResponse> handleRequest(ImageRequest request) {
    if (request instanceof ImageRequest.Describe) {
      List<ImageManifest> backups =
          images.values().stream()
              .filter(ImageDirectory::isComplete)
              .map(ImageDirectory::getManifest)
              .toList();
      return CompletableFuture.completedFuture(
          new ImageResponse.Offer(false, false, false, List.of(), backups));
    } else if (request instanceof ImageRequest.Read read) {
      return readDurableBlock(read.imageId(), read.blockIndex());
    } else if (request instanceof ImageRequest.ReadIfChanged read) {
      return readDurableBlock(read.imageId(), read.blockIndex()).thenApply(read::createResponse);
    } else if (request instanceof ImageRequest.StoreManifest upload) {
      return storeSeedManifest(upload.manifest()).thenApply(ignored -> new ImageResponse.Done());
    } else if (request instanceof ImageRequest.Write write) {
      ImageDirectory image = getIncompleteSeed(write.imageId());
      return disk.perform(() -> image.writeBlock(write.blockIndex(), write.block()))
          .thenApply(ignored -> new ImageResponse.Done());
    } else if (request instanceof ImageRequest.Sync sync) {
      ImageDirectory image = getIncompleteSeed(sync.imageId());
      return disk.perform(() -> image.syncBlocks(sync.blockCount()))
          .thenApply(ignored -> new ImageResponse.Done());
    } else if (request instanceof ImageRequest.Close) {
      return CompletableFuture.completedFuture(new ImageResponse.Done());
    }
    throw new ImageTransferException("a certifier only serves stored backups");
  }

  private CompletableFuture<ImageResponse.Block> readDurableBlock(String id, long blockIndex) {
    ImageDirectory image = images.get(id);
    if (image == null || blockIndex >= image.getDurableBlocks()) {
      throw new ImageTransferException("it does not hold backup " + id);
    }
    return readBlock(image, blockIndex);
  }

  /** A new upload discards the interrupted ones, which could otherwise fill the disk. */
  private CompletableFuture<?> storeSeedManifest(ImageManifest manifest) {
    if (!manifest.isSeed()) {
      throw new ImageTransferException("image " + manifest.id() + " is not a seed");
    }
    if (manifest.position() != null) {
      ImageDirectory image = getIncompleteSeed(manifest.id());
      return disk.perform(() -> image.extendManifest(manifest));
    }
    listImages().stream()
        .filter(image -> image.getManifest().isSeed() && !image.isComplete())
        .forEach(image -> deleteImage(image.getManifest().id()));
    return createImage(manifest);
  }

  private ImageDirectory getIncompleteSeed(String id) {
    ImageDirectory image = images.get(id);
    if (image == null || !image.getManifest().isSeed() || image.isComplete()) {
      throw new ImageTransferException(
          "it has no open upload "
              + id
              + ", because the cluster is no longer empty or another upload began");
    }
    return image;
  }

  private Path resolveImage(String id) {
    String prefix = id.startsWith(ImageManifest.SEED_PREFIX) ? ImageManifest.SEED_PREFIX : "";
    return directory.resolve(prefix + UUID.fromString(id.substring(prefix.length())));
  }
}
