package io.lazyrep.certifier.stream;

import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.core.certification.LogCursor;
import io.lazyrep.core.certification.LogRecord;
import io.lazyrep.core.certification.WritesetList;
import io.lazyrep.core.storage.DiskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed writesets of one node, in memory and on disk. It belongs to the stream's event
 * loop, which never waits for the disk.
 */
final class WritesetLog {
  private final WritesetStore store;
  private final DiskQueue disk;
  private final RecentRecords recent;

  /** Includes the records that are on their way to this loop. */
  private final AtomicLong unwrittenBytes = new AtomicLong();

  private List<LogRecord> unsubmitted = new ArrayList<>();
  private long committedVersion;
  private long retainedVersion = 1;

  /** {@code store} is used only through {@code disk}. */
  WritesetLog(WritesetStore store, DiskQueue disk, long memoryBytes) {
    this.store = store;
    this.disk = disk;
    recent = new RecentRecords(memoryBytes);
  }

  /** Announces a later {@link #appendList}. May be called from any thread. */
  void reserveBytes(WritesetList list) {
    unwrittenBytes.addAndGet(list.estimateBytes());
  }

  /** May be called from any thread. */
  long getUnwrittenBytes() {
    return unwrittenBytes.get();
  }

  void appendList(WritesetList list) {
    List<LogRecord> parts = list.encodeRecords();
    unwrittenBytes.addAndGet(RecentRecords.estimateBytes(parts) - list.estimateBytes());
    recent.addList(parts);
    unsubmitted.addAll(parts);
    committedVersion = parts.get(0).lastVersion();
  }

  /** Follows the installation of a snapshot. */
  void setCommittedVersion(long version) {
    committedVersion = version;
  }

  void setRetainedVersion(long version) {
    retainedVersion = version;
  }

  long getCommittedVersion() {
    return committedVersion;
  }

  long getRetainedVersion() {
    return retainedVersion;
  }

  @Nullable LogRecord findRecentRecord(LogCursor cursor) {
    return recent.findRecord(cursor);
  }

  /** Passes the appended records to the disk queue, where every later operation sees them. */
  void flush() {
    if (!unsubmitted.isEmpty()) {
      List<LogRecord> records = unsubmitted;
      unsubmitted = new ArrayList<>();
      disk.run(
          () -> store.appendRecords(records),
          () -> unwrittenBytes.addAndGet(-RecentRecords.estimateBytes(records)));
      recent.evictExcess();
    }
  }

  /** A blocking use of the store. */
  @FunctionalInterface
  interface StoreOperation<T> {
    T apply(WritesetStore store) throws IOException;
  }

  /** Runs {@code operation} on a store that holds every appended record. */
  <T> void accessStore(StoreOperation<T> operation, Consumer<T> onResult) {
    flush();
    disk.submit(() -> operation.apply(store), onResult);
  }
}
