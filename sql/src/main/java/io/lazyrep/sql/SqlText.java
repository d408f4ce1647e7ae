package io.lazyrep.sql;

/** Quoting for generated SQL. */
public final class SqlText {
  private static final int MAX_IDENTIFIER_BYTES = 63;

  private SqlText() {}

  /**
   * Shortens {@code name}, which has one char for each byte, as PostgreSQL does, without splitting
   * a UTF-8 character.
   */
  public static String truncateIdentifier(String name) {
    if (name.length() <= MAX_IDENTIFIER_BYTES) {
      return name;
    }
    int length = MAX_IDENTIFIER_BYTES;
    while (length > MAX_IDENTIFIER_BYTES - 3 && (name.charAt(length) & 0xc0) == 0x80) {
      length--;
    }
    return name.substring(0, length);
  }

  /** Whether {@code text} has the same meaning in every encoding. */
  public static boolean isAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Requires {@code standard_conforming_strings}, which lazyrep's own sessions set. */
  public static String quoteLiteral(String text) {
    return '\'' + text.replace("'", "''") + '\'';
  }
}
