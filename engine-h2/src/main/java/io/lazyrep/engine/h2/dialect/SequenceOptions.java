package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.SchemaDefinition;
import io.lazyrep.engine.h2.types.PgType;
import java.util.UUID;

/** Parses the options of a sequence or an identity column. */
final class SequenceOptions {
  private SequenceOptions() {}

  /** Defines a sequence with a new counter. {@code name} is qualified. */
  static SchemaDefinition.Sequence readSequence(
      DialectCursor cursor, ObjectName name, PgType defaultType, boolean isOwned) {
    PgType type = defaultType;
    long increment = 1;
    Long start = null;
    Long minimum = null;
    Long maximum = null;
    while (!cursor.isAtEnd()) {
      if (cursor.accept("as")) {
        type = TypeName.read(cursor).type();
      } else if (cursor.accept("increment", "by") || cursor.accept("increment")) {
        increment = cursor.readInteger();
      } else if (cursor.accept("start", "with") || cursor.accept("start")) {
        start = cursor.readInteger();
      } else if (cursor.accept("minvalue")) {
        minimum = cursor.readInteger();
      } else if (cursor.accept("maxvalue")) {
        maximum = cursor.readInteger();
      } else if (cursor.accept("cache")) {
        cursor.readInteger();
      } else if (!cursor.accept("no", "minvalue") && !cursor.accept("no", "maxvalue")) {
        cursor.expect("no", "cycle");
      }
    }
    long typeMaximum =
        switch (type) {
          case INT2 -> Short.MAX_VALUE;
          case INT4 -> Integer.MAX_VALUE;
          case INT8 -> Long.MAX_VALUE;
          default ->
              throw new SqlErrorException(
                  "22023", "sequence type must be smallint, integer, or bigint");
        };
    long lowest = minimum != null ? minimum : increment > 0 ? 1 : -typeMaximum - 1;
    long highest = maximum != null ? maximum : increment > 0 ? typeMaximum : -1;
    long first = start != null ? start : increment > 0 ? lowest : highest;
    if (increment == 0 || first < lowest || first > highest) {
      throw new SqlErrorException(
          "22023", "INCREMENT must not be zero, and START must be between MINVALUE and MAXVALUE");
    }
    return new SchemaDefinition.Sequence(
        name.toSql(), UUID.randomUUID().toString(), first, increment, lowest, highest, isOwned);
  }

  /** A new counter makes every replica discard its block. */
  static SchemaDefinition.Sequence restartAt(SchemaDefinition.Sequence old, long start) {
    if (start < old.minimum() || start > old.maximum()) {
      throw new SqlErrorException(
          "22023", "RESTART value " + start + " must be between MINVALUE and MAXVALUE");
    }
    return new SchemaDefinition.Sequence(
        old.name(),
        UUID.randomUUID().toString(),
        start,
        old.increment(),
        old.minimum(),
        old.maximum(),
        old.isOwned());
  }
}
