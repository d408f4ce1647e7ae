package io.lazyrep.dispatcher.session;

import io.lazyrep.core.admin.StatusView.Column;
import io.lazyrep.dispatcher.statement.Command;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.FieldDescription;
import io.lazyrep.pgwire.WireFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The messages of the result of a status view. {@code isBinary} tests a column's index. */
final class StatusResult {
  private StatusResult() {}

  static byte[] encodeDescription(Command.ReadStatus query, IntPredicate isBinary) {
    List<FieldDescription> fields =
        IntStream.range(0, query.columns().size())
            .mapToObj(index -> describeColumn(query.columns().get(index), isBinary.test(index)))
            .toList();
    return WireFormat.toBytes(buffer -> BackendMessages.writeRowDescription(buffer, fields));
  }

  static byte[] encodeRows(
      Command.ReadStatus query, List<Map<String, Object>> rows, IntPredicate isBinary) {
    List<Map<String, Object>> selected =
        rows.stream()
            .filter(
                row ->
                    query.conditions().entrySet().stream()
                        .allMatch(
                            condition ->
                                row.get(condition.getKey()) instanceof String text
                                    && WireFormat.encodeUtf8(text).equals(condition.getValue())))
            .toList();
    return WireFormat.toBytes(
        buffer -> {
          for (Map<String, Object> row : selected) {
            List<byte @Nullable []> values = new ArrayList<>();
            for (Column column : query.columns()) {
              Object value = row.get(column.name());
              values.add(value == null ? null : encodeValue(value, isBinary.test(values.size())));
            }
            BackendMessages.writeDataRow(buffer, values);
          }
          BackendMessages.writeCommandComplete(buffer, "SELECT " + selected.size());
        });
  }

  private static FieldDescription describeColumn(Column column, boolean isBinary) {
    return switch (column.type()) {
      case TEXT -> FieldDescription.ofText(column.name(), isBinary);
      case BIGINT -> new FieldDescription(column.name(), 20, Long.BYTES, -1, isBinary);
      case DOUBLE -> new FieldDescription(column.name(), 701, Double.BYTES, -1, isBinary);
      case BOOLEAN -> new FieldDescription(column.name(), 16, 1, -1, isBinary);
    };
  }

  private static byte[] encodeValue(Object value, boolean isBinary) {
    if (value instanceof Boolean flag) {
      return new byte[] {(byte) (isBinary ? (flag ? 1 : 0) : (flag ? 't' : 'f'))};
    } else if (isBinary && value instanceof Long number) {
      return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    } else if (isBinary && value instanceof Double number) {
      return ByteBuffer.allocate(Double.BYTES).putDouble(number).array();
    }
    return value.toString().getBytes(StandardCharsets.UTF_8);
  }
}
