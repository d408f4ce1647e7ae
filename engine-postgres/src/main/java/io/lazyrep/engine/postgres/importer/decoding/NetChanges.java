package io.lazyrep.engine.postgres.importer.decoding;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges consecutive row changes of one table into their effect on the state before them. */
public final class NetChanges {
  /**
   * The effect on one row. Values are as in {@link SourceMessage.RowChange}.
   *
   * @param oldIdentity the values of the key fields, or of all fields if there is no key; null for
   *     a new row
   * @param newValues null for a deleted row. An unchanged value is that of the old row.
   */
  public record NetRow(@Nullable List<String> oldIdentity, @Nullable List<String> newValues) {}

  private final SourceTable table;
  private final List<NetRow> deletedRows = new ArrayList<>();
  private final Map<List<String>, NetRow> rowsByCurrentKey = new LinkedHashMap<>();

  /** Without a key: the number of added copies of each row, which is negative for removed ones. */
  private final Map<List<String>, Integer> copyCounts = new LinkedHashMap<>();

  public NetChanges(SourceTable table) {
    this.table = table;
  }

  public SourceTable getTable() {
    return table;
  }

  public void addChange(SourceMessage.RowChange change) {
    List<String> oldValues = change.oldValues();
    List<String> newValues = change.newValues();
    if (table.keyFields().isEmpty()) {
      if (oldValues != null) {
        copyCounts.merge(oldValues, -1, Integer::sum);
      }
      if (newValues != null) {
        copyCounts.merge(
            oldValues == null ? newValues : fillUnchanged(newValues, oldValues), 1, Integer::sum);
      }
    } else if (oldValues == null && newValues != null) {
      rowsByCurrentKey.put(selectKey(newValues), new NetRow(null, newValues));
    } else if (oldValues != null) {
      changeKeyedRow(
          selectKey(oldValues.isEmpty() && newValues != null ? newValues : oldValues), newValues);
    }
  }

  private void changeKeyedRow(List<String> key, @Nullable List<String> newValues) {
    NetRow earlier = rowsByCurrentKey.remove(key);
    List<String> oldIdentity = earlier == null ? key : earlier.oldIdentity();
    if (newValues != null) {
      List<String> earlierValues = earlier == null ? null : earlier.newValues();
      rowsByCurrentKey.put(
          fillUnchanged(selectKey(newValues), key),
          new NetRow(
              oldIdentity,
              earlierValues == null ? newValues : fillUnchanged(newValues, earlierValues)));
    } else if (oldIdentity != null) {
      deletedRows.add(new NetRow(oldIdentity, null));
    }
  }

  public List<NetRow> listRows() {
    List<NetRow> rows = new ArrayList<>(deletedRows);
    rows.addAll(rowsByCurrentKey.values());
    copyCounts.forEach(
        (values, count) ->
            rows.addAll(
                Collections.nCopies(
                    Math.abs(count),
                    count < 0 ? new NetRow(values, null) : new NetRow(null, values))));
    return rows;
  }

  private List<String> selectKey(List<String> values) {
    return table.keyFields().stream().map(values::get).toList();
  }

  private static List<String> fillUnchanged(List<String> values, List<String> earlierValues) {
    List<String> filled = new ArrayList<>(values);
    for (int field = 0; field < filled.size(); field++) {
      if (filled.get(field).equals(SourceMessage.UNCHANGED_VALUE)) {
        filled.set(field, earlierValues.get(field));
      }
    }
    return filled;
  }
}
