package io.lazyrep.certifier.stream;

import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.writeset.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committed writesets of one node, in memory and on disk. It belongs to the stream's event
 * loop, which never waits for the disk. Records that a full disk refuses stay in memory, and are
 * written once there is space.
 */
final class WritesetLog {
  private static final Logger LOG = LoggerFactory.getLogger(WritesetLog.class);

  private final WritesetStore store;
  private final DiskQueue disk;
  private final RecentRecords recent;

  /** Includes the records that are on their way to this loop. */
  private final AtomicLong unwrittenBytes = new AtomicLong();

  /** Confined to the disk thread. */
  private final List<LogRecord> backlog = new ArrayList<>();

  private volatile @Nullable IOException writeFailure;
  private List<LogRecord> unsubmitted = new ArrayList<>();
  private LogPosition committedPosition = LogPosition.START;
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

  /** Returns why the store lacks appended records, or null. May be called from any thread. */
  @Nullable IOException getWriteFailure() {
    return writeFailure;
  }

  void appendList(WritesetList list) {
    List<LogRecord> parts = list.encodeRecords();
    unwrittenBytes.addAndGet(RecentRecords.estimateBytes(parts) - list.estimateBytes());
    recent.addList(parts);
    unsubmitted.addAll(parts);
    committedPosition = list.writesets().get(list.writesets().size() - 1).getPosition();
  }

  /** Follows the installation of a snapshot. */
  void setCommittedPosition(LogPosition position) {
    committedPosition = position;
  }

  void setRetainedVersion(long version) {
    retainedVersion = version;
  }

  long getCommittedVersion() {
    return committedPosition.version();
  }

  LogPosition getCommittedPosition() {
    return committedPosition;
  }

  long getRetainedVersion() {
    return retainedVersion;
  }

  @Nullable LogRecord findRecentRecord(LogCursor cursor) {
    return recent.findRecord(cursor);
  }

  /** Passes the appended records to the disk queue, and repeats a write that has failed. */
  void flush() {
    if (!unsubmitted.isEmpty() || writeFailure != null) {
      List<LogRecord> records = unsubmitted;
      unsubmitted = new ArrayList<>();
      disk.submit(() -> writeBacklog(records), recent::evictExcess);
    }
  }

  /** Returns the last version that it wrote, or 0. */
  private long writeBacklog(List<LogRecord> newRecords) {
    backlog.addAll(newRecords);
    try {
      store.appendRecords(backlog);
    } catch (IOException exception) {
      if (writeFailure == null) {
        LOG.error("cannot write the writeset log, and will retry: {}", exception.toString());
      }
      writeFailure = exception;
      return 0;
    }
    if (writeFailure != null) {
      LOG.info("the writeset log is writable again");
      writeFailure = null;
    }
    long lastVersion = backlog.isEmpty() ? 0 : backlog.get(backlog.size() - 1).lastVersion();
    unwrittenBytes.addAndGet(-RecentRecords.estimateBytes(backlog));
    backlog.clear();
    return lastVersion;
  }

  /** A blocking use of the store. */
  @FunctionalInterface
  interface StoreOperation<T> {
    T apply(WritesetStore store) throws IOException;
  }

  /**
   * Runs {@code operation} on a store that holds every appended record, unless there is a {@link
   * #getWriteFailure}.
   */
  <T> void accessStore(StoreOperation<T> operation, Consumer<T> onResult) {
    flush();
    disk.submit(() -> operation.apply(store), onResult);
  }
}
