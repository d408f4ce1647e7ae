package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.Writeset;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** Encodes a transaction's log as row images and conflict keys. */
final class WritesetBuilder {
  static final Codec<SchemaDefinition> SCHEMA_CODEC = Codec.of(SchemaDefinition.class);

  private final ByteBuf output = Unpooled.buffer();
  private final ConflictKeys keys = new ConflictKeys();
  private final Set<Notification> notifications = new LinkedHashSet<>();
  private @Nullable String currentTable;
  private boolean changesSchema;

  private WritesetBuilder() {}

  static Writeset build(
      long snapshotVersion, List<Change> changes, List<TableLock> locks, Set<String> readTables) {
    WritesetBuilder builder = new WritesetBuilder();
    for (int i = 0; i < changes.size(); i++) {
      if (!isSuperseded(changes, i)) {
        builder.addChange(changes.get(i));
      }
    }
    locks.forEach(builder.keys::addTableLock);
    readTables.forEach(builder.keys::addRead);
    return new Writeset(
        snapshotVersion,
        builder.changesSchema,
        builder.keys.toTableAccesses(snapshotVersion),
        List.copyOf(builder.notifications),
        ByteBufUtil.getBytes(builder.output));
  }

  /**
   * A schema is redundant if the next entry is a schema too, unless it drops a table: the applier
   * must see that a later table of the same name is a new one.
   */
  private static boolean isSuperseded(List<Change> changes, int index) {
    return changes.get(index) instanceof Change.SchemaChange change
        && index + 1 < changes.size()
        && changes.get(index + 1) instanceof Change.SchemaChange
        && !change.dropsTable();
  }

  private void addChange(Change change) {
    if (change instanceof Change.RowWrite write) {
      keys.addRowWrite(write);
      writeRowImage(write);
    } else if (change instanceof Change.RowLock lock) {
      keys.addRowLock(lock);
    } else if (change instanceof Change.Reference reference) {
      keys.addReference(reference);
    } else if (change instanceof Change.Validation validation) {
      keys.addTableLock(new TableLock(validation.layout().name(), true));
    } else if (change instanceof Change.Truncation truncation) {
      keys.addTableLock(new TableLock(truncation.layout().name(), true));
      writeTag(truncation.layout(), ChangeTag.TRUNCATE);
    } else if (change instanceof Change.SchemaChange schemaChange) {
      SCHEMA_CODEC.write(output.writeByte(ChangeTag.SCHEMA.getCode()), schemaChange.definition());
      changesSchema = true;
      currentTable = null;
    } else {
      notifications.add(((Change.Notify) change).notification());
    }
    if (output.readableBytes() + (long) Long.BYTES * keys.getKeyCount() > Writeset.MAX_BYTES) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "the writeset of the transaction exceeds " + Writeset.MAX_BYTES + " bytes");
    }
  }

  private void writeRowImage(Change.RowWrite write) {
    Value[] newRow = write.newRow();
    if (newRow != null) {
      writeTag(write.layout(), write.oldRow() == null ? ChangeTag.INSERT : ChangeTag.UPDATE);
      ValueCodec.writeRow(output, newRow);
      return;
    }
    writeTag(write.layout(), ChangeTag.DELETE);
    for (int column : write.layout().keyColumns()) {
      ValueCodec.writeValue(output, Objects.requireNonNull(write.oldRow())[column]);
    }
  }

  private void writeTag(TableLayout layout, ChangeTag tag) {
    if (!layout.sqlName().equals(currentTable)) {
      currentTable = layout.sqlName();
      ValueCodec.writeString(output.writeByte(ChangeTag.TABLE.getCode()), currentTable);
    }
    output.writeByte(tag.getCode());
  }
}
