package io.lazyrep.certifier.stream;

import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest records, from which subscribers that keep up are served without disk reads. */
final class RecentRecords {
  private static final int OVERHEAD_BYTES = 160;

  /** The parts of each list of writesets, by its last version. */
  private final NavigableMap<Long, List<LogRecord>> lists = new TreeMap<>();

  private final long capacityBytes;
  private long sizeBytes;

  RecentRecords(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  static long estimateBytes(List<LogRecord> records) {
    long byteCount = 0;
    for (LogRecord record : records) {
      byteCount += OVERHEAD_BYTES + record.payload().length;
    }
    return byteCount;
  }

  void addList(List<LogRecord> parts) {
    if (lists.put(parts.get(0).lastVersion(), parts) == null) {
      sizeBytes += estimateBytes(parts);
    }
  }

  @Nullable LogRecord findRecord(LogCursor cursor) {
    Map.Entry<Long, List<LogRecord>> entry = lists.ceilingEntry(cursor.version());
    if (entry == null || cursor.partIndex() >= entry.getValue().size()) {
      return null;
    }
    LogRecord record = entry.getValue().get(cursor.partIndex());
    return record.isAt(cursor) ? record : null;
  }

  /** Keeps the records after {@code writtenVersion}, which the store does not hold yet. */
  void evictExcess(long writtenVersion) {
    while (sizeBytes > capacityBytes && lists.firstKey() <= writtenVersion) {
      sizeBytes -= estimateBytes(lists.pollFirstEntry().getValue());
    }
  }
}
