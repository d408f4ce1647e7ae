package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.execution.LockCall;
import io.lazyrep.dispatcher.model.TransactionHistory;
import io.lazyrep.dispatcher.routing.Attempt;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Deque;

/** Compares one replay with its history. Each method returns false if the two differ. */
public final class ReplayResults {
  private final TransactionHistory history;
  private final ByteBuf output = Unpooled.buffer();
  private final Deque<TransactionHistory.LockResult> lockResults;

  public ReplayResults(TransactionHistory history) {
    this.history = history;
    lockResults = new ArrayDeque<>(history.listLockResults());
  }

  /** Takes and acknowledges a part of the output. */
  public boolean addOutput(Attempt source, byte[] messages) {
    output.writeBytes(messages);
    source.acknowledge(messages.length);
    return output.readableBytes() <= TransactionHistory.MAX_BYTES;
  }

  /** Gives {@code call} its recorded result. */
  public boolean answerLockCall(Attempt source, LockCall call) {
    if (call instanceof LockCall.Claim claim && !claim.isIrreversible()) {
      source.answerLockCall(true);
    } else if (!lockResults.isEmpty() && lockResults.element().call().equals(call)) {
      source.answerLockCall(lockResults.remove().result());
    } else {
      return false;
    }
    return true;
  }

  /** Takes the last part of the output, and compares all of it. */
  public boolean matchesHistory(byte[] lastMessages) {
    return lockResults.isEmpty() && history.matchesOutput(output.writeBytes(lastMessages));
  }
}
