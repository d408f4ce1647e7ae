package io.lazyrep.core.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lazyrep.core.FormatVersion;
import io.lazyrep.core.codec.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Blocking file operations that are atomic and durable, and files that hold one record. */
public final class RecordFiles {
  /** The checksum of the rest of the file, then the format version. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Bounds the direct buffer that the JDK allocates and caches for a heap buffer. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private RecordFiles() {}

  /** Replaces {@code file} atomically and durably. */
  public static <T> void writeRecord(Path file, Class<T> type, T value) throws IOException {
    ByteBuf content = Unpooled.buffer().writeInt(0).writeInt(FormatVersion.CURRENT);
    Codec.of(type).write(content, value);
    content.setInt(0, computeChecksum(content.slice().skipBytes(Integer.BYTES).nioBuffer()));
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileChannel channel = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      writeFully(channel, content.nioBuffer(), 0);
      channel.force(true);
    }
    moveDurably(temporary, file);
  }

  /** Throws {@link CorruptFileException} if the checksum fails. */
  public static <T> T readRecord(Path file, Class<T> type) throws IOException {
    ByteBuf content = Unpooled.wrappedBuffer(Files.readAllBytes(file));
    if (content.readableBytes() < HEADER_BYTES
        || content.readInt() != computeChecksum(content.nioBuffer())) {
      throw new CorruptFileException(file, 0);
    }
    FormatVersion.requireReadable(file, content.readInt());
    return Codec.of(type).read(content);
  }

  /** Returns the CRC32C of the remaining bytes, and consumes them. */
  public static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public static void writeFully(FileChannel channel, ByteBuffer bytes, long offset)
      throws IOException {
    for (long position = offset; bytes.hasRemaining(); ) {
      int length = Math.min(bytes.remaining(), MAX_TRANSFER_BYTES);
      int writtenBytes = channel.write(bytes.slice(bytes.position(), length), position);
      bytes.position(bytes.position() + writtenBytes);
      position += writtenBytes;
    }
  }

  /** Returns {@code length} bytes, or fewer at the end of the file. */
  public static byte[] readRange(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        return Arrays.copyOf(buffer.array(), buffer.position());
      }
    }
    return buffer.array();
  }

  /** Renames a file or directory atomically, and syncs the directory of {@code target}. */
  public static void moveDurably(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    syncPath(target.resolveSibling("."));
  }

  /** Syncs a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** Returns the entries of {@code directory} in name order. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Deletes a file or a directory tree if it exists, without following links. */
  public static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path entry : listDirectory(path)) {
        deleteTree(entry);
      }
    }
    Files.deleteIfExists(path);
  }
}
