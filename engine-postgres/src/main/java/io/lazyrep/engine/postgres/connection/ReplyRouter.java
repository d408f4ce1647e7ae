package io.lazyrep.engine.postgres.connection;

import static io.lazyrep.pgwire.WireFormat.HEADER_BYTES;

import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Splits a backend's output into messages, and matches them with the requests in flight. */
final class ReplyRouter extends ByteToMessageDecoder {
  /** A request, with the types of the replies that end it. */
  enum Request {
    PARSE("1"),
    BIND("2"),
    CLOSE("3"),
    DESCRIBE("Tn"),
    EXECUTE("CIs"),
    QUERY("Z"),
    SYNC("Z");

    private final String lastReplyTypes;

    Request(String lastReplyTypes) {
      this.lastReplyTypes = lastReplyTypes;
    }
  }

  /** The input buffer, the collected output or image, and the encoded response. */
  private static final int COPY_COUNT = 3;

  /** The number of connections bounds the memory of such messages. */
  private static final int SMALL_MESSAGE_BYTES = 256 << 10;

  private final Queue<Request> requests = new ArrayDeque<>();
  private final Queue<ReplyHandler> handlers = new ArrayDeque<>();
  private final CompletableFuture<PostgresException> closeFuture = new CompletableFuture<>();
  private final Consumer<PostgresException> corruptionListener;
  private Map<String, String> parameters = Map.of();
  private byte transactionStatus = 'I';
  private Consumer<ByteBuf> noticeListener = message -> {};

  /** The error after which the backend discards messages until the next Sync. */
  private @Nullable PostgresException segmentError;

  /** Whether ReadyForQuery is the last reply, so that {@code transactionStatus} is current. */
  private boolean isSegmentEnded;

  /** Whether bytes follow the last routed message. */
  private boolean hasUnreadInput;

  private boolean hasUnexpectedReply;
  private @Nullable PostgresException closeCause;
  private @Nullable Reservation memory;

  ReplyRouter(Consumer<PostgresException> corruptionListener) {
    this.corruptionListener = corruptionListener;
  }

  void expectReply(Request request, ReplyHandler handler) {
    requests.add(request);
    handlers.add(handler);
  }

  void setNoticeListener(Consumer<ByteBuf> listener) {
    noticeListener = listener;
  }

  boolean isIdle() {
    return requests.isEmpty();
  }

  boolean isReadyForQuery() {
    return requests.isEmpty() && isSegmentEnded && !hasUnreadInput && !isBroken();
  }

  boolean isBroken() {
    return hasUnexpectedReply || closeCause != null;
  }

  Map<String, String> getParameters() {
    return parameters;
  }

  byte getTransactionStatus() {
    return transactionStatus;
  }

  CompletableFuture<PostgresException> getCloseFuture() {
    return closeFuture;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int limit = input.writerIndex();
    int start = input.readerIndex();
    hasUnreadInput = start < limit;
    while (limit - start >= HEADER_BYTES) {
      int end = start + 1 + input.getInt(start + 1);
      if (end > limit) {
        if (reserveMemory(context, end - start)) {
          // One allocation for a large message avoids a copy for each read.
          input.ensureWritable(end - limit);
        } else {
          input.readerIndex(limit);
        }
        return;
      }
      input.writerIndex(end);
      hasUnreadInput = end < limit;
      routeMessage(input.getByte(start), input);
      input.setIndex(end, limit);
      start = end;
      if (memory != null) {
        memory.release();
      }
    }
  }

  /** The inherited method would keep reading while paused, because decode outputs no message. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  /** Makes a message that exceeds the node's budget end the connection, with that refusal. */
  void limitMemory() {
    memory = MemoryBudget.getNodeBudget().createReservation();
  }

  private boolean reserveMemory(ChannelHandlerContext context, int messageBytes) {
    long neededBytes = (long) COPY_COUNT * messageBytes;
    if (memory == null || messageBytes <= SMALL_MESSAGE_BYTES || memory.tryResize(neededBytes)) {
      return true;
    }
    closeCause =
        PostgresException.ofFatalError(
            MemoryBudget.getNodeBudget().createRefusal("a large row on the replica", neededBytes));
    context.close();
    return false;
  }

  private void routeMessage(byte type, ByteBuf message) {
    if (type == 'S') {
      recordParameter(message);
      return;
    }
    if (type == 'N') {
      noticeListener.accept(message);
      return;
    }
    skipFailedRequests();
    // A NotificationResponse is asynchronous.
    if (type != 'A') {
      isSegmentEnded = type == 'Z';
      hasUnexpectedReply |= requests.isEmpty();
    }
    if (type == 'E') {
      routeError(PostgresException.ofErrorResponse(ByteBufUtil.getBytes(message)));
      return;
    }
    Request request = requests.peek();
    if (request == null) {
      return;
    }
    ReplyHandler handler = handlers.element();
    if (type == 'Z') {
      transactionStatus = message.getByte(message.readerIndex() + HEADER_BYTES);
      if (segmentError != null) {
        handler.onError(segmentError);
      }
      segmentError = null;
    }
    if (type != 'D' && request.lastReplyTypes.indexOf(type) >= 0) {
      requests.remove();
      handlers.remove();
    }
    handler.onMessage(type, message);
  }

  private void routeError(PostgresException error) {
    if (error.isCorruptPage()) {
      corruptionListener.accept(error);
    }
    Request request = requests.peek();
    if (error.isConnectionFailure()) {
      closeCause = error;

    } else if (request == Request.SYNC || request == Request.QUERY) {
      handlers.element().onError(error);
    } else if (request != null) {
      segmentError = error;
      requests.remove();
      handlers.remove().onError(error);
      // The segment that starts a COPY has no Sync, so no further message may arrive.
      skipFailedRequests();
    }
  }

  private void skipFailedRequests() {
    while (segmentError != null && !requests.isEmpty() && requests.peek() != Request.SYNC) {
      requests.remove();
      handlers.remove().onSkipped(segmentError);
    }
  }

  /** Replaces the map, so that callers detect a change by comparing references. */
  private void recordParameter(ByteBuf message) {
    String[] nameAndValue =
        message
            .toString(
                message.readerIndex() + HEADER_BYTES,
                message.readableBytes() - HEADER_BYTES,
                StandardCharsets.ISO_8859_1)
            .split("\0", -1);
    Map<String, String> updated = new HashMap<>(parameters);
    updated.put(nameAndValue[0], nameAndValue[1]);
    parameters = Collections.unmodifiableMap(updated);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    failRequests();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LoggerFactory.getLogger(ReplyRouter.class).error("closing a backend connection", cause);
    }
    context.close();
  }

  /** Ends all requests of a closed connection. */
  void failRequests() {
    if (closeCause == null) {
      closeCause = PostgresException.ofConnectionFailure("the connection to PostgreSQL was closed");
    }
    PostgresException cause = closeCause;
    if (memory != null) {
      memory.release();
    }
    closeFuture.complete(cause);
    while (requests.poll() != null) {
      handlers.remove().onSkipped(cause);
    }
  }
}
