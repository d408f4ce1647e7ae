package io.lazyrep.dispatcher.session;

import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.execution.SocketAddresses;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The connection to one client. No method calls back into the caller. */
public interface ClientSocket {
  ByteBuf allocateBuffer();

  /** Sends {@code bytes} and releases them. */
  void send(ByteBuf bytes);

  /** False while the client is too far behind with reading. */
  boolean isWritable();

  void setReading(boolean isReading);

  void close();

  default SessionActivity.Client describeClient() {
    return SessionActivity.Client.UNKNOWN;
  }

  /** Returns null unless it is a TCP connection. */
  default @Nullable SocketAddresses getAddresses() {
    return null;
  }

  /** Like {@link #close}, for a client that reads nothing until it has sent a large message. */
  default void closeAfterInput() {
    close();
  }
}
