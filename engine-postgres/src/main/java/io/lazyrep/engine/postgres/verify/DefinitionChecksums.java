package io.lazyrep.engine.postgres.verify;

import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Computes a checksum of the definition of each object of a {@link DefinitionKind}. */
final class DefinitionChecksums {
  private static final String COMPUTE_CHECKSUM =
      """
      SELECT string_agg(concat(part, ' ', to_hex(hash)), ', ' ORDER BY part COLLATE "C") FROM (
        SELECT part, bit_xor(hashtextextended(description COLLATE "C", '0'))
        FROM (%s) descriptions (part, description) GROUP BY part
      ) hashes (part, hash)""";

  /** {@code key} stands for the definition among the names of {@link TableChecksums}. */
  record Definition(DefinitionKind kind, long oid, String key) {}

  private DefinitionChecksums() {}

  static CompletableFuture<List<Definition>> listDefinitions(BackendConnection connection) {
    List<Definition> definitions = new ArrayList<>();
    return Futures.forEachInOrder(
            List.of(DefinitionKind.values()),
            kind ->
                connection
                    .query(kind.listQuery)
                    .thenAccept(
                        result -> {
                          for (Row row : result.rows()) {
                            String key = row.getString(1) + TableChecksums.DEFINITION_SUFFIX;
                            definitions.add(new Definition(kind, row.getLong(0), key));
                          }
                        }))
        .thenApply(done -> definitions);
  }

  /**
   * Rolls back to {@link ScanStep#SAVEPOINT} afterwards, which releases its locks. PostgreSQL locks
   * every table of a query that it prints, so a lock wait releases them too, and starts over.
   */
  static CompletableFuture<String> computeChecksum(
      BackendConnection connection, Definition definition) {
    connection.executeScript("SET LOCAL lock_timeout = " + ScanStep.TIMEOUT_MS);
    var result =
        connection.query(
            COMPUTE_CHECKSUM.formatted(definition.kind().descriptionQuery), definition.oid());
    connection.executeScript("ROLLBACK TO " + ScanStep.SAVEPOINT);
    return result
        .thenApply(rows -> rows.getOnlyRow().getString(0))
        .exceptionallyCompose(
            failure ->
                ScanStep.isTimeout(failure)
                    ? computeChecksum(connection, definition)
                    : CompletableFuture.failedFuture(failure));
  }
}
