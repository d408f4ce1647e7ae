package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.core.storage.RecordFiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/**
 * One file of consecutive log entries, followed by zeros or a torn write. Each entry has a header:
 *
 * <pre>
 * long salt, int headerChecksum, int dataChecksum, int dataLength, int type,
 * long term, long index, long syncedIndex
 * </pre>
 *
 * <p>{@code syncedIndex} is the last index that was durable when the entry was written. An invalid
 * entry is therefore corrupt if a later header covers it, and a torn write otherwise. The salt is
 * random and part of the file name, so no entry's data can pass for a header.
 */
final class LogSegment implements Closeable {
  static final String SUFFIX = ".log";
  static final int HEADER_BYTES = 48;

  private static final int HEADER_CHECKSUM_OFFSET = 8;
  private static final int DATA_CHECKSUM_OFFSET = 12;
  private static final int LENGTH_OFFSET = 16;
  private static final int TYPE_OFFSET = 20;
  private static final int TERM_OFFSET = 24;
  private static final int INDEX_OFFSET = 32;
  private static final int SYNCED_INDEX_OFFSET = 40;

  private final Path file;
  private final FileChannel channel;
  private final long firstIndex;
  private final long salt;

  /** The offset of each entry, and the end offset of the last. Guarded by this. */
  private final IntArrayList offsets = IntArrayList.of(0);

  /** Opens a file that {@link #createFileName} named. It has no entries until {@link #recover}. */
  LogSegment(Path file, FileOpener opener) throws IOException {
    String name = file.getFileName().toString();
    this.file = file;
    this.firstIndex = HexFormat.fromHexDigitsToLong(name, 0, 16);
    this.salt = HexFormat.fromHexDigitsToLong(name, 17, 33);
    this.channel = opener.openFile(file);
  }

  /** Names sort by {@code firstIndex}. */
  static String createFileName(long firstIndex, long salt) {
    return "%016x-%016x%s".formatted(firstIndex, salt, SUFFIX);
  }

  long getFirstIndex() {
    return firstIndex;
  }

  synchronized long getLastIndex() {
    return firstIndex + offsets.size() - 2;
  }

  synchronized int getEndOffset() {
    return offsets.getInt(offsets.size() - 1);
  }

  /** Verifies the file, and finds the entries that precede any torn write. */
  synchronized void recover() throws IOException {
    ByteBuffer content = FileOperations.readFully(channel, 0, Math.toIntExact(channel.size()));
    while (isValidEntry(content, getEndOffset(), getLastIndex() + 1)) {
      offsets.add(getEndOffset() + HEADER_BYTES + content.getInt(getEndOffset() + LENGTH_OFFSET));
    }
    long invalidIndex = getLastIndex() + 1;
    for (int offset = getEndOffset(); offset <= content.limit() - HEADER_BYTES; offset++) {
      if (isValidHeader(content, offset)
          && content.getLong(offset + SYNCED_INDEX_OFFSET) >= invalidIndex) {
        throw new CorruptStorageException(
            file, "the entry at index " + invalidIndex + " is invalid");
      }
    }
  }

  /** Writes and fsyncs {@code entries}. Only one thread appends. */
  void append(List<StoredEntry> entries) throws IOException {
    long syncedIndex = getLastIndex();
    int startOffset = getEndOffset();
    int byteCount = 0;
    for (StoredEntry entry : entries) {
      byteCount += HEADER_BYTES + entry.data().length;
    }
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    for (StoredEntry entry : entries) {
      int offset = buffer.position();
      buffer.putLong(salt).putInt(0);
      buffer.putInt(RecordFiles.computeChecksum(ByteBuffer.wrap(entry.data())));
      buffer.putInt(entry.data().length).putInt(entry.type());
      buffer.putLong(entry.id().term()).putLong(entry.id().index()).putLong(syncedIndex);
      buffer.putInt(offset + HEADER_CHECKSUM_OFFSET, computeHeaderChecksum(buffer, offset));
      buffer.put(entry.data());
    }
    try {
      RecordFiles.writeFully(channel, buffer.flip(), startOffset);
      FileOperations.syncData(channel);
    } catch (IOException exception) {
      // After a failed fsync the page cache still shows the entries, and a later fsync succeeds
      // without writing them.
      channel.truncate(startOffset);
      throw exception;
    }
    synchronized (this) {
      for (StoredEntry entry : entries) {
        offsets.add(getEndOffset() + HEADER_BYTES + entry.data().length);
      }
    }
  }

  synchronized StoredEntry readEntry(long index) throws IOException {
    int offset = offsets.getInt((int) (index - firstIndex));
    int byteCount = offsets.getInt((int) (index - firstIndex + 1)) - offset;
    ByteBuffer content = FileOperations.readFully(channel, offset, byteCount);
    if (!isValidEntry(content, 0, index)) {
      throw new CorruptStorageException(file, "the entry at index " + index + " is invalid");
    }
    byte[] data = new byte[byteCount - HEADER_BYTES];
    content.get(HEADER_BYTES, data);
    return new StoredEntry(
        new EntryId(content.getLong(TERM_OFFSET), index), content.getInt(TYPE_OFFSET), data);
  }

  /** Durably removes everything after the entry at {@code lastIndex}. */
  synchronized void truncateAfter(long lastIndex) throws IOException {
    offsets.size((int) (lastIndex - firstIndex + 2));
    channel.truncate(getEndOffset());
    FileOperations.syncData(channel);
  }

  void delete() throws IOException {
    close();
    Files.delete(file);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private boolean isValidEntry(ByteBuffer content, int offset, long expectedIndex) {
    int availableBytes = content.limit() - offset - HEADER_BYTES;
    if (availableBytes < 0 || !isValidHeader(content, offset)) {
      return false;
    }
    int length = content.getInt(offset + LENGTH_OFFSET);
    return content.getLong(offset + INDEX_OFFSET) == expectedIndex
        && length <= availableBytes
        && content.getInt(offset + DATA_CHECKSUM_OFFSET)
            == RecordFiles.computeChecksum(content.slice(offset + HEADER_BYTES, length));
  }

  private boolean isValidHeader(ByteBuffer content, int offset) {
    return content.getLong(offset) == salt
        && content.getInt(offset + HEADER_CHECKSUM_OFFSET)
            == computeHeaderChecksum(content, offset);
  }

  private static int computeHeaderChecksum(ByteBuffer content, int offset) {
    return RecordFiles.computeChecksum(
        content.slice(offset + DATA_CHECKSUM_OFFSET, HEADER_BYTES - DATA_CHECKSUM_OFFSET));
  }
}
