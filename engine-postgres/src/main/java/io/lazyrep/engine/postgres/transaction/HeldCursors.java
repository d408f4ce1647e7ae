package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.reply.ReplyFilter;
import io.lazyrep.pgwire.FieldDescription;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs the queries of one transaction's new {@code WITH HOLD} cursors before its submission, so
 * that its local commit cannot fail because of them. See held-cursors.sql.
 */
final class HeldCursors {
  /** The rows that cursors can have passed without a count in a command tag, as in a routine. */
  private static final long MAX_UNCOUNTED_ROWS = 20_000;

  private static final String LIST_NEW_CURSORS =
      """
      SELECT name FROM pg_catalog.pg_cursor()
      WHERE is_holdable AND creation_time OPERATOR(pg_catalog.>=) pg_catalog.transaction_timestamp()
      """;

  private static final String STORE_CURSOR =
      """
      SELECT lazyrep_internal.store_held_cursor(
        $1::pg_catalog.refcursor, $2::pg_catalog.refcursor, $3::pg_catalog.int8,
        $4::pg_catalog.text[], $5::pg_catalog.oid[], $6::pg_catalog.int4[])
      """;

  private final class RowCounter implements ReplyFilter {
    private final ReplyHandler next;

    RowCounter(ReplyHandler next) {
      this.next = next;
    }

    @Override
    public ReplyHandler next() {
      return next;
    }

    @Override
    public void onMessage(byte type, ByteBuf message) {
      if (type == 'C') {
        String tag = WireFormat.readString(message.slice().skipBytes(WireFormat.HEADER_BYTES));
        fetchedRowCount += Long.parseLong(tag.substring(tag.indexOf(' ') + 1));
      }
      next.onMessage(type, message);
    }
  }

  private final BackendConnection connection;

  /** The cursors that are stored, and their buffers. A name has one char for each byte. */
  private final Set<String> storedNames = new HashSet<>(0);

  private long fetchedRowCount;
  private boolean isStoring;

  HeldCursors(BackendConnection connection) {
    this.connection = connection;
  }

  /** Returns the handler for the Execute of a {@code FETCH} or {@code MOVE}. */
  ReplyHandler countRows(ReplyHandler handler) {
    return new RowCounter(handler);
  }

  /** Must follow the extraction. It fails with the error of a query. */
  CompletableFuture<Void> storeNewCursors(ReplicatedDatabase database) {
    isStoring = true;
    return storeRemainingCursors(database).thenRun(() -> isStoring = false);
  }

  boolean isStoring() {
    return isStoring;
  }

  /** The query of one cursor can declare or close another. */
  private CompletableFuture<Void> storeRemainingCursors(ReplicatedDatabase database) {
    return connection
        .query(LIST_NEW_CURSORS)
        .thenCompose(
            result ->
                result.rows().stream()
                    .map(row -> new String(row.getBytes(0), StandardCharsets.ISO_8859_1))
                    .filter(name -> !storedNames.contains(name))
                    .findFirst()
                    .map(
                        name ->
                            storeCursor(name, database)
                                .thenCompose(stored -> storeRemainingCursors(database)))
                    .orElseGet(() -> CompletableFuture.completedFuture(null)));
  }

  private CompletableFuture<?> storeCursor(String name, ReplicatedDatabase database) {
    if (storedNames.isEmpty()) {
      // As in COMMIT, statement_timeout does not apply to the query of a held cursor.
      connection.enqueue("SET LOCAL statement_timeout = 0");
      database.enqueueSeal(connection, null);
    }
    String bufferName = "lazyrep:buffer " + storedNames.size();
    storedNames.add(name);
    storedNames.add(bufferName);
    List<FieldDescription> fields = new ArrayList<>();
    connection.writeDescribe(
        'P',
        name,
        (type, message) -> {
          if (type == 'T') {
            fields.addAll(FieldDescription.readAll(message));
          }
        });
    return connection
        .sync()
        .thenCompose(
            described ->
                connection.query(
                    STORE_CURSOR,
                    name.getBytes(StandardCharsets.ISO_8859_1),
                    bufferName,
                    fetchedRowCount + MAX_UNCOUNTED_ROWS,
                    formatArray(
                        fields,
                        field ->
                            HexFormat.of()
                                .formatHex(field.name().getBytes(StandardCharsets.ISO_8859_1))),
                    formatArray(fields, field -> Integer.toUnsignedString(field.typeOid())),
                    formatArray(fields, field -> Integer.toString(field.typeModifier()))));
  }

  private static String formatArray(
      List<FieldDescription> fields, Function<FieldDescription, String> formatter) {
    return fields.stream().map(formatter).collect(Collectors.joining(",", "{", "}"));
  }
}
