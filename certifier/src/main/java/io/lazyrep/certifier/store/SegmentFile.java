package io.lazyrep.certifier.store;

import io.lazyrep.certifier.consensus.storage.FileOpener;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.RecordFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of consecutive records, each preceded by its length and CRC32C.
 *
 * <p>It is named {@code FIRST.open} while it grows, and {@code FIRST-LAST.log} once it is synced
 * and sealed, so a start reads only the unsealed files.
 */
final class SegmentFile {
  /** A record and the offset of its successor. */
  record Entry(LogRecord record, long endOffset) {}

  private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);
  private static final Pattern NAME = Pattern.compile("([0-9]{19})(?:-([0-9]{19})\\.log|\\.open)");
  private static final Codec<LogRecord> CODEC = Codec.of(LogRecord.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_RECORD_BYTES = 1 << 20;
  private static final int READ_BYTES = 256 << 10;

  /** Small syncs delay the Raft log's syncs less than one for a whole segment. */
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  private final long firstVersion;
  private Path path;
  private @Nullable FileChannel writer;
  private long lastVersion;

  /** The end of the last complete list of writesets. */
  private long sizeBytes;

  private long writtenBytes;
  private long syncedBytes;

  private SegmentFile(Path path, long firstVersion) {
    this.path = path;
    this.firstVersion = firstVersion;
    lastVersion = firstVersion - 1;
  }

  static SegmentFile create(Path directory, long firstVersion, FileOpener opener)
      throws IOException {
    Path path = directory.resolve(String.format(Locale.ROOT, "%019d.open", firstVersion));
    SegmentFile segment = new SegmentFile(path, firstVersion);
    segment.writer = opener.openFile(path);
    try {
      RecordFiles.syncPath(directory);
    } catch (IOException exception) {
      segment.delete();
      throw exception;
    }
    return segment;
  }

  /** Opens an existing file. An unsealed one is cut at its first invalid record and sealed. */
  static SegmentFile recover(Path path) throws IOException {
    Matcher name = NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      throw new IOException(path + " is not a segment of the writeset log");
    }
    SegmentFile segment = new SegmentFile(path, Long.parseLong(name.group(1)));
    segment.sizeBytes = Files.size(path);
    if (name.group(2) != null) {
      segment.lastVersion = Long.parseLong(name.group(2));
    } else {
      Entry last = segment.findLastValidEntry();
      long validBytes = last == null ? 0 : last.endOffset();
      if (validBytes < segment.sizeBytes) {
        LOG.warn("{} is torn or corrupt at offset {}; the rest will be restored", path, validBytes);
      }
      segment.sizeBytes = validBytes;
      segment.lastVersion = last == null ? segment.lastVersion : last.record().lastVersion();
      segment.writer = FileChannel.open(path, StandardOpenOption.WRITE);
      segment.seal();
    }
    return segment;
  }

  long getFirstVersion() {
    return firstVersion;
  }

  long getLastVersion() {
    return lastVersion;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isEmpty() {
    return lastVersion < firstVersion;
  }

  boolean isSealed() {
    return writer == null;
  }

  /** {@code encoded} holds consecutive records that end with {@code last}. */
  void append(ByteBuf encoded, LogRecord last) throws IOException {
    RecordFiles.writeFully(Objects.requireNonNull(writer), encoded.nioBuffer(), writtenBytes);
    writtenBytes += encoded.readableBytes();
    if (last.isLastPart()) {
      lastVersion = last.lastVersion();
      sizeBytes = writtenBytes;
    }
    if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      sync();
    }
  }

  /** Makes the next append overwrite whatever follows the last complete list. */
  void discardIncompleteList() {
    writtenBytes = sizeBytes;
  }

  static void encodeRecord(ByteBuf output, LogRecord record) {
    int start = output.writerIndex();
    output.writeZero(HEADER_BYTES);
    CODEC.write(output, record);
    int length = output.writerIndex() - start - HEADER_BYTES;
    output.setInt(start, length);
    output.setInt(
        start + Integer.BYTES,
        RecordFiles.computeChecksum(output.nioBuffer(start + HEADER_BYTES, length)));
  }

  void sync() {
    if (writer != null) {
      forceWrites(writer);
      syncedBytes = writtenBytes;
    }
  }

  /** A failure is fatal, because a second fsync would succeed without writing the lost pages. */
  private void forceWrites(FileChannel channel) {
    try {
      channel.force(false);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot sync " + path, exception);
    }
  }

  /** Drops an incomplete list at the end. An empty segment is deleted. */
  void seal() throws IOException {
    if (writer == null) {
      return;
    }
    writer.truncate(sizeBytes);
    forceWrites(writer);
    closeWriter();
    if (isEmpty()) {
      delete();
    } else {
      Path sealed =
          path.resolveSibling(
              String.format(Locale.ROOT, "%019d-%019d.log", firstVersion, lastVersion));
      RecordFiles.moveDurably(path, sealed);
      path = sealed;
    }
  }

  void delete() throws IOException {
    closeWriter();
    Files.deleteIfExists(path);
  }

  void moveTo(Path directory) throws IOException {
    closeWriter();
    if (Files.exists(path)) {
      RecordFiles.moveDurably(path, directory.resolve(path.getFileName()));
    }
  }

  private void closeWriter() throws IOException {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  /** Returns at least one record from {@code offset}, and about {@link #READ_BYTES} of them. */
  List<Entry> readEntries(long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      long remainingBytes = Math.max(0, sizeBytes - offset);
      ByteBuf input =
          Unpooled.wrappedBuffer(
              RecordFiles.readRange(channel, offset, (int) Math.min(READ_BYTES, remainingBytes)));
      int firstLength = input.readableBytes() < HEADER_BYTES ? 0 : input.getInt(0);
      if (firstLength > input.readableBytes() - HEADER_BYTES && firstLength <= MAX_RECORD_BYTES) {
        input =
            Unpooled.wrappedBuffer(
                RecordFiles.readRange(channel, offset, HEADER_BYTES + firstLength));
      }
      List<Entry> entries = new ArrayList<>();
      for (LogRecord record = decodeRecord(input); record != null; record = decodeRecord(input)) {
        entries.add(new Entry(record, offset + input.readerIndex()));
      }
      if (entries.isEmpty()) {
        throw new CorruptFileException(path, offset);
      }
      return entries;
    } catch (NoSuchFileException missing) {
      throw new CorruptFileException(path, offset);
    }
  }

  /** Returns null at an incomplete or invalid record. */
  private static @Nullable LogRecord decodeRecord(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int length = input.readInt();
    int checksum = input.readInt();
    boolean isValid =
        length > 0
            && length <= input.readableBytes()
            && checksum
                == RecordFiles.computeChecksum(input.nioBuffer(input.readerIndex(), length));
    return isValid ? CODEC.read(input) : null;
  }

  /** Whether every record is intact. */
  boolean verify() throws IOException {
    Entry last = findLastValidEntry();
    return last != null && last.record().lastVersion() == lastVersion;
  }

  /** Returns the last part of the last complete list before any invalid record. */
  private @Nullable Entry findLastValidEntry() throws IOException {
    Entry last = null;
    LogCursor cursor = new LogCursor(firstVersion, 0);
    try {
      for (long offset = 0; offset < sizeBytes; ) {
        for (Entry entry : readEntries(offset)) {
          if (!entry.record().isAt(cursor)) {
            return last;
          }
          cursor = entry.record().getNextCursor();
          offset = entry.endOffset();
          last = entry.record().isLastPart() ? entry : last;
        }
      }
      return last;
    } catch (CorruptFileException end) {
      return last;
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
