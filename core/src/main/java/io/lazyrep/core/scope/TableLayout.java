package io.lazyrep.core.scope;

import java.util.List;

/**
 * A table whose rows every role sees alike, and whose stored values equal the binary row images in
 * its writesets.
 *
 * @param columns one for each field of a row image
 * @param identityFields those whose bytes identify a row
 * @param indexedKeys the scope keys whose rows an index finds, the longest first
 */
public record TableLayout(
    String schema,
    String name,
    List<Column> columns,
    List<Integer> identityFields,
    List<ScopeKey> indexedKeys) {
  /** The type of a column that replicas compute, or whose collation is not deterministic. */
  public static final int OPAQUE_TYPE = 0;

  /** {@code typeOid} is {@link #OPAQUE_TYPE} or PostgreSQL's id of a built-in type. */
  public record Column(String name, int typeOid) {}

  /** Returns its name in a {@code TableAccess}. */
  public String getQualifiedName() {
    return schema + "." + name;
  }

  /** Returns -1 if no column has {@code columnName}. */
  public int findField(String columnName) {
    for (int field = 0; field < columns.size(); field++) {
      if (columns.get(field).name().equals(columnName)) {
        return field;
      }
    }
    return -1;
  }
}
