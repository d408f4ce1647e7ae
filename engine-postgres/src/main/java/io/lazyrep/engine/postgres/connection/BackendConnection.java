package io.lazyrep.engine.postgres.connection;

import static io.lazyrep.pgwire.WireFormat.encodeUtf8;

import io.lazyrep.engine.postgres.connection.ReplyRouter.Request;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to one PostgreSQL backend. It belongs to one event loop, on which its
 * futures complete. They fail with {@link PostgresException}.
 *
 * <p>The messages between two Syncs form a segment. Outside {@code BEGIN} a segment is one
 * transaction. After an error the backend skips the rest of the segment.
 *
 * <p>A parameter of an internal statement is a {@code byte[]} or a {@link ByteBuf} in the binary
 * format of its type, null, or any other object, which is sent as text. The server infers parameter
 * types, so statements cast them. Results are in the binary format.
 */
public final class BackendConnection {
  private static final int STATEMENT_CACHE_CAPACITY = 512;

  /** Internal statements leave the unnamed portal alone, because a client may still need it. */
  public static final String INTERNAL_PORTAL = "lazyrep:internal";

  private final Channel channel;
  private final ReplyRouter router;
  private final StatementCache statements = new StatementCache(STATEMENT_CACHE_CAPACITY);
  private final SnapshotUse snapshotUse = new SnapshotUse();
  private @Nullable ByteBuf output;

  private long segment;
  private long requestCount;
  private boolean isSegmentEmpty = true;
  private int processId;
  private boolean isOutputPaused;
  private boolean suppressesIdleTimeouts;
  private boolean isCapturePaused;

  BackendConnection(Channel channel, ReplyRouter router) {
    this.channel = channel;
    this.router = router;
  }

  /** Sends the startup message. The server trusts its socket, so it asks for no password. */
  CompletableFuture<BackendConnection> startSession(Map<String, String> parameters) {
    CompletableFuture<BackendConnection> future = new CompletableFuture<>();
    FrontendMessages.writeStartup(getOutput(), parameters);
    router.expectReply(
        Request.SYNC,
        new ReplyHandler() {
          @Override
          public void onMessage(byte type, ByteBuf message) {
            if (type == 'K') {
              processId = message.getInt(message.readerIndex() + 5);
            } else if (type == 'Z') {
              future.complete(BackendConnection.this);
            }
          }

          @Override
          public void onSkipped(PostgresException cause) {
            future.completeExceptionally(cause);
          }
        });
    flush();
    return future;
  }

  /** Runs a cached statement, ends the segment and flushes. */
  public CompletableFuture<QueryResult> query(String sql, @Nullable Object... parameters) {
    ResultCollector collector = new ResultCollector(null, 'Z');
    writeInternalStatement(sql, collector, parameters);
    writeSync(collector);
    flush();
    return collector.getFuture();
  }

  /** Adds a cached statement to the segment. Nothing is sent until {@link #sync}. */
  public CompletableFuture<QueryResult> enqueue(String sql, @Nullable Object... parameters) {
    ResultCollector collector = new ResultCollector(null, 'C');
    writeInternalStatement(sql, collector, parameters);
    return collector.getFuture();
  }

  /** Like {@link #enqueue}, but passes each row to {@code rowConsumer}, which may throw. */
  public CompletableFuture<QueryResult> enqueueStreaming(
      String sql, Consumer<Row> rowConsumer, @Nullable Object... parameters) {
    ResultCollector collector = new ResultCollector(rowConsumer, 'C');
    writeInternalStatement(sql, collector, parameters);
    return collector.getFuture();
  }

  /** Like {@link #enqueue}, for a statement that runs once, or that COPY data follows. */
  public CompletableFuture<QueryResult> enqueueUncached(
      String sql, @Nullable Object... parameters) {
    ResultCollector collector = new ResultCollector(null, 'C');
    writeParse("", encodeUtf8(sql), List.of(), collector);
    writeInternalExecution("", collector, parameters);
    return collector.getFuture();
  }

  /** Ends the segment and flushes. The future fails with the first error of the segment. */
  public CompletableFuture<Void> sync() {
    ResultCollector collector = new ResultCollector(null, 'Z');

    writeSync(collector);
    flush();
    return collector.getFuture().thenApply(result -> null);
  }

  /** Sends any number of statements as a Query message. The result has their rows as text. */
  public CompletableFuture<QueryResult> executeScript(String sql) {
    ResultCollector collector = new ResultCollector(null, 'Z');
    FrontendMessages.writeQuery(addRequest(Request.QUERY, collector), encodeUtf8(sql));
    snapshotUse.addQuery();
    stopIdleTimer();
    flush();
    return collector.getFuture();
  }

  /**
   * Runs a client's statement, whose {@code text} has one char for each byte, like {@link #query}.
   */
  public CompletableFuture<QueryResult> executeClientStatement(String text) {
    ResultCollector collector = new ResultCollector(null, 'Z');
    writeParse("", text, List.of(), collector);
    writeInternalExecution("", collector, new Object[0]);
    writeSync(collector);
    flush();
    return collector.getFuture();
  }

