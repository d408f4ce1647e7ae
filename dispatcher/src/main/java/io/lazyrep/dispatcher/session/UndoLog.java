package io.lazyrep.dispatcher.session;

import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reverts the Parse, Bind and Close messages of a batch that the client was never told had
 * completed. They take effect when they are read, so that the later messages of the batch see them.
 */
final class UndoLog {
  private record Entry(char replyType, Runnable undoAction, @Nullable Consumer<byte[]> onParsed) {}

  private final Deque<Entry> entries = new ArrayDeque<>(2);

  /** Registers every Parse. {@code onParsed} gets the body that the engine gives ParseComplete. */
  void addParse(Runnable undoAction, Consumer<byte[]> onParsed) {
    entries.addLast(new Entry('1', undoAction, onParsed));
  }

  /** Registers every Bind. */
  void addBind(Runnable undoAction) {
    entries.addLast(new Entry('2', undoAction, null));
  }

  /** Registers every Close. */
  void addClose(Runnable undoAction) {
    entries.addLast(new Entry('3', undoAction, null));
  }

  /**
   * Confirms the entries whose replies are in {@code messages}, and copies {@code messages} to
   * {@code output} without the bodies of ParseComplete.
   */
  void confirmAndCopy(byte[] messages, ByteBuf output) {
    int copiedLength = 0;
    for (int start = 0; start < messages.length && !entries.isEmpty(); ) {
      int end = start + 1 + ByteBuffer.wrap(messages).getInt(start + 1);
      Consumer<byte[]> onParsed =
          messages[start] == entries.getFirst().replyType()
              ? entries.removeFirst().onParsed()
              : null;
      if (onParsed != null) {
        onParsed.accept(Arrays.copyOfRange(messages, start + WireFormat.HEADER_BYTES, end));
        output.writeBytes(messages, copiedLength, start - copiedLength);
        BackendMessages.writeParseComplete(output);
        copiedLength = end;
      }
      start = end;
    }
    output.writeBytes(messages, copiedLength, messages.length - copiedLength);
  }

  void undoUnconfirmed() {
    while (!entries.isEmpty()) {
      entries.removeLast().undoAction().run();
    }
  }
}
