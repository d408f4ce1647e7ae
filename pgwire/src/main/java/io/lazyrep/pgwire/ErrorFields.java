package io.lazyrep.pgwire;

import io.lazyrep.core.SqlError;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of an ErrorResponse or a NoticeResponse, by their one-letter codes. */
public record ErrorFields(Map<Character, String> fields) {
  /**
   * Converts an error, whose texts are encoded as UTF-8.
   *
   * @param severity {@code FATAL}, {@code ERROR}, {@code WARNING} or {@code NOTICE}
   */
  public static ErrorFields of(String severity, SqlError error) {
    Map<Character, String> fields = new LinkedHashMap<>();
    fields.put('S', severity);
    fields.put('V', severity);
    fields.put('C', error.sqlState());
    fields.put('M', WireFormat.encodeUtf8(error.message()));
    if (error.detail() != null) {
      fields.put('D', WireFormat.encodeUtf8(error.detail()));
    }
    if (error.hint() != null) {
      fields.put('H', WireFormat.encodeUtf8(error.hint()));
    }
    if (error.equals(SqlError.RESULT_TYPE_CHANGED)) {
      // Drivers recognize this error by its routine, and then prepare the statement again.
      fields.put('R', "RevalidateCachedQuery");
    }
    return new ErrorFields(fields);
  }

  /** Reads the body of a message, which follows its header. */
  public static ErrorFields read(ByteBuf body) {
    Map<Character, String> fields = new LinkedHashMap<>();
    for (byte code = body.readByte(); code != 0; code = body.readByte()) {
      fields.put((char) code, WireFormat.readString(body));
    }
    return new ErrorFields(fields);
  }

  /** Writes a whole message of {@code type} {@code E} or {@code N}. */
  public void write(ByteBuf output, char type) {
    int lengthIndex = WireFormat.beginMessage(output, type);
    fields.forEach(
        (code, value) -> WireFormat.writeString(output.writeByte(code), value.replace('\0', ' ')));
    output.writeByte(0);
    WireFormat.endMessage(output, lengthIndex);
  }

  public String getSeverity() {
    return fields.getOrDefault('V', "");
  }

  public String getSqlState() {
    return fields.getOrDefault('C', "XX000");
  }

  public String getMessage() {
    return fields.getOrDefault('M', "");
  }

  public SqlError toSqlError() {
    return new SqlError(
        getSqlState(), WireFormat.decodeUtf8(getMessage()), decodeField('D'), decodeField('H'));
  }

  private @Nullable String decodeField(char code) {
    String value = fields.get(code);
    return value == null ? null : WireFormat.decodeUtf8(value);
  }
}
