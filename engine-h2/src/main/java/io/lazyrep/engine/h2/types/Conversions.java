package io.lazyrep.engine.h2.types;

import io.lazyrep.core.SqlErrorException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.function.Supplier;
import org.h2.engine.SessionLocal;
import org.h2.util.DateTimeUtils;
import org.h2.util.JSR310Utils;
import org.h2.value.DataType;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueChar;
import org.h2.value.ValueNull;
import org.h2.value.ValueNumeric;
import org.h2.value.ValueTime;
import org.h2.value.ValueTimestamp;
import org.h2.value.ValueTimestampTimeZone;
import org.h2.value.ValueVarchar;

/** The conversions between types in which PostgreSQL differs from H2. */
public final class Conversions {
  private Conversions() {}

  /** Whether H2's own cast from {@code source} to {@code target} gives PostgreSQL's result. */
  public static boolean isSameInH2(TypeInfo source, TypeInfo target) {
    int from = source.getValueType();
    int to = target.getValueType();
    if (from == Value.NULL) {
      return true;
    } else if (to == Value.NUMERIC) {
      return target.getScale() == PgType.UNLIMITED_SCALE && !isFloat(from);
    } else if (hasLengthLimit(target)) {
      return false;
    } else if (from == to || from == Value.UNKNOWN) {
      return true;
    } else if (DataType.isCharacterStringType(to)) {
      return hasSameTextInH2(source);
    } else if (DataType.isCharacterStringType(from)) {
      return isInteger(to) || to == Value.UUID;
    }
    return !(isFloat(from) && isInteger(to)) && to != Value.TIMESTAMP_TZ;
  }

  public static boolean hasSameTextInH2(TypeInfo type) {
    return switch (type.getValueType()) {
      case Value.NULL,
          Value.UNKNOWN,
          Value.VARCHAR,
          Value.CHAR,
          Value.SMALLINT,
          Value.INTEGER,
          Value.BIGINT,
          Value.NUMERIC,
          Value.DATE,
          Value.TIME,
          Value.TIMESTAMP,
          Value.UUID ->
          true;
      default -> false;
    };
  }

  public static boolean isFloat(int valueType) {
    return valueType == Value.REAL || valueType == Value.DOUBLE || valueType == Value.DECFLOAT;
  }

  public static boolean isInteger(int valueType) {
    return valueType == Value.SMALLINT || valueType == Value.INTEGER || valueType == Value.BIGINT;
  }

  /** H2 counts a length in UTF-16 code units, and would cut a character in two. */
  public static Value castValue(Value value, TypeInfo target, SessionLocal session) {
    Value prepared = prepareValue(value, target, session);
    if (!hasLengthLimit(target) || prepared instanceof ValueNull) {
      return prepared.castTo(target, session);
    }
    String text = prepared.getString();
    long length = Math.min(text.codePointCount(0, text.length()), target.getPrecision());
    String prefix = text.substring(0, text.offsetByCodePoints(0, (int) length));
    return target.getValueType() == Value.CHAR
        ? ValueChar.get(TextInput.stripTrailingSpaces(prefix))
        : ValueVarchar.get(prefix);
  }

  /** Does the part of an assignment to a column that H2 would do differently. */
  public static Value prepareAssignment(Value value, TypeInfo target, SessionLocal session) {
    Value prepared = prepareValue(value, target, session);
    if (hasLengthLimit(target)
        && !(prepared instanceof ValueNull)
        && prepared.getString().length() > target.getPrecision()) {
      String text = TextInput.stripTrailingSpaces(prepared.getString());
      if (text.codePointCount(0, text.length()) <= target.getPrecision()) {
        if (text.length() > target.getPrecision()) {
          throw Refusals.create(
              "this string, which exceeds the length "
                  + target.getPrecision()
                  + " in UTF-16 code units only",
              "Use the type text.");
        }
        return ValueVarchar.get(prepared.getString().substring(0, (int) target.getPrecision()));
      }
    }
    return prepared;
  }

  private static boolean hasLengthLimit(TypeInfo type) {
    return DataType.isCharacterStringType(type.getValueType())
        && type.getPrecision() < PgType.UNLIMITED_LENGTH;
  }

