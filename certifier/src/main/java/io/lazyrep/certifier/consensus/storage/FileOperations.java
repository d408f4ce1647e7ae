package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.core.runtime.InjectedFault;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Complete reads and writes, fsync and checksums. */
final class FileOperations {
  private FileOperations() {}

  static void writeFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
    while (buffer.hasRemaining()) {
      offset += channel.write(buffer, offset);
    }
  }

  static ByteBuffer readFully(FileChannel channel, long offset, int byteCount) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("expected " + byteCount + " bytes at offset " + offset);
      }
    }
    return buffer.flip();
  }

  /** Makes the data and size of a file durable. */
  static void syncData(FileChannel channel) throws IOException {
    if (!InjectedFault.SKIP_FSYNC.isEnabled()) {
      channel.force(false);
    }
  }

  /** Makes a file, or the names in a directory, durable. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static List<Path> listSorted(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Prefixes {@code payload} with its checksum and length. */
  static ByteBuffer addChecksum(byte[] payload) {
    ByteBuffer frame = ByteBuffer.allocate(2 * Integer.BYTES + payload.length);
    frame.putInt(0).putInt(payload.length).put(payload);
    return frame
        .putInt(0, computeChecksum(frame.slice(Integer.BYTES, Integer.BYTES + payload.length)))
        .flip();
  }

  /** Returns the payload of a file that starts with the result of {@link #addChecksum}. */
  static byte[] readChecksummedFile(Path file) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    if (frame.remaining() < 2 * Integer.BYTES) {
      throw new CorruptStorageException(file, "it is missing or empty");
    }
    int expectedChecksum = frame.getInt();
    int length = frame.getInt();
    if (length < 0
        || length > frame.remaining()
        || computeChecksum(frame.slice(Integer.BYTES, Integer.BYTES + length))
            != expectedChecksum) {
      throw new CorruptStorageException(file, "checksum mismatch");
    }
    byte[] payload = new byte[length];
    frame.get(payload);
    return payload;
  }
}
