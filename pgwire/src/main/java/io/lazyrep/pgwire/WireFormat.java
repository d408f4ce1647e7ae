package io.lazyrep.pgwire;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The framing and primitive types of protocol version 3. Every string in this package holds one
 * char for each byte (ISO 8859-1), whatever the client encoding.
 */
public final class WireFormat {
  /** The type byte and the length. */
  public static final int HEADER_BYTES = 5;

  private WireFormat() {}

  /** Writes a message header, and returns the index to pass to {@link #endMessage}. */
  public static int beginMessage(ByteBuf output, char type) {
    output.writeByte(type).writeInt(0);
    return output.writerIndex() - Integer.BYTES;
  }

  public static void endMessage(ByteBuf output, int lengthIndex) {
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }

  public static void writeEmptyMessage(ByteBuf output, char type) {
    output.writeByte(type).writeInt(Integer.BYTES);
  }

  /** Writes a message whose body is a series of null-terminated strings. */
  public static void writeStringMessage(ByteBuf output, char type, String... values) {
    int lengthIndex = beginMessage(output, type);
    for (String value : values) {
      writeString(output, value);
    }
    endMessage(output, lengthIndex);
  }

  public static void writeCopyData(ByteBuf output, byte[] data) {
    output.writeByte('d').writeInt(Integer.BYTES + data.length).writeBytes(data);
  }

  public static void writeString(ByteBuf output, String value) {
    output.writeBytes(value.getBytes(StandardCharsets.ISO_8859_1)).writeByte(0);
  }

  /** Reads a null-terminated string, or throws 08P01. */
  public static String readString(ByteBuf input) {
    int length = input.bytesBefore((byte) 0);
    if (length < 0) {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "invalid string in message");
    }
    String value = input.toString(input.readerIndex(), length, StandardCharsets.ISO_8859_1);
    input.skipBytes(length + 1);
    return value;
  }

  /** Writes a 16-bit count and each value with its length, where null is SQL NULL. */
  public static void writeValues(ByteBuf output, List<byte @Nullable []> values) {
    output.writeShort(values.size());
    for (byte[] value : values) {
      if (value == null) {
        output.writeInt(-1);
      } else {
        output.writeInt(value.length).writeBytes(value);
      }
    }
  }

  /** Reads what {@link #writeValues} wrote, such as the body of a DataRow. */
  public static List<byte @Nullable []> readValues(ByteBuf input) {
    int count = input.readUnsignedShort();
    List<byte @Nullable []> values = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      int length = readValueLength(input);
      values.add(length < 0 ? null : ByteBufUtil.getBytes(input.readSlice(length)));
    }
    return values;
  }

  /** Returns -1 for SQL NULL. Throws 08P01 unless {@code input} has the whole value. */
  static int readValueLength(ByteBuf input) {
    int length = input.readInt();
    if (length < -1 || length > input.readableBytes()) {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "invalid value length " + length);
    }
    return length;
  }

  /** Returns the bytes that {@code writer} writes. */
  public static byte[] toBytes(Consumer<ByteBuf> writer) {
    ByteBuf output = Unpooled.buffer(64);
    writer.accept(output);
    return ByteBufUtil.getBytes(output);
  }

  /** Converts text to one char for each of its UTF-8 bytes. */
  public static String encodeUtf8(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }

  /** The inverse of {@link #encodeUtf8}. */
  public static String decodeUtf8(String bytes) {
    return new String(bytes.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
  }

  /** Throws 08P01 if a message has bytes after its last field. */
  public static void requireEnd(ByteBuf body) {
    if (body.isReadable()) {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "invalid message format");
    }
  }

  /** Returns the length of {@code messages} without a final CommandComplete. */
  public static int getLengthBeforeCommandComplete(byte[] messages) {
    ByteBuffer buffer = ByteBuffer.wrap(messages);
    int start = 0;
    for (int next = 0; next < messages.length; next += 1 + buffer.getInt(next + 1)) {
      start = next;
    }
    return messages.length > 0 && messages[start] == 'C' ? start : messages.length;
  }
}
