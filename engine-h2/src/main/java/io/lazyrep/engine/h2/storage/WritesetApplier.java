package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.ChangeReport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next database state from committed writesets. It stores row images as they are: the
 * origin has already run defaults, cascades and constraints.
 */
public final class WritesetApplier {
  /** Not the applier itself, which the nodes would then retain together with its tables. */
  private final Object nodeOwner = new Object();

  private Catalog catalog;
  private TableData[] tables;

  /** If present, it gets the rows in the place of the tables. */
  private @Nullable ChangeReport report;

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

  /** Adds the changes of the writeset that follows {@code state} to {@code report}. */
  public static void describeChanges(
      DatabaseState state, CommittedWriteset writeset, ChangeReport report) {
    WritesetApplier reader = new WritesetApplier(state);
    reader.report = report;
    reader.applyChanges(Unpooled.wrappedBuffer(writeset.changes()), writeset.version());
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
        case TRUNCATE -> {
          reportChange("TRUNCATE " + tables[tableIndex].layout().name());
          tables[tableIndex] = TableData.createEmpty(tables[tableIndex].layout());
        }
        case SCHEMA -> {
          reportChange("a schema change");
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
    if (report != null) {
      Value[] values = row;
      report.addRow(tag.name(), layout.name(), () -> formatRow(values, layout));
      return table;
    }
    Value[] oldRow = table.findByKey(row);
    if ((oldRow == null) != (tag == ChangeTag.INSERT)) {
      throw new IllegalStateException(
          "version %d cannot %s a row of %s, because its key is %s"
              .formatted(version, tag, layout.name(), oldRow == null ? "missing" : "present"));
    }
    return table.replaceRow(oldRow, tag == ChangeTag.DELETE ? null : row, nodeOwner);
  }

  private void reportChange(String text) {
    if (report != null) {
      report.addDetail(() -> text);
    }
  }

  /** A deletion has only the values of its key. */
  private static String formatRow(Value[] row, TableLayout layout) {
    return Arrays.stream(row, 0, layout.columnDefinitions().size())
        .map(value -> value == null ? "?" : value.getTraceSQL())
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
