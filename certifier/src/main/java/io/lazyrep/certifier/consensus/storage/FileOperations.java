package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.storage.RecordFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file operations of the Raft storage that {@link RecordFiles} lacks. */
final class FileOperations {
  private FileOperations() {}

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

  /** Prefixes {@code payload} with its checksum and length. */
  static ByteBuffer addChecksum(byte[] payload) {
    ByteBuffer frame = ByteBuffer.allocate(2 * Integer.BYTES + payload.length);
    frame.putInt(0).putInt(payload.length).put(payload);
    return frame
        .putInt(
            0,
            RecordFiles.computeChecksum(frame.slice(Integer.BYTES, Integer.BYTES + payload.length)))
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
        || RecordFiles.computeChecksum(frame.slice(Integer.BYTES, Integer.BYTES + length))
            != expectedChecksum) {
      throw new CorruptStorageException(file, "checksum mismatch");
    }
    byte[] payload = new byte[length];
    frame.get(payload);
    return payload;
  }
}
