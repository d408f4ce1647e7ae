package io.lazyrep.engine.h2.storage;

import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.h2.util.DateTimeUtils;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueBoolean;
import org.h2.value.ValueChar;
import org.h2.value.ValueDate;
import org.h2.value.ValueDouble;
import org.h2.value.ValueInteger;
import org.h2.value.ValueNull;
import org.h2.value.ValueNumeric;
import org.h2.value.ValueReal;
import org.h2.value.ValueSmallint;
import org.h2.value.ValueTime;
import org.h2.value.ValueTimestamp;
import org.h2.value.ValueTimestampTimeZone;
import org.h2.value.ValueUuid;
import org.h2.value.ValueVarbinary;
import org.h2.value.ValueVarchar;

/** The stored form of values, in writesets and in checkpoints: a tag byte and the content. */
public final class ValueCodec {
  private static final int NULL = 0;
  private static final int BOOLEAN = 1;
  private static final int SMALLINT = 2;
  private static final int INTEGER = 3;
  private static final int BIGINT = 4;
  private static final int NUMERIC = 5;
  private static final int REAL = 6;
  private static final int DOUBLE = 7;
  private static final int VARCHAR = 8;
  private static final int CHAR = 9;
  private static final int BYTES = 10;
  private static final int DATE = 11;
  private static final int TIME = 12;
  private static final int TIMESTAMP = 13;
  private static final int TIMESTAMP_TZ = 14;
  private static final int UUID = 15;

  private static final Set<Integer> STORABLE_TYPES =
      Set.of(
          Value.BOOLEAN,
          Value.SMALLINT,
          Value.INTEGER,
          Value.BIGINT,
          Value.NUMERIC,
          Value.REAL,
          Value.DOUBLE,
          Value.VARCHAR,
          Value.CHAR,
          Value.VARBINARY,
          Value.DATE,
          Value.TIME,
          Value.TIMESTAMP,
          Value.TIMESTAMP_TZ,
          Value.UUID);

  private ValueCodec() {}

  static boolean isStorable(TypeInfo type) {
    return STORABLE_TYPES.contains(type.getValueType());
  }

  static void writeRow(ByteBuf output, Value[] row) {
    for (Value value : row) {
      writeValue(output, value);
    }
  }

  static Value[] readRow(ByteBuf input, int rowLength) {
    Value[] row = new Value[rowLength];
    for (int i = 0; i < rowLength; i++) {
      row[i] = readValue(input);
    }
    return row;
  }

  /** Writes the same bytes for values of one column exactly when an index calls them equal. */
  static void writeCanonicalValue(ByteBuf output, Value value) {
    if (value instanceof ValueNumeric) {
      writeValue(output, ValueNumeric.getAnyScale(value.getBigDecimal().stripTrailingZeros()));
    } else if (value instanceof ValueTimestampTimeZone timestamp) {
      output.writeLong(
          DateTimeUtils.getEpochSeconds(
              timestamp.getDateValue(),
              timestamp.getTimeNanos(),
              timestamp.getTimeZoneOffsetSeconds()));
      output.writeLong(timestamp.getTimeNanos() % DateTimeUtils.NANOS_PER_SECOND);
    } else {
      writeValue(output, value);
    }
  }

