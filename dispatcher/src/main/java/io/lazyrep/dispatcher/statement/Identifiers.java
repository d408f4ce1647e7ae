package io.lazyrep.dispatcher.statement;

import io.lazyrep.pgwire.WireFormat;

/**
 * The names of statements, portals, savepoints, channels and tables, with one char for each byte.
 */
public final class Identifiers {
  private static final int MAX_BYTES = 63;

  private Identifiers() {}

  /** Shortens a name as PostgreSQL does, without splitting a UTF-8 character. */
  public static String truncate(String name) {
    if (name.length() <= MAX_BYTES) {
      return name;
    }
    int length = MAX_BYTES;
    while (length > MAX_BYTES - 3 && (name.charAt(length) & 0xc0) == 0x80) {
      length--;
    }
    return name.substring(0, length);
  }

  /** Formats a name for an error message. */
  public static String quote(String name) {
    return "\"" + WireFormat.decodeUtf8(truncate(name)) + "\"";
  }
}
