package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.large.LargeUpload;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Chunks;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Groups steps into chunks, compresses a few of them at a time and logs them in order. It blocks.
 */
final class ChunkWriter {
  /** A chunk ends once it has this size. */
  static final int CHUNK_BYTES = 1 << 20;

  /** The size of the chunks that are being compressed, unless there is only one. */
  static final int MAX_PENDING_BYTES = 8 << 20;

  private record Encoded(byte[] bytes, Map<RoundTripVerifier.Source, List<byte[]>> unknownValues) {}

  private record Pending(CompletableFuture<Encoded> encoded, long byteCount, boolean isLast) {}

  private final CaptureContext context;
  private final LargeUpload upload;
  private final Deque<Pending> pendingChunks = new ArrayDeque<>();
  private List<Step> steps = new ArrayList<>();
  private long stepBytes;
  private long pendingBytes;

  ChunkWriter(CaptureContext context, LargeUpload upload) {
    this.context = context;
    this.upload = upload;
  }

  void addStep(Step step) {
    if (stepBytes >= CHUNK_BYTES) {
      endChunk(false);
    }
    steps.add(step);
    stepBytes += Changes.estimateBytes(step);
  }

  void finish() {
    endChunk(true);
  }

  private void endChunk(boolean isLast) {
    List<Step> chunk = steps;
    pendingChunks.add(
        new Pending(
            CompletableFuture.supplyAsync(
                () ->
                    new Encoded(
                        Chunks.encodeChunk(chunk), RoundTripVerifier.listUnknownValues(chunk)),
                LargeContext.WORKERS),
            stepBytes,
            isLast));
    pendingBytes += stepBytes;
    steps = new ArrayList<>();
    stepBytes = 0;
    while (!pendingChunks.isEmpty()
        && (isLast
            || pendingBytes > MAX_PENDING_BYTES
            || pendingChunks.element().encoded().isDone())) {
      Pending next = pendingChunks.remove();
      Encoded encoded = next.encoded().join();
      pendingBytes -= next.byteCount();
      context.awaitOnLoop(
          () ->
              context
                  .roundTripVerifier()
                  .verifyValues(encoded.unknownValues())
                  .thenCompose(verified -> upload.addChunk(encoded.bytes(), next.isLast())));
    }
  }
}
