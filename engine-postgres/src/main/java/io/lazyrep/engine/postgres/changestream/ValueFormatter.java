package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changestream.TableDefinition.Column;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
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
 */
final class ValueFormatter {
  private static final int VALUES_PER_STATEMENT = 50;

  /** The element {@code index} of {@code tuple} has a binary value that the server must format. */
  private record Cell(byte[][] tuple, int index) {}

  private final boolean keepsBinaryValues;
  private final Map<String, List<Cell>> cellsByType = new HashMap<>();
  private final Map<String, String> statementsByType = new HashMap<>();

  ValueFormatter(boolean keepsBinaryValues) {
    this.keepsBinaryValues = keepsBinaryValues;
  }

  /** The protocol states the format of each value, so those of text images stay text. */
  boolean isBinary(PublishedTable table) {
    return keepsBinaryValues && !table.source().hasTextImages();
  }

  /** Returns the published values of {@code row}, which are valid after {@link #formatPending}. */
  byte[][] createTuple(PublishedTable table, RowImage row, boolean hasOnlyKey) {
    byte[][] tuple = new byte[table.fields().length][];
    for (int index = 0; index < tuple.length; index++) {
      int field = table.fields()[index];
      Column column = table.source().columns().get(field);
      if (row.getLength(field) < 0 || (hasOnlyKey && !column.isKey())) {
        continue;
      }
      int offset = row.getOffset(field);
      byte[] value = Arrays.copyOfRange(row.getBytes(), offset, offset + row.getLength(field));
      byte[] formatted =
          table.source().hasTextImages()
              ? unquoteField(value)
              : keepsBinaryValues ? value : formatDirectly(column, value);
      tuple[index] = formatted == null ? value : formatted;
      if (formatted == null) {
        cellsByType
            .computeIfAbsent(column.typeSql(), type -> new ArrayList<>())
            .add(new Cell(tuple, index));
      }
    }
    return tuple;
  }

  /** Has the server format the remaining values, in one round trip. */
  void formatPending(BlockingCalls calls) throws InterruptedException {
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

  /** Unlike a cast to text, {@code concat} calls the type's output function. */
  private CompletableFuture<Void> enqueueCells(
      BackendConnection connection, String type, List<Cell> cells) {
    String sql =
        statementsByType.computeIfAbsent(
            type,
            key ->
                IntStream.rangeClosed(1, VALUES_PER_STATEMENT)
                    .mapToObj(number -> "concat($" + number + "::" + type + ")")
                    .collect(Collectors.joining(", ", "SELECT ", "")));
    Object[] values = new Object[VALUES_PER_STATEMENT];
    for (int index = 0; index < cells.size(); index++) {
      values[index] = cells.get(index).tuple()[cells.get(index).index()];
    }
    return connection
        .enqueue(sql, values)
        .thenAccept(
            result -> {
              Row texts = result.getOnlyRow();
              for (int index = 0; index < cells.size(); index++) {
                cells.get(index).tuple()[cells.get(index).index()] = texts.getBytes(index);
              }
            });
  }

  /** Returns null unless the text of the type is trivial. */
  private static byte @Nullable [] formatDirectly(Column column, byte[] value) {
    if (!column.hasBuiltInType()) {
      // An enum's binary form is its label.
      return value;
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    return switch (column.baseType().name()) {
      case "text", "varchar", "bpchar", "name", "json" -> value;
      // The first byte is the version of the format.
      case "jsonb" -> Arrays.copyOfRange(value, 1, value.length);
      case "bool" -> encodeAscii(value[0] == 0 ? "f" : "t");
      case "int2" -> encodeAscii(input.getShort());
      case "int4" -> encodeAscii(input.getInt());
      case "int8" -> encodeAscii(input.getLong());
      case "uuid" -> encodeAscii(new UUID(input.getLong(), input.getLong()));
      default -> null;
    };
  }

  private static byte[] encodeAscii(Object value) {
    return value.toString().getBytes(StandardCharsets.US_ASCII);
  }

  /** In a quoted field of a record literal, each quote and backslash is doubled. */
  private static byte[] unquoteField(byte[] field) {
    if (field[0] != '"') {
      return field;
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream(field.length);
    int index = 1;
    while (index < field.length - 1) {
      text.write(field[index]);
      index += field[index] == '"' || field[index] == '\\' ? 2 : 1;
    }
    return text.toByteArray();
  }
}
