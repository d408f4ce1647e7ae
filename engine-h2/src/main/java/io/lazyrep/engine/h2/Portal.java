package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.h2.dialect.CopyPlan;
import io.lazyrep.engine.h2.dialect.Plan;
import io.lazyrep.engine.h2.dialect.QueryPlan;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.BinaryFormat;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TextInput;
import io.lazyrep.engine.h2.types.TextOutput;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.FieldDescription;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.h2.value.ValueVarbinary;
import org.jspecify.annotations.Nullable;

/** A bound statement, and after its execution the rows that remain to be sent. */
final class Portal {
  private final Statement statement;
  private final List<Value> parameters = new ArrayList<>();
  private final @Nullable List<Plan.ResultColumn> columns;
  private final boolean[] isColumnBinary;
  private final Supplier<ZoneId> zone;
  private Plan.@Nullable Result result;
  private int nextRowIndex;
  private boolean hasFailed;

  /** The number of earlier Bind messages in its transaction. */
  long bindIndex;

  private final @Nullable CopyPlan copy;

  /** The state that a query reads. Null for other statements, which read the state at Execute. */
  private final Workspace.@Nullable Mark bindMark;

  private final boolean hasSideEffects;
  private final @Nullable String searchPath;

  Portal(Statement statement, Plan plan, BindArguments arguments, TransactionState transaction) {
    Plan.Signature signature = plan.getSignature();
    copy = plan instanceof CopyPlan copyPlan ? copyPlan : null;
    this.statement = statement;
    zone = transaction::getZone;
    bindMark = plan instanceof QueryPlan ? transaction.getWorkspace().createMark() : null;
    hasSideEffects = plan instanceof QueryPlan query && query.hasSideEffects();
    searchPath = transaction.getSettings().findRawValue("search_path");
    List<PgType> types = signature.parameterTypes();
    if (arguments.values().size() != types.size()) {
      throw new SqlErrorException(
          SqlError.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but the statement requires %d"
              .formatted(arguments.values().size(), types.size()));
    }
    for (int i = 0; i < types.size(); i++) {
      byte[] bytes = arguments.values().get(i);
      if (bytes == null) {
        parameters.add(ValueNull.INSTANCE);
      } else if (arguments.isParameterBinary(i)) {
        parameters.add(BinaryFormat.readValue(bytes, types.get(i)));
      } else {
        parameters.add(TextInput.parseValue(BinaryFormat.decodeText(bytes), types.get(i), zone));
      }
    }
    columns = signature.columns();
    isColumnBinary = new boolean[columns == null ? 0 : columns.size()];
    for (int i = 0; i < isColumnBinary.length; i++) {
      isColumnBinary[i] = arguments.isResultBinary(i);
    }
  }

  /** Runs the statement unless it has already run. */
  void executeOnce(TransactionState transaction) {
    if (result != null) {
      return;
    }
    Workspace workspace = transaction.getWorkspace();
    if (!Objects.equals(searchPath, transaction.getSettings().findRawValue("search_path"))) {
      throw Refusals.create(
          "a change of search_path between the Bind and the first Execute of a portal",
          "Fetch a row before the change.");
    } else if (bindMark == null || !workspace.hasWritesSince(bindMark)) {
      result = executeStatement(transaction);
    } else if (hasSideEffects) {
      // Its row locks and sequence draws would refer to rows and counters that were replaced.
      throw Refusals.create(
          "a write between the Bind and the first Execute of a query with locks or side effects",
          "Fetch a row before the write.");
    } else {
      result = workspace.readAtMark(bindMark, () -> executeStatement(transaction));
    }
  }

  private Plan.Result executeStatement(TransactionState transaction) {
    Plan plan = transaction.findPlan(statement);
    if (!Objects.equals(plan.getSignature().columns(), columns)) {
      throw new SqlErrorException(SqlError.RESULT_TYPE_CHANGED);
    }
    return transaction.executePlan(statement, plan, parameters);
  }

