package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.replica.engine.EngineSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A snapshot on its own connection, from which the tables' checksums are computed. */
public final class ChecksumSnapshot implements EngineSnapshot {
  /** The sum is independent of row order. The text of a row has names where it stores OIDs. */
  private static final String CHECKSUM_QUERY =
      """
      SELECT NULL::tid, NULL::xid, int8send(count(*)) || int8send(
        (coalesce(sum(hashtextextended(textin(record_out(%s)), 0)), 0) %% 9223372036854775783)::int8)
      FROM ONLY %s t
      """;

  private static final String SCAN_TABLE =
      "SELECT value FROM lazyrep_internal.scan_table($1::oid, $2::text)";

  private static final String UNPOPULATED_VIEW = "55000";

  private final BackendConnection connection;
  private final List<Table> tables;
  private final long version;
  private final RewriteHistory rewrites;

  private ChecksumSnapshot(BackendConnection connection, Applier applier) {
    this.connection = connection;
    this.tables = List.copyOf(applier.getCatalog().getTables());
    this.version = applier.getPosition().version();
    this.rewrites = applier.getRewrites();
  }

  /** Takes the snapshot. {@code applier} must apply nothing until the future completes. */
  public static CompletableFuture<EngineSnapshot> open(
      BackendConnection connection, Applier applier) {
    return connection
        .executeScript(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT lazyrep_internal.check_snapshot("
                + applier.getPosition().version()
                + ")")
        .whenComplete(
            (begun, failure) -> {
              if (failure != null) {
                connection.close();
              }
            })
        .thenApply(begun -> new ChecksumSnapshot(connection, applier));
  }

  @Override
  public CompletableFuture<Map<String, String>> computeChecksums() {
    Map<String, String> checksums = new TreeMap<>();
    return Futures.forEachInOrder(
            tables,
            table ->
                computeChecksum(table)
                    .thenAccept(checksum -> checksums.put(table.name().toString(), checksum)))
        .whenComplete((done, failure) -> connection.close())
        .thenApply(done -> checksums);
  }

  @Override
  public void release() {
    connection.close();
  }

  private CompletableFuture<String> computeChecksum(Table table) {
    // The rollback releases the table's lock, which would block the applier's DDL.
    connection.enqueue("SAVEPOINT checksum");
    var result =
        connection.enqueue(
            SCAN_TABLE,
            table.oid(),
            CHECKSUM_QUERY.formatted(table.selectStoredRow("t"), table.name().toSql()));
    connection.sync();
    return connection
        .executeScript("ROLLBACK TO checksum; RELEASE checksum")
        .thenCompose(rolledBack -> result)
        .handle(
            (rows, failure) -> {
              if (failure != null) {
                if (Futures.unwrap(failure) instanceof PostgresException error
                    && error.getSqlState().equals(UNPOPULATED_VIEW)) {
                  return "unpopulated";
                }
                throw new CompletionException(Futures.unwrap(failure));
              }
              if (!rewrites.isSnapshotValid(version, List.of(table.rootName()))) {
                throw new IllegalStateException(
                    "table " + table.name() + " was rewritten after version " + version);
              }
              ByteBuffer sums = ByteBuffer.wrap(rows.getOnlyRow().getBytes(0));
              return "%d:%016x".formatted(sums.getLong(), sums.getLong());
            });
  }
}
