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
      return readIntactFile(directory);
    } catch (CorruptFileException corruption) {
      LOG.warn("the table files in {} are not checked", directory, corruption);
      return Optional.empty();
    }
  }

  /** Like {@link #readFile}, but throws {@link CorruptFileException}. */
  static Optional<PageInventory> readIntactFile(Path directory) throws IOException {
    try {
      return Optional.of(RecordFiles.readRecord(directory.resolve(FILE_NAME), PageInventory.class));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  static void deleteFile(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FILE_NAME));
  }

  void writeFile(Path directory) throws IOException {
    RecordFiles.writeRecord(directory.resolve(FILE_NAME), PageInventory.class, this);
  }

  /** {@code path} is that of a segment. */
  BitSet getPages(String path) {
    return BitSet.valueOf(pagesByPath.getOrDefault(path, new byte[0]));
  }

  /** Returns it with those of {@code zeroPages} that no truncation explains, which are damaged. */
  PageInventory addLostPages(Map<String, BitSet> zeroPages, LoggedTruncations truncations) {
    Map<String, byte[]> newPagesByPath = new TreeMap<>(pagesByPath);
    zeroPages.forEach(
        (path, candidates) -> {
          BitSet pages = getPages(path);
          pages.or(truncations.selectRemainingPages(path, candidates));
          newPagesByPath.put(path, pages.toByteArray());
        });
    return new PageInventory(redoLsn, newPagesByPath);
  }

  /**
   * The result of {@link #scanFiles}.
   *
   * @param zeroPages by segment, the pages that were listed and now have only zeros. {@code
   *     inventory} omits them.
   */
  record Scan(PageInventory inventory, Map<String, BitSet> zeroPages) {}

  /**
   * Returns the inventory for the completed checkpoint at {@code newRedoLsn}. It reads the changed
   * pages at the end of each segment, and at most {@code maxReadCount} of those that are not
   * listed.
   */
  Scan scanFiles(
      Path directory, long newRedoLsn, int pageBytes, int maxReadCount, BooleanSupplier isCancelled)
      throws IOException {
    Path data = directory.resolve(PostgresServer.DATA);
    Map<String, byte[]> newPagesByPath = new TreeMap<>();
    Map<String, BitSet> zeroPages = new TreeMap<>();
    for (Path file : RelationSizes.listSegmentFiles(data)) {
      if (isCancelled.getAsBoolean()) {
        throw new InterruptedIOException("the engine has stopped");
      }
      String path = data.relativize(file).toString();
      BitSet pages = getPages(path);
      try (SegmentPages segment = SegmentPages.open(file, pageBytes)) {
        BitSet missingPages = segment.findMissingPages(pages, redoLsn);
        pages.andNot(missingPages);
        BitSet storedPages = missingPages.get(0, segment.getPageCount());
        if (!storedPages.isEmpty()) {
          zeroPages.put(path, storedPages);
        }
        segment.addInitializedPages(pages, maxReadCount);
      }
      if (!pages.isEmpty()) {
        newPagesByPath.put(path, pages.toByteArray());
      }
    }
    return new Scan(new PageInventory(newRedoLsn, newPagesByPath), zeroPages);
  }
}
