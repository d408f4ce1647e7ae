package io.lazyrep.engine.h2.dialect;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import org.jspecify.annotations.Nullable;

/** The name of a table, index, view or sequence, with its schema if the statement gave one. */
public record ObjectName(@Nullable String schema, String name) {
  public static ObjectName read(DialectCursor cursor) {
    String first = cursor.readIdentifier();
    return cursor.accept(".")
        ? new ObjectName(first, cursor.readIdentifier())
        : new ObjectName(null, first);
  }

  /** Parses the argument of a function such as {@code nextval}. */
  public static ObjectName parse(String text) {
    DialectCursor cursor = new DialectCursor(SqlLexer.tokenize(text));
    ObjectName name = read(cursor);
    cursor.expectEnd();
    return name;
  }

  public String toSql() {
    return (schema == null ? "" : SqlText.quoteIdentifier(schema) + ".")
        + SqlText.quoteIdentifier(name);
  }
}
