package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.engine.postgres.server.RelationSizes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pages that were initialized on disk after a checkpoint. Each of them stays so, unless the WAL
 * after {@code redoLsn} truncates or drops its relation. That WAL also names every other page that
 * has a row. The methods with a path block, and {@code directory} is the engine's.
 *
 * @param pagesByPath a {@link BitSet} for each segment, by its path relative to the data directory
 */
public record PageInventory(long redoLsn, Map<String, byte[]> pagesByPath) {
  static final PageInventory EMPTY = new PageInventory(0, Map.of());

  private static final Logger LOG = LoggerFactory.getLogger(PageInventory.class);
  private static final String FILE_NAME = "page-inventory";

  /** A corrupt file says nothing about the data. */
  static Optional<PageInventory> readFile(Path directory) throws IOException {
    try {
      return Optional.of(RecordFiles.readRecord(directory.resolve(FILE_NAME), PageInventory.class));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    } catch (CorruptFileException corruption) {
      LOG.warn("the table files in {} are not checked", directory, corruption);
      return Optional.empty();
    }
  }

  static void deleteFile(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FILE_NAME));
  }

  void writeFile(Path directory) throws IOException {
    RecordFiles.writeRecord(directory.resolve(FILE_NAME), PageInventory.class, this);
  }

  /**
   * Returns the inventory for the completed checkpoint at {@code newRedoLsn}. It reads the changed
   * pages at the end of each segment, and at most {@code maxReadCount} of those that are not
   * listed.
   */
  PageInventory scanFiles(
      Path directory, long newRedoLsn, int pageBytes, int maxReadCount, BooleanSupplier isCancelled)
      throws IOException {
    Path data = directory.resolve(PostgresServer.DATA);
    Map<String, byte[]> newPagesByPath = new TreeMap<>();
    for (Path file : RelationSizes.listSegmentFiles(data)) {
      if (isCancelled.getAsBoolean()) {
        throw new InterruptedIOException("the engine has stopped");
      }
      String path = data.relativize(file).toString();
      BitSet pages = BitSet.valueOf(pagesByPath.getOrDefault(path, new byte[0]));
      try (SegmentPages segment = SegmentPages.open(file, pageBytes)) {
        pages.andNot(segment.findMissingPages(pages, redoLsn));
        segment.addInitializedPages(pages, maxReadCount);
      }
      if (!pages.isEmpty()) {
        newPagesByPath.put(path, pages.toByteArray());
      }
    }
    return new PageInventory(newRedoLsn, newPagesByPath);
  }
}
