package io.lazyrep.core.runtime;

/** The sending side of one authenticated, ordered connection between two processes. */
public interface Link<M> {
  /** The largest encoded message. */
  int MAX_MESSAGE_BYTES = 1 << 30;

  /**
   * Queues {@code message}. The messages of one event loop iteration share one write. May be called
   * from any thread. A closed link drops the message.
   */
  void send(M message);

  /**
   * False while more than 1 MiB is unsent. Senders of unbounded data must respect it. May be called
   * from any thread.
   */
  boolean isWritable();

  String getPeerId();

  /** Closes this connection. {@link LinkHandler#onClose} follows in a later task. */
  void close();
}
