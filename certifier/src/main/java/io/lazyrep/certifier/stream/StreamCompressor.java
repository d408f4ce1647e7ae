package io.lazyrep.certifier.stream;

import io.lazyrep.core.certification.message.CompressedRecords;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.StreamResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the newest records once for all subscribers that are up to date. The leader sends each
 * record to every replica, which is most of its traffic. See journal/separate-machines.md.
 */
final class StreamCompressor {
  /** A shorter message fits one packet. */
  private static final int MIN_BYTES = 1400;

  /** A longer message would hold up the stream's event loop for several milliseconds. */
  private static final int MAX_BYTES = 200 << 10;

  private final boolean isEnabled;
  private List<LogRecord> lastRecords = List.of();
  private @Nullable CompressedRecords lastResult;

  StreamCompressor(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  StreamResponse createMessage(
      long subscriptionId, List<LogRecord> records, LogCursor nextCursor, long committedVersion) {
    if (isEnabled && nextCursor.version() > committedVersion) {
      long byteCount = RecentRecords.estimateBytes(records);
      if (byteCount >= MIN_BYTES && byteCount <= MAX_BYTES) {
        // Records are equal only if they share their payload array.
        if (lastResult == null || !records.equals(lastRecords)) {
          lastRecords = records;
          lastResult = CompressedRecords.compress(records);
        }
        return new StreamResponse.Compressed(subscriptionId, lastResult, nextCursor);
      }
    }
    return new StreamResponse.Records(subscriptionId, records, nextCursor);
  }
}
