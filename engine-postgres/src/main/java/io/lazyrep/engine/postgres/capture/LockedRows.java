package io.lazyrep.engine.postgres.capture;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The rows that the {@link LockingSelect} statements of a transaction returned. */
final class LockedRows {
  /** Entries such as {@code u16402(0,7)}: the event kind, the table's OID and the ctid. */
  private final Set<String> entries = new LinkedHashSet<>(0);

  /** Takes a value of the lock column, which has one entry for each locked table. */
  void add(String lockColumn) {
    for (String entry : lockColumn.split(" ", -1)) {
      if (entry.endsWith(")")) {
        entries.add(entry);
      }
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  String formatKinds() {
    return formatArray(entry -> entry.substring(0, 1));
  }

  String formatTables() {
    return formatArray(entry -> entry.substring(1, entry.indexOf('(')));
  }

  String formatRowIds() {
    return formatArray(entry -> '"' + entry.substring(entry.indexOf('(')) + '"');
  }

  private String formatArray(Function<String, String> element) {
    return entries.stream().map(element).collect(Collectors.joining(",", "{", "}"));
  }
}
