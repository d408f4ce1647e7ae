package io.lazyrep.dispatcher.session;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reverts the Parse and Close messages of a batch that the client was never told had completed.
 * They take effect when they are read, so that the later messages of the batch see them.
 */
final class UndoLog {
  private final Deque<Runnable> actions = new ArrayDeque<>(2);

  /** Registers the next message whose reply is ParseComplete or CloseComplete. */
  void add(Runnable undoAction) {
    actions.addLast(undoAction);
  }

  /** Confirms one message for each such reply in {@code messages}. */
  void confirm(byte[] messages) {
    for (int index = 0;
        index < messages.length && !actions.isEmpty();
        index += 1 + ByteBuffer.wrap(messages).getInt(index + 1)) {
      if (messages[index] == '1' || messages[index] == '3') {
        actions.removeFirst();
      }
    }
  }

  void undoUnconfirmed() {
    while (!actions.isEmpty()) {
      actions.removeLast().run();
    }
  }
}
