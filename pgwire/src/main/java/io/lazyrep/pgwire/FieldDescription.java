package io.lazyrep.pgwire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * One column of a RowDescription.
 *
 * @param typeLength the size of the type, or -1 if it varies
 * @param typeModifier such as the length of a {@code varchar} plus 4, or -1
 */
public record FieldDescription(
    String name, int typeOid, int typeLength, int typeModifier, boolean isBinary) {
  private static final int TEXT_OID = 25;
  private static final int COLUMN_ORIGIN_BYTES = Integer.BYTES + Short.BYTES;

  /** Reads a RowDescription with its header. A name has one char for each byte. */
  public static List<FieldDescription> readAll(ByteBuf message) {
    ByteBuf body = message.slice().skipBytes(WireFormat.HEADER_BYTES);
    List<FieldDescription> fields = new ArrayList<>();
    for (int count = body.readUnsignedShort(); count > 0; count--) {
      String name = WireFormat.readString(body);
      body.skipBytes(COLUMN_ORIGIN_BYTES);
      fields.add(
          new FieldDescription(
              name, body.readInt(), body.readShort(), body.readInt(), body.readShort() != 0));
    }
    return fields;
  }

  public static FieldDescription ofText(String name, boolean isBinary) {
    return new FieldDescription(name, TEXT_OID, -1, -1, isBinary);
  }
}
