package io.lazyrep.engine.postgres.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one row, indexed from 0. The typed getters read the binary format. Text is in the
 * connection's {@code client_encoding}, so queries on client connections return it as bytea.
 */
public final class Row {
  private final byte[][] values;

  private Row(byte[][] values) {
    this.values = values;
  }

  /** Copies the columns of the DataRow {@code message}. */
  public static Row read(ByteBuf message) {
    int index = message.readerIndex() + 5;
    byte[][] values = new byte[message.getUnsignedShort(index)][];
    index += Short.BYTES;
    for (int column = 0; column < values.length; column++) {
      int length = message.getInt(index);
      index += Integer.BYTES;
      if (length >= 0) {
        values[column] = ByteBufUtil.getBytes(message, index, length);
        index += length;
      }
    }
    return new Row(values);
  }

  public int getColumnCount() {
    return values.length;
  }

  public boolean isNull(int column) {
    return values[column] == null;
  }

  public byte @Nullable [] getNullableBytes(int column) {
    return values[column];
  }

  public byte[] getBytes(int column) {
    byte[] value = values[column];
    if (value == null) {
      throw new IllegalStateException("column " + column + " is NULL");
    }
    return value;
  }

  public @Nullable String getNullableString(int column) {
    return isNull(column) ? null : getString(column);
  }

  /** Decodes a text, name, "char" or bytea column as UTF-8. */
  public String getString(int column) {
    return new String(getBytes(column), StandardCharsets.UTF_8);
  }

  public boolean getBoolean(int column) {
    return getBytes(column)[0] != 0;
  }

  /** Reads an int2, int4 or int8 column. Cast an oid to int8, because it is unsigned. */
  public long getLong(int column) {
    byte[] bytes = getBytes(column);
    long value = bytes[0];
    for (int index = 1; index < bytes.length; index++) {
      value = value << 8 | (bytes[index] & 0xff);
    }
    return value;
  }

  public int getInt(int column) {
    return Math.toIntExact(getLong(column));
  }
}
