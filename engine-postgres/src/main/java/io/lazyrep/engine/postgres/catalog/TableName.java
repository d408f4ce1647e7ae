package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.sql.SqlText;

/** The name of a table, which unlike its OID is the same on every replica. */
public record TableName(String schema, String name) {
  public String toSql() {
    return SqlText.quoteIdentifier(schema) + "." + SqlText.quoteIdentifier(name);
  }

  /** The unquoted form of {@code TableAccess}. */
  @Override
  public String toString() {
    return schema + "." + name;
  }
}
