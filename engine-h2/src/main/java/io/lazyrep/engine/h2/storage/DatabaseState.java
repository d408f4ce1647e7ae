package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.writeset.LogPosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.TreeMap;

/** The whole database at one position. It is immutable, so any thread can read it without locks. */
public final class DatabaseState {
  private final LogPosition position;
  private final Catalog catalog;
  private final TableData[] tables;

  DatabaseState(LogPosition position, Catalog catalog, TableData[] tables) {
    this.position = position;
    this.catalog = catalog;
    this.tables = tables;
  }

  public static DatabaseState createEmpty() {
    return new DatabaseState(
        LogPosition.START, new Catalog(SchemaDefinition.EMPTY), new TableData[0]);
  }

  public LogPosition getPosition() {
    return position;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Callers must not modify the array. */
  TableData[] getTables() {
    return tables;
  }

  /** Returns the row count and the sum of the row hashes of each table. */
  public Map<String, String> computeChecksums() {
    Map<String, String> checksums = new TreeMap<>();
    ByteBuf buffer = Unpooled.buffer();
    for (TableData table : tables) {
      long[] sum = {0};
      table.forEachRow(
          row -> {
            ValueCodec.writeRow(buffer.clear(), row);
            sum[0] += ConflictKeys.hashBuffer(buffer);
          });
      checksums.put(table.layout().name(), table.rowCount() + ":" + Long.toHexString(sum[0]));
    }
    return checksums;
  }

  /** Moves rows to {@code newCatalog}. A table that is new, or has other columns, starts empty. */
  static TableData[] migrateTables(Catalog oldCatalog, TableData[] oldTables, Catalog newCatalog) {
    TableData[] newTables = new TableData[newCatalog.getTables().size()];
    for (StoredTable table : newCatalog.getTables()) {
      TableLayout layout = table.getLayout();
      StoredTable oldTable = oldCatalog.findTable(layout.sqlName());
      newTables[layout.tableIndex()] =
          oldTable != null && oldTable.getLayout().hasSameRows(layout)
              ? oldTables[oldTable.getLayout().tableIndex()].withLayout(layout)
              : TableData.createEmpty(layout);
    }
    return newTables;
  }
}
