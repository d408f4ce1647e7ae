package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changestream.TableDefinition.Column;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.engine.StreamMemory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the fields of row images into the values of tuples. A binary image has only enums and
 * built-in types, whose text depends on no schema, so the server can format them at any later time.
 *
 * <p>The binary size does not bound the text: 10 bytes of a {@code numeric} can be 131,072 digits.
 * So the server formats a whole batch only up to a limit for each value, and the remaining values
 * follow row by row, with a reservation.
 */
final class ValueFormatter {
  private static final int VALUES_PER_STATEMENT = 50;
  private static final int MAX_BATCHED_VALUE_BYTES = 128 << 10;
  private static final int MAX_BATCHED_EXPANSION = 8;
  private static final int BATCHED_TEXT_MARGIN_BYTES = 32;

  /** The connection's buffer, which grows by copying, and the array of the text. */
  private static final int TEXT_COPY_COUNT = 3;

  private static final String SUBJECT = "the text of a row of the change stream";

  /** The published values of one row. A null value is SQL NULL. */
  static final class Tuple {
    final @Nullable TupleValue[] values;

    /** Those that the server formats. Their elements of {@code values} are null until then. */
    private final List<Cell> cells = new ArrayList<>(0);

    private Tuple(int valueCount) {
      values = new TupleValue[valueCount];
    }
  }

  /** {@code binary} is the element {@code index} of {@code values} before the server formats it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Cell(@Nullable TupleValue[] values, int index, String type, TupleValue binary) {
    ByteBuf wrapBinary() {
      return Unpooled.wrappedBuffer(binary.bytes(), binary.offset(), binary.length());
    }
  }

  private final BlockingCalls calls;
  private final boolean keepsBinaryValues;
  private final Map<String, List<Cell>> cellsByType = new HashMap<>();
  private final Map<String, String> statementsByType = new HashMap<>();

  ValueFormatter(BlockingCalls calls, boolean keepsBinaryValues) {
    this.calls = calls;
    this.keepsBinaryValues = keepsBinaryValues;
  }

  /** The protocol states the format of each value, so those of text images stay text. */
  boolean isBinary(PublishedTable table) {
    return keepsBinaryValues && !table.source().hasTextImages();
  }

  /** The result is valid after {@link #formatPending} and {@link #completeTuple}. */
  Tuple createTuple(PublishedTable table, RowImage row, boolean hasOnlyKey) {
    Tuple tuple = new Tuple(table.fields().length);
    for (int index = 0; index < tuple.values.length; index++) {
      int field = table.fields()[index];
      Column column = table.source().columns().get(field);
      if (row.getLength(field) < 0 || (hasOnlyKey && !column.isKey())) {
        continue;
      }
      TupleValue value =
          new TupleValue(row.getBytes(), row.getOffset(field), row.getLength(field), false);
      tuple.values[index] =
          table.source().hasTextImages()
              ? unquoteField(value)
              : keepsBinaryValues ? value : formatDirectly(column, value);
      if (tuple.values[index] == null) {
        Cell cell = new Cell(tuple.values, index, column.typeSql(), value);
        tuple.cells.add(cell);
        if (value.length() <= MAX_BATCHED_VALUE_BYTES) {
          cellsByType.computeIfAbsent(cell.type(), type -> new ArrayList<>()).add(cell);
        }
      }
    }
    return tuple;
  }

