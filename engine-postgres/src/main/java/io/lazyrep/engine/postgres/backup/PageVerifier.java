package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.replica.engine.EngineCorruptionException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Checks the pages that an image reads from disk. A comparison of tables does not cover them,
 * because queries read the server's buffers, and no index.
 */
final class PageVerifier {
  /** The main fork of a relation. The server itself resets a corrupt page of the other forks. */
  private static final Pattern RELATION_FILE =
      Pattern.compile(PostgresServer.DATA + "/((?:global|base/[0-9]+)/([0-9]+))(?:\\.([0-9]+))?");

  /** A read can overlap the server's write of the page, which the kernel can delay midway. */
  private static final int MAX_READ_COUNT = 12;

  /** The LSN and the checksum precede it. */
  private static final int CONTENT_OFFSET = 10;

  /** GiST gives its pages this LSN until the end of a build logs them. A new page has 0. */
  private static final long GIST_BUILD_LSN = 1;

  private static final int MAX_QUERY_PAGES = 4096;
  private static final int MAX_QUERY_ATTEMPTS = 10;

  private static final String READ_FORMAT =
      "SELECT database_block_size, blocks_per_segment, data_page_checksum_version > 0 FROM pg_control_init()";

  /**
   * Returns the first $5 bytes of each page. A lookup by name finds another relation after a
   * rename.
   */
  private static final String READ_PAGE_PREFIXES =
      """
      WITH pages AS MATERIALIZED (
        SELECT name, number, substr(lazyrep_internal.read_page(name, number), 1, $5::int4) AS prefix
        FROM pg_class c, textin(regclassout(c.oid::regclass)) name, unnest($3::int8[]) number
        WHERE c.oid = pg_filenode_relation('0', $1::oid)::oid AND relpersistence = 'p'
          AND pg_relation_filepath(c.oid::regclass) = $2::text
          AND number < pg_relation_size(c.oid::regclass) / $4::int8)
      SELECT number, prefix FROM pages WHERE pg_relation_filepath(to_regclass(name)) = $2::text""";

  private static final String LIST_CACHED_PAGES =
      """
      SELECT CASE WHEN database_id = '0' THEN concat('global/', file_node)
          ELSE concat('base/', database_id, '/', file_node) END,
        concat(file_node), concat(array_agg(page_number ORDER BY page_number))
      FROM lazyrep_internal.list_buffers() WHERE fork_number = '0'
      GROUP BY database_id, file_node, page_number / $1::int8""";

  /** Checks a B-tree. Returns the access method and the page count of any valid index. */
  private static final String CHECK_INDEX =
      """
      SELECT concat(amname), coalesce(pg_relation_size(c.oid::regclass), '0') / $3::int8,
        CASE WHEN amname = 'btree' THEN lazyrep_internal.check_btree(c.oid::regclass) END
      FROM pg_class c JOIN pg_index ON indexrelid = c.oid JOIN pg_am a ON a.oid = relam
      WHERE c.oid = pg_filenode_relation('0', $1::oid)::oid AND indisvalid
        AND pg_relation_filepath(c.oid::regclass) = $2::text""";

  private static final String INDEX_CORRUPTED = "XX002";

  /** {@code path} is that of the first segment, relative to the data directory. */
  private record RelationFile(String path, String fileNode) {}

  private final BackendConnection connection;
  private final Path directory;
  private final int pageBytes;
  private final long segmentPages;
  private final boolean hasChecksums;

  /** The checkpoint of the image has written every change up to this position. */
  private final long startLsn;

  private final byte[] zeroPage;
  private final Map<RelationFile, BitSet> zeroPageNumbers = new HashMap<>();

  /** The pages of zeros of which the server has no other content either. */
  private final Map<RelationFile, BitSet> uninitializedPageNumbers = new ConcurrentHashMap<>();

  private PageVerifier(BackendConnection connection, Path directory, long startLsn, Row format) {
    this.connection = connection;
    this.directory = directory;
    pageBytes = format.getInt(0);
    segmentPages = format.getInt(1);
    hasChecksums = format.getBoolean(2);
    this.startLsn = startLsn;
    zeroPage = new byte[pageBytes];
  }

  static CompletableFuture<PageVerifier> open(
      BackendConnection connection, Path directory, long startLsn) {
    return connection
        .query(READ_FORMAT)
        .thenApply(
            result -> new PageVerifier(connection, directory, startLsn, result.getOnlyRow()));
  }

