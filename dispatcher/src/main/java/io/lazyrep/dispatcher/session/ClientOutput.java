package io.lazyrep.dispatcher.session;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the messages for a client, so that one reply takes one system call. */
final class ClientOutput {
  private static final int MAX_BUFFERED_BYTES = 64 << 10;

  private final LockCheckingSocket socket;
  private final List<Runnable> writabilityCallbacks = new ArrayList<>();
  private @Nullable ByteBuf buffer;

  ClientOutput(LockCheckingSocket socket) {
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
}
