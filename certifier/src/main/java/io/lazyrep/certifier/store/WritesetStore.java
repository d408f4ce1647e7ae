package io.lazyrep.certifier.store;

import io.lazyrep.certifier.consensus.storage.FileOpener;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.RecordFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committed writesets on disk, in segments that may have gaps between them.
 *
 * <p>Appends need no sync, because the Raft log holds them until the next snapshot. A gap appears
 * when a node installs the leader's snapshot or drops a corrupt segment, and is filled from the
 * other nodes. All methods block, and one thread calls them.
 */
public final class WritesetStore implements AutoCloseable {
  /** The first and the last version of a range that the store lacks. */
  public record Gap(long firstVersion, long lastVersion) {}

  /** Where a reader continues, which spares its next read a scan of the segment. */
  public static final class Bookmark {
    private @Nullable SegmentFile segment;
    private @Nullable LogCursor cursor;
    private long offset;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(WritesetStore.class);
  private static final int WRITE_BYTES = 1 << 20;

  private final Path directory;
  private final long segmentBytes;
  private final FileOpener opener;

  /** By first version. They never overlap. */
  private final NavigableMap<Long, SegmentFile> segments = new TreeMap<>();

  private final Set<SegmentFile> openSegments = new LinkedHashSet<>();
  private final ByteBuf writeBuffer = Unpooled.buffer();
  private long verifiedVersion;

  public WritesetStore(Path directory, long segmentBytes, FileOpener opener) throws IOException {
    this.opener = opener;
    this.directory = Files.createDirectories(directory);
    this.segmentBytes = segmentBytes;
    RecordFiles.syncPath(directory.resolve(".."));
    for (Path file : RecordFiles.listDirectory(directory)) {
      SegmentFile segment = SegmentFile.recover(file);
      if (!segment.isEmpty()) {
        segments.put(segment.getFirstVersion(), segment);
      }
    }
  }

  /**
   * Stores whole lists of writesets, and skips those that the store holds already. After an
   * IOException, such as that of a full disk, the call can be repeated.
   */
  public void appendRecords(List<LogRecord> records) throws IOException {
    try {
      writeRecords(records);
    } catch (IOException exception) {
      writeBuffer.clear();
      for (SegmentFile segment : List.copyOf(openSegments)) {
        segment.discardIncompleteList();
        if (segment.isEmpty()) {
          deleteSegment(segment);
        }
      }
      throw exception;
    }
  }

  private void writeRecords(List<LogRecord> records) throws IOException {
    SegmentFile target = null;
    LogRecord buffered = null;
    for (LogRecord record : records) {
      if (findSegment(record.firstVersion()) != null) {
        continue;
      }
      boolean continuesBuffer =
          buffered != null
              && record.isAt(buffered.getNextCursor())
              && writeBuffer.readableBytes() < Math.min(WRITE_BYTES, segmentBytes);
      if (!continuesBuffer) {
        flushBuffer(target, buffered);
        target = record.partIndex() == 0 ? getAppendTarget(record.firstVersion()) : target;
      }
      SegmentFile.encodeRecord(writeBuffer, record);
      buffered = record;
    }
    flushBuffer(target, buffered);
  }

  private void flushBuffer(@Nullable SegmentFile target, @Nullable LogRecord last)
      throws IOException {
    if (target != null && last != null) {
      target.append(writeBuffer, last);
      writeBuffer.clear();
    }
  }

  private SegmentFile getAppendTarget(long version) throws IOException {
    SegmentFile previous = findSegment(version - 1);
    if (previous != null && !previous.isSealed()) {
      if (previous.getSizeBytes() < segmentBytes) {
        return previous;
      }
      previous.seal();
      openSegments.remove(previous);
    }
    SegmentFile segment = SegmentFile.create(directory, version, opener);
    segments.put(version, segment);
    openSegments.add(segment);
    return segment;
  }

  public void sync() {
    for (SegmentFile segment : openSegments) {
      segment.sync();
    }
  }