  /**
   * Reads from the start of a page at {@code offset}. Blocks.
   *
   * @throws EngineCorruptionException if a page fails its checksum
   */
  byte[] readRange(String path, long offset, int length) throws IOException {
    byte[] bytes = readFile(path, offset, length);
    Matcher name = RELATION_FILE.matcher(path);
    if (!name.matches()) {
      return bytes;
    }
    long segmentIndex = name.group(3) == null ? 0 : Long.parseLong(name.group(3));
    for (int start = 0; start + pageBytes <= bytes.length; start += pageBytes) {
      long pageNumber = segmentIndex * segmentPages + (offset + start) / pageBytes;
      byte[] page = Arrays.copyOfRange(bytes, start, start + pageBytes);
      if (Arrays.equals(page, zeroPage)) {
        recordZeroPage(new RelationFile(name.group(1), name.group(2)), pageNumber);
      } else if (hasChecksums && !PageChecksum.isValid(page, pageNumber)) {
        System.arraycopy(rereadPage(path, offset + start, pageNumber), 0, bytes, start, pageBytes);
      }
    }
    return bytes;
  }

  /** The result is shorter if the file has been truncated or deleted, which recovery repeats. */
  private byte[] readFile(String path, long offset, int length) throws IOException {
    try (FileChannel file = FileChannel.open(directory.resolve(path))) {
      return RecordFiles.readRange(file, offset, length);
    } catch (NoSuchFileException deleted) {
      return new byte[0];
    }
  }

  /** Blocks. {@code path} is that of a first segment, relative to the data directory. */
  void readRelation(String path, BooleanSupplier isCancelled) throws IOException {
    for (long pageNumber = 0; !isCancelled.getAsBoolean(); pageNumber++) {
      if (readStoredPage(path, pageNumber).length < pageBytes) {
        return;
      }
    }
  }

  private byte[] rereadPage(String path, long offset, long pageNumber) throws IOException {
    for (int readCount = 1; readCount < MAX_READ_COUNT; readCount++) {
      try {
        Thread.sleep(1L << (readCount - 1));
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the read of " + path + " was interrupted");
      }
      byte[] page = Arrays.copyOf(readFile(path, offset, pageBytes), pageBytes);
      if (Arrays.equals(page, zeroPage) || PageChecksum.isValid(page, pageNumber)) {
        return page;
      }
    }
    throw new EngineCorruptionException("invalid page in block " + pageNumber + " of file " + path);
  }

  private synchronized void recordZeroPage(RelationFile file, long pageNumber) {
    zeroPageNumbers.computeIfAbsent(file, key -> new BitSet()).set(Math.toIntExact(pageNumber));
  }

  /**
   * A page of zeros has no checksum, and is valid if it is new. Fails with {@link
   * EngineCorruptionException} if the server has content in such a page that the WAL does not
   * restore, or if an index refers to it.
   */
  synchronized CompletableFuture<Void> checkZeroPages(DiskQueue disk) {
    Map<RelationFile, BitSet> pageNumbers = Map.copyOf(zeroPageNumbers);
    zeroPageNumbers.clear();
    return Futures.forEachInOrder(
        pageNumbers.entrySet(), entry -> checkRelation(entry.getKey(), entry.getValue(), disk));
  }

