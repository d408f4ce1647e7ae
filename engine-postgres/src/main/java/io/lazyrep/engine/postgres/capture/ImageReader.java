package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.OidArrays;
import io.lazyrep.engine.postgres.connection.QueryResult;
import java.util.concurrent.CompletableFuture;

/** Runs statements on row images beside the applier, which can change their table at any time. */
final class ImageReader {
  private ImageReader() {}

  /**
   * The superuser reads binary images as the table's current row type, and would run the checks of
   * a new domain. So the future fails with 40001 unless the columns still have their known types.
   */
  static CompletableFuture<QueryResult> runCall(
      BackendConnection connection, Table table, Call call) {
    if (!table.hasTextImages()) {
      connection.enqueue(
          "SELECT lazyrep_internal.lock_row_type($1::text, $2::oid[])",
          table.name().toSql(),
          OidArrays.format(table.listTypeOids()));
    }
    return connection.query(call.sql(), call.parameters());
  }
}
