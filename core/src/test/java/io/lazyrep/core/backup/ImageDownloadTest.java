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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageDownloadTest {
  private static final int BLOCK_COUNT = 20;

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
