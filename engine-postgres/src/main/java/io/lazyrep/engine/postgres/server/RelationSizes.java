package io.lazyrep.engine.postgres.server;

import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sizes of the table and index files after a clean shutdown. PostgreSQL takes a relation's page
 * count from its file size, so it would read a truncated table without an error.
 *
 * @param controlChecksum of the control file, which any later start of the server changes
 * @param sizesByPath in bytes, by the path relative to the data directory
 */
public record RelationSizes(int controlChecksum, Map<String, Long> sizesByPath) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelationSizes.class);
  private static final String FILE_NAME = "relation-sizes";

  /** A segment of the main fork of a relation that is not temporary. */
  private static final Pattern SEGMENT_NAME = Pattern.compile("\\d+(\\.\\d+)?");

  static void writeSizes(Path data) throws IOException {
    RecordFiles.writeRecord(
        data.resolveSibling(FILE_NAME), RelationSizes.class, measureSizes(data));
  }

  /**
   * Throws if a file has shrunk since {@link #writeSizes}, and no server has started since.
   * Otherwise deletes the record, which the next start outdates.
   *
   * @return whether the record has confirmed the sizes
   */
  static boolean checkSizes(Path data) throws IOException {
    Path file = data.resolveSibling(FILE_NAME);
    if (!Files.exists(file)) {
      return false;
    }
    RelationSizes actual = measureSizes(data);
    boolean isConfirmed = false;
    try {
      RelationSizes expected = RecordFiles.readRecord(file, RelationSizes.class);
      if (actual.controlChecksum == expected.controlChecksum) {
        requireSizes(expected, actual, data, file);
        isConfirmed = true;
      }
    } catch (CorruptFileException corruption) {
      LOGGER.warn("the sizes of the files in {} are not checked", data, corruption);
    }
    Files.delete(file);
    return isConfirmed;
  }

  private static void requireSizes(
      RelationSizes expected, RelationSizes actual, Path data, Path file) throws IOException {
    for (Map.Entry<String, Long> entry : expected.sizesByPath.entrySet()) {
      long sizeBytes = actual.sizesByPath.getOrDefault(entry.getKey(), 0L);
      if (sizeBytes < entry.getValue()) {
        throw new IOException(
            "%s has %d bytes, but had %d at the last shutdown according to %s"
                .formatted(data.resolve(entry.getKey()), sizeBytes, entry.getValue(), file));
      }
    }
  }

  /** Returns the segments of all tables and indexes in the databases. */
  public static List<Path> listSegmentFiles(Path data) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path database : RecordFiles.listDirectory(data.resolve("base"))) {
      if (Files.isDirectory(database)) {
        files.addAll(RecordFiles.listDirectory(database));
      }
    }
    files.removeIf(file -> !SEGMENT_NAME.matcher(file.getFileName().toString()).matches());
    return files;
  }

  private static RelationSizes measureSizes(Path data) throws IOException {
    Map<String, Long> sizesByPath = new TreeMap<>();
    for (Path file : listSegmentFiles(data)) {
      sizesByPath.put(data.relativize(file).toString(), Files.size(file));
    }
    byte[] control = Files.readAllBytes(data.resolve(ControlFile.PATH));
    return new RelationSizes(RecordFiles.computeChecksum(ByteBuffer.wrap(control)), sizesByPath);
  }
}
