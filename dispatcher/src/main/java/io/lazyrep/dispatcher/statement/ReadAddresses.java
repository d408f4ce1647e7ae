package io.lazyrep.dispatcher.statement;

import io.lazyrep.sql.RowAddresses;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The {@code ctid} values that one transaction has shown to its client, which may pass them back.
 */
public final class ReadAddresses {
  /** An address on a further page is not recorded, and so is refused. */
  private static final int MAX_PAGE_COUNT = 1 << 14;

  /** Exceeds the rows of a page. */
  private static final int MAX_OFFSET = 2048;

  private static final int ADDRESS_BYTES = 6;
  private static final int ADDRESS_TYPE_ID = 27;
  private static final int ARRAY_TYPE_INDEX = 8;
  private static final int ARRAY_HEADER_BYTES = 20;

  private final Map<Long, BitSet> offsetsByPage = new HashMap<>(0);
  private boolean isRecording;

  /**
   * Throws 0A000 if {@code statement} can take a {@code ctid} from another transaction.
   *
   * @param arguments those of its Bind, or empty
   * @param startsBatch whether the results of all earlier statements have arrived
   */
  public void addStatement(ParsedStatement statement, byte[] arguments, boolean startsBatch) {
    RowAddressUse use = statement.rowAddressUse();
    if (use != RowAddressUse.NONE) {
      use.checkAllowed(
          !offsetsByPage.isEmpty(),
          containsLiterals(statement.statement().text())
              && containsValues(BoundValues.parse(arguments)));
      isRecording = true;
    } else if (startsBatch && statement.kind() != StatementKind.FETCH) {
      isRecording = false;
    }
  }

  /** Takes whole messages for the client. */
  public void addOutput(byte[] messages) {
    if (!isRecording) {
      return;
    }
    ByteBuffer input = ByteBuffer.wrap(messages);
    for (int start = 0; start < messages.length; ) {
      int end = start + 1 + input.getInt(start + 1);
      if (messages[start] == 'D') {
        // The type, the length and the column count precede the values.
        for (int index = start + 1 + Integer.BYTES + Short.BYTES; index < end; ) {
          int length = Math.max(0, input.getInt(index));
          index += Integer.BYTES;
          addValue(new String(messages, index, length, StandardCharsets.ISO_8859_1));
          index += length;
        }
      } else if (messages[start] == 'd') {
        addValue(new String(messages, start, end - start, StandardCharsets.ISO_8859_1));
      }
      start = end;
    }
  }

  private void addValue(String value) {
    for (long address : parseAddresses(value)) {
      long page = address >> Short.SIZE;
      int offset = (char) address;
      if (offset < MAX_OFFSET
          && (offsetsByPage.size() < MAX_PAGE_COUNT || offsetsByPage.containsKey(page))) {
        offsetsByPage.computeIfAbsent(page, key -> new BitSet()).set(offset);
      }
    }
  }

  private boolean containsLiterals(String text) {
    SqlLexer lexer = new SqlLexer(text);
    for (Token token = lexer.readToken(); token != null; token = lexer.readToken()) {
      if (token.type() == Token.Type.STRING && !containsValue(token.value())) {
        return false;
      }
    }
    return true;
  }

  private boolean containsValues(BoundValues values) {
    for (int index = 0; index < values.lengths().length; index++) {
      if (values.hasValue(index) && !containsValue(values.getText(index))) {
        return false;
      }
    }
    return true;
  }

  private boolean containsValue(String value) {
    for (long address : parseAddresses(value)) {
      BitSet offsets = offsetsByPage.get(address >> Short.SIZE);
      if (offsets == null || !offsets.get((char) address)) {
        return false;
      }
    }
    return true;
  }

  /** Reads a text, or the binary form of a {@code tid} or its array. No text has a zero byte. */
  private static long[] parseAddresses(String value) {
    if (value.indexOf('\0') < 0) {
      return RowAddresses.findAll(value).toArray();
    }
    ByteBuffer bytes = ByteBuffer.wrap(value.getBytes(StandardCharsets.ISO_8859_1));
    if (value.length() == ADDRESS_BYTES) {
      return new long[] {readAddress(bytes, 0)};
    }
    int elementBytes = Integer.BYTES + ADDRESS_BYTES;
    boolean isArray =
        value.length() > ARRAY_HEADER_BYTES && bytes.getInt(ARRAY_TYPE_INDEX) == ADDRESS_TYPE_ID;
    long[] addresses = new long[isArray ? (value.length() - ARRAY_HEADER_BYTES) / elementBytes : 0];
    for (int index = 0; index < addresses.length; index++) {
      addresses[index] =
          readAddress(bytes, ARRAY_HEADER_BYTES + index * elementBytes + Integer.BYTES);
    }
    return addresses;
  }

  private static long readAddress(ByteBuffer bytes, int index) {
    return Integer.toUnsignedLong(bytes.getInt(index)) << Short.SIZE
        | bytes.getChar(index + Integer.BYTES);
  }
}