  /** Returns some consecutive records from {@code cursor}, or none if the store lacks that one. */
  public List<LogRecord> readRecords(LogCursor cursor, Bookmark bookmark) throws IOException {
    SegmentFile segment = findSegment(cursor.version());
    if (segment == null) {
      return List.of();
    }
    long offset =
        segment == bookmark.segment && cursor.equals(bookmark.cursor) ? bookmark.offset : 0;
    List<LogRecord> records = new ArrayList<>();
    try {
      while (records.isEmpty()) {
        for (SegmentFile.Entry entry : segment.readEntries(offset)) {
          offset = entry.endOffset();
          if (!records.isEmpty()
              && !entry.record().isAt(records.get(records.size() - 1).getNextCursor())) {
            throw new CorruptFileException(directory, offset);
          }
          if (!records.isEmpty() || entry.record().isAt(cursor)) {
            records.add(entry.record());
          }
        }
      }
    } catch (CorruptFileException corruption) {
      dropCorruptSegment(segment);
      return List.of();
    }
    bookmark.segment = segment;
    bookmark.cursor = records.get(records.size() - 1).getNextCursor();
    bookmark.offset = offset;
    return records;
  }

  /** Checks one segment. Successive calls cycle through all of them. */
  public void verifyNextSegment() throws IOException {
    Map.Entry<Long, SegmentFile> next = segments.higherEntry(verifiedVersion);
    verifiedVersion = next == null ? 0 : next.getKey();
    if (next != null && !next.getValue().verify()) {
      dropCorruptSegment(next.getValue());
    }
  }

  /** Returns the first range from {@code firstVersion} to {@code lastVersion} that is missing. */
  public Optional<Gap> findGap(long firstVersion, long lastVersion) {
    long version = firstVersion;
    for (SegmentFile held = findSegment(version); held != null; held = findSegment(version)) {
      version = held.getLastVersion() + 1;
    }
    Long nextVersion = segments.higherKey(version);
    return version > lastVersion
        ? Optional.empty()
        : Optional.of(
            new Gap(
                version,
                nextVersion == null ? lastVersion : Math.min(lastVersion, nextVersion - 1)));
  }

  /** Deletes segments that end before {@code version}, while over {@code keptBytes} remain. */
  public void truncateBefore(long version, long keptBytes) throws IOException {
    long totalBytes = getSizeBytes();
    for (SegmentFile segment : List.copyOf(segments.headMap(version).values())) {
      totalBytes -= segment.getSizeBytes();
      if (segment.getLastVersion() >= version || totalBytes < keptBytes) {
        return;
      }
      deleteSegment(segment);
    }
  }

  /**
   * Deletes the oldest segments, until those that end before {@code version} have at most {@code
   * maxBytes}. Returns their remaining size.
   */
  public long limitSizeBefore(long version, long maxBytes) throws IOException {
    List<SegmentFile> earlierSegments =
        segments.headMap(version).values().stream()
            .filter(segment -> segment.getLastVersion() < version)
            .toList();
    long sizeBytes = earlierSegments.stream().mapToLong(SegmentFile::getSizeBytes).sum();
    for (SegmentFile segment : earlierSegments) {
      if (sizeBytes <= maxBytes) {
        break;
      }
      sizeBytes -= segment.getSizeBytes();
      deleteSegment(segment);
    }
    return sizeBytes;
  }

  public long getSizeBytes() {
    return segments.values().stream().mapToLong(SegmentFile::getSizeBytes).sum();
  }

  private @Nullable SegmentFile findSegment(long version) {
    Map.Entry<Long, SegmentFile> entry = segments.floorEntry(version);
    return entry != null && version <= entry.getValue().getLastVersion() ? entry.getValue() : null;
  }

  private void dropCorruptSegment(SegmentFile segment) throws IOException {
    LOGGER.error("{} is corrupt and will be fetched again from another certifier", segment);
    segments.remove(segment.getFirstVersion());
    openSegments.remove(segment);
    try {
      // Its intact records may be the last copy, so an operator can still read them.
      segment.moveTo(Files.createDirectories(directory.resolveSibling("corrupt")));
    } catch (IOException exception) {
      LOGGER.warn("deleting {}, because it cannot be moved: {}", segment, exception.toString());
      segment.delete();
    }
  }

  private void deleteSegment(SegmentFile segment) throws IOException {
    segments.remove(segment.getFirstVersion());
    openSegments.remove(segment);
    segment.delete();
  }

  @Override
  public void close() throws IOException {
    for (SegmentFile segment : openSegments) {
      segment.seal();
    }
    openSegments.clear();
  }
}
