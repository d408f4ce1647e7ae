package io.lazyrep.dispatcher.statement;

import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlText;

/**
 * The names of statements, portals, savepoints, channels and tables, with one char for each byte.
 */
public final class Identifiers {
  private Identifiers() {}

  /** Shortens a name as PostgreSQL does, without splitting a UTF-8 character. */
  public static String truncate(String name) {
    return SqlText.truncateIdentifier(name);
  }

  /** Formats a name for an error message. */
  public static String quote(String name) {
    return "\"" + WireFormat.decodeUtf8(truncate(name)) + "\"";
  }
}
