package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.pgwire.BackendMessages;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the messages for a client, so that one reply takes one system call. */
final class ClientOutput {
  private static final int MAX_BUFFERED_BYTES = 64 << 10;

  /** The errors that can interrupt a large message. */
  private static final Set<String> INPUT_REFUSALS =
      Set.of(
          SqlError.PROGRAM_LIMIT_EXCEEDED, SqlError.CANNOT_CONNECT_NOW, MemoryBudget.OUT_OF_MEMORY);

  private final ClientSocket socket;
  private final List<Runnable> writabilityCallbacks = new ArrayList<>();
  private @Nullable ByteBuf buffer;

  ClientOutput(ClientSocket socket) {
    this.socket = socket;
  }

  /** Returns the buffer to append to. It is valid until the next call of another method. */
  ByteBuf getBuffer() {
    if (buffer == null) {
      buffer = socket.allocateBuffer();
    }
    return buffer;
  }

  void flush() {
    ByteBuf bytes = buffer;
    if (bytes != null) {
      buffer = null;
      socket.send(bytes);
    }
  }

  /** Whether more output may be produced. */
  boolean hasCapacity() {
    if (buffer != null && buffer.readableBytes() >= MAX_BUFFERED_BYTES) {
      flush();
    }
    return socket.isWritable();
  }

  /** Flushes, and runs {@code callback} once the client can take more. */
  void awaitWritable(Runnable callback) {
    flush();
    writabilityCallbacks.add(callback);
    if (socket.isWritable()) {
      onWritable();
    }
  }

  void onWritable() {
    List<Runnable> callbacks = List.copyOf(writabilityCallbacks);
    writabilityCallbacks.clear();
    callbacks.forEach(Runnable::run);
  }

  /** Closes the connection, after a FATAL message if there is an {@code error}. */
  void close(@Nullable SqlError error) {
    if (error != null) {
      BackendMessages.writeFatal(getBuffer(), error);
    }
    flush();
    if (error != null && INPUT_REFUSALS.contains(error.sqlState())) {
      socket.closeAfterInput();
    } else {
      socket.close();
    }
  }
}
