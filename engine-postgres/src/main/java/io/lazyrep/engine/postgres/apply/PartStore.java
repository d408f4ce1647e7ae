package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The statements on the table of {@code parts.sql}, and the removal of its obsolete rows. */
final class PartStore {
  private static final Logger LOG = LoggerFactory.getLogger(PartStore.class);

  private static final String DELETE_OBSOLETE =
      """
      DELETE FROM lazyrep_internal.transaction_parts WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM lazyrep_internal.transaction_parts
        WHERE large_id NOT IN (
          SELECT large_id FROM lazyrep_internal.transaction_parts WHERE part_index = 0)
        LIMIT 32))
      """;

  private final Connector connector;
  private boolean isDeleting;
  private boolean hasNewObsoleteParts;

  PartStore(Connector connector) {
    this.connector = connector;
  }

  /** Returns the statement with which the applier stores a part or ends transactions. */
  static Call createCall(LargeRecord record) {
    if (record instanceof LargeRecord.Part part) {
      return new Call(
          "INSERT INTO lazyrep_internal.transaction_parts VALUES ($1::int8, $2::int4, $3::bytea)",
          new Object[] {part.largeId(), part.index(), part.encode()});
    } else if (record instanceof LargeRecord.Retain retain) {
      return new Call(
          "DELETE FROM lazyrep_internal.transaction_parts"
              + " WHERE part_index = 0 AND large_id <> ALL ($1::int8[])",
          new Object[] {Arrays.toString(retain.openIds()).replace('[', '{').replace(']', '}')});
    }
    throw new IllegalStateException("the commit record of a large transaction is in a batch");
  }

  static CompletableFuture<LargeRecord.Part> readPart(
      BackendConnection connection, long largeId, int index) {
    return connection
        .query(
            "SELECT part FROM lazyrep_internal.transaction_parts"
                + " WHERE large_id = $1::int8 AND part_index = $2::int4",
            largeId,
            index)
        .thenApply(
            result ->
                (LargeRecord.Part)
                    Objects.requireNonNull(LargeRecord.decode(result.getOnlyRow().getBytes(0))));
  }

  /** Returns the number of parts of each open transaction. */
  static CompletableFuture<Map<Long, Integer>> countOpenParts(BackendConnection connection) {
    return connection
        .query(
            "SELECT large_id, count(*) FROM lazyrep_internal.transaction_parts"
                + " GROUP BY large_id HAVING min(part_index) = 0")
        .thenApply(
            result ->
                result.rows().stream()
                    .collect(Collectors.toMap(row -> row.getLong(0), row -> row.getInt(1))));
  }

  /** Deletes the parts of ended transactions, a few at a time and on a connection of its own. */
  void deleteObsoleteParts() {
    hasNewObsoleteParts = true;
    if (isDeleting) {
      return;
    }
    isDeleting = true;
    connector
        .connectAsSuperuser(Map.of("default_transaction_isolation", "read committed"))
        .thenAccept(this::deleteNextParts)
        .exceptionally(this::stopDeleting);
  }

  private void deleteNextParts(BackendConnection connection) {
    hasNewObsoleteParts = false;
    connection
        .query(DELETE_OBSOLETE)
        .whenComplete(
            (result, failure) -> {
              if (failure == null
                  && (hasNewObsoleteParts || !result.commandTag().equals("DELETE 0"))) {
                deleteNextParts(connection);
              } else {
                connection.close();
                stopDeleting(failure);
              }
            });
  }

  private @Nullable Void stopDeleting(@Nullable Throwable failure) {
    isDeleting = false;
    if (failure != null) {
      LOG.debug("the parts of ended transactions stay until the next one ends", failure);
    }
    return null;
  }
}
