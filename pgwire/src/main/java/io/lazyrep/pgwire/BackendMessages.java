package io.lazyrep.pgwire;

import io.lazyrep.core.SqlError;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the messages that a server sends. */
public final class BackendMessages {
  private BackendMessages() {}

  /** Writes an Authentication message: 0 is success, and 10 to 12 are the steps of SASL. */
  public static void writeAuthentication(ByteBuf output, int code, byte[] data) {
    output.writeByte('R').writeInt(2 * Integer.BYTES + data.length).writeInt(code).writeBytes(data);
  }

  public static void writeBackendKeyData(ByteBuf output, int processId, int secretKey) {
    output.writeByte('K').writeInt(3 * Integer.BYTES).writeInt(processId).writeInt(secretKey);
  }

  public static void writeParameterStatus(ByteBuf output, String name, String value) {
    WireFormat.writeStringMessage(output, 'S', name, value);
  }

  /** {@code status} is {@code I} (idle), {@code T} (in a transaction) or {@code E} (failed). */
  public static void writeReadyForQuery(ByteBuf output, char status) {
    output.writeByte('Z').writeInt(Integer.BYTES + 1).writeByte(status);
  }

  public static void writeParseComplete(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, '1');
  }

  public static void writeBindComplete(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, '2');
  }

  public static void writeCloseComplete(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, '3');
  }

  public static void writeNoData(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, 'n');
  }

  public static void writePortalSuspended(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, 's');
  }

  public static void writeEmptyQueryResponse(ByteBuf output) {
    WireFormat.writeEmptyMessage(output, 'I');
  }

  public static void writeCommandComplete(ByteBuf output, String tag) {
    WireFormat.writeStringMessage(output, 'C', tag);
  }

  public static void writeParameterDescription(ByteBuf output, List<Integer> typeOids) {
    int lengthIndex = WireFormat.beginMessage(output, 't');
    output.writeShort(typeOids.size());
    typeOids.forEach(output::writeInt);
    WireFormat.endMessage(output, lengthIndex);
  }

  public static void writeRowDescription(ByteBuf output, List<FieldDescription> fields) {
    int lengthIndex = WireFormat.beginMessage(output, 'T');
    output.writeShort(fields.size());
    for (FieldDescription field : fields) {
      WireFormat.writeString(output, field.name());
      output.writeInt(0).writeShort(0).writeInt(field.typeOid()).writeShort(field.typeLength());
      output.writeInt(field.typeModifier()).writeShort(field.isBinary() ? 1 : 0);
    }
    WireFormat.endMessage(output, lengthIndex);
  }

  public static void writeDataRow(ByteBuf output, List<byte @Nullable []> values) {
    int lengthIndex = WireFormat.beginMessage(output, 'D');
    WireFormat.writeValues(output, values);
    WireFormat.endMessage(output, lengthIndex);
  }

  public static void writeNotification(
      ByteBuf output, int processId, String channel, String payload) {
    int lengthIndex = WireFormat.beginMessage(output, 'A');
    output.writeInt(processId);
    WireFormat.writeString(output, channel);
    WireFormat.writeString(output, payload);
    WireFormat.endMessage(output, lengthIndex);
  }

  public static void writeError(ByteBuf output, SqlError error) {
    ErrorFields.of("ERROR", error).write(output, 'E');
  }

  public static void writeFatal(ByteBuf output, SqlError error) {
    ErrorFields.of("FATAL", error).write(output, 'E');
  }

  public static void writeWarning(ByteBuf output, SqlError warning) {
    ErrorFields.of("WARNING", warning).write(output, 'N');
  }

  /** Names the newest supported protocol version and the protocol options that were ignored. */
  public static void writeNegotiateProtocolVersion(
      ByteBuf output, int protocolVersion, List<String> ignoredOptions) {
    int lengthIndex = WireFormat.beginMessage(output, 'v');
    output.writeInt(protocolVersion).writeInt(ignoredOptions.size());
    ignoredOptions.forEach(option -> WireFormat.writeString(output, option));
    WireFormat.endMessage(output, lengthIndex);
  }
}
