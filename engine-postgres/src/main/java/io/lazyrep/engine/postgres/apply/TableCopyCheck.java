package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Fails the trial of a schema change whose copy of a table has another number of rows than those
 * that it replaces. Certification normally refuses such a copy later.
 */
final class TableCopyCheck {
  private static final String COPY_START = "SELECT lazyrep_internal.begin_table_copy(";
  private static final String COPY_END = "SELECT lazyrep_internal.end_table_copies(";

  private final BackendConnection connection;
  private final Map<Long, Long> replacedRowCountsByOid = new HashMap<>(0);

  TableCopyCheck(BackendConnection connection) {
    this.connection = connection;
  }

  /** Must precede each agent statement {@code sql}. */
  CompletableFuture<Void> beforeStatement(String sql) {
    if (sql.startsWith(COPY_START)) {
      return connection
          .executeScript(
              "SELECT * FROM lazyrep_internal.count_table_rows("
                  + sql.substring(COPY_START.length()))
          .thenAccept(
              result ->
                  replacedRowCountsByOid.put(
                      Long.parseLong(result.getOnlyRow().getString(0)),
                      Long.parseLong(result.getOnlyRow().getString(1))));
    } else if (!sql.startsWith(COPY_END)) {
      return CompletableFuture.completedFuture(null);
    }
    Map<Long, Long> rowCounts = Map.copyOf(replacedRowCountsByOid);
    replacedRowCountsByOid.clear();
    return Futures.forEachInOrder(
        rowCounts.entrySet(),
        entry ->
            connection.query(
                "SELECT lazyrep_internal.check_table_copy($1::oid, $2::int8)",
                entry.getKey(),
                entry.getValue()));
  }
}
