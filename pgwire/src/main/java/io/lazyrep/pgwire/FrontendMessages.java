package io.lazyrep.pgwire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;

/** Writes the messages that a client sends. */
public final class FrontendMessages {
  public static final int PROTOCOL_VERSION_3 = 3 << 16;
  public static final int CANCEL_REQUEST_CODE = 80877102;
  public static final int SSL_REQUEST_CODE = 80877103;
  public static final int GSS_REQUEST_CODE = 80877104;

  private FrontendMessages() {}

  public static void writeStartup(ByteBuf output, Map<String, String> parameters) {
    int lengthIndex = output.writerIndex();
    output.writeInt(0).writeInt(PROTOCOL_VERSION_3);
    parameters.forEach(
        (name, value) -> {
          WireFormat.writeString(output, name);
          WireFormat.writeString(output, value);
        });
    output.writeByte(0);
    WireFormat.endMessage(output, lengthIndex);
  }

  public static void writeCancelRequest(ByteBuf output, int processId, int secretKey) {
    output
        .writeInt(4 * Integer.BYTES)
        .writeInt(CANCEL_REQUEST_CODE)
        .writeInt(processId)
        .writeInt(secretKey);
  }

  public static void writeQuery(ByteBuf output, String text) {
    WireFormat.writeStringMessage(output, 'Q', text);
  }

  public static void writeParse(
      ByteBuf output, String name, String text, List<Integer> parameterTypes) {
    int lengthIndex = WireFormat.beginMessage(output, 'P');
    WireFormat.writeString(output, name);
    WireFormat.writeString(output, text);
    output.writeShort(parameterTypes.size());
    parameterTypes.forEach(output::writeInt);
    WireFormat.endMessage(output, lengthIndex);
  }

  /** {@code arguments} is an encoded {@link BindArguments}. */
  public static void writeBind(
      ByteBuf output, String portal, String statementName, byte[] arguments) {
    int lengthIndex = WireFormat.beginMessage(output, 'B');
    WireFormat.writeString(output, portal);
    WireFormat.writeString(output, statementName);
    output.writeBytes(arguments);
    WireFormat.endMessage(output, lengthIndex);
  }

  /** {@code target} is {@code S} for a statement or {@code P} for a portal. */
  public static void writeDescribe(ByteBuf output, char target, String name) {
    WireFormat.writeStringMessage(output, 'D', target + name);
  }

  /** {@code target} is {@code S} for a statement or {@code P} for a portal. */
  public static void writeClose(ByteBuf output, char target, String name) {
    WireFormat.writeStringMessage(output, 'C', target + name);
  }

  public static void writeExecute(ByteBuf output, String portal, int maxRows) {
    int lengthIndex = WireFormat.beginMessage(output, 'E');
    WireFormat.writeString(output, portal);
    output.writeInt(maxRows);
    WireFormat.endMessage(output, lengthIndex);
  }

  public static void writeSync(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, 'S');
  }

  public static void writeFlush(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, 'H');
  }

  public static void writeCopyDone(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, 'c');
  }

  public static void writeCopyFail(ByteBuf output, String message) {
    WireFormat.writeStringMessage(output, 'f', message);
  }
}
