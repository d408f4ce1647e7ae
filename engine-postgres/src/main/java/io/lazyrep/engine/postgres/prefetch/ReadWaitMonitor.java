package io.lazyrep.engine.postgres.prefetch;

import java.time.Duration;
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

  /** Waits for less than this share of the elapsed time cause no lag. */
  private static final double MIN_WAIT_SHARE = 0.05;

  private static final long HOLD_NANOS = Duration.ofSeconds(10).toNanos();

  /** Cumulative counts at {@code nanoTime}: the time in reads, and the changed rows. */
  record Sample(long nanoTime, long readMicros, long rowCount) {}

  private final int thresholdMicros;
  private @Nullable Sample lastSample;
  private @Nullable Sample lastWaitingSample;

  /** {@code thresholdMicros} is the read time per changed row. */
  ReadWaitMonitor(int thresholdMicros) {
    this.thresholdMicros = thresholdMicros;
  }

  void recordSample(Sample sample) {
    if (lastSample != null) {
      long readMicros = sample.readMicros() - lastSample.readMicros();
      double elapsedMicros = (sample.nanoTime() - lastSample.nanoTime()) / 1000.0;
      if (readMicros > MIN_WAIT_SHARE * elapsedMicros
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
