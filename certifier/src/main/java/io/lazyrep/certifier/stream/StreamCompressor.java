package io.lazyrep.certifier.stream;

import io.lazyrep.core.certification.message.CompressedRecords;
import io.lazyrep.core.certification.message.LogRecord;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Compresses each recent record once for all subscribers. The leader sends each record to every
 * replica, which is most of its traffic. A subscriber that trails gets the same bytes later, so
 * that a backlog does not add to the load that caused it. See journal/leader-load.md.
 */
final class StreamCompressor {
  /** A shorter record fits one packet. */
  private static final int MIN_BYTES = 1400;

  /** More parts come only from a large writeset, which would hold up the stream's event loop. */
  private static final int MAX_PART_COUNT = 3;

  private final boolean isEnabled;
  private final long capacityBytes;

  /** Records are equal only if they share their payload array. */
  private final Map<LogRecord, CompressedRecords> cache = new LinkedHashMap<>();

  private long cachedBytes;

  /** It remembers the latest record, and earlier ones up to {@code capacityBytes} of payload. */
  StreamCompressor(boolean isEnabled, long capacityBytes) {
    this.isEnabled = isEnabled;
    this.capacityBytes = capacityBytes;
  }

  boolean isCompressible(LogRecord record) {
    return isEnabled
        && record.payload().length >= MIN_BYTES
        && record.partCount() <= MAX_PART_COUNT;
  }

  CompressedRecords compress(LogRecord record) {
    CompressedRecords result = cache.get(record);
    if (result == null) {
      cachedBytes += record.payload().length;
      for (Iterator<LogRecord> oldest = cache.keySet().iterator();
          cachedBytes > capacityBytes && oldest.hasNext(); ) {
        cachedBytes -= oldest.next().payload().length;
        oldest.remove();
      }
      result = CompressedRecords.compress(List.of(record));
      cache.put(record, result);
    }
    return result;
  }
}
