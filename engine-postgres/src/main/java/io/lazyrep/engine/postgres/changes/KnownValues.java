package io.lazyrep.engine.postgres.changes;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The binary values that PostgreSQL is known to receive unchanged. Its functions can compute values
 * that it does not accept as input, even of common types: {@code (-1)::"char"::char(1)} is invalid
 * UTF-8, and {@code timestamp(0)} can round beyond the last timestamp.
 */
public final class KnownValues {
  static final int BOOL = 16;
  static final int NAME = 19;
  static final int INT8 = 20;
  static final int INT2 = 21;
  static final int INT4 = 23;
  static final int TEXT = 25;
  static final int FLOAT4 = 700;
  static final int FLOAT8 = 701;
  static final int BPCHAR = 1042;
  static final int VARCHAR = 1043;
  static final int DATE = 1082;
  static final int TIMESTAMP = 1114;
  static final int TIMESTAMPTZ = 1184;
  static final int NUMERIC = 1700;
  static final int UUID = 2950;
  static final int JSONB = 3802;

  /** The only types of a binary image that are not built in. */
  static final int ENUM = RowImage.FOREIGN_TYPE_OID;

  private static final int BYTEA = 17;
  private static final int OID = 26;
  private static final int MONEY = 790;
  private static final int MACADDR = 829;
  private static final int INET = 869;
  private static final int TIME = 1083;
  private static final int INTERVAL = 1186;

  private static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  /** Dates and timestamps count from the year 2000. This is about 5,000 years. */
  private static final long MAX_DAYS = 1_800_000;

  private static final int MAX_NUMERIC_BYTES = 512;

  /** The parser of JSON is recursive. */
  private static final int MAX_JSON_CONTAINERS = 1000;

  private KnownValues() {}

  /** False means only that the server must be asked. */
  public static boolean survivesRoundTrip(int typeOid, byte[] bytes, int offset, int length) {
    return switch (typeOid) {
      case BOOL, INT2, INT4, INT8, OID, FLOAT4, FLOAT8, MONEY, UUID, BYTEA, INET, MACADDR, ENUM ->
          true;
      case TEXT, VARCHAR, BPCHAR, NAME -> isValidText(bytes, offset, offset + length);
      case NUMERIC -> length <= MAX_NUMERIC_BYTES;
      case DATE -> isWithin(ByteBuffer.wrap(bytes).getInt(offset), MAX_DAYS);
      case TIME -> isWithin(ByteBuffer.wrap(bytes).getLong(offset), MICROSECONDS_PER_DAY);
      case TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          isWithin(ByteBuffer.wrap(bytes).getLong(offset), MAX_DAYS * MICROSECONDS_PER_DAY);
      case JSONB -> isPlainJson(bytes, offset + 1, offset + length);
      default -> false;
    };
  }

  /**
   * Whether the value is an interval that its column's precision can have produced, and that
   * overflows when a replica rounds it again. Only the extremes of {@code interval(4)} do.
   */
  public static boolean overflowsWhenRounded(int typeOid, byte[] bytes, int offset) {
    return typeOid == INTERVAL
        && Math.abs(ByteBuffer.wrap(bytes).getLong(offset)) == Long.MAX_VALUE / 100 * 100;
  }

  private static boolean isWithin(long value, long limit) {
    return value >= -limit && value <= limit;
  }

  /** The server prints a zero byte as a Unicode escape, which it rejects as input. */
  private static boolean isPlainJson(byte[] bytes, int start, int end) {
    int containerCount = 0;
    for (int index = start; index < end; index++) {
      if (bytes[index] == '[' || bytes[index] == '{') {
        containerCount++;
      } else if (bytes[index] == '\\' && bytes[index + 1] == 'u') {
        return false;
      }
    }
    return containerCount <= MAX_JSON_CONTAINERS && isValidText(bytes, start, end);
  }

  /** Whether the bytes are well-formed UTF-8 without a zero byte. */
  private static boolean isValidText(byte[] bytes, int start, int end) {
    boolean isAscii = true;
    for (int index = start; index < end; index++) {
      if (bytes[index] == 0) {
        return false;
      }
      isAscii &= bytes[index] > 0;
    }
    return isAscii
        || ByteBufUtil.isText(
            Unpooled.wrappedBuffer(bytes, start, end - start), StandardCharsets.UTF_8);
  }
}
