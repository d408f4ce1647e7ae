package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;

/**
 * A type as a statement names it.
 *
 * @param h2Name the H2 type with its modifiers
 */
record TypeName(PgType type, String h2Name) {
  private static final int MAX_LENGTH = 10_485_760;
  private static final int MAX_PRECISION = 1000;

  static TypeName read(DialectCursor cursor) {
    cursor.accept("pg_catalog", ".");
    String name = cursor.readIdentifier();
    PgType type =
        switch (name) {
          case "bool", "boolean" -> PgType.BOOL;
          case "bytea" -> PgType.BYTEA;
          case "int2", "smallint" -> PgType.INT2;
          case "int", "int4", "integer" -> PgType.INT4;
          case "int8", "bigint" -> PgType.INT8;
          case "text" -> PgType.TEXT;
          case "varchar" -> PgType.VARCHAR;
          case "char", "character" -> cursor.accept("varying") ? PgType.VARCHAR : PgType.BPCHAR;
          case "real", "float4" -> PgType.FLOAT4;
          case "float", "float8" -> PgType.FLOAT8;
          case "double" -> {
            cursor.expect("precision");
            yield PgType.FLOAT8;
          }
          case "numeric", "decimal" -> PgType.NUMERIC;
          case "date" -> PgType.DATE;
          case "time" -> PgType.TIME;
          case "timestamp" -> PgType.TIMESTAMP;
          case "timestamptz" -> PgType.TIMESTAMPTZ;
          case "uuid" -> PgType.UUID;
          default -> throw Refusals.create("the type \"" + name + "\"");
        };
    long length = -1;
    long scale = 0;
    if (cursor.accept("(")) {
      length = cursor.readInteger();
      scale = cursor.accept(",") ? cursor.readInteger() : 0;
      cursor.expect(")");
    }
    if (type == PgType.TIMESTAMP && cursor.accept("with", "time", "zone")) {
      type = PgType.TIMESTAMPTZ;
    } else if (cursor.isAt("with", "time") || cursor.isAt("[") || cursor.isAt("array")) {
      throw Refusals.create(cursor.isAt("with") ? "time with time zone" : "arrays");
    }
    cursor.accept("without", "time", "zone");
    return new TypeName(type, formatH2Name(type, length, scale));
  }

  /** {@code length} is the first modifier, or -1. */
  static String formatH2Name(PgType type, long length, long scale) {
    if (length < 0) {
      return type == PgType.BPCHAR ? "CHAR(1)" : type.getH2Name();
    }
    boolean isTime = type.getH2Name().contains("(6)");
    if (isTime && length <= 6) {
      return type.getH2Name().replace("(6)", "(" + length + ")");
    } else if (type == PgType.NUMERIC && length <= MAX_PRECISION && scale >= 0 && scale <= length) {
      return "NUMERIC(" + length + ", " + scale + ")";
    } else if ((type == PgType.VARCHAR || type == PgType.BPCHAR)
        && length > 0
        && length <= MAX_LENGTH) {
      return (type == PgType.VARCHAR ? "VARCHAR(" : "CHAR(") + length + ")";
    }
    throw Refusals.create("the modifier " + length + " for type " + type.getSqlName());
  }
}
