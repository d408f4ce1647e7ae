package io.lazyrep.dispatcher.execution;

import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.pgwire.WireFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The output of one attempt, which the client does not see while the attempt may be discarded. */
final class HeldOutput {
  private final ResultListener client;
  private final int limitBytes;
  private final List<byte[]> parts = new ArrayList<>(1);
  private long heldBytes;
  private boolean isStreaming;

  /** Output beyond {@code limitBytes} is streamed. */
  HeldOutput(ResultListener client, int limitBytes) {
    this.client = client;
    this.limitBytes = limitBytes;
  }

  /** Whether the client has seen a part. */
  boolean isStreaming() {
    return isStreaming;
  }

  /** Takes an Output message, and acknowledges it once there is room for more. */
  void addPart(Attempt attempt, byte[] messages) {
    parts.add(messages);
    heldBytes += messages.length;
    isStreaming |= heldBytes > limitBytes;
    if (isStreaming) {
      release();
      client.awaitClient(() -> attempt.acknowledge(messages.length));
    } else {
      attempt.acknowledge(messages.length);
    }
  }

  void addLastPart(byte[] messages) {
    parts.add(messages);
  }

  /** In the simple protocol a failed commit replaces the CommandComplete of the last statement. */
  void removeFinalCommandComplete() {
    byte[] last = parts.get(parts.size() - 1);
    parts.set(
        parts.size() - 1, Arrays.copyOf(last, WireFormat.getLengthBeforeCommandComplete(last)));
  }

  void release() {
    parts.forEach(client::onOutput);
    discard();
  }

  void discard() {
    parts.clear();
    heldBytes = 0;
  }
}
