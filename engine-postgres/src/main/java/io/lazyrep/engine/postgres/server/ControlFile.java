package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Reads {@code pg_control}, whether or not the server runs. The methods block. */
public final class ControlFile {
  /** Relative to the data directory. */
  public static final String PATH = "global/pg_control";

  /** Of {@code checkPointCopy.redo} in PostgreSQL 15 to 18. */
  private static final int REDO_OFFSET = 40;

  private ControlFile() {}

  /** Repeats the read, which can overlap a write of the server, and verifies the checksum. */
  public static byte[] readContent(Path data) throws IOException {
    byte[] previous;
    byte[] current = {};
    do {
      previous = current;
      current = Files.readAllBytes(data.resolve(PATH));
    } while (!Arrays.equals(previous, current));
    if (!hasChecksum(current)) {
      throw new IOException(data.resolve(PATH) + " fails its checksum");
    }
    return current;
  }

  /** Returns where recovery would start. The files have every change before that position. */
  public static long readRedoLsn(Path data) throws IOException {
    return ByteBuffer.wrap(readContent(data)).order(ByteOrder.nativeOrder()).getLong(REDO_OFFSET);
  }

  /** The fields, whose size depends on the release, are followed by their CRC-32C. */
  private static boolean hasChecksum(byte[] content) {
    ByteBuffer words = ByteBuffer.wrap(content).order(ByteOrder.nativeOrder());
    return IntStream.range(1, content.length / Integer.BYTES)
        .map(index -> index * Integer.BYTES)
        .anyMatch(
            offset ->
                words.getInt(offset)
                    == RecordFiles.computeChecksum(ByteBuffer.wrap(content, 0, offset)));
  }
}
