package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.engine.h2.types.Conversions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.h2.command.ddl.CreateTableData;
import org.h2.command.query.ForUpdate;
import org.h2.engine.SessionLocal;
import org.h2.index.Index;
import org.h2.index.IndexType;
import org.h2.result.LocalResult;
import org.h2.result.Row;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.table.TableBase;
import org.h2.table.TableType;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.jspecify.annotations.Nullable;

/**
 * A table as H2's planner and executor see it. It holds no rows: reads and writes go to the calling
 * thread's {@link Workspace}. Until its catalog is sealed, it is empty.
 */
public final class StoredTable extends TableBase {
  /** Plans are cached, so they must not depend on the size that a table had when it was planned. */
  static final long PLANNED_ROW_COUNT = 100_000;

  /** Marks a column that is {@code GENERATED ALWAYS AS IDENTITY}. */
  public static final String ALWAYS_IDENTITY_COMMENT = "always identity";

  private final List<Index> indexes = new ArrayList<>();
  private final List<ForeignKey> outgoingKeys = new ArrayList<>();
  private final List<ForeignKey> incomingKeys = new ArrayList<>();
  private @Nullable TableLayout layout;

  StoredTable(CreateTableData data) {
    super(data);
    indexes.add(
        new StoredIndex(
            this,
            getId(),
            getName() + "_scan",
            new IndexColumn[0],
            0,
            IndexType.createScan(false)));
  }

  void seal(TableLayout newLayout) {
    layout = newLayout;
  }

  boolean isSealed() {
    return layout != null;
  }

  TableLayout getLayout() {
    return Objects.requireNonNull(layout);
  }

  /** The foreign keys of this table. */
  List<ForeignKey> getOutgoingKeys() {
    return outgoingKeys;
  }

  /** The foreign keys that reference this table. */
  List<ForeignKey> getIncomingKeys() {
    return incomingKeys;
  }

  /** Returns {@code schema.name}, as in {@code TableAccess}. */
  public String getQualifiedName() {
    return getSchema().getName() + "." + getName();
  }

  public List<ScopeKey> getScopeKeys() {
    return getLayout().scopeKeys();
  }

  /**
   * Whether a constraint can make an update of {@code columnIds} depend on this table's other rows.
   */
  public boolean checksOtherRows(IntPredicate columnIds) {
    return outgoingKeys.stream().anyMatch(key -> key.parent().equals(this))
        || getLayout().uniqueKeys().stream()
            .flatMapToInt(key -> Arrays.stream(key.columns()))
            .anyMatch(columnIds.or(id -> columns[id].isGenerated()));
  }

  /** H2 carries a hidden row id as the key of its row. */
  Row toH2Row(Value[] row) {
    return row.length == columns.length
        ? Row.get(row, 0)
        : Row.get(Arrays.copyOf(row, columns.length), 0, row[columns.length].getLong());
  }

  Value[] toStoredRow(Row row) {
    if (!getLayout().hasRowId()) {
      return row.getValueList();
    }
    Value[] values = Arrays.copyOf(row.getValueList(), columns.length + 1);
    values[columns.length] = ValueBigint.get(row.getKey());
    return values;
  }

  @Override
  public Index addIndex(
      SessionLocal session,
      String indexName,
      int indexId,
      IndexColumn[] indexColumns,
      int uniqueColumnCount,
      IndexType indexType,
      boolean create,
      String indexComment) {
    if (indexType.isPrimaryKey()) {
      Arrays.stream(indexColumns).forEach(column -> column.column.setPrimaryKey(true));
    }
    Index index =
        new StoredIndex(this, indexId, indexName, indexColumns, uniqueColumnCount, indexType);
    database.addSchemaObject(session, index);
    indexes.add(index);
    setModified();
    return index;
  }

  @Override
  public void removeChildrenAndResources(SessionLocal session) {
    super.removeChildrenAndResources(session);
    while (indexes.size() > 1) {
      database.removeSchemaObject(session, indexes.remove(1));
    }
    invalidate();
  }

  /** Converts, checks and inserts a row in which absent values take their defaults. */
  public void insertRow(SessionLocal session, Row row) {
    convertInsertRow(session, row, true);
    fireBeforeRow(session, null, row);
    addRow(session, row);
  }

