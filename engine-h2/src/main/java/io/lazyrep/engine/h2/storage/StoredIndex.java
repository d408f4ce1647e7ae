package io.lazyrep.engine.h2.storage;

import org.h2.command.query.AllColumnsForPlan;
import org.h2.engine.Constants;
import org.h2.engine.SessionLocal;
import org.h2.index.Cursor;
import org.h2.index.Index;
import org.h2.index.IndexType;
import org.h2.index.SingleRowCursor;
import org.h2.result.Row;
import org.h2.result.SearchRow;
import org.h2.result.SortOrder;
import org.h2.table.IndexColumn;
import org.h2.table.TableFilter;
import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/** Gives H2 read access to one tree of a {@link StoredTable}. */
final class StoredIndex extends Index {
  /** The factor that H2's own indexes apply, which keeps costs comparable with those of views. */
  private static final int COST_FACTOR = 10;

  private final StoredTable storedTable;
  private int treeIndex;

  StoredIndex(
      StoredTable table,
      int id,
      String name,
      IndexColumn[] columns,
      int uniqueColumnCount,
      IndexType type) {
    super(table, id, name, columns, uniqueColumnCount, type);
    storedTable = table;
  }

  void setTreeIndex(int newTreeIndex) {
    treeIndex = newTreeIndex;
  }

  @Override
  public Cursor find(
      SessionLocal session, @Nullable SearchRow first, @Nullable SearchRow last, boolean reverse) {
    if (!storedTable.isSealed()) {
      return new SingleRowCursor(null);
    }
    TableData data = Workspace.getCurrent().getVisibleData(storedTable);
    RowOrder order = data.layout().orders().get(treeIndex);
    int rowLength = data.layout().getRowLength();
    RowTree.Scan scan;
    if (first == null) {
      scan = data.trees()[treeIndex].scanAll(reverse);
    } else {
      Value[] start = order.createBound(first, columns.length, rowLength);
      scan =
          data.trees()[treeIndex].scanFrom(
              row -> order.comparePrefix(row, start, session), reverse);
    }
    Value[] end = last == null ? null : order.createBound(last, columns.length, rowLength);
    return new RangeCursor(session, scan, order, end, reverse);
  }

  private final class RangeCursor implements Cursor {
    private final SessionLocal session;
    private final RowTree.Scan scan;
    private final RowOrder order;
    private final Value @Nullable [] end;
    private final boolean isReverse;
    private @Nullable Row current;

    RangeCursor(
        SessionLocal session,
        RowTree.Scan scan,
        RowOrder order,
        Value @Nullable [] end,
        boolean isReverse) {
      this.session = session;
      this.scan = scan;
      this.order = order;
      this.end = end;
      this.isReverse = isReverse;
    }

    @Override
    public boolean next() {
      Value[] row = scan.next();
      current = row == null || isPastEnd(row) ? null : storedTable.toH2Row(row);
      return current != null;
    }

    private boolean isPastEnd(Value[] row) {
      int comparison = end == null ? 0 : order.comparePrefix(row, end, session);
      return isReverse ? comparison < 0 : comparison > 0;
    }

    @Override
    public @Nullable Row get() {
      return current;
    }

    @Override
    public @Nullable SearchRow getSearchRow() {
      return current;
    }

    @Override
    public boolean previous() {
      throw new UnsupportedOperationException("a cursor moves in one direction");
    }
  }

  @Override
  public boolean canGetFirstOrLast() {
    return !indexType.isScan();
  }

  @Override
  public Cursor findFirstOrLast(SessionLocal session, boolean first) {
    Cursor cursor = find(session, null, null, !first);
    while (cursor.next() && cursor.get().getValue(columnIds[0]) instanceof ValueNull) {
      session.checkCanceled();
    }
    return new SingleRowCursor(cursor.get());
  }

  @Override
  public double getCost(
      SessionLocal session,
      int[] masks,
      TableFilter[] filters,
      int filter,
      SortOrder sortOrder,
      AllColumnsForPlan allColumns,
      boolean isSelect) {
    long rowCount = StoredTable.PLANNED_ROW_COUNT;
    if (indexType.isScan()) {
      return COST_FACTOR * (rowCount + Constants.COST_ROW_OFFSET) * 2.0;
    }
    // Every tree holds whole rows, so the columns that a query reads favor no index.
    return COST_FACTOR
        * (double)
            getCostRangeIndex(masks, rowCount, filters, filter, sortOrder, false, null, true);
  }

  @Override
  public @Nullable String getCreateSQL() {
    return indexType.isScan() ? null : super.getCreateSQL();
  }

  @Override
  public String getPlanSQL() {
    return getName();
  }

  @Override
  public long getRowCount(SessionLocal session) {
    return storedTable.getRowCount(session);
  }

  @Override
  public long getRowCountApproximation(SessionLocal session) {
    return StoredTable.PLANNED_ROW_COUNT;
  }

  @Override
  public boolean needRebuild() {
    return false;
  }

  @Override
  public void add(SessionLocal session, Row row) {
    throw new UnsupportedOperationException("rows are added through the table");
  }

  @Override
  public void remove(SessionLocal session, Row row) {
    throw new UnsupportedOperationException("rows are removed through the table");
  }

  @Override
  public void remove(SessionLocal session) {}

  @Override
  public void truncate(SessionLocal session) {}

  @Override
  public void close(SessionLocal session) {}
}