  /**
   * Has the server format the short values of the tuples since the last call, in one round trip.
   */
  void formatPending() throws InterruptedException {
    if (cellsByType.isEmpty()) {
      return;
    }
    calls.useConnection(
        connection -> {
          List<CompletableFuture<Void>> results = new ArrayList<>();
          cellsByType.forEach(
              (type, cells) -> {
                for (int start = 0; start < cells.size(); start += VALUES_PER_STATEMENT) {
                  int end = Math.min(cells.size(), start + VALUES_PER_STATEMENT);
                  results.add(enqueueCells(connection, type, cells.subList(start, end)));
                }
              });
          results.add(connection.sync());
          return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new));
        });
    cellsByType.clear();
  }

  /** Has the server format the long values of {@code tuple}, which then occupy {@code memory}. */
  void completeTuple(Tuple tuple, StreamMemory memory) throws InterruptedException {
    long heldBytes = 0;
    for (Cell cell : tuple.cells) {
      if (tuple.values[cell.index()] == null) {
        String text = "concat($1::" + cell.type() + ")";
        long length =
            calls.query("SELECT octet_length(" + text + ")", cell.wrapBinary()).get(0).getInt(0);
        memory.resize(heldBytes + TEXT_COPY_COUNT * length, SUBJECT);
        tuple.values[cell.index()] =
            TupleValue.of(calls.query("SELECT " + text, cell.wrapBinary()).get(0).getBytes(0));
        heldBytes += length;
        memory.resize(heldBytes, SUBJECT);
      }
    }
  }

  private CompletableFuture<Void> enqueueCells(
      BackendConnection connection, String type, List<Cell> cells) {
    Object[] parameters = new Object[2 * VALUES_PER_STATEMENT];
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      parameters[index] = cell.wrapBinary();
      parameters[VALUES_PER_STATEMENT + index] =
          MAX_BATCHED_EXPANSION * cell.binary().length() + BATCHED_TEXT_MARGIN_BYTES;
    }
    return connection
        .enqueue(statementsByType.computeIfAbsent(type, ValueFormatter::createQuery), parameters)
        .thenAccept(
            result -> {
              for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                Row text = result.rows().get(index);
                if (!text.isNull(0)) {
                  cell.values()[cell.index()] = TupleValue.of(text.getBytes(0));
                }
              }
            });
  }

  /**
   * The parameters are the values and then their limits, above which a text is null. Each value has
   * a row of its own, so the server holds one text at a time. Unlike a cast to text, {@code concat}
   * calls the type's output function.
   */
  private static String createQuery(String type) {
    String rows =
        IntStream.rangeClosed(1, VALUES_PER_STATEMENT)
            .mapToObj(
                number ->
                    "($%s::%s, $%s::int)".formatted(number, type, VALUES_PER_STATEMENT + number))
            .collect(Collectors.joining(", "));
    return "SELECT CASE WHEN octet_length(text) <= max_length THEN text END FROM ("
        + "SELECT concat(value) AS text, max_length FROM (VALUES "
        + rows
        + ") cells (value, max_length) OFFSET 0) texts";
  }

  /** Returns null unless the text of the type is trivial. */
  private static @Nullable TupleValue formatDirectly(Column column, TupleValue value) {
    if (!column.hasBuiltInType()) {
      // An enum's binary form is its label.
      return value;
    }
    ByteBuffer input = ByteBuffer.wrap(value.bytes(), value.offset(), value.length());
    return switch (column.baseType().name()) {
      case "text", "varchar", "bpchar", "name", "json" -> value;
      // The first byte is the version of the format.
      case "jsonb" -> new TupleValue(value.bytes(), value.offset() + 1, value.length() - 1, false);
      case "bytea" -> new TupleValue(value.bytes(), value.offset(), value.length(), true);
      case "bool" -> encodeAscii(input.get() == 0 ? "f" : "t");
      case "int2" -> encodeAscii(input.getShort());
      case "int4" -> encodeAscii(input.getInt());
      case "int8" -> encodeAscii(input.getLong());
      case "uuid" -> encodeAscii(new UUID(input.getLong(), input.getLong()));
      default -> null;
    };
  }

  private static TupleValue encodeAscii(Object value) {
    return TupleValue.of(value.toString().getBytes(StandardCharsets.US_ASCII));
  }

  /** In a quoted field of a record literal, each quote and backslash is doubled. */
  private static TupleValue unquoteField(TupleValue field) {
    byte[] bytes = field.bytes();
    if (bytes[field.offset()] != '"') {
      return field;
    }
    byte[] text = new byte[field.length()];
    int length = 0;
    int index = field.offset() + 1;
    while (index < field.offset() + field.length() - 1) {
      text[length++] = bytes[index];
      index += bytes[index] == '"' || bytes[index] == '\\' ? 2 : 1;
    }
    return new TupleValue(text, 0, length, false);
  }
}
