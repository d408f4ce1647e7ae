package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.ImageArrays;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.sql.SqlText;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Lets PostgreSQL compute the key records of tables whose keys need expressions, predicates or its
 * own equality. Index expressions are immutable, so this needs neither the client's transaction nor
 * its connection. It also proves that the appliers can read each text image.
 */
public final class KeyDeriver {
  private final BackendConnection connection;
  private @Nullable Catalog preparedCatalog;

  /** {@code connection} is a superuser's, with the applier's settings and a lock timeout. */
  public KeyDeriver(BackendConnection connection) {
    this.connection = connection;
  }

  /** Puts the key record of each of {@code images} into {@code keyRecords}. */
  CompletableFuture<Void> deriveKeyRecords(
      Catalog catalog, Table table, List<byte[]> images, Map<byte[], RowImage> keyRecords) {
    if (!catalog.equals(preparedCatalog)) {
      preparedCatalog = catalog;
      connection.clearStatementCache();
    }
    String statement =
        ImageArrays.prepareStatement(
            table,
            "SELECT string_agg(record_send(ROW(%s)), '') FROM unnest(%s) %s"
                .formatted(
                    table.keys().derivation(),
                    ImageArrays.PLACEHOLDER,
                    SqlText.quoteIdentifier(table.name().name())));
    return Futures.forEachInOrder(
            ImageArrays.splitIntoChunks(images),
            chunk -> {
              Call call = ImageArrays.bindImages(table, statement, chunk, true);
              return connection
                  .query(call.sql(), call.parameters())
                  .thenAccept(
                      result -> {
                        ByteBuffer records = ByteBuffer.wrap(result.getOnlyRow().getBytes(0));
                        chunk.forEach(
                            image -> keyRecords.put(image, RowImage.parseBinary(records)));
                      });
            })
        .exceptionally(
            failure -> {
              throw convertFailure(table, Futures.unwrap(failure));
            });
  }

  private static RuntimeException convertFailure(Table table, Throwable failure) {
    if (!(failure instanceof PostgresException error)) {
      return new CompletionException(failure);
    }
    // Lock timeouts, rollbacks and lost connections are transient.
    if (error.isConnectionFailure() || error.getSqlState().matches("55P03|40...|57...")) {
      return new SqlErrorException(
          SqlError.SERIALIZATION_FAILURE,
          "could not compute the conflict keys of table "
              + table.name()
              + ": "
              + error.getMessage());
    }
    if (error.getSqlState().equals(SqlError.FEATURE_NOT_SUPPORTED)) {
      return new SqlErrorException(error.toSqlError());
    }
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "a row of table " + table.name() + " cannot be replicated: " + error.getField('M'),
            "Store only values that their type accepts as input."));
  }
}
