package io.lazyrep.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.core.writeset.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source completes one log file every second, and its base file takes ten seconds to copy. */
class ImageCopyTest {
  private static final int BLOCK_BYTES = BlockLayout.BLOCK_BYTES;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ImageManifest BASE =
      new ImageManifest("image", List.of(new ImageFile("base", false, 10L * BLOCK_BYTES)), null);

  /** The log file that contains the captured position. */
  private static final int LAST_LOG_INDEX = 8;

  private static final List<ImageFile> LOG_FILES =
      IntStream.range(0, 100)
          .mapToObj(index -> new ImageFile("log-" + index, false, BLOCK_BYTES + 1))
          .toList();

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private ImageManifest manifest = BASE;
  private int releasedCount;
  private long lastReleaseNanos;

  @ParameterizedTest
  @ValueSource(longs = {0, 1003, 4500, 12_000})
  void storesLogThatSourceHasReleased(long crashMillis, @TempDir Path directory)
      throws IOException {
    SimulatedReactor source = network.startNode("source");
    source.serve(
        ImageRequest.PROTOCOL,
        () ->
            new ImageConnection(
                source,
                source,
                DiskHealth.RESPONSIVE,
                request -> CompletableFuture.completedFuture(answerRequest(request))));
    startCopy(ImageDirectory.create(directory, BASE));
    network.runFor(Duration.ofMillis(crashMillis));
    CompletableFuture<Void> copy = startCopy(ImageDirectory.open(directory).orElseThrow());
    assertThat(network.runUntil(copy::isDone, TIMEOUT)).isTrue();

    assertThat(copy).isCompleted();
    assertThat(Duration.ofNanos(network.getNanoTime() - lastReleaseNanos))
        .as("the simulated time in which the source has released no log file")
        .isLessThan(Duration.ofSeconds(1));
    assertThat(releasedCount).isGreaterThan(LAST_LOG_INDEX + 1);
    ImageDirectory image = ImageDirectory.open(directory).orElseThrow();
    assertThat(image.isComplete()).isTrue();
    BlockLayout layout = new BlockLayout(manifest.files());
    for (long index = 0; index < layout.getBlockCount(); index++) {
      BlockLayout.Block block = layout.getBlock(index);
      assertThat(image.readBlock(index).checksum())
          .as("%s", block)
          .isEqualTo(createFinalBlock(block).checksum());
    }
    assertThat(RecordFiles.listDirectory(image.getFilesDirectory()))
        .hasSameSizeAs(manifest.files());
    assertThat(directory.resolve("log")).doesNotExist();
  }

  /** Ends an earlier copy like a crash. The capture takes five seconds. */
  private CompletableFuture<Void> startCopy(ImageDirectory image) {
    SimulatedReactor target = network.startNode("target");
    return new ImageCopy(
            target,
            new DiskQueue(target, target),
            new ImageClient(target, "source"),
            image,
            new ImageDownload.Pace(BLOCK_BYTES, 0))
        .copyImage(
            () -> {
              CompletableFuture<Void> capture = new CompletableFuture<>();
              target.schedule(Duration.ofSeconds(5), () -> capture.complete(null));
              return capture;
            });
  }

  private ImageResponse answerRequest(ImageRequest request) {
    if (request instanceof ImageRequest.ListLog list) {
      releasedCount = list.durableFileCount();
      lastReleaseNanos = network.getNanoTime();
      return new ImageResponse.LogFiles(
          LOG_FILES.subList(
              releasedCount, (int) Duration.ofNanos(network.getNanoTime()).toSeconds()));
    } else if (request instanceof ImageRequest.ReadLog read) {
      BlockLayout.Block block = new BlockLayout(LOG_FILES).getBlock(read.blockIndex());
      assertThat(LOG_FILES.subList(0, releasedCount))
          .noneMatch(file -> file.path().equals(block.path()));
      return createBlock(block, block.path().hashCode());
    } else if (request instanceof ImageRequest.Read read) {
      BlockLayout.Block block = new BlockLayout(manifest.files()).getBlock(read.blockIndex());
      assertThat(LOG_FILES.subList(0, LAST_LOG_INDEX))
          .noneMatch(file -> file.path().equals(block.path()));
      return createFinalBlock(block);
    } else if (request instanceof ImageRequest.CompleteManifest) {
      List<ImageFile> files = new ArrayList<>(LOG_FILES.subList(0, LAST_LOG_INDEX));
      files.addAll(List.of(new ImageFile("label", false, 1), LOG_FILES.get(LAST_LOG_INDEX)));
      manifest = BASE.appendFiles(files, new LogPosition(1, 1));
      return new ImageResponse.Manifest(manifest);
    }
    return new ImageResponse.Done();
  }

  private static ImageResponse.Block createFinalBlock(BlockLayout.Block block) {
    return createBlock(
        block,
        block.path().equals(LOG_FILES.get(LAST_LOG_INDEX).path()) ? 0 : block.path().hashCode());
  }

  private static ImageResponse.Block createBlock(BlockLayout.Block block, int value) {
    byte[] bytes = new byte[block.length()];
    Arrays.fill(bytes, (byte) value);
    return ImageResponse.Block.of(bytes);
  }
}
