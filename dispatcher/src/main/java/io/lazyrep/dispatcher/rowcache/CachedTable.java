package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.scope.RowDecoder.ChangedRows;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.TableLayout;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlText;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of one table, and the encoding of its entries. An entry starts with its
 * <em>prefix</em>: the index of its scope key in one byte, and the values of that key. The rows
 * follow in the order of their identity. Dropping this object outdates all its entries.
 */
final class CachedTable {
  /** The net changes of one writeset, in the order of their identity. True means stored. */
  record Patch(NavigableMap<Row, Boolean> rows) {}

  final int id;
  final TableLayout layout;

  /** The fields of the layout that a stored row has, in ascending order. */
  final int[] fields;

  /** One for each indexed key of the layout. */
  final List<Statement> loadStatements;

  /** The same, with an array for the last column of each key that has {@link AdjacentScopes}. */
  final List<Statement> blockLoadStatements;

  private final ValueType[] types;

  /** The index in a stored row of each field of the layout, or -1. */
  private final int[] indexesByField;

  private final int[] identityIndexes;

  /** A bit for the index of each scope key under which a scope was loaded. */
  private final AtomicInteger loadedKeys = new AtomicInteger();

  volatile boolean isDropped;

  /** About the version of its last hit or load. */
  volatile long usedVersion;

  /** Each of {@code storedFields} must have a {@link ValueType}. */
  CachedTable(int id, TableLayout layout, BitSet storedFields) {
    this.id = id;
    this.layout = layout;
    fields = storedFields.stream().toArray();
    types = new ValueType[fields.length];
    indexesByField = new int[layout.columns().size()];
    Arrays.fill(indexesByField, -1);
    for (int index = 0; index < fields.length; index++) {
      indexesByField[fields[index]] = index;
      types[index] =
          Objects.requireNonNull(ValueType.find(layout.columns().get(fields[index]).typeOid()));
    }
    identityIndexes = layout.identityFields().stream().mapToInt(this::getIndex).toArray();
    loadStatements =
        layout.indexedKeys().stream().map(key -> createLoadStatement(key, false)).toList();
    blockLoadStatements =
        layout.indexedKeys().stream()
            .map(key -> createLoadStatement(key, AdjacentScopes.hasBlocks(key)))
            .toList();
  }

  /**
   * Returns the query for the stored columns of one scope of {@code key}, or with {@code isBlock}
   * of several. A range instead of the array could get a generic plan that scans the table.
   */
  private Statement createLoadStatement(ScopeKey key, boolean isBlock) {
    StringJoiner columns = new StringJoiner(", ");
    for (int field : fields) {
      columns.add(SqlText.quoteIdentifier(layout.columns().get(field).name()));
    }
    StringJoiner conditions = new StringJoiner(" AND ");
    List<Integer> types = new ArrayList<>();
    for (ScopeKey.Column column : key.columns()) {
      boolean isArray = isBlock && types.size() == key.columns().size() - 1;
      types.add(
          switch (column.type()) {
            case INTEGER -> isArray ? 1016 : 20;
            case TEXT -> 25;
            case UUID -> 2950;
          });
      conditions.add(
          SqlText.quoteIdentifier(column.name())
              + " OPERATOR(pg_catalog.=) "
              + (isArray ? "ANY ($%s)" : "$%s").formatted(types.size()));
    }
    String text =
        "SELECT %s FROM %s.%s WHERE %s LIMIT %s"
            .formatted(
                columns,
                SqlText.quoteIdentifier(layout.schema()),
                SqlText.quoteIdentifier(layout.name()),
                conditions,
                RowCache.MAX_ROWS + 1);
    return new Statement(WireFormat.encodeUtf8(text), types);
  }

  int getIndex(int field) {
    return indexesByField[field];
  }

  Row createRow() {
    return new Row(fields.length);
  }

  boolean hasFields(TableLayout otherLayout, BitSet otherFields) {
    return layout.equals(otherLayout) && otherFields.stream().allMatch(f -> getIndex(f) >= 0);
  }

  BitSet copyFields() {
    BitSet copy = new BitSet();
    IntStream.of(fields).forEach(copy::set);
    return copy;
  }

  boolean hasLoadedKey(int keyIndex) {
    return (loadedKeys.get() & 1 << keyIndex) != 0;
  }

  void markKeyLoaded(int keyIndex) {
    loadedKeys.updateAndGet(mask -> mask | 1 << keyIndex);
  }

  Patch createPatch() {
    return new Patch(new TreeMap<>(this::compareIdentities));
  }

