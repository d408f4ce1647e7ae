package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.storage.CorruptFileException;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.server.PostgresServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a table file that was truncated while the server was down. PostgreSQL takes a table's page
 * count from its file size, and recovery fills a gap with zeros, so queries would only miss rows.
 *
 * <p>The last {@link PageInventory} says which pages must exist. The WAL adds those that a later
 * checkpoint has written, and removes those that VACUUM has truncated.
 */
public final class TruncationCheck {
  private static final Logger LOG = LoggerFactory.getLogger(TruncationCheck.class);

  private static final String LIST_TABLES =
      """
      SELECT pg_relation_filepath(oid), oid::regclass::text,
        current_setting('block_size')::int4, pg_size_bytes(current_setting('segment_size'))
      FROM pg_class WHERE relkind IN ('r', 'm', 't') AND relpersistence = 'p' AND NOT relisshared""";

  /** The server flushes the record of a truncation before it shortens the file. */
  private static final String READ_FLUSH_LSN = "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8";

  static final List<String> TRUNCATION_RECORDS = List.of("--rmgr=Storage");

  /** A rewrite logs its pages as full-page images. */
  private static final List<String> PAGE_RECORDS =
      List.of("--rmgr=Storage", "--rmgr=Heap", "--rmgr=Heap2", "--rmgr=XLOG");

  /** {@code pg_waldump} names any other fork than the main one. */
  private static final Pattern PAGE_REFERENCE =
      Pattern.compile("blkref #\\d+: rel \\d+/(\\d+/\\d+) blk (\\d+)");

  /** The lowest flag stands for the main fork. */
  static final Pattern TRUNCATION =
      Pattern.compile("desc: TRUNCATE base/(\\d+/\\d+) to (\\d+) blocks flags [1357]");

  /** {@code pages} are expected until {@link #keepMissingPages}, and missing after it. */
  private record TableFiles(String name, int pageBytes, int segmentPageCount, BitSet pages) {}

  private final Path directory;
  private final Path data;
  private final WalFiles wal;
  private final long inventoryLsn;
  private final long redoLsn;

  /** By the path of the first segment, relative to the data directory. */
  private final Map<String, TableFiles> tables = new HashMap<>();

  private TruncationCheck(
      Path directory, WalFiles wal, PageInventory inventory, long redoLsn, List<Row> tableRows) {
    this.directory = directory;
    data = directory.resolve(PostgresServer.DATA);
    this.wal = wal;
    inventoryLsn = inventory.redoLsn();
    this.redoLsn = redoLsn;
    for (Row row : tableRows) {
      tables.put(
          row.getString(0),
          new TableFiles(
              row.getString(1),
              row.getInt(2),
              Math.toIntExact(row.getLong(3) / row.getInt(2)),
              new BitSet()));
    }
  }

  /**
   * Fails with an {@link IOException} if a table lacks a page, or the inventory is corrupt. No
   * session may write meanwhile.
   *
   * @param directory the engine's
   * @param redoLsn the files had all changes before this position when the server started
   */
  public static CompletableFuture<Void> checkTables(
      Connector connector, DiskQueue disk, Path directory, long redoLsn) {
    return disk.supply(() -> readInventory(directory))
        .thenCompose(
            inventory ->
                inventory.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : connector.useSuperuserConnection(
                        SessionSettings.createAgentSettings(),
                        connection ->
                            WalFiles.describeFiles(connection, directory)
                                .thenCombine(
                                    connection.query(LIST_TABLES),
                                    (wal, tables) ->
                                        new TruncationCheck(
                                            directory,
                                            wal,
                                            inventory.get(),
                                            redoLsn,
                                            tables.rows()))
                                .thenCompose(
                                    check -> check.runCheck(connection, disk, inventory.get()))));
  }

  /**
   * The file is replaced atomically, so its corruption is a fault that can have hit a table too.
   */
  private static Optional<PageInventory> readInventory(Path directory) throws IOException {
    try {
      return PageInventory.readIntactFile(directory);
    } catch (CorruptFileException corruption) {
      throw new IOException(
          "the table files cannot be checked: "
              + corruption.getMessage()
              + "; delete the file page-inventory in "
              + directory
              + " to use them unchecked",
          corruption);
    }
  }

