package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.dispatcher.model.ReportedParameters;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.WireFormat;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read that a replica has answered. That proves the privileges and the validity of each read that
 * differs only in its values, and gives the messages around its rows.
 */
final class ReadTemplate {
  /** ParseComplete, BindComplete, CloseComplete, ParameterDescription and RowDescription. */
  private static final String FIXED_MESSAGE_TYPES = "123tT";

  private static final int MAX_BYTES = 8 << 10;

  /** The parts of a template whose reads the cache can answer. */
  record Plan(RowQuery query, Operands operands, byte[] head, byte[] tail) {}

  /** The object ids in its messages are those that this replica had at {@link #timeNanos}. */
  final String replicaId;

  final long timeNanos;
  final ReadTemplates owner;
  final @Nullable Plan plan;

  private final SessionState state;
  private final List<Operation> operations;
  private final List<Boolean> resultFormats;

  /** The table that it has last used. */
  @Nullable CachedTable table;

  int missCount;

  /** Set if its role lacks a privilege on the stored columns. */
  boolean isLoadRefused;

  /** Set if a load of {@link AdjacentScopes} had too many rows or bytes. */
  boolean hasLargeScopes;

  ReadTemplate(
      RowRead read,
      ReportedParameters parameters,
      byte[] messages,
      String replicaId,
      long timeNanos) {
    this.replicaId = replicaId;
    this.timeNanos = timeNanos;
    owner = read.templates;
    state = read.state;
    operations = List.copyOf(read.operations);
    resultFormats = getResultFormats(read.arguments);
    plan = hasOneFullExecution() ? createPlan(read, parameters, messages) : null;
  }

  /** Whether the settings and the description that a template would retain are within a bound. */
  static boolean isSmall(RowRead read, byte[] messages) {
    return SessionState.countBytes(read.state.settings())
            + SessionState.countBytes(read.state.startupParameters())
            + skipMessages(messages, 0, FIXED_MESSAGE_TYPES)
        <= MAX_BYTES;
  }

  private static List<Boolean> getResultFormats(@Nullable BindArguments arguments) {
    return arguments == null ? List.of() : arguments.resultFormats();
  }

  private boolean hasOneFullExecution() {
    List<Operation> executions =
        operations.stream()
            .filter(each -> each instanceof Operation.Execute || each instanceof Operation.Query)
            .toList();
    return executions.size() == 1
        && !(executions.get(0) instanceof Operation.Execute execute && execute.maxRows() != 0);
  }

  private static @Nullable Plan createPlan(
      RowRead read, ReportedParameters parameters, byte[] messages) {
    RowQuery query = RowQuery.create(read.select, read.layout, read.arguments, parameters);
    Operands operands =
        query == null
            ? null
            : Operands.create(read.select.operands(), query.operandTypes, read.parameterTypes);
    int rowsStart = skipMessages(messages, 0, FIXED_MESSAGE_TYPES);
    int rowsEnd = skipMessages(messages, rowsStart, "D");
    int tailStart = skipMessages(messages, rowsEnd, "C");
    return query == null
            || operands == null
            || tailStart == rowsEnd
            || skipMessages(messages, tailStart, FIXED_MESSAGE_TYPES) != messages.length
        ? null
        : new Plan(
            query,
            operands,
            Arrays.copyOf(messages, rowsStart),
            Arrays.copyOfRange(messages, tailStart, messages.length));
  }

  /** Returns the offset of the first message from {@code start} with none of {@code types}. */
  static int skipMessages(byte[] messages, int start, String types) {
    int offset = start;
    while (offset + WireFormat.HEADER_BYTES <= messages.length
        && types.indexOf(messages[offset]) >= 0) {
      offset += 1 + (int) RowBuffer.readInteger(messages, offset + 1, Integer.BYTES);
    }
    return offset;
  }

  /** {@code read} must have the shape, parameter types and schema version of this template. */
  boolean matches(RowRead read) {
    if (operations.size() != read.operations.size()) {
      return false;
    }
    for (int index = 0; index < operations.size(); index++) {
      if (!isSameExceptValues(operations.get(index), read.operations.get(index))) {
        return false;
      }
    }
    return resultFormats.equals(getResultFormats(read.arguments)) && state.equals(read.state);
  }

  private static boolean isSameExceptValues(Operation left, Operation right) {
    if (left instanceof Operation.Bind leftBind && right instanceof Operation.Bind rightBind) {
      return leftBind.portal().equals(rightBind.portal())
          && leftBind.statement().equals(rightBind.statement());
    } else if (left instanceof Operation.Echo leftEcho
        && right instanceof Operation.Echo rightEcho) {
      return Arrays.equals(leftEcho.messages(), rightEcho.messages());
    }
    return left instanceof Operation.Query ? right instanceof Operation.Query : left.equals(right);
  }
}