  /** Like {@link #enqueue}, with the replies passed to {@code handler}. */
  public void writeInternalStatement(
      String sql, ReplyHandler handler, @Nullable Object... parameters) {
    StatementCache.Entry entry = statements.find(sql, segment);
    String name = entry != null ? entry.name : prepare(sql, encodeUtf8(sql), List.of(), handler);
    writeInternalExecution(name, handler, parameters);
    // An open portal keeps its snapshot, for which a concurrent index build would wait.
    writeClose('P', INTERNAL_PORTAL, ReplyHandler.IGNORE);
  }

  private void writeInternalExecution(
      String statementName, ReplyHandler handler, @Nullable Object[] parameters) {
    // The portal remains after a failure inside a savepoint, so it is closed before its use.
    writeClose('P', INTERNAL_PORTAL, ReplyHandler.IGNORE);
    ByteBuf buffer = addRequest(Request.BIND, handler);
    snapshotUse.addBind(statementName);
    int lengthIndex = WireFormat.beginMessage(buffer, 'B');
    WireFormat.writeString(buffer, INTERNAL_PORTAL);
    WireFormat.writeString(buffer, statementName);
    buffer.writeShort(parameters.length);
    for (Object parameter : parameters) {
      buffer.writeShort(parameter instanceof byte[] || parameter instanceof ByteBuf ? 1 : 0);
    }
    buffer.writeShort(parameters.length);
    for (Object parameter : parameters) {
      if (parameter == null) {
        buffer.writeInt(-1);
      } else if (parameter instanceof ByteBuf value) {
        buffer.writeInt(value.readableBytes());
        buffer.writeBytes(value, value.readerIndex(), value.readableBytes());
      } else {
        byte[] value =
            parameter instanceof byte[] bytes
                ? bytes
                : parameter.toString().getBytes(StandardCharsets.UTF_8);
        buffer.writeInt(value.length).writeBytes(value);
      }
    }
    buffer.writeShort(1).writeShort(1);
    WireFormat.endMessage(buffer, lengthIndex);
    writeExecute(INTERNAL_PORTAL, 0, handler);
  }

  /**
   * Returns the name of the cached statement of {@code key}, after a Parse if there is none. The
   * handler gets only the error of that Parse.
   *
   * @param text one char for each byte
   */
  public String prepare(
      Object key, String text, List<Integer> parameterTypes, ReplyHandler handler) {
    StatementCache.Entry cached = statements.find(key, segment);
    if (cached != null) {
      return cached.name;
    }
    StatementCache.Entry entry = statements.add(key, segment);
    writeParse(
        entry.name,
        text,
        parameterTypes,
        new ReplyHandler() {
          @Override
          public void onMessage(byte type, ByteBuf message) {
            entry.isParsed = true;
          }

          @Override
          public void onError(PostgresException error) {
            handler.onError(error);
          }
        });
    return entry.name;
  }

  /** Discards the cached statements, whose parameter and result types a schema change can alter. */
  public void clearStatementCache() {
    retainStatements(Set.of());
  }

  /** Like {@link #clearStatementCache}, but keeps the internal statements {@code sqlTexts}. */
  public void retainStatements(Set<String> sqlTexts) {
    statements.retainKeys(sqlTexts);
  }

  /** Closes the statement {@code name}, which must be ASCII, at the start of the next segment. */
  public void closeStatementLater(String name) {
    statements.evictName(name);
  }

  /** Whether {@code text} contains the name of a cached statement, which clients must not see. */
  public boolean mentionsCachedStatement(String text) {
    return statements.isMentionedIn(text);
  }

  /** Writes a Parse whose {@code text} has one char for each byte. */
  public void writeParse(
      String name, String text, List<Integer> parameterTypes, ReplyHandler handler) {
    FrontendMessages.writeParse(addRequest(Request.PARSE, handler), name, text, parameterTypes);
    snapshotUse.addParse(name, text);
  }

  /** Writes a Query message whose {@code text} has one char for each byte. It ends no segment. */
  public void writeQuery(String text, ReplyHandler handler) {
    FrontendMessages.writeQuery(addRequest(Request.QUERY, handler), text);
    snapshotUse.addQuery();
  }

  /** Writes a Bind whose {@code arguments} are the rest of the message after the two names. */
  public void writeBind(
      String portal, String statementName, byte[] arguments, ReplyHandler handler) {
    FrontendMessages.writeBind(addRequest(Request.BIND, handler), portal, statementName, arguments);
    snapshotUse.addBind(statementName);
  }

  /** Describes a statement ({@code kind} 'S') or a portal ('P'). */
  public void writeDescribe(char kind, String name, ReplyHandler handler) {
    FrontendMessages.writeDescribe(addRequest(Request.DESCRIBE, handler), kind, name);
  }

  public void writeExecute(String portal, int maxRows, ReplyHandler handler) {
    FrontendMessages.writeExecute(addRequest(Request.EXECUTE, handler), portal, maxRows);
  }

