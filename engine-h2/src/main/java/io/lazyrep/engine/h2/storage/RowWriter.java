package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.h2.api.ErrorCode;
import org.h2.engine.SessionLocal;
import org.h2.message.DbException;
import org.h2.table.Column;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one statement to its workspace, and enforces unique and foreign keys. */
public final class RowWriter {
  /** The low bits of a row id are random, so that concurrent insertions rarely conflict. */
  private static final int ROW_ID_RANDOM_BITS = 20;

  /**
   * An {@code ON CONFLICT} clause.
   *
   * @param arbiterColumns the sorted columns of its unique key, or null for every unique key
   * @param update gets the existing and the proposed row; null for {@code DO NOTHING}
   */
  public record ConflictHandler(
      int @Nullable [] arbiterColumns, @Nullable BiConsumer<Value[], Value[]> update) {}

  private final Workspace workspace;
  private final SessionLocal session;
  private final List<Value[]> affectedRows = new ArrayList<>();
  private @Nullable ForeignKeyEnforcer foreignKeys;
  private @Nullable ConflictHandler conflictHandler;
  private @Nullable TableData returnedData;
  private boolean isCascading;

  RowWriter(Workspace workspace, SessionLocal session) {
    this.workspace = workspace;
    this.session = session;
  }

  public void setConflictHandler(ConflictHandler handler) {
    conflictHandler = handler;
  }

  /** Returns the columns of each unique key of {@code table} that {@code name} may identify. */
  public static Stream<int[]> findUniqueKeys(StoredTable table, @Nullable String name) {
    return table.getLayout().uniqueKeys().stream()
        .filter(key -> name == null || key.name().equals(name))
        .map(key -> Arrays.stream(key.columns()).sorted().toArray());
  }

  /** Runs referential actions and checks, and returns the number of directly affected rows. */
  public int finishStatement() {
    if (foreignKeys != null) {
      isCascading = true;
      foreignKeys.enforceKeys();
    }
    return affectedRows.size();
  }

  /** Makes a scan of {@code table} yield the affected rows in order, as RETURNING needs. */
  public void exposeAffectedRows(StoredTable table) {
    RowTree[] trees = new RowTree[table.getLayout().orders().size()];
    Arrays.fill(trees, RowTree.ofSorted(affectedRows.toArray(Value[][]::new)));
    returnedData = new TableData(table.getLayout(), trees, affectedRows.size());
  }

  @Nullable TableData findReturnedData(StoredTable table) {
    return returnedData != null
            && returnedData.layout().tableIndex() == table.getLayout().tableIndex()
        ? returnedData
        : null;
  }

  void insertRow(StoredTable table, Value[] row) {
    session.checkCanceled();
    TableLayout layout = table.getLayout();
    if (layout.hasRowId()) {
      row[row.length - 1] = drawRowId(workspace.getLatestData(table));
    }
    if (conflictHandler != null) {
      resolveConflict(table, row, conflictHandler);
    }
    for (TableLayout.UniqueKey key : layout.uniqueKeys()) {
      checkUniqueKey(table, key, row, 0);
    }
    workspace.writeRow(table, null, row);
    recordWrite(table, null, row);
  }

  void deleteRow(StoredTable table, Value[] row) {
    session.checkCanceled();
    workspace.writeRow(table, row, null);
    recordWrite(table, row, null);
  }

  /**
   * Updates one row at a time, as PostgreSQL does, so referential actions follow in the same order.
   * A row that releases a unique key precedes the row that takes it. Rows that exchange their keys
   * have no such order, and fail.
   */
  void updateRows(StoredTable table, List<Value[]> oldRows, List<Value[]> newRows) {
    Map<Value[], Integer> indexesByOldRow = new TreeMap<>(table.getLayout().getKeyOrder());
    BitSet startedIndexes = new BitSet();
    Deque<Integer> pendingIndexes = new ArrayDeque<>(1);
    for (int first = 0; first < oldRows.size(); first = startedIndexes.nextClearBit(first)) {
      pendingIndexes.push(first);
      while (!pendingIndexes.isEmpty()) {
        session.checkCanceled();
        int index = pendingIndexes.element();
        startedIndexes.set(index);
        Value[] newRow = newRows.get(index);
        TableLayout.UniqueKey key = findViolatedKey(table, oldRows.get(index), newRow);
        if (key == null) {
          updateRow(table, oldRows.get(pendingIndexes.pop()), newRow);
          continue;
        }
        for (int i = indexesByOldRow.size(); i < oldRows.size(); i++) {
          indexesByOldRow.put(oldRows.get(i), i);
        }
        Integer holderIndex = indexesByOldRow.get(findDuplicates(table, key, newRow, 1).get(0));
        if (holderIndex == null || startedIndexes.get(holderIndex)) {
          throw createDuplicateError(table, key, newRow);
        }
        pendingIndexes.push(holderIndex);
      }
    }
  }

