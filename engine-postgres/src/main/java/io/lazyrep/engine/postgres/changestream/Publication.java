package io.lazyrep.engine.postgres.changestream;

import java.util.Iterator;

/** A publication at one point of the log. Each publishes insertions, updates and deletions. */
record Publication(
    String name,
    boolean hasAllTables,
    boolean publishesViaRoot,
    boolean publishesTruncate,
    boolean publishesGeneratedColumns) {

  /** Reads a definition of {@code lazyrep_internal.record_definitions}. */
  static Publication read(Iterator<String> fields) {
    return new Publication(
        fields.next(),
        Boolean.parseBoolean(fields.next()),
        Boolean.parseBoolean(fields.next()),
        Boolean.parseBoolean(fields.next()),
        Boolean.parseBoolean(fields.next()));
  }

  boolean includesTable(TableDefinition table) {
    return (hasAllTables && !table.isMaterializedView())
        || table.columnListsByPublication().containsKey(name);
  }
}
