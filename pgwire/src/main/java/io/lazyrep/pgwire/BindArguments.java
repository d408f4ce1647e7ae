package io.lazyrep.pgwire;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a Bind message after its two names. A null value is SQL NULL. */
public record BindArguments(
    List<Boolean> parameterFormats, List<byte @Nullable []> values, List<Boolean> resultFormats) {
  /** Throws 08P01 for malformed input. */
  public static BindArguments decode(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    try {
      BindArguments arguments =
          new BindArguments(readFormats(input), WireFormat.readValues(input), readFormats(input));
      int formatCount = arguments.parameterFormats.size();
      if (input.isReadable() || (formatCount > 1 && formatCount != arguments.values.size())) {
        throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "invalid Bind message format");
      }
      return arguments;
    } catch (IndexOutOfBoundsException exception) {
      throw createTruncationError();
    }
  }

  /**
   * Throws 08P01 unless the counts and lengths in {@code bytes} end exactly at its end. It copies
   * no value, and leaves the meaning of formats and values to the engine.
   */
  public static void checkStructure(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    try {
      input.skipBytes(Short.BYTES * input.readUnsignedShort());
      for (int count = input.readUnsignedShort(); count > 0; count--) {
        input.skipBytes(Math.max(0, WireFormat.readValueLength(input)));
      }
      input.skipBytes(Short.BYTES * input.readUnsignedShort());
    } catch (IndexOutOfBoundsException exception) {
      throw createTruncationError();
    }
    WireFormat.requireEnd(input);
  }

  private static SqlErrorException createTruncationError() {
    return new SqlErrorException(
        SqlError.PROTOCOL_VIOLATION, "insufficient data left in Bind message");
  }

  public byte[] encode() {
    return WireFormat.toBytes(
        output -> {
          writeFormats(output, parameterFormats);
          WireFormat.writeValues(output, values);
          writeFormats(output, resultFormats);
        });
  }

  public boolean isParameterBinary(int index) {
    return isBinary(parameterFormats, index);
  }

  public boolean isResultBinary(int index) {
    return isBinary(resultFormats, index);
  }

  /** No format means text, and a single one applies to every value. */
  private static boolean isBinary(List<Boolean> formats, int index) {
    if (formats.size() > 1 && index >= formats.size()) {
      throw new SqlErrorException(
          SqlError.PROTOCOL_VIOLATION, "Bind message has only " + formats.size() + " formats");
    }
    return !formats.isEmpty() && formats.get(formats.size() == 1 ? 0 : index);
  }

  private static List<Boolean> readFormats(ByteBuf input) {
    List<Boolean> formats = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      int code = input.readShort();
      if (code != 0 && code != 1) {
        throw new SqlErrorException("22023", "unsupported format code: " + code);
      }
      formats.add(code == 1);
    }
    return formats;
  }

  private static void writeFormats(ByteBuf output, List<Boolean> formats) {
    output.writeShort(formats.size());
    formats.forEach(isBinary -> output.writeShort(isBinary ? 1 : 0));
  }
}
