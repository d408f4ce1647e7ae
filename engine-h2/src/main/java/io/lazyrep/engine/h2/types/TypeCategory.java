package io.lazyrep.engine.h2.types;

import java.util.UUID;
import org.h2.value.DataType;
import org.h2.value.TypeInfo;
import org.h2.value.Value;

/** A group of types between which PostgreSQL converts implicitly. */
public enum TypeCategory {
  /** NULL, or a parameter that has no type yet. */
  UNKNOWN,
  BOOLEAN,
  NUMBER,
  STRING,
  BYTES,
  TIMESTAMP,
  TIME,
  INTERVAL,
  UUID;

  public static TypeCategory of(TypeInfo type) {
    int valueType = type.getValueType();
    if (valueType == Value.NULL || valueType == Value.UNKNOWN) {
      return UNKNOWN;
    } else if (DataType.isIntervalType(valueType)) {
      return INTERVAL;
    }
    return of(PgType.of(type));
  }

  private static TypeCategory of(PgType type) {
    return switch (type) {
      case BOOL -> BOOLEAN;
      case INT2, INT4, INT8, NUMERIC, FLOAT4, FLOAT8 -> NUMBER;
      case NAME, TEXT, VARCHAR, BPCHAR -> STRING;
      case BYTEA -> BYTES;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> TIMESTAMP;
      case TIME -> TIME;
      case UUID -> UUID;
    };
  }

  /** Whether PostgreSQL stores a value of {@code source} in a column of {@code target}. */
  public static boolean isAssignable(TypeInfo source, TypeInfo target) {
    return isAssignable(source, PgType.of(target));
  }

  public static boolean isAssignable(TypeInfo source, PgType target) {
    TypeCategory from = of(source);
    TypeCategory to = of(target);
    return from == to
        || from == UNKNOWN
        || to == STRING
        || (to == TIME && from == TIMESTAMP && source.getValueType() != Value.DATE);
  }

  /** Whether PostgreSQL has an explicit cast from {@code source} to {@code target}. */
  public static boolean isCastable(TypeInfo source, TypeInfo target) {
    int from = source.getValueType();
    int to = target.getValueType();
    return isAssignable(source, target)
        || of(source) == STRING
        || (from == Value.INTEGER && to == Value.BOOLEAN)
        || (from == Value.BOOLEAN && to == Value.INTEGER);
  }

  /** Returns the name of {@code type} for an error message. */
  public static String formatType(TypeInfo type) {
    return switch (of(type)) {
      case UNKNOWN -> "unknown";
      case INTERVAL -> "interval";
      default -> PgType.of(type).getSqlName();
    };
  }
}
