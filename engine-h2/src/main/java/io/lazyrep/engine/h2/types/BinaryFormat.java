package io.lazyrep.engine.h2.types;

import io.lazyrep.core.SqlErrorException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.h2.util.JSR310Utils;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueBoolean;
import org.h2.value.ValueInteger;
import org.h2.value.ValueNumeric;
import org.h2.value.ValueSmallint;
import org.h2.value.ValueUuid;
import org.h2.value.ValueVarbinary;

/** PostgreSQL's binary format of values. */
public final class BinaryFormat {
  private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final BigInteger NUMERIC_BASE = BigInteger.valueOf(10_000);
  private static final int NUMERIC_NEGATIVE = 0x4000;

  private BinaryFormat() {}

  public static void writeValue(ByteBuf output, Value value, PgType type) {
    switch (type) {
      case BOOL -> output.writeBoolean(value.getBoolean());
      case BYTEA, UUID -> output.writeBytes(value.getBytesNoCopy());
      case INT2 -> output.writeShort(value.getShort());
      case INT4 -> output.writeInt(value.getInt());
      case INT8 -> output.writeLong(value.getLong());
      case NAME, TEXT, VARCHAR, BPCHAR -> ByteBufUtil.writeUtf8(output, value.getString());
      case FLOAT4 -> output.writeFloat(value.getFloat());
      case FLOAT8 -> output.writeDouble(value.getDouble());
      case NUMERIC -> writeNumeric(output, value.getBigDecimal());
      case DATE ->
          output.writeInt(
              (int)
                  ChronoUnit.DAYS.between(
                      EPOCH.toLocalDate(), JSR310Utils.valueToLocalDate(value, null)));
      case TIME -> output.writeLong(JSR310Utils.valueToLocalTime(value, null).toNanoOfDay() / 1000);
      case TIMESTAMP -> writeTimestamp(output, JSR310Utils.valueToLocalDateTime(value, null));
      case TIMESTAMPTZ ->
          writeTimestamp(
              output,
              LocalDateTime.ofInstant(JSR310Utils.valueToInstant(value, null), ZoneOffset.UTC));
    }
  }

  public static Value readValue(byte[] bytes, PgType type) {
    if (type.getLength() > 0 && bytes.length != type.getLength()) {
      throw createFormatError(type);
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return switch (type) {
      case BOOL -> ValueBoolean.get(bytes[0] != 0);
      case BYTEA -> ValueVarbinary.getNoCopy(bytes);
      case UUID -> ValueUuid.get(bytes);
      case INT2 -> ValueSmallint.get(input.getShort());
      case INT4 -> ValueInteger.get(input.getInt());
      case INT8 -> ValueBigint.get(input.getLong());
      case NAME, TEXT, VARCHAR, BPCHAR ->
          TextInput.parseValue(decodeText(bytes), type, () -> ZoneOffset.UTC);
      case FLOAT4 -> TextInput.createFloat(input.getFloat(), type);
      case FLOAT8 -> TextInput.createFloat(input.getDouble(), type);
      case NUMERIC -> readNumeric(input);
      case DATE ->
          JSR310Utils.localDateToValue(checkYear(EPOCH.plusDays(input.getInt())).toLocalDate());
      case TIME -> JSR310Utils.localTimeToValue(readTime(input));
      case TIMESTAMP -> JSR310Utils.localDateTimeToValue(readTimestamp(input));
      case TIMESTAMPTZ ->
          JSR310Utils.instantToValue(readTimestamp(input).toInstant(ZoneOffset.UTC));
    };
  }

  /** Decodes UTF-8, and throws 22021 for invalid bytes or a zero byte. */
  public static String decodeText(byte[] bytes) {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (text.indexOf('\0') >= 0) {
        throw new CharacterCodingException();
      }
      return text;
    } catch (CharacterCodingException exception) {
      throw new SqlErrorException("22021", "invalid byte sequence for encoding \"UTF8\"");
    }
  }

  private static void writeTimestamp(ByteBuf output, LocalDateTime timestamp) {
    output.writeLong(ChronoUnit.MICROS.between(EPOCH, timestamp));
  }

  private static LocalDateTime readTimestamp(ByteBuffer input) {
    return checkYear(EPOCH.plus(input.getLong(), ChronoUnit.MICROS));
  }

  private static LocalTime readTime(ByteBuffer input) {
    long microseconds = input.getLong();
    if (microseconds < 0 || microseconds >= TimeUnit.DAYS.toMicros(1)) {
      throw Refusals.create("times outside 00:00:00 to 23:59:59.999999");
    }
    return LocalTime.ofNanoOfDay(microseconds * 1000);
  }

  private static LocalDateTime checkYear(LocalDateTime timestamp) {
    if (timestamp.getYear() < 1 || timestamp.getYear() > 9999) {
      throw Refusals.create("dates outside the years 1 to 9999");
    }
    return timestamp;
  }

  /** The digit count, the weight of the first digit, the sign, the scale, and base-10000 digits. */
  private static void writeNumeric(ByteBuf output, BigDecimal number) {
    int scale = Math.max(number.scale(), 0);
    int fractionDigitCount = (scale + 3) / 4;
    BigInteger rest = number.abs().movePointRight(4 * fractionDigitCount).toBigIntegerExact();
    Deque<Integer> digits = new ArrayDeque<>();
    int weight = -fractionDigitCount - 1;
    for (; rest.signum() != 0; weight++) {
      BigInteger[] division = rest.divideAndRemainder(NUMERIC_BASE);
      if (!digits.isEmpty() || division[1].signum() != 0) {
        digits.addFirst(division[1].intValue());
      }
      rest = division[0];
    }
    output.writeShort(digits.size()).writeShort(digits.isEmpty() ? 0 : weight);
    output.writeShort(number.signum() < 0 ? NUMERIC_NEGATIVE : 0).writeShort(scale);
    digits.forEach(output::writeShort);
  }

  private static Value readNumeric(ByteBuffer input) {
    if (input.remaining() < 8 || input.remaining() != 8 + 2 * input.getShort(0)) {
      throw createFormatError(PgType.NUMERIC);
    }
    int digitCount = input.getShort();
    int weight = input.getShort();
    int sign = input.getShort();
    int scale = input.getShort() & PgType.UNLIMITED_SCALE;
    if (sign != 0 && sign != NUMERIC_NEGATIVE) {
      throw Refusals.create("the numeric values NaN and Infinity");
    }
    BigInteger digits = BigInteger.ZERO;
    while (input.hasRemaining()) {
      digits = digits.multiply(NUMERIC_BASE).add(BigInteger.valueOf(input.getShort()));
    }
    BigDecimal number =
        new BigDecimal(digits, 4 * (digitCount - 1 - weight)).setScale(scale, RoundingMode.DOWN);
    return ValueNumeric.get(sign == 0 ? number : number.negate());
  }

  private static SqlErrorException createFormatError(PgType type) {
    return new SqlErrorException(
        "22P03", "incorrect binary data format for type " + type.getSqlName());
  }
}
