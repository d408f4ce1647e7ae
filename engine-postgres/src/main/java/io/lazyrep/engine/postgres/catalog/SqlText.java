package io.lazyrep.engine.postgres.catalog;

/** Quoting for the SQL that the agent generates. */
public final class SqlText {
  private SqlText() {}

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Requires {@code standard_conforming_strings}, which the agent's sessions set. */
  public static String quoteLiteral(String text) {
    return '\'' + text.replace("'", "''") + '\'';
  }
}
