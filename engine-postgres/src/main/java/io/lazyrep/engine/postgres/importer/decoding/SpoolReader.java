package io.lazyrep.engine.postgres.importer.decoding;

import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of a {@link SpoolWriter} while they grow, and delivers each change once.
 *
 * <p>A file is complete once a later one exists. If its writer was killed, it can end inside a
 * message, and the next file repeats every transaction that the writer had not confirmed. After a
 * power loss, the bytes that it had not synced can be zeros, and the file ends at those.
 */
public final class SpoolReader implements AutoCloseable {
  private static final int INITIAL_BUFFER_BYTES = 1 << 20;
  private static final int MAX_BUFFER_BYTES = Integer.MAX_VALUE - 8;

  private final Path directory;
  private SpoolPosition position;
  private @Nullable FileChannel channel;
  private int transactionId;

  /** Its remaining bytes start at the offset of {@link #position}. */
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES).limit(0);

  public SpoolReader(Path directory, SpoolPosition position) {
    this.directory = directory;
    this.position = position;
  }

  /** The position after the last message. */
  public SpoolPosition getPosition() {
    return position;
  }

  /** The id of the last transaction whose start this reader has passed. */
  public int getTransactionId() {
    return transactionId;
  }

  /** Continues at {@code earlierPosition}, whose file must still exist. */
  public void seekTo(SpoolPosition earlierPosition) throws IOException {
    close();
    buffer.limit(0);
    position = earlierPosition;
  }

  /** Returns the next relation, row change, truncation or marker, or null if there is none yet. */
  public @Nullable SourceMessage readNext() throws IOException {
    while (true) {
      int start = buffer.position();
      SourceMessage message;
      try {
        message = PgoutputParser.parseMessage(buffer);
      } catch (BufferUnderflowException incomplete) {
        buffer.position(start);
        if (readMoreBytes()) {
          continue;
        }
        return null;
      } catch (PgoutputParser.ZeroedBytesException zeroed) {
        buffer.position(start);
        Path nextFile = findNextFile();
        if (nextFile == null) {
          return null;
        }
        seekToFile(nextFile);
        continue;
      }
      if (advancePosition(message, buffer.position() - start)) {
        return message;
      }
    }
  }

  /** Returns whether {@code message} is delivered. */
  private boolean advancePosition(SourceMessage message, int byteCount) {
    ChangeId parsed = position.parsed();
    ChangeId delivered = position.delivered();
    boolean isDelivered = message instanceof SourceMessage.Relation;
    if (message instanceof SourceMessage.Begin begin) {
      parsed = new ChangeId(begin.commitLsn(), 0);
      transactionId = begin.transactionId();
    } else if (!isDelivered && !(message instanceof SourceMessage.Ignored)) {
      parsed = new ChangeId(parsed.commitLsn(), parsed.number() + 1);
      isDelivered = parsed.isAfter(delivered);
      delivered = isDelivered ? parsed : delivered;
    }
    position =
        new SpoolPosition(position.fileName(), position.offset() + byteCount, parsed, delivered);
    return isDelivered;
  }

  private boolean readMoreBytes() throws IOException {
    if (fillBuffer()) {
      return true;
    }
    Path nextFile = findNextFile();
    // The current file can have grown before the next one appeared.
    if (nextFile != null && !fillBuffer()) {
      seekToFile(nextFile);
    }
    return nextFile != null;
  }

  private @Nullable Path findNextFile() throws IOException {
    return listFiles(directory).stream()
        .filter(file -> getName(file).compareTo(position.fileName()) > 0)
        .findFirst()
        .orElse(null);
  }

  private void seekToFile(Path file) throws IOException {
    seekTo(new SpoolPosition(getName(file), 0, position.parsed(), position.delivered()));
  }

  private boolean fillBuffer() throws IOException {
    if (position.fileName().isEmpty()) {
      return false;
    }
    if (channel == null) {
      channel = FileChannel.open(directory.resolve(position.fileName()));
    }
    if (buffer.remaining() == MAX_BUFFER_BYTES) {
      throw new IOException("a changed row of the source exceeds " + MAX_BUFFER_BYTES + " bytes");
    } else if (buffer.remaining() == buffer.capacity()) {
      buffer =
          ByteBuffer.allocate((int) Math.min(2L * buffer.capacity(), MAX_BUFFER_BYTES)).put(buffer);
    } else {
      buffer.compact();
    }
    int byteCount = channel.read(buffer, position.offset() + buffer.position());
    buffer.flip();
    return byteCount > 0;
  }

  /** Returns the number of bytes in {@code directory} after {@code position}. */
  public static long countBytesAfter(Path directory, SpoolPosition position) throws IOException {
    long byteCount = -position.offset();
    for (Path file : listFiles(directory)) {
      if (getName(file).compareTo(position.fileName()) >= 0) {
        byteCount += file.toFile().length();
      }
    }
    return Math.max(0, byteCount);
  }

  public static void deleteFilesBefore(Path directory, SpoolPosition position) throws IOException {
    for (Path file : listFiles(directory)) {
      if (getName(file).compareTo(position.fileName()) < 0) {
        Files.delete(file);
      }
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    return RecordFiles.listDirectory(directory).stream()
        .filter(file -> getName(file).endsWith(SpoolWriter.FILE_SUFFIX))
        .toList();
  }

  private static String getName(Path file) {
    return file.getFileName().toString();
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}