  private CompletableFuture<Void> runCheck(
      BackendConnection connection, DiskQueue disk, PageInventory inventory) {
    return disk.perform(() -> findMissingPages(inventory))
        // Autovacuum already runs, so the end of the WAL is read after the files.
        .thenCompose(found -> connection.query(READ_FLUSH_LSN))
        .thenCompose(end -> disk.perform(() -> requireTruncations(end.getOnlyRow().getLong(0))));
  }

  private void findMissingPages(PageInventory inventory) throws IOException {
    if (inventoryLsn > redoLsn || !wal.hasSegment(inventoryLsn)) {
      LOG.warn(
          "the table files in {} are not checked, because the directory or its WAL was replaced",
          data);
      PageInventory.deleteFile(directory);
      return;
    }
    inventory.pagesByPath().forEach(this::addSegmentPages);
    applyWal(inventoryLsn, redoLsn, PAGE_RECORDS);
    for (Map.Entry<String, TableFiles> table : tables.entrySet()) {
      keepMissingPages(table.getKey(), table.getValue());
    }
    tables.values().removeIf(table -> table.pages.isEmpty());
  }

  private void addSegmentPages(String segmentPath, byte[] pages) {
    String[] parts = segmentPath.split("\\.", 2);
    TableFiles table = tables.get(parts[0]);
    if (table != null) {
      int firstPage =
          parts.length == 1
              ? 0
              : Math.multiplyExact(Integer.parseInt(parts[1]), table.segmentPageCount);
      BitSet.valueOf(pages).stream().forEach(index -> table.pages.set(firstPage + index));
    }
  }

  private void keepMissingPages(String path, TableFiles table) throws IOException {
    for (int firstPage = 0; firstPage < table.pages.length(); firstPage += table.segmentPageCount) {
      int segmentIndex = firstPage / table.segmentPageCount;
      Path file = data.resolve(segmentIndex == 0 ? path : path + "." + segmentIndex);
      int endPage = firstPage + table.segmentPageCount;
      try (SegmentPages segment = SegmentPages.open(file, table.pageBytes)) {
        BitSet missingPages =
            segment.findMissingPages(table.pages.get(firstPage, endPage), inventoryLsn);
        table.pages.clear(firstPage, endPage);
        for (int index : missingPages.stream().toArray()) {
          table.pages.set(firstPage + index);
        }
      }
    }
  }

  /** Throws unless the WAL up to {@code endLsn} has removed every missing page. */
  private void requireTruncations(long endLsn) throws IOException {
    if (tables.values().stream().allMatch(table -> table.pages.isEmpty())) {
      return;
    }
    applyWal(redoLsn, endLsn, TRUNCATION_RECORDS);
    for (Map.Entry<String, TableFiles> entry : new TreeMap<>(tables).entrySet()) {
      TableFiles table = entry.getValue();
      if (!table.pages.isEmpty()) {
        throw new IOException(
            "%s of table %s lacks page %d, which an earlier checkpoint has written"
                .formatted(data.resolve(entry.getKey()), table.name, table.pages.nextSetBit(0)));
      }
    }
  }

  private void applyWal(long startLsn, long endLsn, List<String> options) throws IOException {
    if (startLsn >= endLsn) {
      return;
    }
    Process reader = wal.startReader(startLsn, endLsn, options);
    try (BufferedReader records = reader.inputReader(StandardCharsets.ISO_8859_1)) {
      for (String line = records.readLine(); line != null; line = records.readLine()) {
        applyRecord(line);
      }
    }
    WalFiles.requireSuccess(reader.onExit().join(), "the WAL after the page inventory");
  }

  private void applyRecord(String line) {
    boolean isTruncation = line.startsWith("rmgr: Storage");
    Matcher reference = (isTruncation ? TRUNCATION : PAGE_REFERENCE).matcher(line);
    while (reference.find()) {
      TableFiles table = tables.get("base/" + reference.group(1));
      if (table != null) {
        int pageNumber = Integer.parseInt(reference.group(2));
        if (isTruncation) {
          table.pages.clear(pageNumber, Integer.MAX_VALUE);
        } else {
          table.pages.set(pageNumber);
        }
      }
    }
  }
}
