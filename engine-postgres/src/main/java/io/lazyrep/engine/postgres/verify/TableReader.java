package io.lazyrep.engine.postgres.verify;

import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.ChecksumPlan.Cursor;
import io.lazyrep.core.backup.ChecksumPlan.Phase;
import io.lazyrep.core.backup.TableChecksums.KeyRange;
import io.lazyrep.core.backup.TableChecksums.PageCheck;
import io.lazyrep.engine.postgres.catalog.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the rows of tables for one round of a comparison, each in the way that suits its size. */
final class TableReader {
  /** A smaller table is read whole, on one connection. */
  private static final long LARGE_TABLE_BYTES = 8 << 20;

  private static final int MAX_WORKERS = 8;

  /** How long after the plan's duration a range may still finish. */
  private static final long GRACE_MS = 1000;

  private static final String ESTIMATE_LARGE_ROWS =
      """
      SELECT coalesce(sum(greatest(reltuples::int8, '0')), '0')::int8
      FROM pg_class c JOIN pg_index ON indrelid = c.oid
      WHERE indisprimary AND relkind = 'r' AND relnamespace <> 'pg_catalog'::regnamespace::oid
        AND relpages * int8in(textout(current_setting('block_size'))) > $1::int8""";

  final Map<String, List<KeyRange>> keyRanges = new TreeMap<>();
  final Map<String, PageCheck> pageChecks = new TreeMap<>();

  private final SnapshotConnections connections;
  private final ChecksumPlan plan;
  private final Map<String, String> checksums;
  private final long startNanos = System.nanoTime();
  private final int workerCount;

  /** Adds the checksums of whole tables to {@code checksums}. */
  TableReader(SnapshotConnections connections, ChecksumPlan plan, Map<String, String> checksums) {
    this.connections = connections;
    this.plan = plan;
    this.checksums = checksums;
    // A limited duration stands for a cluster that serves clients.
    int coreCount = Runtime.getRuntime().availableProcessors();
    workerCount = Math.max(2, Math.min(MAX_WORKERS, coreCount) / (hasDeadline() ? 2 : 1));
  }

  /** Returns the planner's estimate of the rows in the large tables that have a primary key. */
  CompletableFuture<Long> estimateLargeRows() {
    return connections
        .getFirst()
        .query(ESTIMATE_LARGE_ROWS, LARGE_TABLE_BYTES)
        .thenApply(result -> result.getOnlyRow().getLong(0));
  }

  /** Whether the plan's duration has passed. */
  boolean isExpired() {
    return hasElapsed(plan.durationMs());
  }

  /** The tables "a.b".c and a."b.c" have one name, and so cannot have a cursor. */
  CompletableFuture<Void> readTable(Table table, boolean hasUniqueName) {
    if (plan.lockedTables().contains(table.name().toString())) {
      return readSerially(table, true);
    }
    Cursor cursor = plan.cursors().get(table.name().toString());
    return ScanStep.measureTable(connections.getFirst(), table)
        .thenCompose(
            size -> {
              boolean usesKey =
                  cursor == null
                      ? hasDeadline() && size.sizeBytes() > LARGE_TABLE_BYTES
                      : cursor.phase() != Phase.WHOLE;
              return usesKey && hasUniqueName
                  ? readPart(table, size, cursor == null ? Cursor.START : cursor)
                  : readWhole(table, size);
            });
  }

  private CompletableFuture<Void> readPart(Table table, ScanStep size, Cursor cursor) {
    return RangeKey.findKey(connections.getFirst(), table)
        .thenCompose(
            key -> {
              if (key.isEmpty()) {
                return readWhole(table, size);
              }
              return cursor.phase() == Phase.KEYS
                  ? readKeyRanges(key.get(), cursor)
                  : checkPages(key.get(), cursor.firstPage(), size.pageCount());
            });
  }

  private CompletableFuture<Void> readKeyRanges(RangeKey key, Cursor cursor) {
    var scan =
        new KeyRangeScan(
            key, cursor, this::isExpired, () -> hasElapsed(plan.durationMs() + GRACE_MS));
    return connections
        .runWorkers(workerCount, scan::runWorker)
        .thenRun(() -> keyRanges.put(key.table().name().toString(), scan.listRanges()))
        .exceptionallyCompose(failure -> readAfterFailure(key.table(), failure));
  }

  /** The key ranges miss a row that the index lacks, while a scan of the table returns it. */
  private CompletableFuture<Void> checkPages(RangeKey key, long firstPage, long pageCount) {
    var search = new UnindexedRowSearch(key);
    var scan = new ParallelPageScan(key.table(), search, firstPage, pageCount, this::isExpired);
    return connections
        .runWorkers(workerCount, scan::runWorker)
        .thenRun(
            () ->
                pageChecks.put(
                    key.table().name().toString(),
                    new PageCheck(
                        scan.getNextPage() < pageCount ? scan.getNextPage() : PageCheck.END,
                        pageCount,
                        search.hasUnindexedRows())));
  }

  private CompletableFuture<Void> readWhole(Table table, ScanStep size) {
    if (size.sizeBytes() <= LARGE_TABLE_BYTES) {
      return readSerially(table, false);
    }
    var scan =
        new ParallelPageScan(
            table, (first, end) -> RowSum.selectTextHash(table), 0, size.pageCount(), () -> false);
    return connections
        .runWorkers(workerCount, scan::runWorker)
        .thenRun(() -> addChecksum(table, scan.getSum().formatChecksum()))
        .exceptionallyCompose(failure -> readAfterFailure(table, failure));
  }

  private CompletableFuture<Void> readAfterFailure(Table table, Throwable failure) {
    return ScanStep.exceedsAllocationLimit(failure)
        ? readSerially(table, false)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Void> readSerially(Table table, boolean holdsLock) {
    return ChecksumScan.computeChecksum(connections.getFirst(), table, holdsLock)
        .thenAccept(checksum -> addChecksum(table, checksum));
  }

  private void addChecksum(Table table, String checksum) {
    checksums.merge(table.name().toString(), checksum, String::concat);
  }

  private boolean hasDeadline() {
    return plan.durationMs() != ChecksumPlan.UNLIMITED;
  }

  private boolean hasElapsed(long durationMs) {
    return hasDeadline()
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= durationMs;
  }
}
