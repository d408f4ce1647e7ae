package io.lazyrep.engine.postgres.verify;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.Row;
import java.math.BigInteger;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Computes the checksum of one table in ranges of pages. By default it releases the table's lock
 * after each range, so that DDL, and the queries behind it, wait for one range at most.
 */
final class ChecksumScan {
  /** The savepoint that the connection's transaction must have. */
  static final String SAVEPOINT = "checksum";

  private static final String LOCKED_SAVEPOINT = "locked";

  /** Unlike LOCK TABLE, PREPARE accepts a materialized view. It runs no client code. */
  private static final String LOCK_TABLE =
      "ROLLBACK TO %s; PREPARE lock_table AS SELECT FROM ONLY %s; DEALLOCATE lock_table; SAVEPOINT %s";

  static final int RANGE_TIMEOUT_MS = 200;
  private static final int MAX_RANGE_PAGES = 1024;
  private static final BigInteger MODULUS = BigInteger.valueOf(9223372036854775783L);

  /** The text of a row has names where it stores OIDs. */
  private static final String TEXT_HASH = "hashtextextended(textin(record_out(%s)), '0')";

  private static final String BUILD_VALUE_HASH =
      "SELECT lazyrep_internal.build_fields_hash($1::oid, 't')";

  /** The sum is independent of row order. */
  private static final String RANGE_QUERY =
      """
      SELECT NULL::tid, NULL::xid, textsend(
        concat(count(*), ' ', coalesce(sum(%s), '0')))
      FROM ONLY %s t WHERE t.ctid >= '(%d,0)'::tid AND t.ctid < '(%d,0)'::tid
      """;

  /**
   * The row of pg_class is that of the snapshot, while the table's name and file are the current
   * ones.
   */
  private static final String READ_RANGE =
      """
      SELECT value, clock_timestamp() - statement_timestamp() < interval '70 ms',
        pg_relation_size($2::regclass) / int8in(textout(current_setting('block_size'))),
        EXISTS (SELECT FROM pg_class c WHERE c.oid = $1::oid AND c.oid = $2::regclass::oid
          AND c.relfilenode = pg_relation_filenode(c.oid::regclass))
      FROM lazyrep_internal.scan_table($1::oid, $3::text)
      """;

  private static final String PROGRAM_LIMIT_EXCEEDED = "54000";
  private static final String UNPOPULATED_VIEW = "55000";

  private static final String LOCK_TIMEOUT = "55P03";

  /** A statement timeout and a lock timeout. */
  static final Set<String> TIMEOUT_STATES = Set.of("57014", LOCK_TIMEOUT);

  private final BackendConnection connection;
  private final Table table;
  private final boolean holdsLock;
  private final CompletableFuture<Optional<String>> result = new CompletableFuture<>();
  private long firstPage;
  private int rangePages = 64;
  private long rowCount;
  private BigInteger hashSum = BigInteger.ZERO;

  /** Replaces {@link #TEXT_HASH} for all rows of a table in which the text of one exceeds 1 GB. */
  private @Nullable String valueHash;

  private ChecksumScan(BackendConnection connection, Table table, boolean holdsLock) {
    this.connection = connection;
    this.table = table;
    this.holdsLock = holdsLock;
  }

  /** Completes with nothing if {@code table} was replaced or rewritten after the snapshot. */
  static CompletableFuture<Optional<String>> computeChecksum(
      BackendConnection connection, Table table, boolean holdsLock) {
    ChecksumScan scan = new ChecksumScan(connection, table, holdsLock);
    if (!holdsLock) {
      return scan.readRanges();
    }
    return connection
        .executeScript(LOCK_TABLE.formatted(SAVEPOINT, table.name().toSql(), LOCKED_SAVEPOINT))
        .thenCompose(locked -> scan.readRanges())
        .whenComplete((checksum, failure) -> connection.executeScript("ROLLBACK TO " + SAVEPOINT));
  }

  private CompletableFuture<Optional<String>> readRanges() {
    readRange();
    return result;
  }

  private void readRange() {
    String savepoint = holdsLock ? LOCKED_SAVEPOINT : SAVEPOINT;
    // A timeout can also fail the previous rollback. One page may take any time.
    connection.executeScript(
        "ROLLBACK TO %s; SET LOCAL lock_timeout = %d; SET LOCAL statement_timeout = %d"
            .formatted(savepoint, RANGE_TIMEOUT_MS, rangePages == 1 ? 0 : RANGE_TIMEOUT_MS));
    var rows =
        connection.enqueueUncached(
            READ_RANGE,
            table.oid(),
            table.name().toSql(),
            RANGE_QUERY.formatted(
                valueHash != null ? valueHash : TEXT_HASH.formatted(table.selectStoredRow("t")),
                table.name().toSql(),
                firstPage,
                firstPage + rangePages));
    connection.sync();
    connection.executeScript("ROLLBACK TO " + savepoint);
    rows.thenAccept(range -> addRange(range.getOnlyRow()))
        .exceptionally(
            failure -> {
              handleFailure(Futures.unwrap(failure));
              return null;
            });
  }

  private void addRange(Row range) {
    String[] sums = range.getString(0).split(" ", -1);
    boolean wasFast = range.getBoolean(1);
    boolean isSameFile = range.getBoolean(3);
    rowCount += Long.parseLong(sums[0]);
    hashSum = hashSum.add(new BigInteger(sums[1]));
    firstPage += rangePages;
    if (!isSameFile) {
      result.complete(Optional.empty());
    } else if (firstPage >= range.getLong(2)) {
      result.complete(
          Optional.of("%d:%016x".formatted(rowCount, hashSum.remainder(MODULUS).longValueExact())));
    } else {
      rangePages = wasFast ? Math.min(2 * rangePages, MAX_RANGE_PAGES) : rangePages;
      readRange();
    }
  }

  private void handleFailure(Throwable cause) {
    String sqlState = cause instanceof PostgresException error ? error.getSqlState() : "";
    if (holdsLock && sqlState.equals(LOCK_TIMEOUT)) {
      // The transaction that has locked an index can be waiting for the table's lock.
      result.complete(Optional.empty());
    } else if (TIMEOUT_STATES.contains(sqlState)) {
      rangePages = Math.max(1, rangePages / 8);
      readRange();
    } else if (sqlState.equals(UNPOPULATED_VIEW)) {
      result.complete(Optional.of("unpopulated"));
    } else if (valueHash == null && exceedsAllocationLimit(sqlState, cause)) {
      restartWithValueHash();
    } else {
      result.completeExceptionally(cause);
    }
  }

  private static boolean exceedsAllocationLimit(String sqlState, Throwable cause) {
    return sqlState.equals(PROGRAM_LIMIT_EXCEEDED)
        || String.valueOf(cause.getMessage()).contains("invalid memory alloc request size");
  }

  private void restartWithValueHash() {
    connection
        .query(BUILD_VALUE_HASH, table.oid())
        .thenAccept(
            expression -> {
              valueHash = expression.getOnlyRow().getString(0);
              firstPage = 0;
              rowCount = 0;
              hashSum = BigInteger.ZERO;
              readRange();
            })
        .exceptionally(
            failure -> {
              result.completeExceptionally(Futures.unwrap(failure));
              return null;
            });
  }
}
