package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.dispatcher.model.ReportedParameters;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Set;
import java.util.UUID;

/** Writes values as PostgreSQL's output functions do. */
final class TextFormat {
  private static final Set<String> UTC_ZONES = Set.of("UTC", "Etc/UTC", "GMT");
  private static final long POSTGRES_EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay() - POSTGRES_EPOCH_DAY;
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay() - POSTGRES_EPOCH_DAY;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  private static final BigInteger NUMERIC_BASE = BigInteger.valueOf(10_000);
  private static final int NUMERIC_POSITIVE = 0;
  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final int MAX_NUMERIC_DIGITS = 100;

  private TextFormat() {}

  /** Whether {@link #tryWrite} gives the text that a session with {@code parameters} gets. */
  static boolean isSupported(ValueType type, ReportedParameters parameters) {
    return switch (type) {
      case DATE, TIMESTAMP -> parameters.get("DateStyle").startsWith("ISO");
      case TIMESTAMPTZ ->
          isSupported(ValueType.TIMESTAMP, parameters)
              && UTC_ZONES.contains(parameters.get("TimeZone"));
      default -> type != ValueType.BINARY_ONLY;
    };
  }

  /** Writes a field that is not NULL. Returns false for a rare value, such as infinity. */
  static boolean tryWrite(RowBuffer output, ValueType type, Row row, int index) {
    byte[] bytes = row.getBytes();
    int offset = row.getOffset(index);
    int length = row.getLength(index);
    switch (type) {
      case BOOLEAN -> output.addInteger(row.getInteger(index) == 0 ? 'f' : 't', 1);
      case SMALLINT, INTEGER, BIGINT -> output.addDecimal(row.getInteger(index), 1);
      case TEXT, INCOMPARABLE_TEXT -> output.addBytes(bytes, offset, length);
      // The first byte is the version of the format.
      case JSONB -> output.addBytes(bytes, offset + 1, length - 1);
      case UUID -> {
        ByteBuffer value = ByteBuffer.wrap(bytes, offset, length);
        writeAscii(output, new UUID(value.getLong(), value.getLong()).toString());
      }
      case DATE -> {
        return tryWriteDate(output, row.getInteger(index));
      }
      case TIMESTAMP, TIMESTAMPTZ -> {
        return tryWriteTimestamp(output, row.getInteger(index), type == ValueType.TIMESTAMPTZ);
      }
      case NUMERIC -> {
        return tryWriteNumeric(output, ByteBuffer.wrap(bytes, offset, length));
      }
      case BINARY_ONLY -> {
        return false;
      }
    }
    return true;
  }

  private static boolean tryWriteDate(RowBuffer output, long day) {
    if (day < FIRST_DAY || day > LAST_DAY) {
      return false;
    }
    LocalDate date = LocalDate.ofEpochDay(POSTGRES_EPOCH_DAY + day);
    output.addDecimal(date.getYear(), 4);
    writePart(output, '-', date.getMonthValue());
    writePart(output, '-', date.getDayOfMonth());
    return true;
  }

  private static boolean tryWriteTimestamp(RowBuffer output, long micros, boolean hasZone) {
    if (!tryWriteDate(output, Math.floorDiv(micros, MICROS_PER_DAY))) {
      return false;
    }
    long second = Math.floorMod(micros, MICROS_PER_DAY) / MICROS_PER_SECOND;
    writePart(output, ' ', second / 3600);
    writePart(output, ':', second / 60 % 60);
    writePart(output, ':', second % 60);
    long fraction = Math.floorMod(micros, MICROS_PER_SECOND);
    if (fraction != 0) {
      output.addInteger('.', 1);
      output.addDecimal(fraction, 6);
      while (output.bytes[output.length - 1] == '0') {
        output.length--;
      }
    }
    if (hasZone) {
      writePart(output, '+', 0);
    }
    return true;
  }

  private static void writePart(RowBuffer output, char separator, long value) {
    output.addInteger(separator, 1);
    output.addDecimal(value, 2);
  }

  /** The binary form has a digit count, a weight, a sign, a scale and digits in base 10,000. */
  private static boolean tryWriteNumeric(RowBuffer output, ByteBuffer value) {
    int digitCount = value.getChar();
    int weight = value.getShort();
    int sign = value.getChar();
    int scale = value.getChar();
    if ((sign != NUMERIC_POSITIVE && sign != NUMERIC_NEGATIVE)
        || 4 * Math.abs(weight) + scale > MAX_NUMERIC_DIGITS) {
      return false;
    }
    BigInteger digits = BigInteger.ZERO;
    for (int index = 0; index < digitCount; index++) {
      digits = digits.multiply(NUMERIC_BASE).add(BigInteger.valueOf(value.getChar()));
    }
    BigDecimal number =
        new BigDecimal(
            sign == NUMERIC_NEGATIVE ? digits.negate() : digits, 4 * (digitCount - 1 - weight));
    if (number.stripTrailingZeros().scale() > scale) {
      return false;
    }
    writeAscii(output, number.setScale(scale).toPlainString());
    return true;
  }

  private static void writeAscii(RowBuffer output, String text) {
    output.addBytes(text.getBytes(StandardCharsets.US_ASCII));
  }
}