  private static Value prepareValue(Value value, TypeInfo target, SessionLocal session) {
    int from = value.getValueType();
    int to = target.getValueType();
    if (from == to && needsRangeCheck(target)) {
      checkRounding(value, target);
    }
    if (from == Value.NULL || (from == to && to != Value.NUMERIC && to != Value.TIMESTAMP_TZ)) {
      return value;
    }
    Supplier<ZoneId> zone = () -> ZoneId.of(session.currentTimeZone().getId());
    if (DataType.isCharacterStringType(to)) {
      return from == Value.BOOLEAN
          ? ValueVarchar.get(Boolean.toString(value.getBoolean()))
          : ValueVarchar.get(TextOutput.formatValue(value, PgType.of(value.getType()), zone));
    }
    Value result =
        DataType.isCharacterStringType(from)
            ? TextInput.parseValue(value.getString(), PgType.of(target), zone)
            : value;
    if (needsRangeCheck(target)) {
      checkRounding(result, target);
    }
    if (to == Value.NUMERIC) {
      return toNumeric(result, target);
    } else if (to == Value.TIMESTAMP_TZ) {
      // Stored in UTC, so that calendar arithmetic does not depend on the writer's zone.
      return JSR310Utils.instantToValue(JSR310Utils.valueToInstant(result, session));
    }
    return isFloat(from) && isInteger(to) ? roundToInteger(value.getDouble(), target) : result;
  }

  /** H2 converts NaN to 0 and 2^63 to the largest bigint. It does check the narrower types. */
  private static Value roundToInteger(double number, TypeInfo target) {
    if (Double.isNaN(number) || number < -0x1p63 || number >= 0x1p63) {
      throw createRangeError(target);
    }
    return ValueBigint.get((long) Math.rint(number));
  }

  private static SqlErrorException createRangeError(TypeInfo target) {
    return new SqlErrorException(
        "22003", "value out of range for type " + TypeCategory.formatType(target));
  }

  /**
   * Whether H2 converts some values to {@code target} that PostgreSQL rejects or rounds otherwise.
   */
  public static boolean needsRangeCheck(TypeInfo target) {
    return isFloat(target.getValueType())
        || (DataType.isDateTimeType(target.getValueType())
            && target.getValueType() != Value.DATE
            && target.getScale() < 6);
  }

  private static void checkRounding(Value value, TypeInfo target) {
    if (isFloat(target.getValueType())) {
      double number = target.getValueType() == Value.REAL ? value.getFloat() : value.getDouble();
      boolean isFinite = !isFloat(value.getValueType()) || Double.isFinite(value.getDouble());
      if ((Double.isInfinite(number) && isFinite) || (number == 0 && value.getSignum() != 0)) {
        throw createRangeError(target);
      }
    } else if (value.getValueType() != Value.DATE) {
      long[] dateAndTime =
          value instanceof ValueTime time
              ? new long[] {0, time.getNanos()}
              : value instanceof ValueTimestamp local
                  ? new long[] {local.getDateValue(), local.getTimeNanos()}
                  : new long[] {
                    ((ValueTimestampTimeZone) value).getDateValue(),
                    ((ValueTimestampTimeZone) value).getTimeNanos()
                  };
      long unitNanos = (long) Math.pow(10, 9 - target.getScale());
      // PostgreSQL has the time 24:00, and rounds a tie away from the year 2000.
      if (target.getValueType() == Value.TIME
          ? dateAndTime[1] + unitNanos / 2 >= DateTimeUtils.NANOS_PER_DAY
          : dateAndTime[1] % unitNanos == unitNanos / 2
              && DateTimeUtils.yearFromDateValue(dateAndTime[0]) < 2000) {
        throw Refusals.create(
            "rounding " + value.getString() + " to " + target.getScale() + " decimal places");
      }
    }
  }

  private static Value toNumeric(Value value, TypeInfo target) {
    BigDecimal number;
    if (isFloat(value.getValueType())) {
      if (!Double.isFinite(value.getDouble())) {
        throw Refusals.create("the numeric values NaN and Infinity");
      }
      int digitCount = value.getValueType() == Value.REAL ? 6 : 15;
      number =
          new BigDecimal(value.getDouble()).round(new MathContext(digitCount)).stripTrailingZeros();
    } else {
      number = value.getBigDecimal();
    }
    if (target.getScale() != PgType.UNLIMITED_SCALE) {
      number = number.setScale(target.getScale(), RoundingMode.HALF_UP);
      if (number.signum() != 0 && number.precision() > target.getPrecision()) {
        throw new SqlErrorException("22003", "numeric field overflow");
      }
    }
    return ValueNumeric.getAnyScale(number);
  }
}
