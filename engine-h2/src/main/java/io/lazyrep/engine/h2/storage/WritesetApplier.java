package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.h2.value.Value;

/**
 * Derives the next database state from committed writesets. It stores row images as they are: the
 * origin has already run defaults, cascades and constraints.
 */
public final class WritesetApplier {
  /** Not the applier itself, which the nodes would then retain together with its tables. */
  private final Object nodeOwner = new Object();

  private Catalog catalog;
  private TableData[] tables;

  private WritesetApplier(DatabaseState state) {
    catalog = state.getCatalog();
    tables = state.getTables().clone();
  }

  /** Throws IllegalStateException if a row image contradicts {@code state}, which stays valid. */
  public static DatabaseState applyBatch(DatabaseState state, List<CommittedWriteset> batch) {
    WritesetApplier applier = new WritesetApplier(state);
    LogPosition position = state.getPosition();
    for (CommittedWriteset writeset : batch) {
      applier.applyChanges(Unpooled.wrappedBuffer(writeset.changes()), writeset.version());
      position = writeset.getPosition();
    }
    return new DatabaseState(position, applier.catalog, applier.tables);
  }

  private void applyChanges(ByteBuf input, long version) {
    int tableIndex = -1;
    while (input.isReadable()) {
      ChangeTag tag = ChangeTag.ofCode(input.readByte());
      switch (tag) {
        case TABLE -> {
          String sqlName = ValueCodec.readString(input);
          StoredTable table = catalog.findTable(sqlName);
          if (table == null) {
            throw new IllegalStateException(
                "version " + version + " writes the unknown table " + sqlName);
          }
          tableIndex = table.getLayout().tableIndex();
        }
        case TRUNCATE -> tables[tableIndex] = TableData.createEmpty(tables[tableIndex].layout());
        case SCHEMA -> {
          Catalog newCatalog = new Catalog(WritesetBuilder.SCHEMA_CODEC.read(input));
          tables = DatabaseState.migrateTables(catalog, tables, newCatalog);
          catalog = newCatalog;
        }
        case INSERT, UPDATE, DELETE ->
            tables[tableIndex] = applyRowImage(tables[tableIndex], tag, input, version);
      }
    }
  }

  private TableData applyRowImage(TableData table, ChangeTag tag, ByteBuf input, long version) {
    TableLayout layout = table.layout();
    Value[] row;
    if (tag == ChangeTag.DELETE) {
      row = new Value[layout.getRowLength()];
      for (int column : layout.keyColumns()) {
        row[column] = ValueCodec.readValue(input);
      }
    } else {
      row = ValueCodec.readRow(input, layout.getRowLength());
    }
    Value[] oldRow = table.findByKey(row);
    if ((oldRow == null) != (tag == ChangeTag.INSERT)) {
      throw new IllegalStateException(
          "version %d cannot %s a row of %s, because its key is %s"
              .formatted(version, tag, layout.name(), oldRow == null ? "missing" : "present"));
    }
    return table.replaceRow(oldRow, tag == ChangeTag.DELETE ? null : row, nodeOwner);
  }
}