  private TableLayout.@Nullable UniqueKey findViolatedKey(
      StoredTable table, Value[] oldRow, Value[] newRow) {
    for (TableLayout.UniqueKey key : table.getLayout().uniqueKeys()) {
      if (Rows.hasDistinctKey(newRow, oldRow, key.columns())
          && !findDuplicates(table, key, newRow, 1).isEmpty()) {
        return key;
      }
    }
    return null;
  }

  private void updateRow(StoredTable table, Value[] oldRow, Value[] newRow) {
    if (table.getLayout().getKeyOrder().compare(oldRow, newRow) == 0) {
      workspace.writeRow(table, oldRow, newRow);
    } else {
      workspace.writeRow(table, oldRow, null);
      workspace.writeRow(table, null, newRow);
    }
    recordWrite(table, oldRow, newRow);
  }

  /** Fails if more than {@code allowedCount} stored rows have the {@code key} of {@code row}. */
  void checkUniqueKey(StoredTable table, TableLayout.UniqueKey key, Value[] row, int allowedCount) {
    if (findDuplicates(table, key, row, allowedCount + 1).size() > allowedCount) {
      throw createDuplicateError(table, key, row);
    }
  }

  private static SqlErrorException createDuplicateError(
      StoredTable table, TableLayout.UniqueKey key, Value[] row) {
    return new SqlErrorException(
        new SqlError(
            "23505",
            "duplicate key value violates unique constraint \"" + key.name() + "\"",
            describeKey(table, key.columns(), row) + " already exists.",
            null));
  }

  static String describeKey(StoredTable table, int[] columns, Value[] row) {
    return "Key (%s)=(%s)"
        .formatted(
            Arrays.stream(columns)
                .mapToObj(table::getColumn)
                .map(Column::getName)
                .collect(Collectors.joining(", ")),
            Arrays.stream(columns)
                .mapToObj(column -> row[column].getString())
                .collect(Collectors.joining(", ")));
  }

  private List<Value[]> findDuplicates(
      StoredTable table, TableLayout.UniqueKey key, Value[] row, int limit) {
    if (Rows.hasNull(row, key.columns())) {
      return List.of();
    }
    Value[] bound = table.getLayout().createBound(key.columns(), row, key.columns());
    return workspace.getLatestData(table).findMatches(key.treeIndex(), bound, limit, null);
  }

  /** On a conflict, throws the exception for which H2's {@code DO NOTHING} skips the row. */
  private void resolveConflict(StoredTable table, Value[] row, ConflictHandler handler) {
    for (TableLayout.UniqueKey key : table.getLayout().uniqueKeys()) {
      boolean isArbiter =
          handler.arbiterColumns() == null
              || Arrays.equals(
                  handler.arbiterColumns(), Arrays.stream(key.columns()).sorted().toArray());
      List<Value[]> duplicates = isArbiter ? findDuplicates(table, key, row, 1) : List.of();
      if (duplicates.isEmpty()) {
        continue;
      }
      if (handler.update() != null) {
        Value[] existingRow = duplicates.get(0);
        if (workspace.getVisibleData(table).findByKey(existingRow) != existingRow) {
          throw new SqlErrorException(
              "21000", "ON CONFLICT DO UPDATE command cannot affect row a second time");
        }
        workspace.addChange(
            new Change.RowLock(
                table.getLayout(), existingRow, Workspace.RowLockMode.NO_KEY_UPDATE));
        handler.update().accept(existingRow, row);
      }
      throw DbException.get(ErrorCode.DUPLICATE_KEY_1, key.name());
    }
  }

  private void recordWrite(
      StoredTable table, Value @Nullable [] oldRow, Value @Nullable [] newRow) {
    if (!isCascading) {
      affectedRows.add(newRow != null ? newRow : Objects.requireNonNull(oldRow));
    }
    if (!table.getOutgoingKeys().isEmpty() || !table.getIncomingKeys().isEmpty()) {
      if (foreignKeys == null) {
        foreignKeys = new ForeignKeyEnforcer(workspace, this, session);
      }
      foreignKeys.addWrite(table, oldRow, newRow);
    }
  }

  /** Row ids grow with time, so a scan returns rows in about the order of their insertion. */
  private static Value drawRowId(TableData data) {
    Value[] lastRow = data.trees()[0].scanAll(true).next();
    long next = lastRow == null ? 0 : lastRow[lastRow.length - 1].getLong() + 1;
    return ValueBigint.get(
        Math.max(next, System.currentTimeMillis() << ROW_ID_RANDOM_BITS)
            + ThreadLocalRandom.current().nextInt(1 << ROW_ID_RANDOM_BITS));
  }
}
