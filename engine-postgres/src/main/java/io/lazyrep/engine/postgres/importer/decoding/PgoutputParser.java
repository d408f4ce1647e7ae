package io.lazyrep.engine.postgres.importer.decoding;

import io.lazyrep.engine.postgres.catalog.TableName;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Parses version 1 of pgoutput's protocol, in which pg_recvlogical ends each message with LF. */
final class PgoutputParser {
  /** A message has a zero byte where pgoutput sends none. */
  static final class ZeroedBytesException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private static final SourceMessage IGNORED = new SourceMessage.Ignored();

  private final ByteBuffer input;

  private PgoutputParser(ByteBuffer input) {
    this.input = input;
  }

  /** Consumes one message, or throws {@link BufferUnderflowException} if it is incomplete. */
  static SourceMessage parseMessage(ByteBuffer input) throws IOException {
    SourceMessage message = new PgoutputParser(input).readMessage();
    if (requireNonzero(input.get()) != '\n') {
      throw new IOException("a message of pgoutput is longer than its fields");
    }
    return message;
  }

  private SourceMessage readMessage() throws IOException {
    byte type = requireNonzero(input.get());
    return switch (type) {
      case 'B' -> {
        long commitLsn = input.getLong();
        skipBytes(Long.BYTES);
        yield new SourceMessage.Begin(commitLsn, input.getInt());
      }
      case 'C' -> {
        skipBytes(1 + 3 * Long.BYTES);
        yield IGNORED;
      }
      case 'O' -> {
        skipBytes(Long.BYTES);
        readName();
        yield IGNORED;
      }
      case 'Y' -> {
        readOid();
        readName();
        readName();
        yield IGNORED;
      }
      case 'R' -> readRelation();
      case 'I', 'U', 'D' -> readRowChange(type);
      case 'T' -> readTruncate();
      case 'M' -> {
        boolean isTransactional = input.get() == 1;
        skipBytes(Long.BYTES);
        readName();
        String content = readText(input.getInt(), StandardCharsets.ISO_8859_1);
        yield isTransactional ? new SourceMessage.Marker(content) : IGNORED;
      }
      default -> throw new IOException("pgoutput has no message type " + type);
    };
  }

  private SourceMessage readRelation() throws IOException {
    long oid = readOid();
    TableName name = new TableName(readName(), readName());
    boolean hasFullIdentity = input.get() == 'f';
    List<String> columnNames = new ArrayList<>();
    List<Integer> keyFields = new ArrayList<>();
    int fieldCount = input.getShort();
    for (int field = 0; field < fieldCount; field++) {
      if (input.get() == 1 && !hasFullIdentity) {
        keyFields.add(field);
      }
      columnNames.add(readName());
      skipBytes(2 * Integer.BYTES);
    }
    return new SourceMessage.Relation(oid, name, columnNames, keyFields);
  }

  private SourceMessage readRowChange(byte type) throws IOException {
    long oid = readOid();
    boolean isFirstTupleNew = input.get() == 'N';
    List<String> firstTuple = readTuple();
    if (isFirstTupleNew) {
      return new SourceMessage.RowChange(oid, type == 'I' ? null : List.of(), firstTuple);
    } else if (type == 'D') {
      return new SourceMessage.RowChange(oid, firstTuple, null);
    }
    skipBytes(1);
    return new SourceMessage.RowChange(oid, firstTuple, readTuple());
  }

  private List<String> readTuple() throws IOException {
    int fieldCount = input.getShort();
    List<String> values = new ArrayList<>();
    for (int field = 0; field < fieldCount; field++) {
      byte kind = requireNonzero(input.get());
      values.add(
          switch (kind) {
            case 'n' -> SourceMessage.NULL_VALUE;
            case 'u' -> SourceMessage.UNCHANGED_VALUE;
            case 't' -> readValue();
            default -> throw new IOException("pgoutput has no value kind " + kind);
          });
    }
    return values;
  }

  private String readValue() throws IOException {
    String value = readText(input.getInt(), StandardCharsets.ISO_8859_1);
    if (value.indexOf(0) >= 0) {
      throw new ZeroedBytesException();
    }
    return value;
  }

  private static byte requireNonzero(byte value) throws ZeroedBytesException {
    if (value == 0) {
      throw new ZeroedBytesException();
    }
    return value;
  }

  private SourceMessage readTruncate() {
    int tableCount = input.getInt();
    skipBytes(1);
    List<Long> oids = new ArrayList<>();
    for (int index = 0; index < tableCount; index++) {
      oids.add(readOid());
    }
    return new SourceMessage.Truncate(oids);
  }

  private long readOid() {
    return Integer.toUnsignedLong(input.getInt());
  }

  private String readName() throws IOException {
    int start = input.position();
    int length = 0;
    while (input.get() != 0) {
      length++;
    }
    input.position(start);
    String name = readText(length, StandardCharsets.UTF_8);
    skipBytes(1);
    return name;
  }

  private String readText(int length, Charset charset) throws IOException {
    if (length < 0) {
      throw new IOException("a value of pgoutput has the length " + length);
    }
    int start = input.position();
    skipBytes(length);
    byte[] bytes = new byte[length];
    input.get(start, bytes);
    return new String(bytes, charset);
  }

  private void skipBytes(int byteCount) {
    if (input.remaining() < byteCount) {
      throw new BufferUnderflowException();
    }
    input.position(input.position() + byteCount);
  }
}