  /** Returns null if an image of this table does not have its layout, or has too large a value. */
  @Nullable Patch decodePatch(List<ChangedRows> changes) {
    Patch patch = createPatch();
    for (ChangedRows rows : changes) {
      if (rows.name().equals(layout.name())
          && rows.schema().equals(layout.schema())
          && !(tryAddImages(patch, rows.deleted(), false)
              && tryAddImages(patch, rows.stored(), true))) {
        return null;
      }
    }
    return patch;
  }

  /** A binary record has a field count, and then the type, length and value of each field. */
  private boolean tryAddImages(Patch patch, List<byte[]> images, boolean isStored) {
    for (byte[] image : images) {
      ByteBuffer input = ByteBuffer.wrap(image);
      if (input.getInt() != indexesByField.length) {
        return false;
      }
      RowBuffer row = new RowBuffer();
      for (int field = 0; field < indexesByField.length; field++) {
        int typeOid = input.getInt();
        int index = indexesByField[field];
        if (index < 0) {
          skipValue(input);
        } else if (typeOid != layout.columns().get(field).typeOid()
            || !tryAddValue(index, input, image, row)) {
          return false;
        }
      }
      addRow(patch, row, isStored);
    }
    return true;
  }

  /** Adds the body of a DataRow with the stored fields in binary form, and skips it. */
  boolean tryAddDataRow(Patch patch, ByteBuffer input, byte[] bytes) {
    if (input.getChar() != fields.length) {
      return false;
    }
    RowBuffer row = new RowBuffer();
    for (int index = 0; index < fields.length; index++) {
      if (!tryAddValue(index, input, bytes, row)) {
        return false;
      }
    }
    addRow(patch, row, true);
    return true;
  }

  private boolean tryAddValue(int index, ByteBuffer input, byte[] bytes, RowBuffer row) {
    int offset = input.position() + Integer.BYTES;
    return types[index].tryAddField(row, bytes, offset, skipValue(input));
  }

  /** Returns the length of the value, which is -1 for NULL. */
  private static int skipValue(ByteBuffer input) {
    int length = input.getInt();
    input.position(input.position() + Math.max(length, 0));
    return length;
  }

  private void addRow(Patch patch, RowBuffer encoded, boolean isStored) {
    Row row = createRow();
    row.parse(encoded.bytes, 0);
    // A put would keep the earlier row as the key.
    patch.rows().remove(row);
    patch.rows().put(row, isStored);
  }

  /**
   * Writes {@code entry} after {@code patch} to {@code output}, and returns its number of rows. A
   * patched row stays or enters only if it has the values of the prefix, so any patch of this table
   * may be applied to any of its entries.
   */
  int applyPatch(RowBuffer entry, Patch patch, RowBuffer output) {
    ScopeKey key = layout.indexedKeys().get(entry.bytes[0]);
    Row keyValues = new Row(key.columns().size());
    int offset = keyValues.parse(entry.bytes, 1);
    output.length = 0;
    output.addBytes(entry.bytes, 0, offset);

    List<Map.Entry<Row, Boolean>> changes = new ArrayList<>(patch.rows().entrySet());
    Row row = createRow();
    int rowCount = 0;
    int changeIndex = 0;
    while (offset < entry.length || changeIndex < changes.size()) {
      int nextOffset = offset < entry.length ? row.parse(entry.bytes, offset) : offset;
      int order =
          changeIndex == changes.size()
              ? -1
              : offset == entry.length
                  ? 1
                  : compareIdentities(row, changes.get(changeIndex).getKey());
      if (order < 0) {
        row.copyTo(output);
        rowCount++;
      } else {
        Map.Entry<Row, Boolean> change = changes.get(changeIndex++);
        if (change.getValue() && isInScope(change.getKey(), key, keyValues)) {
          change.getKey().copyTo(output);
          rowCount++;
        }
      }
      offset = order <= 0 ? nextOffset : offset;
    }
    return rowCount;
  }

  private boolean isInScope(Row row, ScopeKey key, Row keyValues) {
    for (int column = 0; column < key.columns().size(); column++) {
      int index = getIndex(key.columns().get(column).field());
      if (types[index].compare(row, index, keyValues, column) != 0) {
        return InjectedFault.SKIP_CACHED_SCOPE_CHECK.isEnabled();
      }
    }
    return true;
  }

  private int compareIdentities(Row left, Row right) {
    for (int index : identityIndexes) {
      int order = types[index].compare(left, index, right, index);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
