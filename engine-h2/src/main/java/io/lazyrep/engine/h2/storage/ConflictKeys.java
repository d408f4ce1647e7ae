package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.scope.ScopeSet;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.h2.value.Value;

/**
 * Collects the conflict keys of a transaction. A row has one key for its identity, and one for each
 * unique value. References use the latter, so they do not conflict with updates of other columns.
 * {@code FOR UPDATE} takes both kinds, and {@code FOR KEY SHARE} counts as a reference.
 */
final class ConflictKeys {
  private static final int ROW_IDENTITY = 0;
  private static final int UNIQUE_VALUE = 1;

  private static final class TableKeys {
    final LongStream.Builder exclusiveKeys = LongStream.builder();
    final LongStream.Builder sharedKeys = LongStream.builder();
    final ScopeSet scopes = new ScopeSet();
    TableAccess.Mode mode = TableAccess.Mode.REFERENCE;
  }

  private final Map<String, TableKeys> keysByTable = new LinkedHashMap<>();
  private final ByteBuf buffer = Unpooled.buffer(64);
  private int keyCount;

  void addRowWrite(Change.RowWrite write) {
    TableLayout layout = write.layout();
    TableKeys keys = getKeys(layout, TableAccess.Mode.WRITE);
    Value[] row = write.newRow() != null ? write.newRow() : Objects.requireNonNull(write.oldRow());
    addKey(keys, false, layout, ROW_IDENTITY, row, layout.keyColumns());
    RowScopes.addRow(keys.scopes, layout, write.oldRow());
    RowScopes.addRow(keys.scopes, layout, write.newRow());
    for (TableLayout.UniqueKey key : layout.uniqueKeys()) {
      if (write.oldRow() != null
          && Rows.hasDistinctKey(write.oldRow(), write.newRow(), key.columns())) {
        addKey(keys, false, layout, UNIQUE_VALUE, write.oldRow(), key.columns());
      }
      if (write.newRow() != null
          && Rows.hasDistinctKey(write.newRow(), write.oldRow(), key.columns())) {
        addKey(keys, false, layout, UNIQUE_VALUE, write.newRow(), key.columns());
      }
    }
  }

  void addRowLock(Change.RowLock lock) {
    TableLayout layout = lock.layout();
    if (lock.mode() == Workspace.RowLockMode.UPDATE) {
      addUniqueValues(lock);
    } else if (lock.mode() == Workspace.RowLockMode.KEY_SHARE && addUniqueValues(lock)) {
      return;
    }
    TableKeys keys = getKeys(layout, TableAccess.Mode.WRITE);
    RowScopes.addRow(keys.scopes, layout, lock.row());
    addKey(keys, lock.isShared(), layout, ROW_IDENTITY, lock.row(), layout.keyColumns());
  }

  /** Returns false if the locked row has no value that a foreign key can reference. */
  private boolean addUniqueValues(Change.RowLock lock) {
    TableKeys keys = getKeys(lock.layout(), TableAccess.Mode.REFERENCE);
    boolean hasValue = false;
    for (TableLayout.UniqueKey key : lock.layout().uniqueKeys()) {
      if (Rows.hasDistinctKey(lock.row(), null, key.columns())) {
        addKey(keys, lock.isShared(), lock.layout(), UNIQUE_VALUE, lock.row(), key.columns());
        hasValue = true;
      }
    }
    return hasValue;
  }

  void addReference(Change.Reference reference) {
    addKey(
        getKeys(reference.layout(), TableAccess.Mode.REFERENCE),
        true,
        reference.layout(),
        UNIQUE_VALUE,
        reference.parentRow(),
        reference.columns());
  }

  void addTableLock(TableLock lock) {
    getKeys(
        lock.name(), lock.isExclusive() ? TableAccess.Mode.EXCLUSIVE : TableAccess.Mode.REFERENCE);
  }

  /** Must follow all other keys. Any other access of {@code table} has the same conflict. */
  void addRead(String table) {
    if (!keysByTable.containsKey(table)) {
      getKeys(ReadLocks.getName(table), TableAccess.Mode.REFERENCE);
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  List<TableAccess> toTableAccesses(long snapshotVersion) {
    List<TableAccess> accesses = new ArrayList<>(keysByTable.size());
    keysByTable.forEach(
        (table, keys) ->
            accesses.add(
                new TableAccess(
                    table,
                    keys.mode,
                    snapshotVersion,
                    toDistinctArray(keys.exclusiveKeys),
                    toDistinctArray(keys.sharedKeys),
                    keys.mode == TableAccess.Mode.WRITE ? keys.scopes.toArray() : null)));
    return accesses;
  }

  static long hashBuffer(ByteBuf bytes) {
    return Hashing.hash(0, bytes.array(), bytes.arrayOffset(), bytes.writerIndex());
  }

  private static long[] toDistinctArray(LongStream.Builder builder) {
    long[] keys = builder.build().toArray();
    Arrays.sort(keys);
    int count = 0;
    for (int i = 0; i < keys.length; i++) {
      if (count == 0 || keys[i] != keys[count - 1]) {
        keys[count++] = keys[i];
      }
    }
    return Arrays.copyOf(keys, count);
  }

  private TableKeys getKeys(TableLayout layout, TableAccess.Mode mode) {
    return getKeys(layout.name(), mode);
  }

  private TableKeys getKeys(String table, TableAccess.Mode mode) {
    TableKeys keys = keysByTable.computeIfAbsent(table, name -> new TableKeys());
    if (mode.compareTo(keys.mode) > 0) {
      keys.mode = mode;
    }
    return keys;
  }

  /** The hashes of the columns are added, because a foreign key may list them in any order. */
  private void addKey(
      TableKeys keys, boolean isShared, TableLayout layout, int kind, Value[] row, int[] columns) {
    if (keys.mode == TableAccess.Mode.EXCLUSIVE) {
      return;
    }
    long key = 0;
    for (int column : columns) {
      ValueCodec.writeString(buffer.clear().writeByte(kind).writeShort(column), layout.name());
      ValueCodec.writeCanonicalValue(buffer.writeByte(columns.length), row[column]);
      key += hashBuffer(buffer);
    }
    (isShared ? keys.sharedKeys : keys.exclusiveKeys).add(key);
    keyCount++;
  }
}
