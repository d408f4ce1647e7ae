package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.changestream.Lsn;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changestream.TableDefinition.Column;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Writes the messages of PostgreSQL's {@code pgoutput} plugin. */
final class PgoutputMessages {
  private static final long FIRST_TRANSACTION_ID = 3;
  private static final long TRANSACTION_ID_COUNT = (1L << Integer.SIZE) - FIRST_TRANSACTION_ID;

  private PgoutputMessages() {}

  static void writeBegin(ByteBuf output, long version, long commitTimestamp) {
    output.writeByte('B').writeLong(Lsn.ofCommit(version)).writeLong(commitTimestamp);
    output.writeInt((int) (FIRST_TRANSACTION_ID + version % TRANSACTION_ID_COUNT));
  }

  static void writeCommit(ByteBuf output, long version, long commitTimestamp) {
    output.writeByte('C').writeByte(0);
    output.writeLong(Lsn.ofCommit(version)).writeLong(Lsn.ofEnd(version));
    output.writeLong(commitTimestamp);
  }

  /**
   * Returns the Type messages and the Relation message that describe the target of {@code table}.
   */
  static List<byte[]> encodeDescription(PublishedTable table) {
    List<byte[]> messages = new ArrayList<>();
    for (Column column : table.columns()) {
      if (!column.hasBuiltInType()) {
        messages.add(
            WireFormat.toBytes(
                output ->
                    writeName(
                        output.writeByte('Y').writeInt((int) column.typeOid()),
                        column.baseType())));
      }
    }
    messages.add(WireFormat.toBytes(output -> writeRelation(output, table)));
    return messages;
  }

  private static void writeRelation(ByteBuf output, PublishedTable table) {
    writeName(output.writeByte('R').writeInt((int) table.target().oid()), table.target().name());
    output.writeByte(table.target().replicaIdentity()).writeShort(table.columns().size());
    for (Column column : table.columns()) {
      WireFormat.writeString(
          output.writeBoolean(column.isKey()), WireFormat.encodeUtf8(column.name()));
      output.writeInt((int) column.typeOid()).writeInt(column.typeModifier());
    }
  }

  private static void writeName(ByteBuf output, TableName name) {
    String schema = name.schema().equals("pg_catalog") ? "" : name.schema();
    WireFormat.writeString(output, WireFormat.encodeUtf8(schema));
    WireFormat.writeString(output, WireFormat.encodeUtf8(name.name()));
  }

  /** An update has the whole new row, and no old one, because its key is unchanged. */
  static void writeRowHeader(ByteBuf output, RowChange change, PublishedTable table) {
    output.writeByte(
        switch (change) {
          case INSERT -> 'I';
          case UPDATE -> 'U';
          case DELETE -> 'D';
        });
    output.writeInt((int) table.target().oid());
    output.writeByte(
        change != RowChange.DELETE ? 'N' : table.target().hasFullIdentity() ? 'O' : 'K');
  }

  /** It has no options, because the log lists the tables that {@code CASCADE} has reached. */
  static void writeTruncate(ByteBuf output, List<PublishedTable> tables) {
    output.writeByte('T').writeInt(tables.size()).writeByte(0);
    tables.forEach(table -> output.writeInt((int) table.target().oid()));
  }
}
