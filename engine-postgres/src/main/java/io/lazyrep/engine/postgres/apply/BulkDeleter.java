package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.ImageArrays;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects consecutive deletions from a table without a key in a temporary table. They then need
 * one scan of the table, instead of one for each chunk.
 */
final class BulkDeleter {
  private static final String STAGING_TABLE = "pg_temp.lazyrep_deleted_rows";

  private final BackendConnection connection;
  private @Nullable Table pendingTable;

  BulkDeleter(BackendConnection connection) {
    this.connection = connection;
  }

  static boolean supportsRows(Table table, Step.Rows rows) {
    return table.identity().isEmpty()
        && !table.needsOwnerRights()
        && !rows.deleted().isEmpty()
        && rows.updated().isEmpty()
        && rows.inserted().isEmpty();
  }

  CompletableFuture<?> addRows(Table table, List<byte[]> images) {
    if (pendingTable != null && pendingTable.oid() != table.oid()) {
      return flushRows().thenCompose(flushed -> addRows(table, images));
    }
    String prefix =
        pendingTable == null
            ? "CREATE TABLE " + STAGING_TABLE + " AS"
            : "INSERT INTO " + STAGING_TABLE;
    pendingTable = table;
    String statement =
        ImageArrays.prepareStatement(
            table, prefix + " SELECT * FROM unnest(" + ImageArrays.PLACEHOLDER + ")");
    Call call = ImageArrays.bindImages(table, statement, images, false);
    connection.enqueueUncached(call.sql(), call.parameters());
    return connection.sync();
  }

  /** Must precede every other step, and the commit. */
  CompletableFuture<Void> flushRows() {
    Table table = pendingTable;
    if (table == null) {
      return CompletableFuture.completedFuture(null);
    }
    pendingTable = null;
    connection.enqueueUncached(RowStatements.buildBulkDeleteByImage(table, STAGING_TABLE));
    connection.enqueueUncached("DROP TABLE " + STAGING_TABLE);
    return connection.sync();
  }
}
