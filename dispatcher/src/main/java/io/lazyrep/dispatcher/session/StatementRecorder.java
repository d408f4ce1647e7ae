package io.lazyrep.dispatcher.session;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.StatementKind;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Measures one session's statements for {@code pg_stat_statements} and the slow-query log, by
 * matching the executions that the client requests with the completions that it receives. So it
 * sees neither the agent's statements nor repeated attempts. See journal/slow-queries.md.
 */
final class StatementRecorder {
  private static final int MAX_SUSPENDED_CALLS = 1000;
  private static final ParsedStatement EMPTY_STATEMENT = ParsedStatement.parse(Statement.of(""));

  private final SqlServer server;
  private final SessionContext context;
  private final UnaryOperator<String> decoder;
  private final SlowQueryLog log;

  /** The executions that the client has requested, and whose completions it lacks, in order. */
  private final Deque<StatementCall> pendingCalls = new ArrayDeque<>(0);

  /** The calls whose portals have more rows. */
  private final Set<StatementCall> suspendedCalls = new HashSet<>(0);

  /** The start of the time that no call has been charged for. */
  private long startNanos;

  /** {@code decoder} converts a text from the client's encoding. */
  StatementRecorder(
      SqlServer server, SessionContext context, String userName, UnaryOperator<String> decoder) {
    this.server = server;
    this.context = context;
    this.decoder = decoder;
    log = new SlowQueryLog(context, userName, decoder);
  }

  /** Call it only while the batch is empty, so that all or none of its executions are pending. */
  void updateThreshold() {
    log.updateThreshold();
  }

  private boolean isEnabled() {
    return server.countsStatements || log.isEnabled();
  }

  /** Returns null if nothing is recorded. */
  @Nullable StatementCall createCall(ParsedStatement statement) {
    return isEnabled() ? startCall(statement) : null;
  }

  private StatementCall startCall(ParsedStatement statement) {
    StatementCall call = new StatementCall(statement);
    call.isCounted = !server.countsStatements || statement.kind() == StatementKind.EMPTY;
    return call;
  }

  /** Takes a result of {@link #createCall}, before its execution. */
  void onExecute(@Nullable StatementCall call) {
    if (!isEnabled()) {
      return;
    }
    if (pendingCalls.isEmpty()) {
      startNanos = server.cluster.getNanoTime();
    }
    // A portal can be older than the threshold of the log.
    pendingCalls.add(call == null ? startCall(EMPTY_STATEMENT) : call);
  }

  /** {@code isCached} tells whether a cache has supplied {@code messages}. */
  void onOutput(byte[] messages, boolean isCached) {
    if (pendingCalls.isEmpty()) {
      return;
    }
    List<StatementCall> calls = new ArrayList<>(1);
    ByteBuffer buffer = ByteBuffer.wrap(messages);
    for (int start = 0; start < messages.length && !pendingCalls.isEmpty(); ) {
      int end = start + 1 + buffer.getInt(start + 1);
      byte type = messages[start];
      if (type == 'D') {
        pendingCalls.getFirst().rowCount++;
      } else if (type == 'C' || type == 'I' || type == 's') {
        StatementCall call = pendingCalls.removeFirst();
        calls.add(call);
        call.isCached = isCached;
        if (type == 's') {
          suspendedCalls.add(call);
        } else if (!suspendedCalls.remove(call) && type == 'C' && call.rowCount == 0) {
          call.rowCount = parseRowCount(messages, end);
        }
      }
      start = end;
    }
    if (!calls.isEmpty()) {
      chargeCalls(calls);
    }
  }

  /** Returns the number at the end of the tag of the CommandComplete before {@code end}, or 0. */
  private static long parseRowCount(byte[] messages, int end) {
    long rowCount = 0;
    long factor = 1;
    for (int index = end - 2; Character.isDigit(messages[index]); index--) {
      rowCount += factor * (messages[index] - '0');
      factor *= 10;
    }
    return rowCount;
  }

  /** Divides the elapsed time between {@code calls}, whose completions have arrived together. */
  private void chargeCalls(List<StatementCall> calls) {
    long nowNanos = server.cluster.getNanoTime();
    long elapsedNanos = nowNanos - startNanos;
    startNanos = nowNanos;
    int completedCount = calls.size();
    StatementCall next = pendingCalls.peekFirst();
    if (next != null && !next.isCommand) {
      // It has run during that time too, and its error or its remaining rows follow.
      calls.add(next);
    }
    if (log.isSlow(elapsedNanos)) {
      log.writeLine(calls, elapsedNanos, null);
    }
    calls.forEach(call -> call.durationNanos += elapsedNanos / calls.size());
    for (StatementCall call : calls.subList(0, completedCount)) {
      if (!suspendedCalls.contains(call)) {
        countCall(call, nowNanos);
      }
    }
    if (suspendedCalls.size() > MAX_SUSPENDED_CALLS) {
      countSuspendedCalls();
    }
  }

  /** As in PostgreSQL, the statistics omit a failed statement. */
  void onError(byte[] errorResponse) {
    if (pendingCalls.isEmpty()) {
      return;
    }
    long elapsedNanos = server.cluster.getNanoTime() - startNanos;
    if (log.isSlow(elapsedNanos)) {
      log.writeLine(
          List.copyOf(pendingCalls),
          elapsedNanos,
          ErrorFields.read(Unpooled.wrappedBuffer(errorResponse).skipBytes(WireFormat.HEADER_BYTES))
              .getSqlState());
    }
    pendingCalls.clear();
  }

  /** A missing completion must not shift those of later messages. */
  void onReadyForQuery() {
    pendingCalls.clear();
  }

  /** The end of a transaction closes its portals. */
  void countSuspendedCalls() {
    if (!suspendedCalls.isEmpty()) {
      long nowNanos = server.cluster.getNanoTime();
      suspendedCalls.forEach(call -> countCall(call, nowNanos));
      suspendedCalls.clear();
    }
  }

  private void countCall(StatementCall call, long nowNanos) {
    if (!call.isCounted) {
      call.isCounted = true;
      server.statementTable.addCall(context.getState().user(), call, decoder, nowNanos);
    }
  }
}
