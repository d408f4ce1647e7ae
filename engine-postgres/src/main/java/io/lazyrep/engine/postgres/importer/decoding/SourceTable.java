package io.lazyrep.engine.postgres.importer.decoding;

import io.lazyrep.engine.postgres.catalog.TableName;
import java.util.List;

/**
 * A table of the source that stores rows, as pgoutput sends it. A field is an index into {@code
 * columns}.
 *
 * @param keyFields its replica identity; empty if that is the whole row
 * @param definitionVersion changes with every change of a column, even one that was reverted
 */
public record SourceTable(
    long oid,
    TableName name,
    List<Column> columns,
    List<Integer> keyFields,
    String definitionVersion) {
  /** Only PostgreSQL 18 and later send generated columns. */
  public record Column(String name, boolean isGenerated) {}

  public List<String> listColumnNames() {
    return columns.stream().map(Column::name).toList();
  }
}