  @Override
  public void convertInsertRow(SessionLocal session, Row row, @Nullable Boolean overridingSystem) {
    for (Column column : columns) {
      if (isAlwaysIdentity(column)
          && row.getValue(column.getColumnId()) != null
          && !Boolean.TRUE.equals(overridingSystem)) {
        throw createIdentityError(column);
      }
    }
    prepareValues(session, row, true);
    super.convertInsertRow(session, row, overridingSystem);
    prepareValues(session, row, false);
  }

  @Override
  public void convertUpdateRow(SessionLocal session, Row row, boolean fromTrigger) {
    prepareValues(session, row, true);
    super.convertUpdateRow(session, row, fromTrigger);
    prepareValues(session, row, false);
  }

  /** Runs before H2's conversion, and again afterwards for the generated columns. */
  private void prepareValues(SessionLocal session, Row row, boolean fillsDefaults) {
    for (Column column : columns) {
      Value value = row.getValue(column.getColumnId());
      if (value == null
          && fillsDefaults
          && !column.isGenerated()
          && column.getDefaultExpression() != null) {
        value = column.getDefaultExpression().getValue(session);
      }
      if (value != null && (fillsDefaults || column.isGenerated())) {
        row.setValue(
            column.getColumnId(), Conversions.prepareAssignment(value, column.getType(), session));
      }
    }
  }

  private static boolean isAlwaysIdentity(Column column) {
    return ALWAYS_IDENTITY_COMMENT.equals(column.getComment());
  }

  private static SqlErrorException createIdentityError(Column column) {
    return new SqlErrorException(
        "428C9",
        "column \"" + column.getName() + "\" is an identity column defined as GENERATED ALWAYS");
  }

  @Override
  public void addRow(SessionLocal session, Row row) {
    Workspace.getCurrent().getWriter().insertRow(this, toStoredRow(row));
  }

  @Override
  public void removeRow(SessionLocal session, Row row) {
    Workspace.getCurrent().getWriter().deleteRow(this, toStoredRow(row));
  }

  @Override
  public void updateRows(SessionLocal session, LocalResult rows, Runnable cancellationCheck) {
    List<Value[]> oldRows = new ArrayList<>();
    List<Value[]> newRows = new ArrayList<>();
    while (rows.next()) {
      oldRows.add(toStoredRow(rows.currentRowForTable()));
      rows.next();
      newRows.add(toStoredRow(rows.currentRowForTable()));
    }
    for (Column column : columns) {
      int id = column.getColumnId();
      for (int i = 0; isAlwaysIdentity(column) && i < oldRows.size(); i++) {
        if (!oldRows.get(i)[id].equals(newRows.get(i)[id])) {
          throw createIdentityError(column);
        }
      }
    }
    Workspace.getCurrent().getWriter().updateRows(this, oldRows, newRows);
  }

  @Override
  public boolean isRowLockable() {
    return true;
  }

  @Override
  public @Nullable Row lockRow(SessionLocal session, Row row, int timeoutMillis) {
    boolean skips = timeoutMillis == ForUpdate.SKIP_LOCKED.getTimeoutMillis();
    if ((skips || timeoutMillis == ForUpdate.NOWAIT.getTimeoutMillis())
        && Workspace.getCurrent().isLockedByOther(this, row)) {
      if (skips) {
        return null;
      }
      throw new SqlErrorException(
          "55P03", "could not obtain lock on row in relation \"" + getName() + "\"");
    }
    Workspace.getCurrent().lockRow(this, row);
    return row;
  }

  /** Rows never change within a statement, and {@link Workspace} expires results between them. */
  @Override
  public long getMaxDataModificationId() {
    return 0;
  }

  @Override
  public long getRowCount(SessionLocal session) {
    return isSealed() ? Workspace.getCurrent().getVisibleData(this).rowCount() : 0;
  }

  @Override
  public long getRowCountApproximation(SessionLocal session) {
    return PLANNED_ROW_COUNT;
  }

  @Override
  public Index getScanIndex(SessionLocal session) {
    return indexes.get(0);
  }

  @Override
  public List<Index> getIndexes() {
    return indexes;
  }

  @Override
  public long truncate(SessionLocal session) {
    throw new UnsupportedOperationException("TRUNCATE must go through Workspace.truncateTable");
  }

  @Override
  public TableType getTableType() {
    return TableType.TABLE;
  }

  @Override
  public boolean isDeterministic() {
    return true;
  }

  @Override
  public boolean canGetRowCount(SessionLocal session) {
    return true;
  }

  @Override
  public boolean canDrop() {
    return true;
  }

  @Override
  public void checkSupportAlter() {}

  @Override
  public void close(SessionLocal session) {}
}
