package io.lazyrep.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.core.storage.DiskQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageDownloadTest {
  private static final int BLOCK_COUNT = 20;

  @Test
  void recycledCopyReceivesOnlyTheBlocksThatDiffer(@TempDir Path directory) throws IOException {
    int blockBytes = BlockLayout.BLOCK_BYTES;
    Map<String, byte[]> contents = new TreeMap<>();
    Random random = new Random(1);
    for (String path : List.of("changed", "dropped", "extended", "truncated")) {
      contents.put(path, new byte[3 * blockBytes]);
      random.nextBytes(contents.get(path));
    }
    ImageDirectory first = ImageDirectory.create(directory.resolve("first"), listFiles(contents));
    assertThat(downloadFiles(first, contents)).hasSize(12);

    contents.get("changed")[blockBytes + 7] ^= 1;
    contents.remove("dropped");
    contents.put("added", new byte[1]);
    contents.put("extended", Arrays.copyOf(contents.get("extended"), 3 * blockBytes + 5));
    contents.put("truncated", Arrays.copyOf(contents.get("truncated"), blockBytes + 5));
    ImageDirectory second = first.recycle(directory.resolve("second"), listFiles(contents));

    assertThat(downloadFiles(second, contents))
        .containsExactlyInAnyOrder(
            new BlockLayout.Block("added", 0, 1),
            new BlockLayout.Block("changed", blockBytes, blockBytes),
            new BlockLayout.Block("extended", 3L * blockBytes, 5));
    assertThat(second.getFilesDirectory().toFile().list())
        .containsExactlyInAnyOrderElementsOf(contents.keySet());
    contents.forEach(
        (path, bytes) ->
            assertThat(second.getFilesDirectory().resolve(path)).hasBinaryContent(bytes));
    for (long index = 0; index < second.getBlockCount(); index++) {
      assertThat(second.readBlock(index).isIntact()).isTrue();
    }
  }

  private static ImageManifest listFiles(Map<String, byte[]> contents) {
    List<ImageFile> files = new ArrayList<>();
    contents.forEach((path, bytes) -> files.add(new ImageFile(path, false, bytes.length)));
    return new ImageManifest("image", files, null);
  }

  /** Returns the blocks whose bytes the source has sent. */
  private static List<BlockLayout.Block> downloadFiles(
      ImageDirectory image, Map<String, byte[]> contents) {
    SimulatedNetwork network = new SimulatedNetwork(1);
    SimulatedReactor source = network.startNode("source");
    SimulatedReactor target = network.startNode("target");
    BlockLayout layout = new BlockLayout(image.getManifest().files());
    List<BlockLayout.Block> sentBlocks = new ArrayList<>();
    ImageConnection.Handler handler =
        request -> {
          BlockLayout.Block block =
              layout.getBlock(
                  request instanceof ImageRequest.Read read
                      ? read.blockIndex()
                      : ((ImageRequest.ReadIfChanged) request).blockIndex());
          int offset = Math.toIntExact(block.offset());
          ImageResponse.Block content =
              ImageResponse.Block.of(
                  Arrays.copyOfRange(contents.get(block.path()), offset, offset + block.length()));
          ImageResponse response =
              request instanceof ImageRequest.ReadIfChanged read
                  ? read.createResponse(content)
                  : content;
          if (response instanceof ImageResponse.Block) {
            sentBlocks.add(block);
          }
          return CompletableFuture.completedFuture(response);
        };
    source.serve(
        ImageRequest.PROTOCOL,
        () -> new ImageConnection(source, source, DiskHealth.RESPONSIVE, handler));
    CompletableFuture<Void> download =
        ImageDownload.copyBlocks(
            target,
            new DiskQueue(target, target),
            new ImageClient(target, "source"),
            image,
            ImageDownload.Pace.UNLIMITED);
    network.runFor(Duration.ofSeconds(1));
    assertThat(download).isCompleted();
    return sentBlocks;
  }

  @Test
  void limitedDownloadRequestsItsBlocksAtEvenIntervals(@TempDir Path directory) throws IOException {
    SimulatedNetwork network = new SimulatedNetwork(1);
    SimulatedReactor source = network.startNode("source");
    SimulatedReactor target = network.startNode("target");
    List<Long> readMillis = new ArrayList<>();
    ImageConnection.Handler handler =
        request -> {
          readMillis.add(network.getNanoTime() / 1_000_000);
          return CompletableFuture.completedFuture(
              ImageResponse.Block.of(new byte[BlockLayout.BLOCK_BYTES]));
        };
    source.serve(
        ImageRequest.PROTOCOL,
        () -> new ImageConnection(source, source, DiskHealth.RESPONSIVE, handler));
    var file = new ImageFile("data", false, (long) BLOCK_COUNT * BlockLayout.BLOCK_BYTES);
    ImageDirectory image =
        ImageDirectory.create(
            directory.resolve("image"), new ImageManifest("image", List.of(file), null));

    CompletableFuture<Void> download =
        ImageDownload.copyBlocks(
            target,
            new DiskQueue(target, target),
            new ImageClient(target, "source"),
            image,
            new ImageDownload.Pace(20L * BlockLayout.BLOCK_BYTES, Long.MAX_VALUE));
    network.runFor(Duration.ofSeconds(1));

    assertThat(download).isCompleted();
    assertThat(readMillis).hasSize(BLOCK_COUNT);
    for (int index = 1; index < BLOCK_COUNT; index++) {
      assertThat(readMillis.get(index) - readMillis.get(index - 1)).isBetween(45L, 55L);
    }
  }
}
