package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.core.storage.RecordFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The Raft log, as a directory of segments. Every change is durable when its method returns. One
 * thread changes the log, and any thread reads it without waiting for an append's fsync.
 *
 * <p>After a restart the log may start earlier than it was truncated to, and an empty log starts at
 * index 1.
 */
final class SegmentedLog implements Closeable {
  /** Raft reads the latest entries again, for their terms and for followers that lag slightly. */
  private static final int CACHE_ENTRY_COUNT = 256;

  private static final int MAX_CACHED_ENTRY_BYTES = 64 * 1024;

  private final Path directory;
  private final int segmentBytes;
  private final SegmentAllocator allocator;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final NavigableMap<Long, LogSegment> segments = new TreeMap<>();
  private final @Nullable StoredEntry[] cache = new StoredEntry[CACHE_ENTRY_COUNT];

  /** Null after a restart or a truncation, which leave no preallocated space. */
  private @Nullable LogSegment activeSegment;

  private volatile long firstIndex = 1;
  private volatile long lastIndex;

  /** Verifies all entries, and drops a torn tail. */
  SegmentedLog(Path directory, int segmentBytes, FileOpener opener) throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.allocator = new SegmentAllocator(directory, segmentBytes, opener);
    try {
      recoverSegments(opener);
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns null if the log does not hold {@code index}. */
  @Nullable StoredEntry readEntry(long index) throws IOException {
    lock.readLock().lock();
    try {
      if (index < firstIndex || index > lastIndex) {
        return null;
      }
      StoredEntry cached = cache[(int) (index % CACHE_ENTRY_COUNT)];
      return cached != null && cached.id().index() == index
          ? cached
          : segments.floorEntry(index).getValue().readEntry(index);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Reads one segment from disk, bypassing the cache. {@code segmentIndex} wraps around. */
  void verifySegment(int segmentIndex) throws IOException {
    List<LogSegment> selected = new ArrayList<>();
    runExclusively(() -> selected.addAll(segments.values()));
    if (!selected.isEmpty()) {
      LogSegment segment = selected.get(Math.floorMod(segmentIndex, selected.size()));
      long index = segment.getFirstIndex();
      while (verifyEntry(segment, index)) {
        index++;
      }
    }
  }

  /** Returns false if {@code segment} does not hold {@code index}, or has been deleted. */
  private boolean verifyEntry(LogSegment segment, long index) throws IOException {
    lock.readLock().lock();
    try {
      boolean isHeld =
          segments.get(segment.getFirstIndex()) == segment
              && index <= Math.min(lastIndex, segment.getLastIndex());
      if (isHeld) {
        segment.readEntry(index);
      }
      return isHeld;
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Appends consecutive {@code entries} with one write and one fsync. */
  void append(List<StoredEntry> entries) throws IOException {
    long index = entries.get(0).id().index();
    if (index != lastIndex + 1) {
      throw new IllegalArgumentException("expected index " + (lastIndex + 1) + ", got " + index);
    }
    if (activeSegment == null || activeSegment.getEndOffset() >= segmentBytes) {
      activeSegment = allocator.allocateSegment(index);
    }
    LogSegment segment = activeSegment;
    runExclusively(() -> segments.put(segment.getFirstIndex(), segment));
    segment.append(entries);
    runExclusively(
        () -> {
          for (StoredEntry entry : entries) {
            cache[(int) (entry.id().index() % CACHE_ENTRY_COUNT)] =
                entry.data().length <= MAX_CACHED_ENTRY_BYTES ? entry : null;
          }
          lastIndex = segment.getLastIndex();
        });
  }

  /** Removes the entries before {@code newFirstIndex}, which must not exceed the last index. */
  void truncatePrefix(long newFirstIndex) throws IOException {
    runExclusively(() -> firstIndex = Math.max(firstIndex, newFirstIndex));
    while (segments.firstEntry().getValue().getLastIndex() < firstIndex) {
      deleteSegment(segments.firstEntry().getValue());
    }
  }

  /** Removes the entries after {@code newLastIndex}. */
  void truncateSuffix(long newLastIndex) throws IOException {
    runExclusively(() -> lastIndex = Math.min(lastIndex, newLastIndex));
    activeSegment = null;
    while (!segments.isEmpty() && segments.lastKey() > lastIndex) {
      deleteSegment(segments.lastEntry().getValue());
    }
    if (!segments.isEmpty()) {
      segments.lastEntry().getValue().truncateAfter(lastIndex);
    }
  }

  /** Removes all entries. The next one will have {@code nextIndex}. */
  void reset(long nextIndex) throws IOException {
    truncateSuffix(0);
    runExclusively(
        () -> {
          Arrays.fill(cache, null);
          firstIndex = nextIndex;
          lastIndex = nextIndex - 1;
        });
  }

  @Override
  public void close() throws IOException {
    allocator.close();
    for (LogSegment segment : segments.values()) {
      segment.close();
    }
  }

  private void recoverSegments(FileOpener opener) throws IOException {
    for (Path file : RecordFiles.listDirectory(directory)) {
      if (file.toString().endsWith(LogSegment.SUFFIX)) {
        LogSegment segment = new LogSegment(file, opener);
        if (!segments.isEmpty() && segment.getFirstIndex() != lastIndex + 1) {
          segment.close();
          throw new CorruptStorageException(file, "the entries before it end at " + lastIndex);
        }
        segments.put(segment.getFirstIndex(), segment);
        segment.recover();
        lastIndex = segment.getLastIndex();
      }
    }
    // This also fsyncs entries that a killed process left in the page cache.
    truncateSuffix(lastIndex);
    if (segments.isEmpty()) {
      lastIndex = 0;
    } else {
      firstIndex = segments.firstKey();
    }
  }

  /** Each deletion is durable before the next, so that a crash leaves no gap. */
  private void deleteSegment(LogSegment segment) throws IOException {
    runExclusively(() -> segments.remove(segment.getFirstIndex()));
    segment.delete();
    RecordFiles.syncPath(directory);
  }

  private void runExclusively(Runnable change) {
    lock.writeLock().lock();
    try {
      change.run();
    } finally {
      lock.writeLock().unlock();
    }
  }
}
