package io.lazyrep.engine.postgres.connection;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Completes a future with the result of an internal statement. */
final class ResultCollector implements ReplyHandler {
  private final CompletableFuture<QueryResult> future = new CompletableFuture<>();
  private final @Nullable Consumer<Row> rowConsumer;
  private final byte lastMessageType;
  private final List<Row> rows = new ArrayList<>();
  private String commandTag = "";
  private @Nullable Throwable failure;

  /**
   * @param rowConsumer receives the rows instead of the result
   * @param lastMessageType 'C' to end with the statement, or 'Z' to end with its transaction
   */
  ResultCollector(@Nullable Consumer<Row> rowConsumer, char lastMessageType) {
    this.rowConsumer = rowConsumer;
    this.lastMessageType = (byte) lastMessageType;
  }

  CompletableFuture<QueryResult> getFuture() {
    return future;
  }

  @Override
  public void onMessage(byte type, ByteBuf message) {
    if (type == 'D' && failure == null) {
      acceptRow(Row.read(message));
    } else if (type == 'C') {
      commandTag =
          message.toString(
              message.readerIndex() + 5, message.readableBytes() - 6, StandardCharsets.US_ASCII);
    }
    if (type == lastMessageType) {
      if (failure == null) {
        future.complete(new QueryResult(rows, commandTag));
      } else {
        future.completeExceptionally(failure);
      }
    }
  }

  private void acceptRow(Row row) {
    if (rowConsumer == null) {
      rows.add(row);
      return;
    }
    try {
      rowConsumer.accept(row);
    } catch (RuntimeException exception) {
      failure = exception;
    }
  }

  @Override
  public void onError(PostgresException error) {
    onSkipped(error);
  }

  @Override
  public void onSkipped(PostgresException cause) {
    if (failure == null) {
      failure = cause;
    }
    if (lastMessageType != 'Z' || cause.isConnectionFailure()) {
      future.completeExceptionally(failure);
    }
  }
}
