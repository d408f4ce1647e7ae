package io.lazyrep.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * A latency distribution.
 *
 * @param histogram the compressed HdrHistogram of microseconds, in Base64, for merging
 */
public record Latency(
    long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, String histogram) {
  public static Latency of(Histogram micros) {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return new Latency(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3,
        Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
  }

  /** Returns the distribution of both sets of samples. */
  public Latency merge(Latency other) {
    Histogram sum = decodeHistogram();
    sum.add(other.decodeHistogram());
    return of(sum);
  }

  private Histogram decodeHistogram() {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
    } catch (DataFormatException error) {
      throw new IllegalArgumentException("histogram is not a compressed HdrHistogram", error);
    }
  }
}