  /** A crash can leave an unused page of zeros in an intact index. */
  private CompletableFuture<Void> checkRelation(
      RelationFile file, BitSet pageNumbers, DiskQueue disk) {
    return findUninitializedPages(file, pageNumbers)
        .thenCompose(
            uninitialized -> {
              if (uninitialized.isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              uninitializedPageNumbers.put(file, uninitialized);
              return checkIndex(file, uninitialized, disk);
            });
  }

  /**
   * Follows {@link #checkZeroPages}. Fails with {@link EngineCorruptionException} if the {@link
   * PageInventory} lists a page of zeros, and no truncation has removed it since.
   */
  CompletableFuture<Void> checkListedPages(DiskQueue disk) {
    return disk.supply(() -> PageInventory.readFile(directory).orElse(PageInventory.EMPTY))
        .thenCompose(
            inventory ->
                disk.supply(() -> findListedZeroPages(inventory))
                    .thenCompose(
                        zeroPages ->
                            zeroPages.isEmpty()
                                ? CompletableFuture.completedFuture(null)
                                : LoggedTruncations.readWal(
                                        connection, disk, directory, inventory.redoLsn())
                                    .thenAccept(
                                        truncations ->
                                            requireTruncations(zeroPages, truncations))));
  }

  /** The server can have initialized a page since the image has read it. */
  private Map<String, BitSet> findListedZeroPages(PageInventory inventory) throws IOException {
    Map<String, BitSet> pagesBySegment = new HashMap<>();
    for (Map.Entry<RelationFile, BitSet> entry : uninitializedPageNumbers.entrySet()) {
      String path = entry.getKey().path();
      for (int first = 0; first < entry.getValue().length(); first += (int) segmentPages) {
        String segmentPath = first == 0 ? path : path + "." + first / segmentPages;
        BitSet pages = inventory.getPages(segmentPath);
        pages.and(entry.getValue().get(first, first + (int) segmentPages));
        for (int index : pages.stream().toArray()) {
          pages.set(index, Arrays.equals(readStoredPage(path, (long) first + index), zeroPage));
        }
        if (!pages.isEmpty()) {
          pagesBySegment.put(segmentPath, pages);
        }
      }
    }
    return pagesBySegment;
  }

  private static void requireTruncations(
      Map<String, BitSet> zeroPages, LoggedTruncations truncations) {
    zeroPages.forEach(
        (path, pages) -> {
          int index = truncations.selectRemainingPages(path, pages).nextSetBit(0);
          if (index >= 0) {
            throw new EngineCorruptionException(
                "block %d of file %s had content, and has only zeros".formatted(index, path));
          }
        });
  }

  /** Returns those of {@code pageNumbers} that the server has not logged either. */
  private CompletableFuture<BitSet> findUninitializedPages(RelationFile file, BitSet pageNumbers) {
    Map<Integer, String> arrays =
        pageNumbers.stream()
            .boxed()
            .collect(
                Collectors.groupingBy(
                    number -> number / MAX_QUERY_PAGES,
                    Collectors.mapping(String::valueOf, Collectors.joining(",", "{", "}"))));
    BitSet uninitialized = new BitSet();
    return Futures.forEachInOrder(
            arrays.values(),
            array ->
                readPagePrefixes(file, array, Long.BYTES)
                    .thenAccept(
                        pages -> {
                          for (Row page : pages.rows()) {
                            requireNewPage(file, page);
                            if (parseLsn(page.getBytes(1)) <= GIST_BUILD_LSN) {
                              uninitialized.set(Math.toIntExact(page.getLong(0)));
                            }
                          }
                        }))
        .thenApply(checked -> uninitialized);
  }

  /** Ignores other relations than indexes. */
  private CompletableFuture<Void> checkIndex(
      RelationFile file, BitSet uninitialized, DiskQueue disk) {
    return queryRelation(
            () -> connection.query(CHECK_INDEX, file.fileNode(), file.path(), pageBytes), 1)
        .thenCompose(index -> disk.supply(() -> findLinkedPages(file, index, uninitialized)))
        // The server can have started to use a page during the search.
        .thenCompose(linked -> findUninitializedPages(file, linked))
        .thenAccept(
            corrupt -> {
              if (!corrupt.isEmpty()) {
                throw new EngineCorruptionException(
                    "index %s refers to block %d, which has only zeros"
                        .formatted(file.path(), corrupt.nextSetBit(0)));
              }
            });
  }

  /**
   * Returns those of {@code pageNumbers} that are in use. {@code index} is from {@link
   * #CHECK_INDEX}.
   */
  private BitSet findLinkedPages(RelationFile file, QueryResult index, BitSet pageNumbers)
      throws IOException {
    BitSet linked = new BitSet();
    if (index.rows().isEmpty() || index.getOnlyRow().getString(0).equals("btree")) {
      return linked;
    }
    String accessMethod = index.getOnlyRow().getString(0);
    // The metapage of a hash index describes all other pages.
    long pageCount = accessMethod.equals("hash") ? 1 : index.getOnlyRow().getLong(1);
    linked.set(0);
    for (long pageNumber = 0; pageNumber < pageCount; pageNumber++) {
      IndexLinks.readLinks(accessMethod, readPage(file, pageNumber), linked::set);
    }
    linked.and(pageNumbers);
    return linked;
  }

  /** Returns zeros if the file has been truncated. */
  private byte[] readPage(RelationFile file, long pageNumber) throws IOException {
    return Arrays.copyOf(readStoredPage(file.path(), pageNumber), pageBytes);
  }

  private byte[] readStoredPage(String relationPath, long pageNumber) throws IOException {
    long segmentIndex = pageNumber / segmentPages;
    String path =
        PostgresServer.DATA + "/" + relationPath + (segmentIndex == 0 ? "" : "." + segmentIndex);
    return readRange(path, pageNumber % segmentPages * pageBytes, pageBytes);
  }

  /**
   * A write that the disk has lost leaves an older page with a valid checksum. Fails with {@link
   * EngineCorruptionException} if the server's buffers hide such a page from queries.
   */
  CompletableFuture<Void> checkCachedPages(DiskQueue disk) {
    return connection
        .query(LIST_CACHED_PAGES, MAX_QUERY_PAGES)
        .thenCompose(
            ranges ->
                Futures.forEachInOrder(ranges.rows(), range -> checkCachedRange(range, disk)));
  }

  private CompletableFuture<Void> checkCachedRange(Row range, DiskQueue disk) {
    RelationFile file = new RelationFile(range.getString(0), range.getString(1));
    return readPagePrefixes(file, range.getString(2), Long.BYTES)
        .thenCompose(pages -> disk.supply(() -> listNewerPages(file, pages)))
        .thenCompose(
            pageNumbers ->
                Futures.forEachInOrder(pageNumbers, number -> checkNewerPage(file, number, disk)));
  }

  private List<Long> listNewerPages(RelationFile file, QueryResult cachedPages) throws IOException {
    List<Long> pageNumbers = new ArrayList<>();
    for (Row page : cachedPages.rows()) {
      if (isNewer(page.getBytes(1), readPage(file, page.getLong(0)))) {
        pageNumbers.add(page.getLong(0));
      }
    }
    return pageNumbers;
  }

  /** The WAL has a full copy of each page that has changed after {@link #startLsn}. */
  private boolean isNewer(byte[] cachedPage, byte[] storedPage) {
    long cachedLsn = parseLsn(cachedPage);
    long storedLsn = parseLsn(storedPage);
    // The LSN is 0 after a concurrent truncation, and for a page that checkZeroPages covers.
    return storedLsn != 0 && storedLsn < cachedLsn && cachedLsn <= startLsn;
  }

  /** The VACUUM of a hash index can advance the LSN of an unchanged page, and never write it. */
  private CompletableFuture<Void> checkNewerPage(
      RelationFile file, long pageNumber, DiskQueue disk) {
    return readPagePrefixes(file, "{" + pageNumber + "}", pageBytes)
        .thenCompose(
            pages ->
                disk.perform(
                    () -> {
                      for (Row page : pages.rows()) {
                        requireWrittenPage(file, pageNumber, page.getBytes(1));
                      }
                    }));
  }

  private void requireWrittenPage(RelationFile file, long pageNumber, byte[] cachedPage)
      throws IOException {
    byte[] storedPage = readPage(file, pageNumber);
    if (isNewer(cachedPage, storedPage)
        && !Arrays.equals(
            cachedPage, CONTENT_OFFSET, pageBytes, storedPage, CONTENT_OFFSET, pageBytes)) {
      throw new EngineCorruptionException(
          "block %d of relation %s is outdated on disk".formatted(pageNumber, file.path()));
    }
  }

  private CompletableFuture<QueryResult> readPagePrefixes(
      RelationFile file, String pageNumbers, int length) {
    return queryRelation(
        () ->
            connection.query(
                READ_PAGE_PREFIXES, file.fileNode(), file.path(), pageNumbers, pageBytes, length),
        1);
  }

  /** The query fails if the relation is dropped, renamed or truncated meanwhile. */
  private CompletableFuture<QueryResult> queryRelation(
      Supplier<CompletableFuture<QueryResult>> query, int attempt) {
    return query
        .get()
        .exceptionallyCompose(
            failure -> {
              if (Futures.unwrap(failure) instanceof PostgresException error
                  && error.getSqlState().equals(INDEX_CORRUPTED)) {
                throw new EngineCorruptionException(String.valueOf(error.getMessage()));
              }
              return attempt < MAX_QUERY_ATTEMPTS
                  ? queryRelation(query, attempt + 1)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  static long parseLsn(byte[] pageHeader) {
    ByteBuffer halves = ByteBuffer.wrap(pageHeader).order(ByteOrder.nativeOrder());
    return ((long) halves.getInt() << Integer.SIZE) | Integer.toUnsignedLong(halves.getInt());
  }

  private void requireNewPage(RelationFile file, Row page) {
    long lsn = parseLsn(page.getBytes(1));
    if (lsn > GIST_BUILD_LSN && lsn <= startLsn) {
      throw new EngineCorruptionException(
          "block %d of relation %s has only zeros on disk".formatted(page.getLong(0), file.path()));
    }
  }
}
