package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.Writeset;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The content of {@code Writeset.changes}. */
public record Changes(List<Step> steps) {
  /** More bytes than this are processed outside the event loop. */
  public static final int MAX_INLINE_BYTES = 1 << 20;

  private static final Codec<Changes> CODEC = Codec.of(Changes.class);
  private static final int STEP_OVERHEAD_BYTES = 256;

  public static Changes decode(byte[] bytes) {
    if (bytes.length == 0) {
      return new Changes(List.of());
    }
    LargeRecord record = LargeRecord.decode(bytes);
    if (record != null) {
      return new Changes(List.of(new Step.Large(record)));
    }
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    Changes changes = CODEC.read(input);
    if (input.isReadable() && input.readableBytes() != Long.BYTES) {
      throw new IllegalArgumentException(input.readableBytes() + " bytes follow the changes");
    }
    return new Changes(changes.steps().stream().map(Changes::convertLegacyRows).toList());
  }

  private static Step convertLegacyRows(Step step) {
    return step instanceof Step.LegacyRows rows
        ? new Step.Rows(rows.table(), rows.deleted(), rows.updated(), rows.inserted(), true)
        : step;
  }

  /** Adds a number by which the origin recognizes encoded changes. {@link #decode} ignores it. */
  public static byte[] appendTag(byte[] encoded, long tag) {
    byte[] steps = encoded.length == 0 ? CODEC.encode(new Changes(List.of())) : encoded;
    return ByteBuffer.allocate(steps.length + Long.BYTES).put(steps).putLong(tag).array();
  }

  /** Returns an arbitrary number unless {@code encoded} is a result of {@link #appendTag}. */
  public static long readTag(byte[] encoded) {
    return encoded.length < Long.BYTES
        ? 0
        : ByteBuffer.wrap(encoded).getLong(encoded.length - Long.BYTES);
  }

  /** Whether it is a schema change that changes only the relations that it locks. */
  public boolean isConfined() {
    return !steps.isEmpty() && steps.get(0) instanceof Step.Confinement;
  }

  /** Returns no bytes if there are no steps. */
  public byte[] encode() {
    if (steps.isEmpty()) {
      return new byte[0];
    }
    // A large buffer grows in constant increments, which would take quadratic time.
    long capacity = 0;
    for (Step step : steps) {
      capacity += estimateBytes(step);
    }
    if (capacity > 2L * Writeset.MAX_BYTES) {
      throw CaptureErrors.createSizeError();
    }
    ByteBuf output = Unpooled.buffer((int) capacity);
    CODEC.write(output, this);
    return ByteBufUtil.getBytes(output);
  }

  /** Returns at least the encoded size of a step with rows. */
  public static long estimateBytes(Step step) {
    return STEP_OVERHEAD_BYTES
        + (step instanceof Step.Rows rows
            ? sumSizes(rows.deleted()) + sumSizes(rows.updated()) + sumSizes(rows.inserted())
            : 0);
  }

  private static long sumSizes(List<byte[]> images) {
    long size = 0;
    for (byte[] image : images) {
      size += Integer.BYTES + image.length;
    }
    return size;
  }

  /**
   * Runs {@code computation} at once, or on a worker thread if it processes more than {@link
   * #MAX_INLINE_BYTES}. The future completes on {@code eventLoop} in both cases.
   */
  public static <T> CompletableFuture<T> computeInlineIfSmall(
      long byteCount, Executor eventLoop, Supplier<T> computation) {
    if (byteCount <= MAX_INLINE_BYTES) {
      return CompletableFuture.supplyAsync(computation, Runnable::run);
    }
    return CompletableFuture.supplyAsync(computation)
        .whenCompleteAsync((result, failure) -> {}, eventLoop);
  }
}
