package io.lazyrep.engine.postgres.reply;

import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.replica.engine.TransactionListener;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Collects the output and the first error of a transaction's current run. */
public final class ReplyCollector {
  public static final byte[] NO_MESSAGES = new byte[0];

  private static final int INITIAL_CAPACITY = 512;

  /** Which replies of an operation's requests reach the client. */
  public enum Filter {
    ALL(""),
    /** The extended protocol runs a Query message, whose client expects none of these. */
    SIMPLE_QUERY("123n"),
    /** A request that the engine adds. */
    NONE("123nTDCIs");

    private final String droppedTypes;

    Filter(String droppedTypes) {
      this.droppedTypes = droppedTypes;
    }
  }

  /** Receives what cannot wait for the end of the run. */
  public interface Listener {
    void onChunk(byte[] messages);

    /** The run has its first error, which the server sends before it releases any lock. */
    default void onError() {}

    /** The backend has entered {@code COPY FROM STDIN}, or will not. */
    void onCopyDecided(boolean hasStarted);
  }

  private record LocalReply(int operationIndex, byte[] messages) {}

  private final Listener listener;
  private final Queue<LocalReply> localReplies = new ArrayDeque<>(0);
  private byte[] buffer = NO_MESSAGES;
  private int length;
  private int lastCompletionIndex = -1;
  private int lastCompletionStart;
  private @Nullable PostgresException error;
  private int errorIndex;
  private boolean awaitsCopyStart;
  private int shiftedIndex = -1;
  private int positionShift;

  public ReplyCollector(Listener listener) {
    this.listener = listener;
  }

  /** Returns a handler for the requests of the operation {@code operationIndex}. */
  public OperationHandler createHandler(int operationIndex, Filter filter) {
    return new OperationHandler(operationIndex, filter);
  }

  /** Returns the handler of a Sync, whose error belongs to the operation {@code operationIndex}. */
  public ReplyHandler createSyncHandler(int operationIndex, Runnable readyCallback) {
    ReplyHandler errorHandler = createHandler(operationIndex, Filter.NONE);
    return new ReplyHandler() {
      @Override
      public void onMessage(byte type, ByteBuf message) {
        if (type == 'Z') {
          readyCallback.run();
        }
      }

      @Override
      public void onError(PostgresException cause) {
        errorHandler.onError(cause);
      }
    };
  }

  /** Outputs {@code messages} once every earlier operation has succeeded. */
  public void addLocalReply(int operationIndex, byte[] messages) {
    localReplies.add(new LocalReply(operationIndex, messages));
  }

  /** The run ends with a {@code COPY FROM} and without a Sync. */
  public void awaitCopyStart() {
    awaitsCopyStart = true;
  }

  public boolean awaitsCopyStart() {
    return awaitsCopyStart;
  }

  /** In this run, the engine has added {@code count} characters to one operation's statement. */
  public void shiftErrorPosition(int operationIndex, int count) {
    shiftedIndex = operationIndex;
    positionShift = count;
  }

  public void addNotice(ByteBuf message) {
    append(message);
  }

  public @Nullable PostgresException getError() {
    return error;
  }

  public int getErrorIndex() {
    return errorIndex;
  }

  /** Returns the rest of the output. An error stays until {@link #clearError}. */
  public byte[] takeOutput() {
    appendLocalReplies(error == null ? Integer.MAX_VALUE : errorIndex);
    localReplies.clear();
    shiftedIndex = -1;
    return takeBuffer();
  }

  public void clearError() {
    error = null;
  }

  private byte[] takeBuffer() {
    byte[] messages = length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
    if (messages == buffer) {
      buffer = NO_MESSAGES;
    }
    length = 0;
    lastCompletionIndex = -1;
    return messages;
  }

  private void appendLocalReplies(int operationLimit) {
    while (!localReplies.isEmpty() && localReplies.element().operationIndex() < operationLimit) {
      byte[] messages = localReplies.remove().messages();
      reserve(messages.length);
      System.arraycopy(messages, 0, buffer, length, messages.length);
      length += messages.length;
    }
  }

  private void append(ByteBuf message) {
    int size = message.readableBytes();
    reserve(size);
    message.getBytes(message.readerIndex(), buffer, length, size);
    length += size;
    if (length >= TransactionListener.OUTPUT_CHUNK_BYTES) {
      listener.onChunk(takeBuffer());
    }
  }

  private void reserve(int size) {
    if (buffer.length - length < size) {
      int preferred = Math.min(4 * length, 2 * TransactionListener.OUTPUT_CHUNK_BYTES);
      buffer =
          Arrays.copyOf(buffer, Math.max(length + size, Math.max(INITIAL_CAPACITY, preferred)));
    }
  }

  private void decideCopy(boolean hasStarted) {
    if (awaitsCopyStart) {
      awaitsCopyStart = false;
      listener.onCopyDecided(hasStarted);
    }
  }

  /** Attributes replies to one operation. */
  public final class OperationHandler implements ReplyHandler {
    private final Filter filter;
    private int operationIndex;

    private OperationHandler(int operationIndex, Filter filter) {
      this.operationIndex = operationIndex;
      this.filter = filter;
    }

    /** A {@code COPY FROM STDIN} continues in the operations of later runs. */
    public void moveTo(int index) {
      operationIndex = index;
    }

    @Override
    public void onMessage(byte type, ByteBuf message) {
      // A NotificationResponse is for a LISTEN that a routine has left in this backend.
      if (type == 'A' || filter.droppedTypes.indexOf(type) >= 0) {
        return;
      }
      appendLocalReplies(operationIndex);
      if (type == 'C') {
        lastCompletionIndex = operationIndex;
        lastCompletionStart = length;
      }
      append(message);
      if (type == 'G') {
        decideCopy(true);
      }
    }

    @Override
    public void onError(PostgresException cause) {
      if (error != null) {
        return;
      }
      error = operationIndex == shiftedIndex ? cause.shiftPosition(positionShift) : cause;
      errorIndex = operationIndex;
      listener.onError();
      if (lastCompletionIndex == operationIndex) {
        // A check behind the statement has failed, so the statement has not completed.
        length = lastCompletionStart;
      }
      decideCopy(false);
    }

    @Override
    public void onSkipped(PostgresException cause) {
      onError(cause);
    }
  }
}
