package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.server.RelationSizes;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Finds a truncated table file after a crash, when no record of {@link RelationSizes} applies.
 * VACUUM removes a page's index entries before it truncates the page, so no entry of a valid B-tree
 * refers to a missing page, or to a page of zeros with which recovery has extended the file again.
 *
 * <p>The files only yield suspects, because autovacuum already runs. The server's buffers decide.
 */
public final class TruncationCheck {
  private static final int READ_BUFFER_BYTES = 1 << 17;

  /** Selects the smallest B-tree of each table, and a partial one only if there is no other. */
  private static final String LIST_TABLES =
      """
      SELECT DISTINCT ON (indrelid) indrelid::regclass::text, pg_relation_filepath(indrelid),
        indexrelid::regclass::text, pg_relation_filepath(indexrelid),
        current_setting('block_size')::int8, pg_size_bytes(current_setting('segment_size'))
      FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = relam
      WHERE amname = 'btree' AND relkind = 'i' AND relpersistence = 'p' AND indisvalid AND indisready
        AND indrelid >= '16384' AND NOT lazyrep_internal.is_pending_index(indexrelid)
      ORDER BY indrelid, indpred IS NOT NULL, pg_relation_size(indexrelid)""";

  private static final String READ_SUSPECT =
      """
      SELECT encode(lazyrep_internal.read_page($3::text, $4::int8), 'hex')
      FROM CAST(current_setting('block_size') AS int8) page_bytes
      WHERE CASE WHEN $2::int8 < pg_relation_size($1::text::regclass) / page_bytes
        THEN length(btrim(lazyrep_internal.read_page($1::text, $2::int8), decode('00', 'hex'))) = 0 ELSE true END""";

  /** The paths are those of the first segments, relative to the data directory. */
  private record IndexedTable(
      String name,
      String path,
      String indexName,
      String indexPath,
      int pageBytes,
      long segmentBytes) {}

  /** An index page whose copy on disk refers to a table page that the disk lacks. */
  private record Suspect(long indexPageNumber, int tablePageNumber) {}

  private final BackendConnection connection;
  private final DiskQueue disk;
  private final Path data;
  private final RelationSizes sizesBeforeRecovery;
  private volatile boolean isClosed;

  private TruncationCheck(
      BackendConnection connection, DiskQueue disk, Path data, RelationSizes sizesBeforeRecovery) {
    this.connection = connection;
    this.disk = disk;
    this.data = data;
    this.sizesBeforeRecovery = sizesBeforeRecovery;
  }

  /** Fails with an {@link IOException} if a table lacks a page. No session may write meanwhile. */
  public static CompletableFuture<Void> checkTables(
      Connector connector, DiskQueue disk, Path data, RelationSizes sizesBeforeRecovery) {
    return connector
        .connectAsSuperuser(SessionSettings.createAgentSettings())
        .thenCompose(
            connection ->
                new TruncationCheck(connection, disk, data, sizesBeforeRecovery)
                    .checkEachTable()
                    .whenComplete((done, failure) -> connection.close()));
  }

  private CompletableFuture<Void> checkEachTable() {
    connection.getCloseFuture().thenRun(() -> isClosed = true);
    return connection
        .query(LIST_TABLES)
        .thenCompose(tables -> Futures.forEachInOrder(tables.rows(), this::checkTable));
  }

  private CompletableFuture<Void> checkTable(Row row) {
    IndexedTable table =
        new IndexedTable(
            row.getString(0),
            row.getString(1),
            row.getString(2),
            row.getString(3),
            row.getInt(4),
            row.getLong(5));
    return disk.supply(() -> findSuspect(table))
        .thenCompose(
            suspect ->
                suspect.isPresent()
                    ? checkSuspect(table, suspect.get())
                    : CompletableFuture.completedFuture(null));
  }

  private Optional<Suspect> findSuspect(IndexedTable table) throws IOException {
    long retainedPageCount = countRetainedPages(table);
    BitSet recoveredPages = new BitSet();
    byte[] page = new byte[table.pageBytes];
    long indexPageNumber = 0;
    for (int segment = 0; ; segment++) {
      Path file = data.resolve(formatSegmentPath(table.indexPath, segment));
      if (!Files.exists(file)) {
        return Optional.empty();
      }
      try (InputStream input =
          new BufferedInputStream(Files.newInputStream(file), READ_BUFFER_BYTES)) {
        while (input.readNBytes(page, 0, page.length) == page.length) {
          if (isClosed) {
            throw new IOException("the engine has stopped during the check of " + table.name);
          }
          for (int tablePageNumber : IndexLinks.listTablePages(page)) {
            if (tablePageNumber >= retainedPageCount && !recoveredPages.get(tablePageNumber)) {
              if (!hasPage(table, tablePageNumber)) {
                return Optional.of(new Suspect(indexPageNumber, tablePageNumber));
              }
              recoveredPages.set(tablePageNumber);
            }
          }
          indexPageNumber++;
        }
      }
    }
  }

  /** Counts the pages before recovery, up to the end of the first incomplete segment. */
  private long countRetainedPages(IndexedTable table) {
    for (int segment = 0; ; segment++) {
      long sizeBytes =
          sizesBeforeRecovery
              .sizesByPath()
              .getOrDefault(formatSegmentPath(table.path, segment), 0L);
      if (sizeBytes < table.segmentBytes) {
        return (segment * table.segmentBytes + sizeBytes) / table.pageBytes;
      }
    }
  }

  private boolean hasPage(IndexedTable table, long pageNumber) throws IOException {
    long offset = pageNumber * table.pageBytes;
    Path file = data.resolve(formatSegmentPath(table.path, offset / table.segmentBytes));
    byte[] page = new byte[table.pageBytes];
    try (FileChannel channel = FileChannel.open(file)) {
      // PostgreSQL ignores a partial page.
      if (channel.read(ByteBuffer.wrap(page), offset % table.segmentBytes) < page.length) {
        return false;
      }
    } catch (NoSuchFileException missingSegment) {
      return false;
    }
    return !Arrays.equals(page, new byte[table.pageBytes]);
  }

  private CompletableFuture<Void> checkSuspect(IndexedTable table, Suspect suspect) {
    return connection
        .query(
            READ_SUSPECT,
            table.name,
            (long) suspect.tablePageNumber,
            table.indexName,
            suspect.indexPageNumber)
        .thenAccept(
            result -> {
              if (result.rows().stream()
                  .map(row -> IndexLinks.listTablePages(HexFormat.of().parseHex(row.getString(0))))
                  .flatMapToInt(Arrays::stream)
                  .anyMatch(pageNumber -> pageNumber == suspect.tablePageNumber)) {
                throw new CompletionException(
                    new IOException(
                        "%s of table %s lacks page %d, to which index %s refers"
                            .formatted(
                                data.resolve(table.path),
                                table.name,
                                suspect.tablePageNumber,
                                table.indexName)));
              }
            });
  }

  private static String formatSegmentPath(String path, long segment) {
    return segment == 0 ? path : path + "." + segment;
  }
}
