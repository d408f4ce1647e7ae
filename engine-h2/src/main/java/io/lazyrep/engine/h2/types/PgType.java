package io.lazyrep.engine.h2.types;

import java.util.Locale;
import org.h2.value.TypeInfo;
import org.h2.value.Value;

/** The PostgreSQL types that the engine supports, each with its H2 counterpart. */
public enum PgType {
  BOOL(16, 1, "boolean", "BOOLEAN"),
  BYTEA(17, -1, "bytea", "VARBINARY"),
  NAME(19, 64, "name", "VARCHAR"),
  INT8(20, 8, "bigint", "BIGINT"),
  INT2(21, 2, "smallint", "SMALLINT"),
  INT4(23, 4, "integer", "INTEGER"),
  TEXT(25, -1, "text", "VARCHAR"),
  FLOAT4(700, 4, "real", "REAL"),
  FLOAT8(701, 8, "double precision", "DOUBLE PRECISION"),
  BPCHAR(1042, -1, "character", "CHAR(" + PgType.UNLIMITED_LENGTH + ")"),
  VARCHAR(1043, -1, "character varying", "VARCHAR(" + PgType.UNLIMITED_LENGTH + ")"),
  DATE(1082, 4, "date", "DATE"),
  TIME(1083, 8, "time", "TIME(6)"),
  TIMESTAMP(1114, 8, "timestamp", "TIMESTAMP(6)"),
  TIMESTAMPTZ(1184, 8, "timestamp with time zone", "TIMESTAMP(6) WITH TIME ZONE"),
  NUMERIC(1700, -1, "numeric", "NUMERIC(100000, " + PgType.UNLIMITED_SCALE + ")"),
  UUID(2950, 16, "uuid", "UUID");

  /** Marks a {@code varchar} or {@code bpchar} without a length. H2's larger maximum marks text. */
  public static final int UNLIMITED_LENGTH = 999_999_999;

  /** Marks a {@code numeric} without a scale. It is PostgreSQL's maximum. */
  public static final int UNLIMITED_SCALE = 16_383;

  private static final PgType[] ALL = values();

  private final int oid;
  private final int length;
  private final String sqlName;
  private final String h2Name;

  PgType(int oid, int length, String sqlName, String h2Name) {
    this.oid = oid;
    this.length = length;
    this.sqlName = sqlName;
    this.h2Name = h2Name;
  }

  public static PgType ofOid(int oid) {
    for (PgType type : ALL) {
      if (type.oid == oid && type != NAME) {
        return type;
      }
    }
    throw Refusals.create("parameters of the type with OID " + oid);
  }

  /** Maps an H2 type. Every variable-length string is {@link #TEXT}. */
  public static PgType of(TypeInfo type) {
    return switch (type.getValueType()) {
      case Value.BOOLEAN -> BOOL;
      case Value.VARBINARY -> BYTEA;
      case Value.BIGINT -> INT8;
      case Value.SMALLINT -> INT2;
      case Value.INTEGER -> INT4;
      case Value.VARCHAR, Value.NULL, Value.UNKNOWN -> TEXT;
      case Value.REAL -> FLOAT4;
      // H2 sums double precision values as DECFLOAT.
      case Value.DOUBLE, Value.DECFLOAT -> FLOAT8;
      case Value.CHAR -> BPCHAR;
      case Value.DATE -> DATE;
      case Value.TIME -> TIME;
      case Value.TIMESTAMP -> TIMESTAMP;
      case Value.TIMESTAMP_TZ -> TIMESTAMPTZ;
      case Value.NUMERIC -> NUMERIC;
      case Value.UUID -> UUID;
      default ->
          throw Refusals.create(
              "values of type " + Value.getTypeName(type.getValueType()).toLowerCase(Locale.ROOT));
    };
  }

  public int getOid() {
    return oid;
  }

  /** The size of a value, or -1 if it varies. */
  public int getLength() {
    return length;
  }

  public String getSqlName() {
    return sqlName;
  }

  /** The H2 type without modifiers. */
  public String getH2Name() {
    return h2Name;
  }
}