  void markFailed() {
    hasFailed = true;
  }

  /** Whether it has failed, or has run and has no result from which another Execute could fetch. */
  boolean isFinished() {
    return hasFailed || (result != null && !returnsRows());
  }

  /** Whether it is a {@code COPY FROM STDIN} that has not received its data. */
  boolean needsCopyData() {
    return copy != null && copy.isInput() && parameters.isEmpty();
  }

  void setCopyData(byte[] data) {
    parameters.add(ValueVarbinary.getNoCopy(data));
  }

  /** Writes CopyInResponse or CopyOutResponse, if the statement is a {@code COPY}. */
  void writeCopyResponse(ByteBuf output) {
    if (copy != null) {
      int lengthIndex = WireFormat.beginMessage(output, copy.isInput() ? 'G' : 'H');
      output
          .writeByte(0)
          .writeShort(copy.getColumnCount())
          .writeZero(Short.BYTES * copy.getColumnCount());
      WireFormat.endMessage(output, lengthIndex);
    }
  }

  boolean isCopyOut() {
    return copy != null && !copy.isInput();
  }

  boolean returnsRows() {
    return columns != null;
  }

  boolean hasNextRow() {
    return nextRowIndex < Objects.requireNonNull(result).rows().size();
  }

  /** {@code rowCount} is the number of rows that this Execute has sent. */
  String getCommandTag(int rowCount) {
    String tag = Objects.requireNonNull(result).tag();
    if (tag == null) {
      return "SELECT " + rowCount;
    }
    int countIndex = tag.lastIndexOf(' ') + 1;
    return returnsRows() && countIndex > 0 ? tag.substring(0, countIndex) + rowCount : tag;
  }

  void writeDescription(ByteBuf output) {
    writeDescription(output, columns, isColumnBinary);
  }

  /** Columns beyond the length of {@code isBinary} are in text format. */
  static void writeDescription(
      ByteBuf output, @Nullable List<Plan.ResultColumn> columns, boolean[] isBinary) {
    if (columns == null) {
      BackendMessages.writeNoData(output);
      return;
    }
    List<FieldDescription> fields = new ArrayList<>();
    for (Plan.ResultColumn column : columns) {
      fields.add(
          new FieldDescription(
              WireFormat.encodeUtf8(column.name()),
              column.type().getOid(),
              column.type().getLength(),
              column.modifier(),
              fields.size() < isBinary.length && isBinary[fields.size()]));
    }
    BackendMessages.writeRowDescription(output, fields);
  }

  void writeNextRow(ByteBuf output) {
    Value[] row = Objects.requireNonNull(result).rows().get(nextRowIndex++);
    if (copy != null) {
      WireFormat.writeCopyData(output, row[0].getString().getBytes(StandardCharsets.UTF_8));
      return;
    }
    int messageIndex = WireFormat.beginMessage(output, 'D');
    output.writeShort(isColumnBinary.length);
    for (int i = 0; i < isColumnBinary.length; i++) {
      int lengthIndex = output.writerIndex();
      output.writeInt(-1);
      if (!(row[i] instanceof ValueNull)) {
        writeValue(output, row[i], Objects.requireNonNull(columns).get(i), isColumnBinary[i]);
        output.setInt(lengthIndex, output.writerIndex() - lengthIndex - Integer.BYTES);
      }
    }
    WireFormat.endMessage(output, messageIndex);
  }

  private void writeValue(ByteBuf output, Value value, Plan.ResultColumn column, boolean isBinary) {
    if (isBinary) {
      BinaryFormat.writeValue(output, value, column.type());
    } else {
      ByteBufUtil.writeUtf8(output, TextOutput.formatValue(value, column.type(), zone));
    }
    if (column.type() == PgType.BPCHAR) {
      ByteBufUtil.writeAscii(output, column.getPadding(value));
    }
  }
}
