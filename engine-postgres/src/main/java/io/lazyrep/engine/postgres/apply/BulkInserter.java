package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlText;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Inserts the rows of one large transaction with {@code COPY}, which takes a third of the time of
 * an {@code INSERT} from an array.
 */
final class BulkInserter {
  /** The signature, the flags and the length of the header's extension. */
  private static final byte[] HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  private final BackendConnection connection;
  private final Set<Long> filledOids = new LinkedHashSet<>();

  /** Their rows are stored frozen. {@link RewriteHistory} keeps older snapshots away from them. */
  private final Set<TableName> truncatedTables = new HashSet<>();

  BulkInserter(BackendConnection connection) {
    this.connection = connection;
  }

  static boolean supportsTable(Table table) {
    return !table.needsOwnerRights()
        && !table.hasComputedColumns()
        && RowStatements.streamStoredFields(table).findAny().isPresent();
  }

  /** Must precede each step. After DDL, a name can denote another table. */
  void recordStep(Step step) {
    if (step instanceof Step.Truncate truncate) {
      truncatedTables.addAll(truncate.tables());
    } else if (!(step instanceof Step.Rows)) {
      truncatedTables.clear();
    }
  }

  CompletableFuture<Void> insertRows(Table table, List<byte[]> images) {
    int[] fields = RowStatements.streamStoredFields(table).toArray();
    filledOids.add(table.oid());
    connection.enqueueUncached(
        "COPY %s (%s) FROM STDIN (FORMAT binary, FREEZE %b)"
            .formatted(
                table.name().toSql(),
                Arrays.stream(fields)
                    .mapToObj(field -> SqlText.quoteIdentifier(table.columns().get(field).name()))
                    .collect(Collectors.joining(", ")),
                truncatedTables.contains(table.name())));
    connection.writeWithoutReply(output -> writeRows(output, fields, images));
    connection.writeWithoutReply(FrontendMessages::writeCopyDone);
    return connection.sync();
  }

  private static void writeRows(ByteBuf output, int[] fields, List<byte[]> images) {
    output.ensureWritable(
        2 * HEADER.length + images.stream().mapToInt(image -> image.length).sum());
    int lengthIndex = WireFormat.beginMessage(output, 'd');
    output.writeBytes(HEADER);
    for (byte[] image : images) {
      RowImage row = RowImage.parseBinary(ByteBuffer.wrap(image));
      output.writeShort(fields.length);
      for (int field : fields) {
        // The length precedes the value in both formats.
        output.writeBytes(
            image,
            row.getOffset(field) - Integer.BYTES,
            Integer.BYTES + Math.max(0, row.getLength(field)));
      }
    }
    output.writeShort(-1);
    WireFormat.endMessage(output, lengthIndex);
  }

  /** Must follow the last step, so that the statistics describe all rows. */
  CompletableFuture<Void> analyzeTables() {
    return Futures.forEachInOrder(filledOids, oid -> connection.query(RowPlanner.ANALYZE_SQL, oid));
  }
}
