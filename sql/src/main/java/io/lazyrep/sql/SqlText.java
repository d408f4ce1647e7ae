package io.lazyrep.sql;

/** Quoting for generated SQL. */
public final class SqlText {
  private SqlText() {}

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Requires {@code standard_conforming_strings}, which lazyrep's own sessions set. */
  public static String quoteLiteral(String text) {
    return '\'' + text.replace("'", "''") + '\'';
  }
}