  static void writeValue(ByteBuf output, Value value) {
    switch (value.getValueType()) {
      case Value.NULL -> output.writeByte(NULL);
      case Value.BOOLEAN -> output.writeByte(BOOLEAN).writeBoolean(value.getBoolean());
      case Value.SMALLINT -> output.writeByte(SMALLINT).writeShort(value.getShort());
      case Value.INTEGER -> output.writeByte(INTEGER).writeInt(value.getInt());
      case Value.BIGINT -> output.writeByte(BIGINT).writeLong(value.getLong());
      case Value.NUMERIC -> {
        BigDecimal number = value.getBigDecimal();
        output.writeByte(NUMERIC).writeInt(number.scale());
        writeBytes(output, number.unscaledValue().toByteArray());
      }
      case Value.REAL -> output.writeByte(REAL).writeInt(Float.floatToIntBits(value.getFloat()));
      case Value.DOUBLE ->
          output.writeByte(DOUBLE).writeLong(Double.doubleToLongBits(value.getDouble()));
      case Value.VARCHAR -> writeString(output.writeByte(VARCHAR), value.getString());
      case Value.CHAR -> writeString(output.writeByte(CHAR), value.getString());
      case Value.VARBINARY -> writeBytes(output.writeByte(BYTES), value.getBytesNoCopy());
      case Value.DATE -> output.writeByte(DATE).writeLong(((ValueDate) value).getDateValue());
      case Value.TIME -> output.writeByte(TIME).writeLong(((ValueTime) value).getNanos());
      case Value.TIMESTAMP -> {
        ValueTimestamp timestamp = (ValueTimestamp) value;
        output.writeByte(TIMESTAMP).writeLong(timestamp.getDateValue());
        output.writeLong(timestamp.getTimeNanos());
      }
      case Value.TIMESTAMP_TZ -> {
        ValueTimestampTimeZone timestamp = (ValueTimestampTimeZone) value;
        output.writeByte(TIMESTAMP_TZ).writeLong(timestamp.getDateValue());
        output.writeLong(timestamp.getTimeNanos()).writeInt(timestamp.getTimeZoneOffsetSeconds());
      }
      case Value.UUID -> {
        ValueUuid uuid = (ValueUuid) value;
        output.writeByte(UUID).writeLong(uuid.getHigh()).writeLong(uuid.getLow());
      }
      default -> throw new IllegalArgumentException("unstorable value type " + value.getType());
    }
  }

  static Value readValue(ByteBuf input) {
    int tag = input.readByte();
    return switch (tag) {
      case NULL -> ValueNull.INSTANCE;
      case BOOLEAN -> ValueBoolean.get(input.readBoolean());
      case SMALLINT -> ValueSmallint.get(input.readShort());
      case INTEGER -> ValueInteger.get(input.readInt());
      case BIGINT -> ValueBigint.get(input.readLong());
      case NUMERIC -> {
        int scale = input.readInt();
        yield ValueNumeric.get(new BigDecimal(new BigInteger(readBytes(input)), scale));
      }
      case REAL -> ValueReal.get(input.readFloat());
      case DOUBLE -> ValueDouble.get(input.readDouble());
      case VARCHAR -> ValueVarchar.get(readString(input));
      case CHAR -> ValueChar.get(readString(input));
      case BYTES -> ValueVarbinary.getNoCopy(readBytes(input));
      case DATE -> ValueDate.fromDateValue(input.readLong());
      case TIME -> ValueTime.fromNanos(input.readLong());
      case TIMESTAMP -> ValueTimestamp.fromDateValueAndNanos(input.readLong(), input.readLong());
      case TIMESTAMP_TZ ->
          ValueTimestampTimeZone.fromDateValueAndNanos(
              input.readLong(), input.readLong(), input.readInt());
      case UUID -> ValueUuid.get(input.readLong(), input.readLong());
      default -> throw new IllegalArgumentException("unknown value tag " + tag);
    };
  }

  static void writeString(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(StandardCharsets.UTF_8));
  }

  static String readString(ByteBuf input) {
    return input.readCharSequence(readLength(input), StandardCharsets.UTF_8).toString();
  }

  /** The length takes one byte, or the byte 255 and four more. */
  private static void writeBytes(ByteBuf output, byte[] bytes) {
    if (bytes.length < 255) {
      output.writeByte(bytes.length);
    } else {
      output.writeByte(255).writeInt(bytes.length);
    }
    output.writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readLength(input)];
    input.readBytes(bytes);
    return bytes;
  }

  private static int readLength(ByteBuf input) {
    int length = input.readUnsignedByte();
    return length < 255 ? length : input.readInt();
  }
}