  /** Closes a statement ({@code kind} 'S') or a portal ('P'), which need not exist. */
  public void writeClose(char kind, String name, ReplyHandler handler) {
    FrontendMessages.writeClose(addRequest(Request.CLOSE, handler), kind, name);
    if (kind == 'S') {
      snapshotUse.removeStatement(name);
    }
  }

  public void writeSync(ReplyHandler handler) {
    FrontendMessages.writeSync(addRequest(Request.SYNC, handler));
    stopIdleTimer();
    segment++;
    isSegmentEmpty = true;
  }

  /** Writes a message that has no reply of its own: Flush, CopyData, CopyDone or CopyFail. */
  public void writeWithoutReply(Consumer<ByteBuf> writer) {
    writer.accept(getOutput());
  }

  /** Flushes, and calls {@code callback} once the socket has taken all bytes or has failed. */
  public void flushAndThen(Runnable callback) {
    flush();
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(result -> callback.run());
  }

  /** Sets the receiver of every NoticeResponse. The message is valid only during the call. */
  public void setNoticeListener(Consumer<ByteBuf> listener) {
    router.setNoticeListener(listener);
  }

  /** Sends the written messages with one system call. */
  public void flush() {
    ByteBuf buffer = output;
    if (buffer == null) {
      return;
    }
    output = null;
    if (channel.isActive()) {
      channel.writeAndFlush(buffer, channel.voidPromise());
    } else {
      buffer.release();
      channel.eventLoop().execute(router::failRequests);
    }
  }

  /** Ends the connection with 53200 or 57P03 if the node's budget lacks memory for a message. */
  public void limitMemory() {
    router.limitMemory();
  }

  /** Keeps the server's idle timeouts from ending the backend, whatever their settings. */
  public void suppressIdleTimeouts() {
    suppressesIdleTimeouts = true;
  }

  /** The server starts the timer with ReadyForQuery, and stops it at any message. */
  private void stopIdleTimer() {
    if (suppressesIdleTimeouts) {
      writeWithoutReply(FrontendMessages::writeFlush);
    }
  }

  /** Stops or resumes reading. The backend blocks once the socket buffer is full. */
  public void setReadingPaused(boolean paused) {
    isOutputPaused = paused;
    channel.config().setAutoRead(!isOutputPaused && !isCapturePaused);
  }

  /** Like {@link #setReadingPaused}, for a second consumer. Reading needs both. */
  public void setCapturePaused(boolean paused) {
    isCapturePaused = paused;
    setReadingPaused(isOutputPaused);
  }

  public int getProcessId() {
    return processId;
  }

  /** The status of the last ReadyForQuery: 'I' (idle), 'T' (in a transaction) or 'E' (failed). */
  public byte getTransactionStatus() {
    return router.getTransactionStatus();
  }

  /** The ParameterStatus values, one char for each byte. A change replaces the map. */
  public Map<String, String> getReportedParameters() {
    return router.getParameters();
  }

  /** Whether every request has been answered or skipped. Its segment can still be open. */
  public boolean isIdle() {
    return router.isIdle();
  }

  /**
   * Whether ReadyForQuery has answered the last request, and no byte is unsent or unread. Only then
   * does {@link #getTransactionStatus} describe the backend.
   */
  public boolean isReadyForQuery() {
    return output == null && isOpen() && router.isReadyForQuery();
  }

  /** Whether the backend has sent a fatal error, or a reply that belongs to no request. */
  public boolean isBroken() {
    return router.isBroken();
  }

  /** Whether a request so far can have taken the snapshot of the current transaction. */
  public boolean mayHaveSnapshot() {
    return snapshotUse.mayHaveSnapshot();
  }

  /** The number of requests so far. */
  public long getRequestCount() {
    return requestCount;
  }

  public boolean isOpen() {
    return channel.isActive();
  }

  /** Completes with the cause when the connection has ended, before its requests fail. */
  public CompletableFuture<PostgresException> getCloseFuture() {
    return router.getCloseFuture();
  }

  /** Closes the socket. The backend rolls back when it next reads or writes. */
  public void close() {
    if (output != null) {
      output.release();
      output = null;
    }
    channel.close();
  }

  /** Returns the buffer to which the caller writes the message of {@code request}. */
  private ByteBuf addRequest(Request request, ReplyHandler handler) {
    if (router.isReadyForQuery() && router.getTransactionStatus() == 'I') {
      snapshotUse.onIdle();
    }
    if (isSegmentEmpty) {
      // At the start of a segment, no error can make the backend skip these messages.
      isSegmentEmpty = false;
      statements.drainEvictedNames(name -> writeClose('S', name, ReplyHandler.IGNORE));
    }
    requestCount++;
    router.expectReply(request, handler);
    return getOutput();
  }

  private ByteBuf getOutput() {
    if (output == null) {
      output = channel.alloc().ioBuffer(1024);
    }
    return output;
  }
}
