package io.lazyrep.engine.h2.storage;

/**
 * The kinds of record in a writeset's changes. The ordinal is the stored tag, so constants are only
 * appended.
 */
enum ChangeTag {
  /** The quoted name of the table of the following records. */
  TABLE,
  /** A row. */
  INSERT,
  /** The new row. */
  UPDATE,
  /** The key columns. */
  DELETE,
  TRUNCATE,
  /** A {@link SchemaDefinition}. */
  SCHEMA;

  private static final ChangeTag[] BY_CODE = values();

  static ChangeTag ofCode(int code) {
    return BY_CODE[code];
  }

  @SuppressWarnings("EnumOrdinal") // Constants are only appended.
  int getCode() {
    return ordinal();
  }
}
