package io.lazyrep.core.certification.message;

import io.lazyrep.core.writeset.LogPosition;
import java.time.Duration;
import java.util.List;

/** Messages from a certifier to a subscriber. */
public sealed interface StreamResponse {
  /** The interval of {@link Progress} while the source's version or a subscription advances. */
  Duration PROGRESS_INTERVAL = Duration.ofMillis(20);

  /** After a {@link StreamRequest.Throttle}, both intervals are this many times as long. */
  int THROTTLE_FACTOR = 5;

  /** The longest interval between two messages on a connection. */
  Duration IDLE_INTERVAL = Duration.ofMillis(500);

  /**
   * Sent on every connection, subscribed or not.
   *
   * @param leaderTerm the term in which the sender leads, or -1
   */
  record Progress(long committedVersion, long leaderTerm) implements StreamResponse {}

  /**
   * @param nextCursor follows the last record that was sent or, if it has no notifications and the
   *     subscriber asked for those only, omitted
   */
  record Records(long subscriptionId, List<LogRecord> records, LogCursor nextCursor)
      implements StreamResponse {}

  /** Stands for the {@link Records} that {@link #decompress} returns. */
  record Compressed(long subscriptionId, CompressedRecords records, LogCursor nextCursor)
      implements StreamResponse {
    public Records decompress() {
      return new Records(subscriptionId, records.decompress(), nextCursor);
    }
  }

  /**
   * Ends a subscription, because this source lacks the next record.
   *
   * @param retainedVersion certifiers keep, or are fetching, this version and all later ones
   * @param committedPosition the latest that this source knows
   */
  record Missing(long subscriptionId, long retainedVersion, LogPosition committedPosition)
      implements StreamResponse {}
}
