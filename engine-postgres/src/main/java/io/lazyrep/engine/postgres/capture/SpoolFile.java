package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.storage.RecordFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file. It has no name once it is open, so a crash leaves nothing behind. Every method
 * blocks, and may throw {@link UncheckedIOException}. One thread writes at a time.
 */
final class SpoolFile implements AutoCloseable {
  private static final int EVENT_HEADER_BYTES = 1 + 3 * Integer.BYTES;

  /** Bounds the direct buffer that the JDK allocates and caches for a heap buffer. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private final FileChannel channel;
  private long size;

  SpoolFile(Path directory) {
    try {
      channel =
          FileChannel.open(
              directory.resolve("spool-" + UUID.randomUUID()),
              Set.of(
                  StandardOpenOption.CREATE_NEW,
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the offset of {@code bytes} in the file. */
  long appendBytes(ByteBuffer bytes) {
    long offset = size;
    size += bytes.remaining();
    try {
      RecordFiles.writeFully(channel, bytes, offset);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return offset;
  }

  ByteBuffer readBytes(long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        int sliceBytes = Math.min(bytes.remaining(), MAX_READ_BYTES);
        int readBytes =
            channel.read(bytes.slice(bytes.position(), sliceBytes), offset + bytes.position());
        if (readBytes < 0) {
          throw new EOFException("a temporary file ends before offset " + (offset + length));
        }
        bytes.position(bytes.position() + readBytes);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.flip();
  }

  /** Appends {@code events}, which have one relation, and returns their reader. */
  Supplier<List<CaptureEvent>> writeEvents(List<CaptureEvent> events) {
    long byteCount = 0;
    for (CaptureEvent event : events) {
      byteCount += EVENT_HEADER_BYTES + event.countImageBytes();
    }
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(byteCount));
    for (CaptureEvent event : events) {
      buffer.put((byte) event.kind()).putInt(event.commandId());
      putImage(buffer, event.first());
      putImage(buffer, event.kind() == CaptureEvent.RETURNED_UPDATE ? null : event.second());
    }
    int length = buffer.position();
    long oid = events.get(0).relationOid();
    long offset = appendBytes(buffer.flip());
    return () -> readEvents(oid, offset, length);
  }

  private static void putImage(ByteBuffer buffer, byte @Nullable [] image) {
    if (image == null) {
      buffer.putInt(-1);
    } else {
      buffer.putInt(image.length).put(image);
    }
  }

  private List<CaptureEvent> readEvents(long oid, long offset, int length) {
    ByteBuffer buffer = readBytes(offset, length);
    List<CaptureEvent> events = new ArrayList<>();
    while (buffer.hasRemaining()) {
      char kind = (char) buffer.get();
      int commandId = buffer.getInt();
      byte[] first = getImage(buffer);
      byte[] second = getImage(buffer);
      events.add(
          new CaptureEvent(
              kind, oid, commandId, first, kind == CaptureEvent.RETURNED_UPDATE ? first : second));
    }
    return events;
  }

  private static byte @Nullable [] getImage(ByteBuffer buffer) {
    int length = buffer.getInt();
    if (length < 0) {
      return null;
    }
    byte[] image = new byte[length];
    buffer.get(image);
    return image;
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
