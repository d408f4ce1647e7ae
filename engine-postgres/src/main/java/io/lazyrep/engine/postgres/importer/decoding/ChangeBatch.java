package io.lazyrep.engine.postgres.importer.decoding;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Consecutive changes of the source, as truncations that are followed by net row changes. */
public final class ChangeBatch {
  private final Map<Long, SourceTable> truncatedTables = new LinkedHashMap<>();
  private final Map<Long, NetChanges> rowChanges = new LinkedHashMap<>();
  private int changeCount;
  private long byteCount;

  public void addRowChange(SourceTable table, SourceMessage.RowChange change) {
    rowChanges.computeIfAbsent(table.oid(), oid -> new NetChanges(table)).addChange(change);
    changeCount++;
    byteCount +=
        Stream.of(change.oldValues(), change.newValues())
            .filter(Objects::nonNull)
            .flatMap(Collection::stream)
            .mapToLong(value -> Long.BYTES + value.length())
            .sum();
  }

  public void addTruncation(SourceTable table) {
    truncatedTables.put(table.oid(), table);
    rowChanges.remove(table.oid());
    changeCount++;
  }

  public Collection<SourceTable> getTruncatedTables() {
    return truncatedTables.values();
  }

  public Collection<NetChanges> getRowChanges() {
    return rowChanges.values();
  }

  public int getChangeCount() {
    return changeCount;
  }

  /** The approximate size of the changes before they were merged. */
  public long getByteCount() {
    return byteCount;
  }
}
