package io.lazyrep.engine.postgres.prefetch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the server's cumulative statistics whether apply waits for the disk. Only the
 * applier's and the prefetcher's sessions set {@code track_io_timing}, so the read time is theirs,
 * and it stays the same when prefetching takes the reads over.
 */
final class ReadWaitMonitor {
  /** Returns the {@code readMicros} and the {@code rowCount} of a {@link Sample}. */
  static final String QUERY =
      """
      SELECT (pg_stat_get_db_blk_read_time(oid) * 1000)::int8, pg_stat_get_db_tuples_inserted(oid)
        + pg_stat_get_db_tuples_updated(oid) + pg_stat_get_db_tuples_deleted(oid)
      FROM pg_database WHERE datname = current_database()
      """;

  private static final String DISK_READ_PREFIX = "pgpgin ";

  /** Waits for less than this share of the elapsed time cause no lag. */
  private static final double MIN_WAIT_SHARE = 0.05;

  /**
   * A page in 16 ms. A longer time per byte is no disk wait: the read time includes page cache hits
   * during which the backend lost its core.
   */
  private static final long MAX_MICROS_PER_DISK_KILOBYTE = 2000;

  private static final long HOLD_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * Cumulative counts at {@code nanoTime}: the time in reads, the changed rows, and what the
   * machine has read from its disks.
   */
  record Sample(long nanoTime, long readMicros, long rowCount, long diskKilobytes) {}

  private final int thresholdMicros;
  private @Nullable Sample lastSample;
  private @Nullable Sample lastWaitingSample;

  /** {@code thresholdMicros} is the read time per changed row. */
  ReadWaitMonitor(int thresholdMicros) {
    this.thresholdMicros = thresholdMicros;
  }

  /** Returns what all processes of this machine have read from block devices. */
  static long readDiskKilobytes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/vmstat"))) {
      return lines
          .filter(line -> line.startsWith(DISK_READ_PREFIX))
          .mapToLong(line -> Long.parseLong(line.substring(DISK_READ_PREFIX.length())))
          .sum();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void recordSample(Sample sample) {
    if (lastSample != null) {
      long readMicros = sample.readMicros() - lastSample.readMicros();
      double elapsedMicros = (sample.nanoTime() - lastSample.nanoTime()) / 1000.0;
      long diskKilobytes = sample.diskKilobytes() - lastSample.diskKilobytes();
      if (diskKilobytes >= readMicros / MAX_MICROS_PER_DISK_KILOBYTE
          && readMicros > MIN_WAIT_SHARE * elapsedMicros
          && readMicros > thresholdMicros * (sample.rowCount() - lastSample.rowCount())) {
        lastWaitingSample = sample;
      }
    }
    lastSample = sample;
  }

  boolean isWaitingForDisk(long nowNanos) {
    return lastWaitingSample != null && nowNanos - lastWaitingSample.nanoTime() < HOLD_NANOS;
  }
}
