package io.lazyrep.engine.postgres.verify;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The result of one short query on a table. The table's lock is released after each, so that DDL,
 * and the queries behind it, wait for one step at most.
 *
 * @param sizeBytes includes the table's TOAST data
 */
record ScanStep(@Nullable String value, boolean wasFast, long pageCount, long sizeBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(ScanStep.class);

  /** The savepoint that the connection's transaction must have. */
  static final String SAVEPOINT = "checksum";

  static final int TIMEOUT_MS = 200;
  static final String LOCK_TIMEOUT = "55P03";

  /** A statement timeout and a lock timeout. */
  private static final Set<String> TIMEOUT_STATES = Set.of("57014", LOCK_TIMEOUT);

  private static final String PROGRAM_LIMIT_EXCEEDED = "54000";

  /**
   * The row of pg_class is that of the snapshot, while the table's name and file are the current
   * ones.
   */
  private static final String RUN_STEP =
      """
      SELECT value, clock_timestamp() - statement_timestamp() < interval '70 ms',
        pg_relation_size($2::regclass) / int8in(textout(current_setting('block_size'))),
        pg_table_size($2::regclass),
        EXISTS (SELECT FROM pg_class c WHERE c.oid = $1::oid AND c.oid = $2::regclass::oid
          AND c.relfilenode = pg_relation_filenode(c.oid::regclass)),
        lazyrep_internal.repair_visibility_map($1::oid::regclass, $4::int8, $5::int8)
      FROM lazyrep_internal.scan_table($1::oid, $3::text)
      """;

  /** The table was replaced or rewritten after the snapshot, or is about to be. */
  static final class UnreadableTableException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Pages from {@code first} to before {@code end}. */
  record PageRange(long first, long end) {
    static final PageRange NONE = new PageRange(0, 0);
  }

  /**
   * Evaluates {@code query}, which returns at most one text, and rolls back to {@code savepoint}.
   *
   * @param allowsIndexOnlyScan such a scan also returns rows that the heap has lost, so no checksum
   *     may allow one
   * @param readPages those that the query reads in order, whose visibility bits are then checked
   */
  static CompletableFuture<ScanStep> runQuery(
      BackendConnection connection,
      Table table,
      String query,
      String savepoint,
      boolean hasTimeout,
      boolean allowsIndexOnlyScan,
      PageRange readPages) {
    // A timeout can also fail the previous rollback.
    connection.executeScript(
        "ROLLBACK TO %s; SET LOCAL enable_indexonlyscan = %b; SET LOCAL lock_timeout = %d; SET LOCAL statement_timeout = %d"
            .formatted(savepoint, allowsIndexOnlyScan, TIMEOUT_MS, hasTimeout ? TIMEOUT_MS : 0));
    var rows =
        connection.enqueueUncached(
            RUN_STEP,
            table.oid(),
            table.name().toSql(),
            "SELECT NULL::tid, NULL::xid, textsend((" + query + "))",
            readPages.first(),
            readPages.end());
    connection.sync();
    connection.executeScript("ROLLBACK TO " + savepoint);
    return rows.thenApply(result -> parseRow(table, result.getOnlyRow()));
  }

  /** Reads only the size of {@code table}, and waits for its lock. */
  static CompletableFuture<ScanStep> measureTable(BackendConnection connection, Table table) {
    return runQuery(connection, table, "SELECT ''", SAVEPOINT, false, false, PageRange.NONE)
        .exceptionallyCompose(
            failure ->
                isTimeout(failure)
                    ? measureTable(connection, table)
                    : CompletableFuture.failedFuture(failure));
  }

  static String getSqlState(Throwable failure) {
    return Futures.unwrap(failure) instanceof PostgresException error ? error.getSqlState() : "";
  }

  static boolean isTimeout(Throwable failure) {
    return TIMEOUT_STATES.contains(getSqlState(failure));
  }

  /** Whether the text of a row has exceeded 1 GB. */
  static boolean exceedsAllocationLimit(Throwable failure) {
    return getSqlState(failure).equals(PROGRAM_LIMIT_EXCEEDED)
        || String.valueOf(failure.getMessage()).contains("invalid memory alloc request size");
  }

  private static ScanStep parseRow(Table table, Row row) {
    if (row.getBoolean(5)) {
      LOG.error(
          "the visibility map of table {} was wrong and has been emptied; check this replica's disk",
          table.name());
    }
    if (!row.getBoolean(4)) {
      throw new UnreadableTableException();
    }
    return new ScanStep(
        row.isNull(0) ? null : row.getString(0), row.getBoolean(1), row.getLong(2), row.getLong(3));
  }
}
